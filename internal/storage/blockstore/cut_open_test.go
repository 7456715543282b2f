package blockstore

import (
	"os"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestALogThatIsCutShortAmidACommitKeepsThatCommit(t *testing.T) {
	for _, left := range []int64{0, 3000, 9000} {
		t.Chdir(t.TempDir())
		cut := false
		fs := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if cut && op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".log") {
				cut = false
				return os.Truncate(op.Path, left)
			}
			return nil
		}))
		s := open(t, fs)
		fill(t, s, 3, 1, keepAll)
		cut = true
		amid, after := put(4, 0, 8000), put(5, 0, 2000)
		must(t, s.Commit(&Batch{Puts: []Put{amid}}), s.Commit(&Batch{Puts: []Put{after}}))
		if cut || !s.FoundDamage() {
			t.Fatalf("a cut to %d bytes was not made, or not reported", left)
		}
		for range 2 {
			if held(t, s, amid) != Whole || held(t, s, after) != Whole {
				t.Fatalf("cut to %d bytes: it holds %b and %b", left, held(t, s, amid), held(t, s, after))
			}
			must(t, s.Close())
			s = open(t, fs)
		}
		must(t, s.Close())
	}
}
