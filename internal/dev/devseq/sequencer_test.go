package devseq

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/api"
)

type stoppedNode struct{ Node }

var errStopped = errors.New("the node has stopped")

func (stoppedNode) Status(context.Context) (api.Status, error) { return api.Status{}, errStopped }

func TestOpenLeavesNothingOfAnEarlierReleasesScratchState(t *testing.T) {
	dir := t.TempDir()
	old := filepath.Join(dir, "0000000000100000.tree")
	if err := os.WriteFile(old, []byte("buckets"), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(t.Context(), Config{FS: vfs.Default, Dir: dir}, stoppedNode{}); !errors.Is(err, errStopped) {
		t.Fatal(err)
	}
	if _, err := os.Stat(old); !errors.Is(err, fs.ErrNotExist) {
		t.Fatal("the file is still there:", err)
	}
}
