package offline

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// The node was stopped while it was catching up, so its certificate is far above its head.
func TestAnImportFillsTheGapsOfANodeThatIsBehind(t *testing.T) {
	d, _, file := synced(t)
	r, err := d.run(t.Context())
	must(t, err)
	r.OfferCertificate(chain.SignCertificate(network.Genesis.Network(), chain.Ref{Height: 200, Hash: chain.Hash{1}}, network.FinalityKey))
	must(t, r.settle(t.Context()))
	d = ruined(t, d)
	wantImport(t, d, file, 50, "")
	wantSound(t, d)
}

// Lost headers are linked from the top down, so a file that ends among them cannot be used.
func TestAnImportFailsIfItLeavesAGapThatItsFileCovers(t *testing.T) {
	d, _, all := synced(t)
	below, lower := export(t, d, 1, 10), export(t, d, 1, 15)
	entries, err := d.store.Entries(11, 20)
	must(t, err)
	p := d.progress()
	p.Gaps = p.Gaps.With(11, 20)
	batch := blockstore.Batch{Progress: &p}
	for _, e := range entries {
		batch.Discards = append(batch.Discards, e.Header.Ref())
	}
	must(t, d.store.Commit(&batch))
	wantImport(t, d, below, 50, "")
	wantImport(t, d, lower, 50, "blocks 11 to 15")
	wantImport(t, d, all, 50, "")
	wantSound(t, d)
}

func TestAnImportSaysWhichBlocksAreTooOldAndCanBeRepeated(t *testing.T) {
	from, _, longer := synced(t)
	d, own := open(t, vfs.NewMem()), export(t, from, 1, 45)
	wantImport(t, d, own, 45, "")
	p := d.progress()
	p.Kept.From = 11
	must(t, d.store.Commit(&blockstore.Batch{Progress: &p}))
	for range 2 {
		if done, err := d.Import(t.Context(), bytes.NewReader(longer)); err != nil || done.Height != 50 || !slices.Equal(done.LeftOut, blockstore.Spans{{First: 1, Last: 10}}) {
			t.Fatalf("it reached %d, and left out %v: %v", done.Height, done.LeftOut, err)
		}
	}
}
