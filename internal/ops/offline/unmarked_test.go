package offline

import (
	"testing"

	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

func TestACheckTellsWholeBlocksThatLackTheirMarkOfFinalityFromOthers(t *testing.T) {
	d, head, _ := synced(t)
	p := d.progress()
	p.Final = []blockstore.Run{{Last: head.Height, Hash: head.Hash}}
	must(t, d.store.Commit(&blockstore.Batch{Progress: &p}))
	if r, err := d.Check(t.Context()); err != nil || r.DamagedBlocks != 10 || r.Unmarked != 10 {
		t.Errorf("%+v: %v", r, err)
	}
}
