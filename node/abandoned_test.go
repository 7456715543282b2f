package node

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/seal"
)

func attemptBugStateMB(cfg Config) (total int64) {
	files, _ := os.ReadDir(filepath.Join(cfg.DataDir, StateDir))
	for _, f := range files {
		if info, err := f.Info(); err == nil {
			total += info.Size()
		}
	}
	return total / 1e6
}

// After each block the sequencer streams an attempt, and then supersedes it with another
// block. The state stays at 32 MB of keys and values, and finality keeps up.
func TestSupersededAttemptsDoNotFillTheDisk(t *testing.T) {
	testmark.Long(t)
	const count, valueBytes, writesPerBlock, rounds, interval = 30_000, 1000, 600, 25, 900 * time.Millisecond
	noise := rand.NewChaCha8([32]byte{})
	random, state := rand.New(noise), map[string][]byte{}
	put := func(indices []int) (writes []chain.Write) {
		for _, i := range indices {
			value := make([]byte, valueBytes)
			_, _ = noise.Read(value)
			writes = append(writes, chain.Write{Key: fmt.Append(nil, "key", i), Value: value})
		}
		return writes
	}
	sign := func(parent *chain.Header, writes []chain.Write, root chain.Hash) *seal.Sealed {
		diff := chain.NewDiff(writes)
		b, err := seal.Sequencer{Key: keys.SequencerKey}.Seal(seal.Draft{Parent: parent, Body: chain.NewBody(nil, diff), Diff: diff, StateRoot: root})
		if err != nil {
			t.Fatal(err)
		}
		return b
	}

	cfg := config(vfs.Default)
	cfg.DataDir = t.TempDir()
	n, head := run(t, cfg), keys.Genesis.Block().Header
	extend := func(writes []chain.Write) {
		for _, w := range writes {
			state[string(w.Key)] = w.Value
		}
		b := sign(head, writes, proof.Root(state))
		if err := n.SubmitBlock(t.Context(), b.Block); err != nil {
			t.Fatal(err)
		}
		if err := n.ForceCertificate(t.Context(), certificateOf(head)); err != nil {
			t.Fatal(err)
		}
		head = b.Header
		await(t, "the block", func() bool { return n.head().Hash() == head.Hash() })
	}
	for all := random.Perm(count); len(all) > 0; all = all[1000:] {
		extend(put(all[:1000]))
	}

	var sizes []int64
	for round := range rounds {
		for _, s := range sign(head, put(random.Perm(count)[:writesPerBlock]), chain.Hash{}).Segments {
			if err := n.SubmitSegment(t.Context(), s); err != nil {
				t.Fatal(err)
			}
		}
		time.Sleep(interval)
		extend(put(random.Perm(count)[:writesPerBlock]))
		if round%5 == 4 {
			sizes = append(sizes, attemptBugStateMB(cfg))
		}
	}
	t.Log("MB in state/ after every fifth block:", sizes)
	if attemptBugStateMB(cfg) > 250 {
		t.Fail()
	}
}
