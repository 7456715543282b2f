package offline

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// cramped has room for few headers above finality.
func cramped(d *Data) *Data {
	d.unfinalBlocks, d.windowHeaders = 40, 12
	return d
}

func TestAnImportWithoutACertificateGoesOnBeyondTheHeadersThatMemoryHolds(t *testing.T) {
	from, _, _ := syncedTo(t, 300)
	wantImport(t, cramped(open(t, vfs.NewMem())), export(t, from, 1, 250), 250, "")
}

func TestALongExportThatEndsBelowFinalityCanBeImportedInBoundedMemory(t *testing.T) {
	from, _, _ := syncedTo(t, 300)
	cramped(from)
	d := cramped(open(t, vfs.NewMem()))
	for _, part := range [][2]uint64{{1, 30}, {31, 150}, {151, 250}, {251, 300}} {
		wantImport(t, d, export(t, from, part[0], part[1]), part[1], "")
	}
}
