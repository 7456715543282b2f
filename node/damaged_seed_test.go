package node

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/statefile"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/seal"
)

func TestADamagedStateFileDoesNotEndTheWaitForAFinalHead(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	_, waits := awaitingAFinalHead(t, 1)
	if time.Sleep(45 * time.Second); !waits() {
		t.Error("it has given up the only state for a file that cannot be loaded")
	}
}

func TestASoundStateFileEndsTheWaitForAFinalHead(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	hasState, _ := awaitingAFinalHead(t, 0)
	for deadline := time.Now().Add(3 * time.Minute); !hasState(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("it has not loaded the file")
		}
	}
}

// awaitingAFinalHead starts a node with no peer that has lost its history, after flipping some bits of its state file.
func awaitingAFinalHead(t *testing.T, bits byte) (hasState, waits func() bool) {
	ok := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	var pairs []byte
	state, path := map[string][]byte{}, filepath.Join(t.TempDir(), "state")
	for i := range 100 {
		key, value := fmt.Sprint("key", i), bytes.Repeat([]byte{byte(i)}, 300)
		state[key], pairs = value, fmt.Appendf(pairs, `{"key": "0x%x", "value": "0x%x"}`+"\n", key, value)
	}
	_, err := statefile.Build(t.Context(), bytes.NewReader(pairs), path, statefile.BuildOptions{MemoryBytes: 128 << 20})
	ok(err)
	fs := vfs.NewMem()
	cfg := config(fs)
	cfg.Genesis, cfg.Snapshot = movedGenesis(proof.Root(state)), path
	n := run(t, cfg)
	await(t, "the first block", func() bool { return n.head().Ref() == cfg.Genesis.First() })
	for range 5 {
		diff, parent := chain.NewDiff(nil), n.head()
		b, err := seal.Sequencer{Key: keys.SequencerKey}.Seal(seal.Draft{Parent: parent, Body: chain.NewBody(nil, diff), Diff: diff, StateRoot: parent.StateRoot})
		ok(err)
		ok(n.SubmitBlock(t.Context(), b.Block))
		await(t, "the block", func() bool { return n.head().Height > parent.Height })
	}
	n.Close()

	data, err := os.ReadFile(path)
	ok(err)
	data[len(data)/2] ^= bits
	ok(os.WriteFile(path, data, 0o644))
	names, err := fs.List(fs.PathJoin(cfg.DataDir, StateDir))
	ok(err)
	for _, name := range names {
		if strings.HasSuffix(name, ".history") {
			ok(fs.Remove(fs.PathJoin(cfg.DataDir, StateDir, name)))
		}
	}
	n = run(t, cfg)
	hasState = func() (has bool) {
		ok(n.call(func() error { has = n.core.Stages.HasState(); return nil }))
		return has
	}
	waits = func() (does bool) {
		ok(n.call(func() error { does = n.core.Stages.AwaitsFinalHead(); return nil }))
		return does
	}
	await(t, "the wait for a certificate", waits)
	return hasState, waits
}

func TestAStartThatIsRefusedForItsFirstStateFileWritesNothing(t *testing.T) {
	t.Parallel()
	cfg := config(vfs.Default)
	cfg.DataDir, cfg.Genesis, cfg.Snapshot = t.TempDir(), movedGenesis(chain.Hash{1}), filepath.Join(t.TempDir(), "gone")
	if _, err := Start(cfg); !errors.Is(err, ErrConfig) || !errors.Is(err, os.ErrNotExist) {
		t.Fatal("the start gave", err)
	}
	if left, err := os.ReadDir(cfg.DataDir); err != nil || len(left) > 0 {
		t.Errorf("it has left %v: %v", left, err)
	}
}
