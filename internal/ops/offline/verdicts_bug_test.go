package offline

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// A new node has the headers from its certificate down to the child of its checkpoint.
func TestBugCheckCallsACheckpointDamagedWhoseHeaderHasYetToCome(t *testing.T) {
	from, _, _ := synced(t)
	entries, err := from.store.Entries(30, 40)
	must(t, err)
	d := open(t, vfs.NewMem())
	checkpoint := entries[0].Header.Ref()
	must(t, d.store.Commit(&blockstore.Batch{Progress: &blockstore.Progress{
		Checkpoint: checkpoint, Final: []blockstore.Run{{First: 30, Last: 30, Hash: checkpoint.Hash}},
	}}))
	r, err := d.run(t.Context())
	must(t, err)
	r.OfferCertificate(from.progress().Certificate)
	for _, e := range entries[1:] {
		r.OfferHeaders(e.Header)
	}
	must(t, r.settle(t.Context()))
	if report, err := d.Check(t.Context()); err != nil || !report.Sound() {
		t.Fatalf("%+v: %v", report, err)
	}
}

// The node was stopped while it was catching up, so its certificate is far above its head.
func TestBugAnImportSucceedsAndFillsNoGapIfTheNodeIsBehind(t *testing.T) {
	testmark.KnownBug(t, "B951")
	d, _, _ := synced(t)
	file := export(t, d, 0, 0)
	r, err := d.run(t.Context())
	must(t, err)
	r.OfferCertificate(chain.SignCertificate(network.Genesis.Network(), chain.Ref{Height: 200, Hash: chain.Hash{1}}, network.FinalityKey))
	must(t, r.settle(t.Context()))
	d = ruined(t, d)
	if _, err := d.Import(t.Context(), bytes.NewReader(file)); err != nil {
		return // to say so is right too
	}
	if report, err := d.Check(t.Context()); err != nil || !report.Sound() {
		t.Fatalf("the import succeeded, and %v are still damaged: %v", report.Heights, err)
	}
}
