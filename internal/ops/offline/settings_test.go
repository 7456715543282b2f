package offline

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

func TestACheckFindsADamagedCopyOfTheRulesRecordAndARepairMendsIt(t *testing.T) {
	plain := refchain.NewNetwork(1).Genesis
	refchain.AddRules(plain, 1)
	ruled, err := plain.With(refchain.SignRecord(plain.NextRecord(), 1))
	must(t, err)
	fs := vfs.NewMem()
	o := Options{FS: fs, BlocksDir: "blocks", StateDir: "state", Genesis: ruled}
	d, err := Open(o)
	must(t, err)
	must(t, d.store.SaveRules(ruled.Record().Encode()))
	must(t, d.store.Commit(&blockstore.Batch{Progress: &blockstore.Progress{Rules: blockstore.MarkOf(ruled)}}))
	must(t, d.Close())
	check := func(readOnly bool) (sound bool, log string) {
		var text bytes.Buffer
		o.Genesis, o.ReadOnly, o.Log = plain, readOnly, slog.New(slog.NewTextHandler(&text, nil))
		d, err := Open(o)
		must(t, err)
		r, err := d.Check(t.Context())
		must(t, err)
		must(t, d.Close())
		return r.Sound(), text.String()
	}
	for _, path := range blockstore.RulesPaths("blocks") {
		for how, harm := range map[string]func(){
			"deleted":          func() { must(t, fs.Remove(path)) },
			"a signature hurt": func() { data, _ := fs.UnsafeGetFileDataBuffer(path); data[len(data)-3]++ },
		} {
			if sound, log := check(true); !sound {
				t.Fatal("before any harm:", log)
			}
			harm()
			for _, readOnly := range []bool{true, false} {
				if sound, log := check(readOnly); sound || !strings.Contains(log, path) {
					t.Fatalf("%s %s: sound is %v, and the log is %q", path, how, sound, log)
				}
			}
		}
	}
}

func TestAToolsStateKeepsToItsBudget(t *testing.T) {
	window := func(memoryBytes int) int {
		d, err := Open(Options{FS: vfs.NewMem(), BlocksDir: "blocks", StateDir: "state", Genesis: network.Genesis, MemoryBytes: memoryBytes})
		must(t, err)
		defer d.Close()
		return d.state.WindowBytes()
	}
	if small, usual := window(32<<20), window(0); small > usual/4 {
		t.Fatalf("with 32 MiB it replays %d bytes at once, and by default %d", small, usual)
	}
}
