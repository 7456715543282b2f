package offline

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// A new node has the headers from its certificate down to the child of its checkpoint.
func TestCheckDoesNotCallACheckpointDamagedWhoseHeaderHasYetToCome(t *testing.T) {
	from, _, _ := synced(t)
	entries, err := from.store.Entries(30, 40)
	must(t, err)
	d := open(t, vfs.NewMem())
	checkpoint := entries[0].Header.Ref()
	must(t, d.store.Commit(&blockstore.Batch{Progress: &blockstore.Progress{
		Terms: blockstore.Terms{Checkpoint: checkpoint}, Final: []blockstore.Run{{First: 30, Last: 30, Hash: checkpoint.Hash}},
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
