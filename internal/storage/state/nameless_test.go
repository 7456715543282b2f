package state

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestACheckpointIsNotMadeOfFilesThatHaveBeenDeleted(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s := openDefault(t, Options{FS: fs, Dir: "state", Inline: true})
	produce(t, s, puts(0, 100, numbered))
	must(t, s.Flush())
	names, err := fs.List("state")
	must(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, treeSuffix) || strings.HasSuffix(name, undoSuffix) {
			must(t, fs.Remove("state/"+name))
		}
	}
	for i := range 2 { // the second is appended after the files have been written again
		produce(t, s, puts(100*(i+1), 100, numbered))
		must(t, s.Flush())
		again := openDefault(t, Options{FS: fs.CrashClone(vfs.CrashCloneCfg{}), Dir: "state", Inline: true})
		must(t, again.Scrub(t.Context()))
		if again.Head() != s.Durable() {
			t.Fatalf("%s was durable, and a restart finds %s", s.Durable(), again.Head())
		}
	}
}
