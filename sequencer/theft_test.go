package sequencer_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// wantThiefLeft fails if a signer builds on a stolen block, or settles it for the watcher.
func (g *fakeGroup) wantThiefLeft(m *fakeMember, stolen *chain.Block) {
	g.Helper()
	if m.Sequencer == nil { // it has refused to open
		return
	}
	_, _ = m.Extend(g.Context(), emptyDraft())
	for range 20 {
		if g.elect(m); m.leads() && m.Settle(g.Context(), stolen.Header.Ref()) == nil {
			g.Fatal("it has settled the thief's block", stolen.Header.Ref())
		}
	}
}

func (g *fakeGroup) spreadChildOf(parent *chain.Header) *chain.Block {
	time.Sleep(time.Second) // for each node to get the signers' blocks, since these nodes have no peers
	child := g.foreignChild(parent, 5)
	for _, m := range g.members {
		m.hear([]*chain.Block{child})
	}
	return child
}

func TestRestartedSignersSettleNoThiefsRivalOfTheirConfirmedBlock(t *testing.T) {
	testmark.KnownBug(t, "B4200")
	withEitherSigner(t, func(g *fakeGroup, m *fakeMember) {
		fork := m.seal(1)
		g.wantNodesAt(m.seal(1))
		stolen := g.spreadChildOf(fork)
		_ = g.tryAgain(m)
		g.wantThiefLeft(m, stolen)
	})
}

func TestARunningGroupSettlesNoThiefsChildOfABlockThatItCarriedOnFrom(t *testing.T) {
	testmark.KnownBug(t, "B4201")
	withGroup(t, false, func(g *fakeGroup, m, _, _ *fakeMember) {
		lost := g.spreadChildOf(m.seal(1)) // here it stands for a block of the group's own
		g.check(g.tryAgain(m))
		g.wantThiefLeft(m, g.spreadChildOf(lost.Header))
	})
}

func TestARunningGroupSettlesNoThiefsChildOfAFinalBlockToWhichItHasUnwound(t *testing.T) {
	testmark.KnownBug(t, "B4201")
	withGroup(t, false, func(g *fakeGroup, m, _, _ *fakeMember) {
		final := m.seal(2)
		g.wantNodesAt(final)
		for _, m := range g.members {
			m.node.set(func() { m.node.final = final.Ref() })
		}
		g.wantNodesAt(m.seal(2))
		g.check(m.Unwind(final))
		stolen := g.spreadChildOf(final)
		g.wantThiefLeft(m, g.spreadChildOf(stolen.Header)) // as high as the blocks that it has left
	})
}

// Two members have come back on old disks, and the first leader has yet to hear that of one of them.
func TestALeaderThatKnowsOfNoRestartLeavesTheLostBlocksToOneThatDoes(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, a, _, _ *fakeMember) {
		lost := g.spreadChildOf(a.seal(1))
		g.restarted.Store(true)
		a.missedRestart.Store(true)
		for range 20 {
			if g.elect(a); a.leads() {
				g.Fatal("it would build on block", a.Head().Ref())
			}
		}
		g.elect(a)
		g.wantToCarryOn([]*chain.Block{lost}, nil)
	})
}
