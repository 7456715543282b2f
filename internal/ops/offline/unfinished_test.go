package offline

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/proof"
)

func TestACheckFindsDamageInAnUnfinishedSnapshot(t *testing.T) {
	from, _, _ := synced(t)
	view, err := from.state.View(40)
	must(t, err)
	defer view.Close()
	chunk, err := view.Export(proof.Prefix{Len: 1}, proof.MaxChunkBytes)
	must(t, err)
	fs := vfs.NewMem()
	d := open(t, fs)
	must(t, d.state.Store().Import(chunk))
	must(t, d.Close())
	names, err := fs.List("state")
	must(t, err)
	for _, name := range names {
		if data, _ := fs.UnsafeGetFileDataBuffer("state/" + name); strings.HasSuffix(name, ".values") {
			for w := range chunk.Writes() {
				copy(data, bytes.ReplaceAll(data, w.Value, make([]byte, len(w.Value))))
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
}

func TestAnExportBeginsAboveTheBlocksThatWereSkipped(t *testing.T) {
	d := withoutPayloads(t, func(p *blockstore.Progress) { p.Checkpoint, p.FetchedUnder = p.Base, p.Base })
	if first, last, err := d.Export(t.Context(), io.Discard, 0, 0); err != nil || first != 21 || last < 40 {
		t.Fatalf("blocks %d to %d: %v", first, last, err)
	}
	if below := d.BelowSkipped(21); !slices.Equal(below, blockstore.Spans{{First: 1, Last: 10}}) {
		t.Error("it is said to lack", below)
	}
	if _, _, err := d.Export(t.Context(), io.Discard, 1, 0); !strings.Contains(fmt.Sprint(err), "skipped the blocks just below 21") {
		t.Error("an export across the gap gives", err)
	}
	export(t, d, 1, 10)
}
