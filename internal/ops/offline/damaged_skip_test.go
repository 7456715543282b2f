package offline

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/proof"
)

func TestACheckFindsDamageInTheSnapshotOfASkipAndARepairKeepsTheState(t *testing.T) {
	t.Run("one value", func(t *testing.T) { repairSnapshotOfSkip(t, false) })
	t.Run("every value", func(t *testing.T) { repairSnapshotOfSkip(t, true) })
}

func repairSnapshotOfSkip(t *testing.T, everyValue bool) {
	d, _, _ := synced(t)
	fs := d.FS.(*vfs.MemFS)
	view, err := d.state.View(40)
	must(t, err)
	chunk, err := view.Export(proof.Prefix{Len: 1}, proof.MaxChunkBytes)
	must(t, err)
	view.Close()
	head := d.state.Head()
	must(t, d.state.KeepAside())
	must(t, d.state.Store().Import(chunk))
	must(t, d.Close())
	d = open(t, fs)
	wantSound(t, d)
	must(t, d.Close())

	names, err := fs.List("state/incoming")
	must(t, err)
	for _, name := range names {
		if data, _ := fs.UnsafeGetFileDataBuffer("state/incoming/" + name); strings.HasSuffix(name, ".values") {
			for w := range chunk.Writes() {
				copy(data, bytes.ReplaceAll(data, w.Value, make([]byte, len(w.Value))))
				if !everyValue {
					break
				}
			}
		}
	}
	d = open(t, fs)
	report, err := d.Check(t.Context())
	if err != nil || !report.DamagedState {
		t.Fatalf("%+v: %v", report, err)
	}
	must(t, d.Repair(t.Context(), report))
	wantSound(t, d)
	if d.state.Head() != head {
		t.Fatal("the sound state has gone from", head, "to", d.state.Head())
	}
	if kept, ok := d.state.Aside(); !ok || (!everyValue && slices.Contains(kept.Missing, proof.Prefix{})) {
		t.Fatal("the snapshot's sound parts are gone:", kept)
	}
}
