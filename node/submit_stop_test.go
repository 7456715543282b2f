package node

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/api"
)

func TestANodeThatStopsWhileItSavesASubmittedBlockSaysThatItMayBePublic(t *testing.T) {
	var failing atomic.Bool
	n, err := Start(config(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing.Load() && strings.Contains(op.Path, BlocksDir) && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return syscall.EIO
		}
		return nil
	}))))
	must(t, err)
	defer n.Close()
	block := sealChild(t, prove(t, n), 1).Block
	failing.Store(true)
	if err := n.SubmitBlock(t.Context(), block); !errors.Is(err, api.ErrOutcomeUnknown) {
		t.Error("it has answered", err)
	}
}
