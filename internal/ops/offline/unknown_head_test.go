package offline

import (
	"testing"

	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

func TestAnExportKeepsTheRecordOfALoss(t *testing.T) {
	d, _, _ := synced(t)
	p := d.store.Progress()
	p.HighWater.Unknown = true
	must(t, d.store.Commit(&blockstore.Batch{Progress: &p}))
	export(t, d, 0, 0)
	r, err := d.run(t.Context())
	must(t, err)
	if mark := d.store.Progress().HighWater; !mark.Unknown || !r.Status().HeldByLoss {
		t.Fatalf("the mark is %+v, and the stages say %q", mark, r.Status().Reason)
	}
}
