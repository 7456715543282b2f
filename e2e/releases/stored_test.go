package releases

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/ops/offline"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/migrate"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/node"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/sequencer"
)

func TestReleasedDirectoriesOpenWholeWithNoPeer(t *testing.T) {
	testmark.Slow(t)
	for dir, kept := range map[string]retained{
		"archive": {firstHeader: 1, firstBlock: 1}, "pruned": {firstHeader: 1, firstBlock: 45}, "checkpoint": {firstHeader: 35, firstBlock: 36},
	} {
		eachEnding(t, dir, func(t *testing.T, u unpacked) {
			was := u.Statuses[dir]
			blocks := upTo(u.Blocks, was.Head.Height)
			if u.name == Stopped || u.name == Killed {
				u.checkAwaitsMigration(t, dir)
			}
			for range 2 { // the second start reads what the first has written
				n := u.start(t, dir)
				checkPosition(t, n.Status(), was)
				checkState(t, n, blocks, was.Finalized.Height)
				checkHistory(t, n, blocks, kept)
				check(t, n.Close())
				u.checkSound(t, dir)
			}

			// A reorg down to the final block needs every undo record.
			n := u.start(t, dir)
			blocks = u.withHeavyBlock(t, upTo(blocks, was.Finalized.Height))
			check(t, n.SubmitBlock(t.Context(), blocks[len(blocks)-1]))
			checkState(t, n, blocks, was.Finalized.Height)
		})
	}
}

// No release has recorded its --history.
func TestAReleasedArchiveStaysOneWithoutTheSettingAndAPrunedNodeDoesNotBecomeOne(t *testing.T) {
	for dir, history := range map[string]uint64{"archive": node.AllHistory, "pruned": 0} {
		eachEnding(t, dir, func(t *testing.T, u unpacked) {
			cfg := u.nodeConfig(dir)
			cfg.History = 0
			history := history
			if dir == "pruned" && strings.HasPrefix(u.name, "695a081f") { // the first release to record the setting
				history = 16
			}
			for range 2 {
				n, err := node.Start(cfg)
				check(t, err)
				check(t, n.Close())
				saved, _ := blockstore.CheckpointedProgress(vfs.Default, u.toolOptions(dir).BlocksDir)
				if saved.History == nil || *saved.History != history {
					t.Fatalf("it has recorded %+v", saved)
				}
			}
		})
	}
}

func TestAReleasedNodeThatHaltedStaysHalted(t *testing.T) {
	eachEnding(t, "halted", func(t *testing.T, u unpacked) {
		for range 2 {
			n := u.start(t, "halted")
			s := n.Status()
			if s.State != api.Halted || s.Reason == "" {
				t.Fatalf("the node is %s (%s)", s.State, s.Reason)
			}
			checkPosition(t, s, u.Statuses["halted"])
			if _, _, err := n.Get(api.Latest, []byte("key1")); !errors.Is(err, api.ErrNotLive) {
				t.Fatalf("a query gave %v", err)
			}
			if _, _, err := client.New(n.SubmitURL()).StateChunk(t.Context(), proof.Prefix{}); !errors.Is(err, api.ErrNotLive) {
				t.Fatalf("a signer that asked for the state got %v", err)
			}
			check(t, n.Close())
		}
	})
}

func TestAReleasedSequencerCarriesOnFromItsDirAndJournal(t *testing.T) {
	eachEnding(t, "pruned", func(t *testing.T, u unpacked) {
		n := u.start(t, "pruned")
		own := client.New(n.SubmitURL())
		defer own.Close()
		s, err := sequencer.Open(t.Context(), u.sequencerConfig(statelessNode{own}))
		check(t, err)
		defer func() { check(t, s.Close()) }()
		if last := u.Blocks[len(u.Blocks)-1].Header; s.Head().Ref() != last.Ref() || last.Height <= u.Statuses["pruned"].Head.Height {
			t.Fatalf("the sequencer is at %s, and its journal ended at %s", s.Head().Ref(), last.Ref())
		}

		final := u.Statuses["pruned"].Finalized.Height
		for i, parents := range [][]*chain.Block{u.Blocks, upTo(u.Blocks, final)} {
			check(t, s.Unwind(parents[len(parents)-1].Header))
			b := s.Begin(t.Context(), time.Time{})
			b.AddWeight = 100 << i
			check(t, b.Append(nil, upgraded))
			sealed, err := b.Seal(t.Context())
			check(t, err)
			checkState(t, n, append(slices.Clip(parents), sealed.Block), final)
		}
	})
}

func TestAPrunedReleasedNodeThatHasLostItsUndoKeepsItsStateUntilThatIsFinal(t *testing.T) {
	u := unpack(t, Stopped)
	u.remove(t, "pruned/state/*.undo")
	n, head := u.start(t, "pruned"), u.Statuses["pruned"].Head
	if final := n.Status().Finalized; final.Height > u.Statuses["pruned"].Finalized.Height {
		t.Fatalf("it takes %s for final", final)
	}
	own := client.New(n.SubmitURL())
	defer own.Close()
	check(t, own.ForceCertificate(t.Context(), chain.SignCertificate(u.Genesis.Network(), head, u.FinalityKey)))
	checkState(t, n, upTo(u.Blocks, head.Height), head.Height)
}

func TestAPrunedReleasedNodeWorksOutTheEndOfItsStateFromItsDiffsWithNoPeer(t *testing.T) {
	for _, dir := range []string{"pruned", "checkpoint"} {
		u := unpack(t, Stopped)
		logs, err := filepath.Glob(u.path(dir + "/state/*.tree"))
		check(t, err)
		info, err := os.Stat(slices.Max(logs))
		check(t, err)
		check(t, os.Truncate(slices.Max(logs), info.Size()-2000))
		was := u.Statuses[dir]
		checkState(t, u.start(t, dir), upTo(u.Blocks, was.Head.Height), was.Finalized.Height)
	}
}

func TestAReleasedSequencerBuildsADamagedDirAgain(t *testing.T) {
	for _, lost := range []string{"*.tree", "*.undo", "checkpoint*"} {
		u := unpack(t, Stopped)
		u.remove(t, "sequencer/state/"+lost)
		own := client.New(u.start(t, "archive").SubmitURL())
		s, err := sequencer.Open(t.Context(), u.sequencerConfig(statelessNode{own}))
		check(t, err)
		if last := u.Blocks[len(u.Blocks)-1].Header; s.Head().Ref() != last.Ref() {
			t.Errorf("without %s the sequencer is at %s, and its journal ended at %s", lost, s.Head().Ref(), last.Ref())
		}
		check(t, s.Unwind(u.Blocks[u.Statuses["archive"].Finalized.Height].Header))
		check(t, s.Close())
		own.Close()
	}
}

func TestEarlierExportsImport(t *testing.T) {
	for _, name := range []string{Prerelease, Stopped, "3a3940b7-stopped", "28fb20fa-stopped", LastStopped} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := unpack(t, name)
			was := u.Statuses["archive"]
			u.importExport(t, "imported")
			n := u.start(t, "imported")
			blocks := upTo(u.Blocks, was.Head.Height)
			checkPosition(t, n.Status(), was)
			checkState(t, n, blocks, was.Finalized.Height)
			checkHistory(t, n, blocks, retained{firstHeader: 1, firstBlock: 1})
		})
	}
}

// unpacked is a fixture on the real disk.
type unpacked struct {
	*Fixture
	name, root string
}

func unpack(t *testing.T, name string) unpacked {
	root := t.TempDir()
	f, err := Unpack(name, vfs.Default, root)
	check(t, err)
	return unpacked{f, name, root}
}

func eachEnding(t *testing.T, label string, test func(*testing.T, unpacked)) {
	for _, name := range Released {
		t.Run(label+"/"+name, func(t *testing.T) {
			t.Parallel()
			test(t, unpack(t, name))
		})
	}
}

func (u unpacked) path(name string) string { return filepath.Join(u.root, name) }

// nodeConfig has the settings with which the directory was written, and lets the node dial nobody.
func (u unpacked) nodeConfig(dir string) node.Config {
	cfg := node.Config{
		Genesis: u.Genesis, DataDir: u.path(dir), History: node.AllHistory, AllowStaleStart: true,
		Listen: "/ip4/127.0.0.1/udp/0/quic-v1", Submit: "127.0.0.1:0", AllowNet: []netip.Prefix{netip.MustParsePrefix("127.255.255.254/32")},
	}
	switch dir {
	case "pruned":
		cfg.History = 16
	case "checkpoint":
		cfg.History, cfg.Checkpoint = node.DefaultHistory, new(u.Blocks[35].Header.Ref())
	}
	return cfg
}

func (u unpacked) start(t *testing.T, dir string) *node.Node {
	t.Helper()
	n, err := node.Start(u.nodeConfig(dir))
	check(t, err)
	t.Cleanup(func() { check(t, n.Close()) })
	return n
}

func (u unpacked) sequencerConfig(own sequencer.Node) sequencer.Config {
	return sequencer.Config{
		Genesis: u.Genesis, Key: u.SequencerKey, Node: own, AllowIsolated: true,
		Dir: u.path("sequencer/state"), Journal: u.path("sequencer/journal"),
	}
}

func (u unpacked) toolOptions(dir string) offline.Options {
	return offline.Options{FS: vfs.Default, Genesis: u.Genesis, BlocksDir: u.path(dir + "/" + node.BlocksDir), StateDir: u.path(dir + "/" + node.StateDir)}
}

// importExport is `tessel db import`.
func (u unpacked) importExport(t *testing.T, dir string) {
	file, err := os.Open(u.path("export"))
	check(t, err)
	defer file.Close()
	data, err := offline.Open(u.toolOptions(dir))
	check(t, err)
	_, err = data.Import(t.Context(), file)
	check(t, errors.Join(err, data.Close()))
}

// checkSound is `tessel db check`.
func (u unpacked) checkSound(t *testing.T, dir string) {
	t.Helper()
	o := u.toolOptions(dir)
	o.ReadOnly = true
	data, err := offline.Open(o)
	check(t, err)
	report, err := data.Check(t.Context())
	check(t, errors.Join(err, data.Close()))
	if !report.Sound() || report.Blocks == 0 {
		t.Fatalf("the check of the database found %+v", report)
	}
}

// checkAwaitsMigration is `tessel db check` before the first start.
func (u unpacked) checkAwaitsMigration(t *testing.T, dir string) {
	t.Helper()
	defer expectUnchanged(t, u.path(dir), "LOCK")() // which every tool takes
	o := u.toolOptions(dir)
	o.ReadOnly = true
	if _, err := offline.Open(o); !errors.Is(err, migrate.ErrPending) {
		t.Fatalf("a tool that only reads gave %v", err)
	}
}

// withHeavyBlock extends a chain by one block that outweighs the fixture's.
func (u unpacked) withHeavyBlock(t *testing.T, blocks []*chain.Block) []*chain.Block {
	diff := chain.NewDiff([]chain.Write{upgraded})
	state := StateAfter(append(slices.Clip(blocks), &chain.Block{Diff: diff}))
	maps.DeleteFunc(state, func(_ string, value []byte) bool { return value == nil })
	sealed, err := seal.Sequencer{Key: u.SequencerKey}.Seal(seal.Draft{
		Parent: blocks[len(blocks)-1].Header, Body: chain.NewBody(nil, diff), Diff: diff, StateRoot: proof.Root(state), AddWeight: 100,
	})
	check(t, err)
	return append(slices.Clip(blocks), sealed.Block)
}

func checkPosition(t *testing.T, is, was api.Status) {
	t.Helper()
	if is.Head != was.Head || is.Finalized != was.Finalized || is.Base != was.Base || is.Saved != was.Saved || !slices.Equal(is.Gaps, was.Gaps) {
		t.Fatalf("the status is\n%+v, and was\n%+v", is, was)
	}
}

// checkState waits for a node to answer at the end of a chain, and then reads every key at every height from the final one.
func checkState(t *testing.T, n *node.Node, blocks []*chain.Block, final uint64) {
	t.Helper()
	head := blocks[len(blocks)-1].Header.Ref()
	awaitStatus(t, "the node", n.Status, func(s api.Status) bool { return s.State == api.Live && s.Head == head })
	keys := StateAfter(blocks)
	for height := final; height <= head.Height; height++ {
		applied := upTo(blocks, height)
		want, block := StateAfter(applied), applied[len(applied)-1].Header.Ref()
		for key := range keys {
			at, values, err := n.Get(api.AtHeight(height), []byte(key))
			check(t, err)
			if at.Ref() != block || !bytes.Equal(values[0], want[key]) {
				t.Fatalf("%q is %q at %s, and should be %q at %s", key, values[0], at.Ref(), want[key], block)
			}
		}
	}
}

// retained is the heights, above the chain's first, from which a node has its headers, and its whole blocks.
type retained struct{ firstHeader, firstBlock uint64 }

func checkHistory(t *testing.T, n *node.Node, blocks []*chain.Block, kept retained) {
	t.Helper()
	c := client.New(n.SubmitURL())
	defer c.Close()
	for _, want := range blocks[kept.firstHeader:] {
		at := api.AtHeight(want.Header.Height)
		if h, err := c.Header(t.Context(), at); err != nil || !bytes.Equal(h.Encode(), want.Header.Encode()) {
			t.Fatalf("header %s differs, or fails with %v", at, err)
		}
		b, err := c.Block(t.Context(), at)
		if want.Header.Height < blocks[kept.firstBlock].Header.Height && errors.Is(err, api.ErrPruned) {
			continue
		}
		if err != nil || !bytes.Equal(api.PackBlock(b), api.PackBlock(want)) {
			t.Fatalf("block %s differs, or fails with %v", at, err)
		}
	}
}

// timeout is only there to end a test that has hung.
const timeout = 2 * time.Minute

func awaitStatus(t *testing.T, who string, status func() api.Status, condition func(api.Status) bool) api.Status {
	t.Helper()
	for deadline := time.Now().Add(timeout); ; time.Sleep(10 * time.Millisecond) {
		if s := status(); condition(s) {
			return s
		} else if time.Now().After(deadline) {
			t.Fatalf("gave up waiting for %s at %+v", who, s)
		}
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// statelessNode is one from which no state can be fetched.
type statelessNode struct{ *client.Client }

func (statelessNode) StateChunk(context.Context, proof.Prefix) (*chain.Header, *proof.Chunk, error) {
	return nil, nil, api.ErrPruned
}

func (n statelessNode) HeldStateChunk(ctx context.Context, _ api.BlockID, prefix proof.Prefix) (*chain.Header, *proof.Chunk, error) {
	return n.StateChunk(ctx, prefix)
}
