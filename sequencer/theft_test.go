package sequencer_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// wantThiefLeft fails if a signer settles a stolen block for the watcher, or a block of its own on top of that.
func (g *fakeGroup) wantThiefLeft(m *fakeMember, stolen *chain.Block) {
	g.Helper()
	if m.Sequencer == nil { // it has refused to open
		return
	}
	_, _ = m.Extend(g.Context(), emptyDraft())
	for range 20 {
		if g.elect(m); !m.leads() {
			continue
		} else if m.Settle(g.Context(), stolen.Header.Ref()) == nil {
			g.Fatal("it has settled the thief's block", stolen.Header.Ref())
		} else if own := m.Head(); own.Height > stolen.Header.Height && m.Settle(g.Context(), own.Ref()) == nil {
			g.Fatal("it has settled a descendant of the thief's block:", own.Ref())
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
	withEitherSigner(t, func(g *fakeGroup, m *fakeMember) {
		fork := m.seal(1)
		g.wantNodesAt(m.seal(1))
		stolen := g.spreadChildOf(fork)
		_ = g.tryAgain(m)
		g.wantThiefLeft(m, stolen)
	})
}

func TestARunningGroupSettlesNoThiefsChildOfABlockThatItCarriedOnFrom(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, m, _, _ *fakeMember) {
		lost := g.spreadChildOf(m.seal(1)) // here it stands for a block of the group's own
		g.check(g.tryAgain(m))
		g.wantThiefLeft(m, g.spreadChildOf(lost.Header))
	})
}

func TestARunningGroupSettlesNoThiefsChildOfAFinalBlockToWhichItHasUnwound(t *testing.T) {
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

func (g *fakeGroup) wantAdoptionAskedFor(m *fakeMember, block, named *chain.Header) {
	g.Helper()
	err := m.Settle(g.Context(), block.Ref())
	if g.wantError(err, fmt.Sprintf("`tessel group adopt %d:%s`", named.Height, named.Hash())); !errors.Is(err, api.ErrRejected) {
		g.Fatal("it does not say that nothing has changed:", err)
	}
}

func TestBlocksThatWereCarriedOnFromAreSettledOnlyOnceAdopted(t *testing.T) {
	withEitherSigner(t, func(g *fakeGroup, m *fakeMember) {
		fork := m.seal(2)
		first := g.spreadChildOf(fork).Header
		lost := g.spreadChildOf(first).Header
		g.check(g.tryAgain(m))
		own := m.seal(3)
		for range 2 { // a restart does not end the wait
			for _, block := range []*chain.Header{first, lost, own} {
				g.wantAdoptionAskedFor(m, block, lost)
			}
			g.check(m.Settle(g.Context(), fork.Ref()))
			g.check(g.tryAgain(m))
		}
		g.wantError(m.Adopt(g.Context(), g.foreignChild(fork, 1).Header.Ref()), "not on the signer's chain")
		g.check(m.Adopt(g.Context(), first.Ref()))
		g.wantAdoptionAskedFor(m, own, lost)
		g.check(m.Adopt(g.Context(), lost.Ref()))
		g.check(g.tryAgain(m))
		g.wantError(m.Unwind(first), "is settled")
		g.check(m.Settle(g.Context(), own.Ref()))

		stolen := g.spreadChildOf(own).Header
		g.check(g.tryAgain(m))
		g.check(m.Adopt(g.Context(), lost.Ref())) // as by a command that was repeated
		g.wantAdoptionAskedFor(m, m.seal(1), stolen)
	})
}

func TestRestartedSignersSettleNoUnwoundBlockThatAThiefHasBroughtBack(t *testing.T) {
	withEitherSigner(t, func(g *fakeGroup, m *fakeMember) {
		fork, unwound := m.seal(1), m.seal(2)
		g.wantNodesAt(unwound)
		g.check(m.Unwind(fork))
		g.wantNodesAt(m.seal(1))
		stolen := g.spreadChildOf(unwound).Header
		g.check(g.tryAgain(m))
		g.wantAdoptionAskedFor(m, unwound, stolen)
		g.check(m.Adopt(g.Context(), stolen.Ref()))
		g.check(m.Settle(g.Context(), unwound.Ref()))
		g.check(m.Settle(g.Context(), m.seal(1).Ref()))
	})
}

func TestARevocationWithoutACertificateSettlesNoUnwoundBlock(t *testing.T) {
	testmark.KnownBug(t, "B4441")
	withRules(t, func(g *fakeGroup, m *fakeMember) {
		fork, unwound := m.seal(1), m.seal(2)
		g.wantNodesAt(unwound)
		g.check(m.Unwind(fork))
		g.wantNodesAt(m.seal(1))
		stolen := g.spreadChildOf(unwound).Header
		g.check(g.tryAgain(m))
		if m.SubmitRules(g.Context(), recordFor(1, stolen.Height, nextKey), true) != nil {
			return // a refusal loses nothing
		}
		if m.seal(1); m.Settle(g.Context(), unwound.Ref()) == nil {
			g.Fatalf("it has settled block %s, which it had unwound", unwound.Ref())
		}
	})
}

func TestSignersNameInFullTheBlockToWhichARevocationGoesBack(t *testing.T) {
	withEitherSigner(t, func(g *fakeGroup, m *fakeMember) {
		fork, last := m.seal(1), m.seal(2)
		inFull := fmt.Sprintf("vouch for blocks up to %d:%s", last.Height, last.Hash())
		g.spreadChildOf(fork)
		_, err := m.Extend(g.Context(), emptyDraft())
		g.wantError(err, inFull)
		for range 2 {
			g.check(g.tryAgain(m))
			own := m.seal(3)
			g.wantError(m.Settle(g.Context(), own.Ref()), inFull)
			g.spreadChildOf(own)
			_, err = m.Extend(g.Context(), emptyDraft())
			g.wantError(err, inFull)
		}
	})
}

func TestSignersVouchForNoBlockThatTheyHaveUnwound(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, m, _, _ *fakeMember) {
		settled, unwound := m.seal(1), m.seal(2)
		g.check(m.Settle(g.Context(), settled.Ref()))
		g.check(m.Unwind(settled))
		g.spreadChildOf(unwound)
		g.check(g.tryAgain(m))
		g.wantError(m.Settle(g.Context(), unwound.Ref()), fmt.Sprintf("vouch for blocks up to %d:%s", settled.Height, settled.Hash()))
	})
}

func TestACertificateOrAnUnwindEndsTheWaitForAnAdoption(t *testing.T) {
	for _, certified := range []bool{false, true} {
		withEitherSigner(t, func(g *fakeGroup, m *fakeMember) {
			fork := m.seal(2)
			lost := g.spreadChildOf(fork).Header
			g.check(g.tryAgain(m))
			g.wantAdoptionAskedFor(m, m.seal(1), lost)
			if certified {
				m.node.set(func() { m.node.final = lost.Ref() })
			} else {
				g.check(m.Unwind(fork))
			}
			g.check(m.Settle(g.Context(), m.seal(2).Ref()))
		})
	}
}

func TestSignersWithEmptyJournalsSettleNoBlockOfTheirNodesUntilItIsAdopted(t *testing.T) {
	withEitherSigner(t, func(g *fakeGroup, m *fakeMember) {
		found := g.spreadChildOf(network.Genesis.Block().Header).Header
		g.check(g.tryAgain(m))
		own := m.seal(1)
		g.wantAdoptionAskedFor(m, own, found)
		g.check(m.Adopt(g.Context(), found.Ref()))
		g.check(m.Settle(g.Context(), own.Ref()))
	})
}

func TestRestartedSignersThatHaveBuiltOnAThiefCanStillRevokeItsKey(t *testing.T) {
	withRules(t, func(g *fakeGroup, m *fakeMember) {
		last := m.seal(2)
		stolen := g.spreadChildOf(last).Header
		g.check(g.tryAgain(m))
		own := m.seal(2)
		g.wantAdoptionAskedFor(m, own, stolen)
		g.wantRefusal(m, recordFor(1, 0, nil, finalityKey(nextFinalityKey, own.Ref())), false, "tessel group adopt")
		g.check(m.SubmitRules(g.Context(), recordFor(2, stolen.Height, nextKey), true))
		next := m.seal(1)
		if g.check(m.Settle(g.Context(), next.Ref())); next.ParentRef() != last.Ref() {
			g.Fatalf("it has built on block %s", next.ParentRef())
		}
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
