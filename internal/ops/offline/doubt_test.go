package offline

import (
	"testing"

	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

func TestAnExportKeepsTheRecordOfALoss(t *testing.T) {
	d, _, _ := synced(t)
	p := d.store.Progress()
	p.Doubt = blockstore.Damaged | blockstore.Unproven
	must(t, d.store.Commit(&blockstore.Batch{Progress: &p}))
	export(t, d, 0, 0)
	r, err := d.run(t.Context())
	must(t, err)
	if doubt := d.store.Progress().Doubt; doubt&p.Doubt != p.Doubt || !r.Status().HeldByLoss {
		t.Fatalf("the doubt is %b, and the stages say %q", doubt, r.Status().Reason)
	}
}
