package releases

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/internal/util/testproc"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/sequencer"
	"github.com/tessel-network/tessel/sequencer/group"
)

func TestASignerWithNoUsableStateOpensOnANodeThatLacksOldBlocks(t *testing.T) {
	for name, c := range map[string]struct {
		node    string
		head    int // 61 if the journal is kept
		prepare func(*testing.T, unpacked)
	}{
		"new":                 {"pruned", 60, func(t *testing.T, u unpacked) { u.remove(t, "sequencer") }},
		"new on a checkpoint": {"checkpoint", 60, func(t *testing.T, u unpacked) { u.remove(t, "sequencer") }},
		"with its Dir gone":   {"pruned", 61, func(t *testing.T, u unpacked) { u.remove(t, "sequencer/state") }},
		"with an old Dir": {"pruned", 61, func(t *testing.T, u unpacked) {
			u.remove(t, "sequencer/state")
			old, err := statedb.Open(statedb.Options{FS: vfs.Default, Dir: u.path("sequencer/state"), Genesis: u.Blocks[0].Header.Ref()})
			check(t, err)
			check(t, old.Apply(t.Context(), statedb.Each(statedb.BlockOf(u.Blocks[1].Header, u.Blocks[1].Diff))))
			check(t, old.Close())
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := unpack(t, Stopped)
			c.prepare(t, u)
			n := u.start(t, c.node)
			s := u.openSequencer(t, client.New(n.SubmitURL()))
			checkState(t, n, append(slices.Clip(u.Blocks[:c.head+1]), sealWrites(t, s, upgraded)), uint64(c.head))
		})
	}
}

// The steps are those of the changelog.
func TestAPrereleaseSignerCarriesOnFromItsJournalOnceItsDirIsRemoved(t *testing.T) {
	u := unpack(t, Prerelease)
	u.remove(t, "pruned")
	u.importExport(t, "pruned")
	u.remove(t, "sequencer/state")
	n := u.start(t, "pruned")
	s := u.openSequencer(t, client.New(n.SubmitURL()))
	checkState(t, n, append(u.Blocks, sealWrites(t, s, upgraded)), 61)
}

func TestASignerFetchesAStateWhileFinalityOutrunsItsNodesHistory(t *testing.T) {
	testmark.Slow(t)
	for _, holds := range []bool{false, true} {
		t.Run(fmt.Sprint("holds=", holds), func(t *testing.T) { fetchWhileFinalityMoves(t, holds) })
	}
}

func fetchWhileFinalityMoves(t *testing.T, holds bool) {
	u := unpack(t, Stopped)
	n := u.start(t, "pruned")
	own := &chunkWatcher{Client: client.New(n.SubmitURL()), holds: holds}
	s, blocks := u.openSequencer(t, own), u.Blocks
	for i := range 100 {
		writes := []chain.Write{{Key: fmt.Append(nil, "large", i)}} // deletes an earlier block's
		for k := 1; k <= 4; k++ {
			writes = append(writes, chain.Write{Key: fmt.Append(nil, "large", 4*i+k), Value: bytes.Repeat([]byte{byte(i)}, 20_000)})
		}
		blocks = append(blocks, sealWrites(t, s, writes...))
	}
	check(t, s.Close())
	u.remove(t, "sequencer")

	const first = 125
	final := first
	own.beforeChunk = func() {
		final = min(final+5, len(blocks)-1)
		block := blocks[final].Header.Ref()
		check(t, n.SubmitCertificate(t.Context(), chain.SignCertificate(u.Genesis.Network(), block, u.FinalityKey)))
		awaitStatus(t, "the node", n.Status, func(s api.Status) bool { return s.Finalized == block })
	}
	s = u.openSequencer(t, own)
	checkState(t, n, append(blocks, sealWrites(t, s, upgraded)), uint64(len(blocks)))
	if final <= first+16 {
		t.Errorf("finality only came to %d", final)
	}
}

func TestANewGroupTakesOverAChainFromAPrunedNode(t *testing.T) {
	testmark.Slow(t)
	u := unpack(t, Stopped)
	n := u.start(t, "pruned")
	var members []group.Member
	var keys []ed25519.PrivateKey
	for range 3 {
		public, key, err := ed25519.GenerateKey(nil)
		check(t, err)
		members, keys = append(members, group.Member{Key: public, Address: reservedAt(t, testproc.RandomLoopback())}), append(keys, key)
	}
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	var standbys sync.WaitGroup
	defer standbys.Wait()
	defer cancel()
	leaders := make(chan *sequencer.Sequencer, len(keys))
	var founder *group.Group
	for _, key := range keys {
		g, err := group.Open(group.Config{Genesis: u.Genesis, Dir: t.TempDir(), Key: key, Members: members, Timeout: 3 * time.Second, Log: slog.New(slog.DiscardHandler)})
		check(t, err)
		t.Cleanup(func() { check(t, g.Close()) })
		s, err := sequencer.Open(ctx, sequencer.Config{Genesis: u.Genesis, Key: u.SequencerKey, Node: client.New(n.SubmitURL()), Group: g, Dir: t.TempDir(), AllowIsolated: true})
		check(t, err)
		t.Cleanup(func() { check(t, s.Close()) })
		standbys.Go(func() {
			_ = s.Lead(ctx) // after an error, sealing fails
			leaders <- s
		})
		founder = g
	}
	for founder.Init(ctx) != nil && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	checkState(t, n, append(slices.Clip(u.Blocks[:61]), sealWrites(t, <-leaders, upgraded)), 60)
}

type chunkWatcher struct {
	*client.Client
	holds       bool // or else the node refuses to keep a state for its reader
	beforeChunk func()
}

func (c *chunkWatcher) StateChunk(ctx context.Context, prefix proof.Prefix) (*chain.Header, *proof.Chunk, error) {
	c.beforeChunk()
	return c.Client.StateChunk(ctx, prefix)
}

var upgraded = chain.Write{Key: []byte("key1"), Value: []byte("upgraded")}

func (u unpacked) openSequencer(t *testing.T, own sequencer.Node) *sequencer.Sequencer {
	t.Helper()
	s, err := sequencer.Open(t.Context(), u.sequencerConfig(own))
	check(t, err)
	t.Cleanup(func() { _ = s.Close() }) // the test may have closed it
	return s
}

func sealWrites(t *testing.T, s *sequencer.Sequencer, writes ...chain.Write) *chain.Block {
	t.Helper()
	b := s.Begin(t.Context(), time.Time{})
	check(t, b.Append(nil, writes...))
	sealed, err := b.Seal(t.Context())
	check(t, err)
	return sealed.Block
}

func (c *chunkWatcher) HeldStateChunk(ctx context.Context, at api.BlockID, p proof.Prefix) (*chain.Header, *proof.Chunk, error) {
	if !c.holds {
		return nil, nil, api.ErrPruned
	}
	c.beforeChunk()
	return c.Client.HeldStateChunk(ctx, at, p)
}
