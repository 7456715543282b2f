package e2e

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// `tessel node 2>&1 | tee log`, and then the terminal closes: tee ends, and the node logs
// that it ignores the hang-up. docs/operating.md says that it outlives its terminal.
func TestANodeOutlivesTheReaderOfItsLog(t *testing.T) {
	testmark.Slow(t)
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

// As with `tessel node 2>&1 | less`, or Ctrl-S on its terminal.
func TestANodeFollowsTheChainAndStopsWhileNobodyReadsItsLog(t *testing.T) {
	testmark.Slow(t)
	reader, writer, err := os.Pipe()
	check(t, err)
	defer reader.Close()
	defer writer.Close()
	check(t, writer.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
	for err == nil { // until the pipe is full
		_, err = writer.Write(make([]byte, 4096))
	}

	keys := refchain.NewNetwork(1)
	home := newPlace(t, writeGenesis(t, keys.Genesis))
	ctx, kill := context.WithTimeout(t.Context(), time.Minute)
	defer kill()
	node := exec.CommandContext(ctx, program, home.args()...)
	node.Stderr = writer
	check(t, node.Start())
	awaitStatus(t, home.Client, "the node", anyStatus)
	excusedGrow(t, keys, home, keys.Genesis.Block().Header, "value of block ", 1)
	awaitStatus(t, home.Client, "the block", liveAt(1))
	check(t, node.Process.Signal(syscall.SIGTERM))
	check(t, node.Wait())
}
