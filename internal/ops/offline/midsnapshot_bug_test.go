package offline

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
)

// The directory is that of a node that was stopped after its first chunk of state.
func TestBugADirectoryInTheMiddleOfASnapshotCanBeChecked(t *testing.T) {
	testmark.KnownBug(t, "B64")
	from, _, _ := synced(t)
	view, err := from.state.View(40)
	must(t, err)
	defer view.Close()
	chunk, err := view.Export(proof.Prefix{Len: 1}, proof.MaxChunkBytes)
	must(t, err)
	d := open(t, vfs.NewMem())
	must(t, d.state.Import(chunk))
	if report, err := d.Check(t.Context()); err != nil || !report.Sound() {
		t.Fatalf("%+v: %v", report, err)
	}
}
