package sequencer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/seal"
)

// pruningSource serves small chunks of a chain whose every block is final at once, and keeps only the last three.
type pruningSource struct {
	refchain.Network
	t      *testing.T
	random *rand.Rand
	state  *statedb.Store
	blocks []*chain.Block
	step   int // blocks that become final before each chunk
	chunks int // served so far
	// alter, if set, has the last word on each reply.
	alter func(*chain.Header, *proof.Chunk) (*chain.Header, error)
}

func newPruningSource(t *testing.T, seed uint64) *pruningSource {
	n := &pruningSource{Network: refchain.NewNetwork(1), t: t, random: rand.New(rand.NewPCG(seed, 0)), step: 2}
	n.state, n.blocks = n.open(vfs.NewMem()), []*chain.Block{n.Genesis.Block()}
	n.grow(20)
	return n
}

func (n *pruningSource) must(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

func (n *pruningSource) open(fs vfs.FS) *statedb.Store {
	store, err := statedb.Open(statedb.Options{FS: fs, Dir: "state", Genesis: n.Genesis.Block().Header.Ref(), Workers: 1, Inline: true})
	n.must(err)
	return store
}

func (n *pruningSource) grow(blocks int) {
	for range blocks {
		var writes []chain.Write
		for i, key := range n.random.Perm(200)[:20] {
			writes = append(writes, chain.Write{Key: fmt.Append(nil, "key", key)})
			if i%4 != 0 {
				writes[i].Value = fmt.Append(nil, n.random.Uint64())
			}
		}
		diff := chain.NewDiff(writes)
		n.must(n.state.Produce(n.t.Context(), []*chain.Diff{diff}, func(_ int, root chain.Hash) (chain.Ref, error) {
			sealed, err := seal.Sequencer{Key: n.SequencerKey}.Seal(seal.Draft{
				Parent: n.blocks[len(n.blocks)-1].Header, Body: chain.NewBody(nil, diff), Diff: diff, StateRoot: root, Uncoded: true,
			})
			n.must(err)
			n.blocks = append(n.blocks, sealed.Block)
			return sealed.Header.Ref(), nil
		}))
	}
}

func (n *pruningSource) Block(_ context.Context, at api.BlockID) (*chain.Block, error) {
	if int(*at.Height) < len(n.blocks)-3 {
		return nil, api.ErrPruned
	}
	return n.blocks[*at.Height], nil
}

func (n *pruningSource) StateChunk(_ context.Context, prefix proof.Prefix) (*chain.Header, *proof.Chunk, error) {
	n.grow(n.step)
	n.chunks++
	view, err := n.state.View(statedb.Latest)
	n.must(err)
	defer view.Close()
	header := n.blocks[len(n.blocks)-1].Header
	chunk, err := view.Export(prefix, 1024)
	if n.alter != nil {
		header, err = n.alter(header, chunk)
	}
	return header, chunk, err
}

// fetchWhole fails unless a fetch leaves a store with every key of the node's, and able to follow it.
func (n *pruningSource) fetchWhole(store *statedb.Store) {
	n.t.Helper()
	header, err := fetchState(n.t.Context(), n, n.Genesis, store)
	n.must(err)
	if header.Ref() != n.state.Head() || store.Durable() != header.Ref() {
		n.t.Fatalf("fetched %s and saved %s from a node at %s", header.Ref(), store.Durable(), n.state.Head())
	}
	if !bytes.Equal(n.entries(store), n.entries(n.state)) {
		n.t.Fatal("the keys differ")
	}
	n.grow(1)
	next := n.blocks[len(n.blocks)-1]
	n.must(errors.Join(store.Apply(n.t.Context(), statedb.Each(statedb.BlockOf(next.Header, next.Diff))), store.Scrub(n.t.Context())))
}

func (n *pruningSource) entries(store *statedb.Store) []byte {
	view, err := store.View(statedb.Latest)
	n.must(err)
	defer view.Close()
	chunk, err := view.Export(proof.Prefix{}, proof.MaxChunkBytes)
	n.must(err)
	return chunk.Entries
}

// fetchPart leaves a store with three chunks.
func (n *pruningSource) fetchPart(store *statedb.Store) {
	n.t.Helper()
	last := n.chunks + 3
	n.alter = func(h *chain.Header, _ *proof.Chunk) (*chain.Header, error) {
		if n.chunks > last {
			return nil, api.ErrNotLive
		}
		return h, nil
	}
	if _, err := fetchState(n.t.Context(), n, n.Genesis, store); !errors.Is(err, api.ErrNotLive) {
		n.t.Fatal("the node's refusal became", err)
	}
	n.alter = nil
}

// oldState is durably at block 5, with its undo.
func (n *pruningSource) oldState(fs vfs.FS) *statedb.Store {
	store := n.open(fs)
	for _, b := range n.blocks[1:6] {
		n.must(store.Apply(n.t.Context(), statedb.Each(statedb.BlockOf(b.Header, b.Diff))))
	}
	n.must(store.Flush())
	return store
}

func TestAStateIsFetchedWhileTheNodePrunesPastItsFirstChunk(t *testing.T) {
	n := newPruningSource(t, 1)
	n.fetchWhole(n.open(vfs.NewMem()))
	if n.chunks < 5 {
		t.Fatalf("the state had only %d chunks", n.chunks)
	}
	n.fetchWhole(n.oldState(vfs.NewMem()))
}

func TestAFetchOfTheStateResumesWithoutAskingForAChunkAgain(t *testing.T) {
	n, fs := newPruningSource(t, 1), vfs.NewMem()
	store := n.open(fs)
	n.fetchPart(store)
	p, _ := store.Importing()
	n.must(store.Close())
	n.step = 1 // after the two blocks before the refusal, the node then still has all that follow the chunks
	n.alter = func(h *chain.Header, c *proof.Chunk) (*chain.Header, error) {
		if c.Prefix.Bits < p.Missing[0].Bits {
			t.Errorf("%s was fetched again", c.Prefix)
		}
		return h, nil
	}
	n.fetchWhole(n.open(fs))
}

func TestAFetchOfTheStateThatCannotResumeBeginsAgain(t *testing.T) {
	for name, later := range map[string]func(*pruningSource) *pruningSource{
		"the node has pruned the blocks since": func(n *pruningSource) *pruningSource { n.grow(10); return n },
		"the node has an older disk":           func(n *pruningSource) *pruningSource { return newPruningSource(n.t, 1) },
		"the node was on another branch": func(n *pruningSource) *pruningSource {
			other := newPruningSource(n.t, 2)
			other.grow(len(n.blocks) - len(other.blocks) - n.step)
			return other
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newPruningSource(t, 1)
			store := n.open(vfs.NewMem())
			n.fetchPart(store)
			later(n).fetchWhole(store)
		})
	}
}

func TestAFetchOfTheStateSaysThatTheNodeKeepsTooFewBlocks(t *testing.T) {
	n := newPruningSource(t, 1)
	n.step = 4
	if _, err := fetchState(t.Context(), n, n.Genesis, n.open(vfs.NewMem())); err == nil || !strings.Contains(err.Error(), "--history") {
		t.Fatal(err)
	}
}

func TestAnUnprovedChunkDoesNotReplaceTheState(t *testing.T) {
	for name, alter := range map[string]func(*chain.Header, *proof.Chunk) (*chain.Header, error){
		"value": func(h *chain.Header, c *proof.Chunk) (*chain.Header, error) {
			c.Entries[len(c.Entries)-1]++
			return h, nil
		},
		"height": func(h *chain.Header, c *proof.Chunk) (*chain.Header, error) { c.Height++; return h, nil },
		"signature": func(h *chain.Header, _ *proof.Chunk) (*chain.Header, error) {
			encoded := bytes.Clone(h.Encode())
			encoded[len(encoded)-1]++
			return chain.DecodeHeader(encoded)
		},
	} {
		n := newPruningSource(t, 1)
		n.alter = alter
		store := n.oldState(vfs.NewMem())
		if _, err := fetchState(t.Context(), n, n.Genesis, store); err == nil || store.Head() != n.blocks[5].Header.Ref() {
			t.Errorf("a wrong %s gave %v, and left the state at %s", name, err, store.Head())
		}
	}
}

func TestAFetchOfTheStateSurvivesAPowerCutAtEveryWrite(t *testing.T) {
	testmark.Slow(t)
	n, disk := newPruningSource(t, 1), vfs.NewCrashableMem()
	n.must(n.oldState(disk).Close())
	type cut struct {
		disk   vfs.FS
		height int // of the node
	}
	var cuts []cut
	random := rand.New(rand.NewPCG(1, 1))
	n.fetchWhole(n.open(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			cuts = append(cuts, cut{disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: len(cuts) % 3 * 50, RNG: random}), len(n.blocks)})
		}
		return nil
	}))))
	resumed := 0
	for _, c := range cuts {
		n := newPruningSource(t, 1)
		n.grow(c.height - len(n.blocks))
		n.step = 1
		store := n.open(c.disk)
		if _, importing := store.Importing(); importing {
			resumed++
		}
		n.fetchWhole(store)
		n.must(store.Close())
		n.must(n.open(c.disk).Scrub(t.Context()))
	}
	if resumed == 0 {
		t.Fatalf("none of %d cuts left a part of the state", len(cuts))
	}
}
