package node

import (
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/internal/util/testport"
)

func TestANodeIsAliveBeforeItsFirstWriteOrSync(t *testing.T) {
	t.Parallel()
	writing, moved := make(chan struct{}), make(chan struct{})
	reached := sync.OnceFunc(func() { close(writing) })
	cfg := config(errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpLock || op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpFileSync {
			reached()
			<-moved
		}
		return nil
	})))
	cfg.DataDir = t.TempDir()
	if err := os.Mkdir(filepath.Join(cfg.DataDir, BlocksDir), 0o755); err != nil {
		t.Fatal(err)
	}
	cfg.RPC = testport.Address(t)
	ended := make(chan error, 1)
	go func() {
		n, err := Start(cfg)
		if err == nil {
			err = n.Close()
		}
		reached()
		ended <- err
	}()
	<-writing
	probe := http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	if reply, err := probe.Get("http://" + cfg.RPC + "/livez"); err != nil {
		t.Error(err)
	} else if reply.Body.Close(); reply.StatusCode != http.StatusOK {
		t.Error(reply.Status)
	}
	close(moved)
	if err := <-ended; err != nil {
		t.Fatal(err)
	}
}
