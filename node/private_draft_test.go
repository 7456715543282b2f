package node

import (
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestADraftIsPrivateWheneverItIsDeleted(t *testing.T) {
	path := filepath.Join(t.TempDir(), "draft")
	var done atomic.Bool
	var deleter sync.WaitGroup
	defer deleter.Wait()
	defer done.Store(true)
	deleter.Go(func() {
		for !done.Load() {
			_ = os.Remove(path)
		}
	})
	for range 2000 {
		f, err := createPrivate(vfs.Default, path)
		if err != nil {
			t.Fatal(err)
		}
		var info syscall.Stat_t
		err = syscall.Fstat(int(f.Fd()), &info)
		if f.Close(); err != nil {
			t.Fatal(err)
		}
		if info.Mode&0o077 != 0 {
			t.Fatalf("its mode is %o", info.Mode)
		}
	}
}
