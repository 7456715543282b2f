package node

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/statefile"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

func TestAMovedChainHasNoBlock0(t *testing.T) {
	for name, root := range map[string]chain.Hash{"with a state": {}, "without one": {1}} {
		cfg := config(vfs.NewMem())
		cfg.Genesis = movedGenesis(root)
		n := run(t, cfg)
		want := func(at api.BlockID, refusal error) {
			if b, err := n.Block(at); !errors.Is(err, refusal) {
				t.Errorf("%s, block %v is %v: %v", name, at, b, err)
			}
		}
		if root == (chain.Hash{}) {
			await(t, "the first block", func() bool { return n.head().Height > 0 })
		} else {
			want(api.Latest, api.ErrUnknown)
			want(api.Finalized, api.ErrUnknown)
		}
		want(api.AtHeight(0), api.ErrPruned)
		want(api.AtHash(cfg.Genesis.Origin().Header.Hash()), api.ErrPruned)
		want(api.AtHeight(100), nil)
	}
}

func TestAChainCanMoveAtTheGreatestHeight(t *testing.T) {
	cfg := config(vfs.NewMem())
	cfg.Genesis = movedGenesis(chain.Hash{})
	cfg.Genesis.Block0.Height = 1 << 52
	n, peerConfig := run(t, cfg), config(vfs.NewMem())
	peerConfig.Genesis, peerConfig.Pinned = cfg.Genesis, n.Addresses()[:1]
	await(t, "the first block", func() bool { return n.head().Height > 0 })
	extend(t, n, run(t, peerConfig))
}

type signedBlocksOnly struct{ t *testing.T }

func (r signedBlocksOnly) Check(b *chain.Block) error {
	if b.Header.IsFirst() {
		r.t.Error("the rule was given the first block")
	}
	return nil
}

func TestARuleIsNotGivenAMovedChainsFirstBlock(t *testing.T) {
	cfg := config(vfs.NewMem())
	cfg.Genesis, cfg.Rule = movedGenesis(chain.Hash{}), signedBlocksOnly{t}
	n := run(t, cfg)
	await(t, "its payload", func() bool { return n.core.Stages.View().Status().Counters.PayloadBytesSaved > 0 })
	n.Close()
	run(t, cfg) // a start judges the base
}

// movedChain runs the first node, an archive, of a chain that has moved here at a height with 200 keys. Of its 20 blocks 15 are final.
func movedChain(t *testing.T, height uint64) (*outsideChain, Config) {
	return movedChainOf(t, height, 200)
}

func movedChainOf(t *testing.T, height uint64, keyCount int) (*outsideChain, Config) {
	var pairs strings.Builder
	state := map[string][]byte{}
	for i := range keyCount {
		key := fmt.Sprint("moved", i)
		state[key] = []byte(strings.Repeat(fmt.Sprint("value", i, " "), 50))
		fmt.Fprintf(&pairs, "{\"key\": \"%#x\", \"value\": \"%#x\"}\n", key, state[key])
	}
	cfg := outsideConfig(t)
	cfg.Snapshot, cfg.History = filepath.Join(t.TempDir(), "state"), AllHistory
	built, err := statefile.Build(t.Context(), strings.NewReader(pairs.String()), cfg.Snapshot, statefile.BuildOptions{MemoryBytes: 64 << 20})
	must(t, err)
	cfg.Genesis = movedGenesis(built.Root)
	cfg.Genesis.Block0.Height = height
	c := newOutsideChain(t, run(t, cfg))
	c.state = state
	await(t, "the first block", func() bool { return c.source.head().Height > 0 })
	c.growTo(20)
	c.certify(c.source, c.headers[15].Ref())
	return c, cfg
}

// follower runs another archive from the same file until it has all the blocks, and returns its settings once it has stopped.
func (c *outsideChain) follower(first Config) Config {
	cfg := outsideConfig(c.t, c.source)
	cfg.Genesis, cfg.Snapshot, cfg.History = first.Genesis, first.Snapshot, AllHistory
	n := run(c.t, cfg)
	c.await(n)
	await(c.t, "finality", func() bool { return n.Status().Finalized == c.headers[15].Ref() })
	c.growTo(21)
	c.await(n)
	must(c.t, n.Close())
	return cfg
}

// wantWholeArchive waits until a node has every block, and fails if it has fetched a state or moved its base for that.
func (c *outsideChain) wantWholeArchive(n *Node) {
	c.t.Helper()
	await(c.t, "the tip", func() bool { return n.head().Hash() == c.source.head().Hash() })
	for _, h := range c.headers {
		await(c.t, "an old block", func() bool { _, err := n.Block(api.AtHeight(h.Height)); return err == nil })
	}
	if s := n.core.Stages.View().Status(); s.Base != c.headers[0].Ref() || s.Counters.StateBytesImported > 0 {
		c.t.Errorf("its base is %s, with %+v", s.Base, s.Counters)
	}
}

func TestAMovedChainsArchiveThatLosesItsBlocksKeepsItsStateAndGetsThemAllBack(t *testing.T) {
	testmark.Slow(t)
	for _, first := range []uint64{1, 9_000_000} {
		for _, checkpoint := range []int{10, 28} { // below its state, and above it
			t.Run(fmt.Sprint(first, "+", checkpoint), func(t *testing.T) {
				t.Parallel()
				c, cfg := movedChain(t, first)
				cfg = c.follower(cfg)
				c.growTo(30)
				c.certify(c.source, c.headers[28].Ref())
				must(t, os.RemoveAll(filepath.Join(cfg.DataDir, BlocksDir)))
				cfg.Checkpoint = new(c.headers[checkpoint].Ref())
				c.wantWholeArchive(run(t, cfg))
			})
		}
	}
}

func TestAHaltOfAnEarlierReleaseAtAMovedChainsHeight0IsLifted(t *testing.T) {
	testmark.Slow(t)
	c, cfg := movedChain(t, 1)
	cfg = c.follower(cfg)
	origin := cfg.Genesis.Origin().Header.Ref()
	store, err := blockstore.Open(blockstore.Options{FS: vfs.Default, Dir: filepath.Join(cfg.DataDir, BlocksDir), Genesis: origin.Hash})
	must(t, err)
	p := store.Progress()
	p.Final = append([]blockstore.Run{{Hash: origin.Hash}}, p.Final...)
	p.Final[1].Parent = c.headers[0].Parent
	p.Finding = blockstore.Finding{Cause: blockstore.ChainsConflict, Block: origin, Rival: c.headers[0].Parent}
	must(t, errors.Join(store.Commit(&blockstore.Batch{Progress: &p}), store.Close()))

	n := run(t, cfg)
	c.await(n)
	c.wantWholeArchive(n)
}

func TestAStateFileThatHasBecomeUselessDoesNotStopARepair(t *testing.T) {
	testmark.Slow(t)
	c, cfg := movedChain(t, 100)
	cfg = c.follower(cfg)
	cfg.Checkpoint = new(c.headers[10].Ref())
	for _, file := range []string{cfg.Snapshot, cfg.Snapshot + ".gone"} {
		cfg.Snapshot = file
		must(t, os.RemoveAll(filepath.Join(cfg.DataDir, StateDir)))
		n := run(t, cfg)
		c.await(n)
		must(t, n.Close())
	}
}

func TestARunningNodeWithNoPeerRepairsItsStateFromItsFile(t *testing.T) {
	testmark.Slow(t)
	c, cfg := movedChain(t, 100)
	key, want := []byte("moved7"), c.state["moved7"]
	paths, _ := filepath.Glob(filepath.Join(cfg.DataDir, StateDir, "*.extents"))
	for _, path := range paths {
		data, _ := os.ReadFile(path) // the node may have deleted it
		f, err := os.OpenFile(path, os.O_WRONLY, 0)
		for at := range data {
			if err == nil && bytes.HasPrefix(data[at:], want) {
				_, err = f.WriteAt([]byte("?"), int64(at))
			}
		}
		f.Close()
	}
	if _, _, err := c.source.Get(api.Latest, key); err == nil {
		t.Fatal("the damage was not noticed")
	}
	c.growTo(21) // which needs no lost key, and so does not wait for the repair
	await(t, "the repair", func() bool {
		_, values, err := c.source.Get(api.Latest, key)
		if err == nil && !bytes.Equal(values[0], want) {
			t.Fatalf("it answers %q", values)
		}
		return err == nil && c.source.head().Hash() == c.headers[21].Hash()
	})
	if _, values, err := c.source.Get(api.Latest, key); err != nil || !bytes.Equal(values[0], want) {
		t.Fatalf("it answers %q: %v", values, err)
	}
}
