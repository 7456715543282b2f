package rpc_test

import (
	"bytes"
	"errors"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/internal/seams"
	"github.com/tessel-network/tessel/node"
)

func TestACallThatMeetsAnOutageOfTheDiskIsToldToAskAnotherNode(t *testing.T) {
	var out atomic.Bool
	r := start(t, func(c *node.Config) {
		seams.Of(c).FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if out.Load() && op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, "blocks") && servesACall() {
				return syscall.EIO
			}
			return nil
		}))
	})
	r.step(2 * finalityLag)
	out.Store(true)
	defer out.Store(false)
	for _, method := range []string{"tessel_getHeader", "tessel_getBlock"} {
		if err := r.Call(t.Context(), method, params{"block": 1}, new(any)); !errors.Is(err, api.ErrNotLive) || strings.Contains(err.Error(), "data/") {
			t.Errorf("%s says: %v", method, err)
		}
	}
}

// servesACall is false for the node's own reads, which would stop it if they met the outage.
func servesACall() bool { return bytes.Contains(debug.Stack(), []byte("jsonrpc.")) }
