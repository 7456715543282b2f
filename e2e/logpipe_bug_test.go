package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// `tessel node 2>&1 | tee log`, and then the terminal closes: tee ends, and the node logs
// that it ignores the hang-up. docs/operating.md says that it outlives its terminal.
func TestBugANodeDiesWhenTheReaderOfItsLogHasGone(t *testing.T) {
	testmark.KnownBug(t, "B36")
	dir := t.TempDir()
	key, genesis := filepath.Join(dir, "key"), filepath.Join(dir, "genesis.json")
	check(t, exec.Command(program, "keygen", key).Run())
	check(t, exec.Command(program, "keygen", key+"2").Run())
	text, err := exec.Command(program, "genesis", "--chain-id", "7", "--sequencer", key, "--finality", key+"2").Output()
	check(t, err)
	check(t, os.WriteFile(genesis, text, 0o644))

	reader, writer, err := os.Pipe()
	check(t, err)
	defer writer.Close()
	p := newPlace(t, genesis)
	node := exec.Command(program, p.args()...)
	node.Stderr = writer
	check(t, node.Start())
	awaitStatus(t, p.Client, "the node", func(api.Status) bool { return true })
	reader.Close()
	check(t, node.Process.Signal(syscall.SIGHUP))
	time.Sleep(time.Second)
	node.Process.Signal(syscall.SIGTERM)
	if err := node.Wait(); err != nil {
		t.Errorf("the node ended with: %v", err)
	}
}
