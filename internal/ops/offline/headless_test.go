package offline

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// wantOneRepairEnough damages the header and the diff of block 7, on a node that keeps whole blocks from a height up.
func wantOneRepairEnough(t *testing.T, keptFrom uint64) {
	d, _, file := synced(t)
	header, err := d.finalHeader(7)
	must(t, err)
	p := d.progress()
	p.Kept.From = keptFrom
	must(t, d.store.Commit(&blockstore.Batch{Progress: &p}))
	must(t, d.Close())
	fs := d.FS.(*vfs.MemFS)
	names, _ := fs.List("blocks")
	for _, name := range names {
		data, _ := fs.UnsafeGetFileDataBuffer("blocks/" + name)
		for _, part := range [][]byte{header.Encode(), []byte("value6.")} {
			copy(data, bytes.ReplaceAll(data, part, make([]byte, len(part))))
		}
	}
	d = open(t, fs)
	report, err := d.Check(t.Context())
	if err != nil || !report.Heights.Has(7) {
		t.Fatalf("the first check: %+v: %v", report, err)
	}
	must(t, d.Repair(t.Context(), report))
	wantImport(t, d, file, 50, "")
	must(t, d.Close())
	wantSound(t, open(t, fs))
}

func TestOneRepairDropsAnOldPayloadWhoseHeaderWasDamagedToo(t *testing.T) {
	wantOneRepairEnough(t, 30)
}

func TestARepairMendsAKeptPayloadWhoseHeaderWasDamagedToo(t *testing.T) { wantOneRepairEnough(t, 1) }
