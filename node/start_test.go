package node

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testport"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/seal"
)

// docs/operating.md says to point a supervisor at /livez. An archive that has lost its
// state/ replays its blocks. That takes hours on a real chain. Here the
// replay is held at its first write instead.
func TestLivezAnswersWhileANodeReplaysItsBlocks(t *testing.T) {
	disk := vfs.NewMem()
	first := run(t, config(disk))
	diff := chain.NewDiff([]chain.Write{{Key: []byte("key"), Value: []byte("value")}})
	block, err := seal.Sequencer{Key: keys.SequencerKey}.Seal(seal.Draft{Parent: first.head(), Body: chain.NewBody(nil, diff), Diff: diff,
		StateRoot: proof.Root(map[string][]byte{"key": []byte("value")})})
	if err != nil || first.SubmitBlock(t.Context(), block.Block) != nil {
		t.Fatal(err)
	}
	await(t, "the block", func() bool { return first.head().Height == 1 })
	first.Close()
	if err := disk.RemoveAll("/var/tessel/state"); err != nil {
		t.Fatal(err)
	}

	replaying, replayed := make(chan struct{}, 1), make(chan struct{})
	cfg := config(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && strings.HasSuffix(op.Path, ".values") {
			select {
			case replaying <- struct{}{}:
			default:
			}
			<-replayed
		}
		return nil
	})))
	cfg.Metrics = testport.Address(t)
	started := make(chan *Node)
	go func() {
		n, _ := Start(cfg)
		started <- n
	}()
	<-replaying
	probe := http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}
	if reply, err := probe.Get("http://" + cfg.Metrics + "/livez"); err != nil {
		t.Error(err)
	} else {
		reply.Body.Close()
	}
	close(replayed)
	(<-started).Close()
}

// Importing net/http/pprof registers its handlers on the default mux of the embedder's program.
func TestEmbeddingANodePublishesNothingOnTheDefaultMux(t *testing.T) {
	reply := httptest.NewRecorder()
	http.DefaultServeMux.ServeHTTP(reply, httptest.NewRequest(http.MethodGet, "/debug/pprof/cmdline", nil))
	if reply.Code != http.StatusNotFound {
		t.Errorf("http.ListenAndServe(address, nil) would answer /debug/pprof/cmdline with %d", reply.Code)
	}
}

// One process may take an fcntl lock twice, and a path can be spelt in several ways.
func TestOneProgramCannotStartTwoNodesOnOneDirectory(t *testing.T) {
	dir := t.TempDir()
	cfg := config(vfs.Default)
	cfg.DataDir = filepath.Join(dir, "data")
	run(t, cfg)
	if err := os.Symlink(cfg.DataDir, filepath.Join(dir, "link")); err != nil {
		t.Fatal(err)
	}
	cfg.DataDir = filepath.Join(dir, "link")
	if second, err := Start(cfg); err == nil {
		t.Error(errors.Join(errors.New("a second node has started on the directory"), second.Close()))
	}
}
