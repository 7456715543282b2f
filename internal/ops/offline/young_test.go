package offline

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// wantLostStoreFound checks a state at block 0 that has only an empty directory of blocks beside it.
func wantLostStoreFound(t *testing.T, readOnly bool) {
	d := open(t, vfs.NewMem())
	o := d.Options
	must(t, d.Close())
	for _, path := range append(blockstore.PathsBeside("blocks"), "blocks") {
		must(t, o.FS.RemoveAll(path))
	}
	must(t, o.FS.MkdirAll("blocks", 0o755))
	o.ReadOnly = readOnly
	d, err := Open(o)
	must(t, err)
	report, err := d.Check(t.Context())
	must(t, errors.Join(err, d.Close()))
	if report.Sound() {
		t.Errorf("nothing is found to be damaged: %+v", report)
	}
}

// B956.
func TestAPlainCheckFindsTheLostStoreOfAYoungNode(t *testing.T) { wantLostStoreFound(t, true) }

func TestARepairFindsTheLostStoreOfAYoungNode(t *testing.T) { wantLostStoreFound(t, false) }
