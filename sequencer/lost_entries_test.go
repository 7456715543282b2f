package sequencer_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/sequencer/journal"
)

// branchFrom is a run of blocks that no journal has.
func (g *fakeGroup) branchFrom(parent *chain.Header, length int) (blocks []*chain.Block) {
	for range length {
		blocks = append(blocks, g.childOf(parent, network.SequencerKey))
		parent = last(blocks).Header
	}
	return blocks
}

func (m *fakeMember) hear(blocks []*chain.Block) {
	for _, b := range blocks {
		m.group.check(m.node.SubmitBlock(m.group.Context(), b))
	}
}

// commitInDoubt is what Raft does with a deposed leader's blocks, once a majority has lost those that replaced them.
func (g *fakeGroup) commitInDoubt(stale []*chain.Block) {
	synctest.Wait()
	g.restarted.Store(true)
	for _, m := range g.members {
		g.check(m.journal.Commit(journal.Entry{After: m.journal.State().End, Blocks: stale}))
	}
	g.elect(g.members[1])
}

// wantToCarryOnOnceAdopted is wantToCarryOn for members that must first stop at the lost branch.
func (g *fakeGroup) wantToCarryOnOnceAdopted(lost, stale []*chain.Block) {
	g.Helper()
	if made := confirms(8*time.Second, g.members...); made > 0 {
		g.Fatalf("%d blocks were confirmed without a command", made)
	}
	g.adoptNamed(last(lost).Header)
	g.wantToCarryOn(lost, stale)
}

// wantToCarryOn runs the members, which must build on a lost branch and publish nothing of a stale one.
func (g *fakeGroup) wantToCarryOn(lost, stale []*chain.Block) {
	g.Helper()
	if confirms(8*time.Second, g.members...) == 0 {
		g.Error("the chain does not go on:", g.members[0].obstacle())
	}
	tip := last(lost).Header
	for i, m := range g.members {
		m.node.set(func() {
			if len(stale) > 0 && m.node.blocks[stale[0].Header.Ref()] != nil {
				g.Errorf("node %d was handed a rival", i)
			}
			if m.node.chain()[tip.Height].Header.Ref() != tip.Ref() {
				g.Errorf("node %d has left the confirmed block %s", i, tip.Ref())
			}
		})
	}
}

func TestADeposedLeadersHeavierBlocksReplaceNoneThatAreConfirmed(t *testing.T) {
	for witness := range 3 {
		withGroup(t, false, func(g *fakeGroup, a, _, _ *fakeMember) {
			fork := a.seal(2)
			stale, lost := g.branchFrom(fork, 4), g.branchFrom(fork, 2)
			g.commitInDoubt(stale)
			g.members[witness].hear(lost)
			g.members[witness].leads()
			confirms(3*time.Second, g.members...)
			for _, m := range g.members {
				m.hear(lost)
			}
			g.wantToCarryOnOnceAdopted(lost, stale)
		})
	}
}

func TestARestoredGroupPublishesNothingBeforeItsNodesHaveHeardTheirPeers(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, a, _, _ *fakeMember) {
		fork := a.seal(2)
		stale, lost := g.branchFrom(fork, 1), g.branchFrom(fork, 5)
		for _, m := range g.members {
			m.node.settling.Store(true)
		}
		g.commitInDoubt(stale)
		confirms(8*time.Second, g.members...)
		for _, m := range g.members {
			m.hear(lost)
			m.node.settling.Store(false)
		}
		g.wantToCarryOnOnceAdopted(lost, stale)
	})
}

func TestAGroupThatHasLostAnUnwindCarriesOnFromTheBranchThatFollowedItOnceThatIsAdopted(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, a, _, _ *fakeMember) {
		lost := g.branchFrom(a.seal(2), 6)
		g.wantNodesAt(a.seal(3))
		for _, m := range g.members {
			m.hear(lost)
		}
		g.restart()
		g.wantToCarryOnOnceAdopted(lost, nil)
	})
}

func TestAGroupWithEmptyJournalsSignsNoRivalOfABlockThatOnlyAStandbysNodeHas(t *testing.T) {
	for _, answersAfter := range []time.Duration{0, 9 * time.Second} {
		withGroup(t, false, func(g *fakeGroup, _, _, c *fakeMember) {
			lost := g.branchFrom(network.Genesis.Block().Header, 5)
			for _, m := range g.members {
				m.hear(lost[:2])
				m.cfg.Node = nodeWithPeers{m.node, api.PeerCounts{Outbound: 3}}
			}
			c.hear(lost)
			g.restart()
			c.node.down.Store(true)
			time.AfterFunc(answersAfter, func() { c.node.down.Store(false) })
			confirms(answersAfter+7*time.Second, g.members...)
			for _, m := range g.members {
				m.hear(lost)
			}
			g.wantToCarryOn(lost, nil)
		})
	}
}
