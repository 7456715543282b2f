package sequencer_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/sequencer/journal"
)

// restart has all members start again, so that none can tell whether its disk is old.
func (g *fakeGroup) restart() {
	synctest.Wait()
	g.restarted.Store(true)
	for _, m := range g.members {
		m.reopen()
	}
}

func TestAGroupOnOldDisksSignsNoRivalOfABlockThatAPeerOfAnyOfItsNodesHas(t *testing.T) {
	for witness := range 3 {
		withGroup(t, false, func(g *fakeGroup, a, _, _ *fakeMember) {
			lost, hears := g.childOf(a.seal(2), network.SequencerKey), g.members[witness].node
			hears.settling.Store(true)
			g.restart()
			var made atomic.Int64
			for _, m := range g.members {
				defer m.run(func(b *seal.Sealed) {
					if made.Add(1); b.Header.Height <= lost.Header.Height {
						g.Errorf("with member %d as the witness, block %s was signed", witness, b.Header.Ref())
					}
				})()
			}
			time.Sleep(4 * time.Second)
			g.check(hears.SubmitBlock(g.Context(), lost))
			time.Sleep(5 * time.Second)
			hears.settling.Store(false)
			time.Sleep(8 * time.Second)
			if made.Load() == 0 {
				g.Error("the chain does not go on")
			}
		})
	}
}

// Every machine that ever had the block comes back without it.
func TestAGroupOnOldDisksSignsNoRivalOfABlockThatNobodyHas(t *testing.T) {
	testmark.KnownBug(t, "B1044")
	withGroup(t, false, func(g *fakeGroup, a, _, _ *fakeMember) {
		a.seal(1)
		lost := a.seal(1)
		g.wantNodesAt(lost)
		for _, m := range g.members {
			g.check(m.journalFS.Remove("/00000000000000000002-2.signed"))
			m.node, m.engine = newTreeNode(), newMapEngine(g.T)
			m.cfg.Node, m.cfg.Engine, m.cfg.FS = m.node, m.engine, vfs.NewMem()
			m.restartWith(network.Genesis, m.key)
		}
		g.restart()
		g.members[1].leads()
		g.members[2].leads()
		synctest.Wait()
		g.elect(a)
		if a.leads() && a.seal(1).Height == lost.Height {
			g.Errorf("confirmed block %s has a rival", lost.Ref())
		}
	})
}

func TestADeposedLeadersBlockThatCommitsAfterAReleaseIsDroppedUnpublished(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, a, b, c *fakeMember) {
		fork := a.seal(2)
		c.leads()
		g.wantNodesAt(fork)
		stale, lost := g.childOf(fork, network.SequencerKey), g.childOf(fork, network.SequencerKey)
		tip := g.childOf(lost.Header, network.SequencerKey)
		g.restarted.Store(true)
		for _, m := range g.members {
			g.check(errors.Join(m.node.SubmitBlock(g.Context(), lost), m.node.SubmitBlock(g.Context(), tip)))
			g.check(m.journal.Commit(journal.Entry{After: m.journal.State().End, Blocks: []*chain.Block{stale}}))
		}
		synctest.Wait()
		g.elect(b)
		if next := b.seal(1); next.ParentRef() != tip.Header.Ref() {
			g.Error("it has built on block", next.ParentRef())
		}
		g.wantNodesAt(b.Head())
		for i, m := range g.members {
			m.node.set(func() {
				if m.node.blocks[stale.Header.Ref()] != nil {
					g.Errorf("node %d was handed the rival", i)
				}
			})
		}
	})
}

// pinnedNode has a peer, and hears no majority of its pins.
type pinnedNode struct{ *treeNode }

func (n pinnedNode) Status(ctx context.Context) (api.Status, error) {
	status, err := n.treeNode.Status(ctx)
	status.Settling, status.Peers.Outbound = true, 1
	return status, err
}

func TestOnlyAReleaseEndsTheWaitForPinsThatAreGone(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, a, _, _ *fakeMember) {
		a.seal(2)
		for _, m := range g.members {
			m.cfg.Node = pinnedNode{m.node}
		}
		g.restart()
		var made atomic.Int64
		for _, m := range g.members {
			defer m.run(func(*seal.Sealed) { made.Add(1) })()
		}
		for _, released := range []bool{false, true} {
			g.released.Store(released)
			if time.Sleep(20 * time.Second); (made.Load() > 0) != released {
				g.Errorf("%d blocks were made; released: %t", made.Load(), released)
			}
		}
	})
}

func TestAGroupWhoseNodesMayHearOnlyEachOtherWaitsLongerForAWitness(t *testing.T) {
	for peers, waits := range map[int]bool{2: true, 3: false} {
		withGroup(t, false, func(g *fakeGroup, a, _, _ *fakeMember) {
			a.seal(2)
			for i, m := range g.members {
				m.cfg.Node = nodeWithPeers{m.node, api.PeerCounts{Outbound: []int{2, 2, peers}[i]}}
			}
			g.restart()
			var made atomic.Int64
			for _, m := range g.members {
				defer m.run(func(*seal.Sealed) { made.Add(1) })()
			}
			time.Sleep(14 * time.Second)
			early := made.Load()
			if time.Sleep(3 * time.Second); (early == 0) != waits || made.Load() == 0 {
				g.Errorf("with %d peers, %d blocks came in 14 s, and %d in 17", peers, early, made.Load())
			}
		})
	}
}
