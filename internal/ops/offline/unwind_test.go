package offline

import (
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/proof"
)

// certifyRival gives the node a certificate for a block that it does not have.
func certifyRival(t *testing.T, d *Data, height uint64) {
	r, err := d.run(t.Context())
	must(t, err)
	r.OfferCertificate(chain.SignCertificate(network.Genesis.Network(), chain.Ref{Height: height, Hash: chain.Hash{1}}, network.FinalityKey))
	must(t, r.settle(t.Context()))
}

func statusAtStart(t *testing.T, d *Data) stages.Status {
	r, err := d.run(t.Context())
	must(t, err)
	return r.Status()
}

func wantNoUnwind(t *testing.T, d *Data, height uint64, reason string) {
	t.Helper()
	if removed, err := d.Unwind(t.Context(), height); removed > 0 || err == nil || !strings.Contains(err.Error(), reason) {
		t.Errorf("an unwind to %d has removed %d blocks: %v", height, removed, err)
	}
}

func TestAnUnwindKeepsACertificateWhoseBlockIsNotHeld(t *testing.T) {
	d, _, _ := synced(t)
	certifyRival(t, d, 45)
	_, err := d.Unwind(t.Context(), 47)
	must(t, err)
	if s := statusAtStart(t, d); s.Certified.Height != 45 || s.Head.Height >= 45 {
		t.Errorf("block %s is certified, and the head is %s", s.Certified, s.Head.Ref())
	}
	wantNoUnwind(t, d, 44, "below block 45")
}

func TestAnUnwindDoesNotEndAHalt(t *testing.T) {
	d, _, _ := synced(t)
	certifyRival(t, d, 30)
	for _, height := range []uint64{1000, 40} {
		_, err := d.Unwind(t.Context(), height)
		must(t, err)
		if s := statusAtStart(t, d); s.Mode != stages.Halted {
			t.Fatalf("after an unwind to %d the node is %s", height, s.Mode)
		}
	}
}

func TestAnUnwindDoesNotGoBelowFinalityThatOnlyTheTailRemembers(t *testing.T) {
	from, _, file := synced(t)
	d := open(t, vfs.NewMem())
	wantImport(t, d, export(t, from, 1, 20), 20, "")
	must(t, d.Close())
	older := vfs.NewMem()
	_, err := vfs.Clone(d.FS, older, "blocks", "blocks")
	must(t, err)
	d = open(t, d.FS)
	wantImport(t, d, file, 50, "")
	must(t, errors.Join(d.Close(), d.FS.RemoveAll("blocks"), d.FS.RemoveAll("state")))
	_, err = vfs.Clone(older, d.FS, "blocks", "blocks")
	must(t, err)

	d = open(t, d.FS)
	wantNoUnwind(t, d, 5, "below block 40")
	_, err = d.Unwind(t.Context(), 45)
	must(t, err)
	if s := statusAtStart(t, d); s.Mode == stages.Live || s.Certified.Height != 40 {
		t.Errorf("the node is %s at %s, and block %s is certified", s.Mode, s.Head.Ref(), s.Certified)
	}
	wantImport(t, d, file, 50, "")
	if removed, err := d.Unwind(t.Context(), 45); removed != 5 || err != nil {
		t.Fatal(removed, err)
	}
}

// amidSnapshot is the data of a node that began at the checkpoint 10, has a chunk of
// block 30, and was last run with the checkpoint 40. Its run ends at a height.
func amidSnapshot(t *testing.T, last uint64) *Data {
	from, _, _ := syncedTo(t, 40)
	view, err := from.state.View(30)
	must(t, err)
	defer view.Close()
	chunk, err := view.Export(proof.Prefix{Len: 1}, proof.MaxChunkBytes)
	must(t, err)
	entries, err := from.store.Entries(10, last)
	must(t, err)
	run := blockstore.Run{First: 10, Last: last, Hash: entries[len(entries)-1].Header.Hash()}
	batch := blockstore.Batch{Progress: &blockstore.Progress{Terms: blockstore.Terms{Checkpoint: from.state.Head()}, Final: []blockstore.Run{run}}}
	for _, e := range entries {
		batch.Puts = append(batch.Puts, blockstore.Put{Header: e.Header, Parts: blockstore.Header | blockstore.Final})
	}
	d := open(t, vfs.NewMem())
	must(t, errors.Join(d.store.Commit(&batch), d.state.Store().Import(chunk)))
	return d
}

func TestAnUnwindLeavesTheHeadersOfASnapshot(t *testing.T) {
	wantNoUnwind(t, amidSnapshot(t, 40), 10, "below block 40")
}

func TestANodeStartsWhoseSnapshotIsAboveItsFinalHeaders(t *testing.T) {
	d := amidSnapshot(t, 10)
	s, err := stages.New(&env{}, d.store, d.state, discard, stages.Config{Genesis: d.Genesis})
	must(t, err)
	s.Stop()
}
