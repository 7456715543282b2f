package sequencer_test

import (
	"context"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/sequencer"
)

// fickleNode takes a rival of its head when it is asked for block 1 for the nth time.
type fickleNode struct {
	*treeNode
	rival *chain.Block
	nth   int
}

func (n *fickleNode) Block(ctx context.Context, at api.BlockID) (*chain.Block, error) {
	if *at.Height == 1 {
		if n.nth--; n.nth == 0 {
			_ = n.SubmitBlock(ctx, n.rival)
		}
	}
	return n.treeNode.Block(ctx, at)
}

// fickleNodeOf has two blocks, and a heavier rival of the second with another state.
func (g *fakeGroup) fickleNodeOf(m *fakeMember, nth int) *fickleNode {
	first := g.foreignChild(network.Genesis.Block().Header, 1)
	m.hear([]*chain.Block{first, g.foreignChild(first.Header, 1)})
	diff := chain.NewDiff([]chain.Write{{Key: []byte("k"), Value: []byte("v")}})
	rival, err := seal.Sequencer{Key: network.SequencerKey}.Seal(seal.Draft{Parent: first.Header, AddWeight: 2,
		Body: chain.NewBody(nil, diff), Diff: diff, StateRoot: proof.Root(map[string][]byte{"k": []byte("v")})})
	g.check(err)
	return &fickleNode{treeNode: m.node, rival: rival.Block, nth: nth}
}

// The engine fails the test if it is given another state than its block's.
func TestAnEngineIsNotRestoredWithTheStateOfARivalThatWinsDuringAReplay(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, _, b, _ *fakeMember) {
		node := g.fickleNodeOf(b, 1)
		b.cfg.Node, b.engine.chain[0] = node, chain.Ref{Height: 2} // of a branch that nobody knows
		b.reopen()
		if b.leads(); last(b.engine.chain) != node.rival.Header.Ref() || b.engine.restored != 1 {
			g.Errorf("after %d restores it is at block %s", b.engine.restored, last(b.engine.chain))
		}
	})
}

func TestALoneSignerFailsIfAReorgLeadsItsStateOrItsEngineToAnotherBlock(t *testing.T) {
	for nth, replayed := range map[int]string{1: "state", 2: "engine"} {
		t.Run(replayed, func(t *testing.T) {
			onFakeClock(t, func(t *testing.T) {
				g := newFakeGroup(t)
				m := &fakeMember{group: g, node: newTreeNode()}
				s, err := sequencer.Open(t.Context(), sequencer.Config{Genesis: network.Genesis, Key: network.SequencerKey,
					Node: g.fickleNodeOf(m, nth), Engine: newMapEngine(t), FS: vfs.NewMem(), Journal: "journal"})
				if err == nil {
					defer s.Close()
					if nth == 2 {
						err = s.Lead(t.Context())
					}
				}
				if !errors.Is(err, sequencer.ErrNodeBehind) {
					t.Errorf("after a reorg in the replay of its %s it has answered %v", replayed, err)
				}
			})
		})
	}
}
