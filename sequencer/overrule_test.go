package sequencer_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/sequencer"
)

func (n *treeNode) refuses(block chain.Ref) (refused bool) {
	n.set(func() { refused = n.invalid == block })
	return refused
}

// tryToOverrule gives the command at a member that has just been elected.
func (g *fakeGroup) tryToOverrule(m *fakeMember, block *chain.Header) error {
	synctest.Wait()                   // or an unused lead may be passed on just after the election
	for _, other := range g.members { // a standby tells the others of its node only within Lead
		if g.elect(m); other != m && other.node.refuses(block.Ref()) {
			other.leads()
		}
	}
	g.elect(m)
	m.leads()
	g.elect(m)
	return m.Overrule(g.Context(), block.Hash())
}

func (g *fakeGroup) overrule(m *fakeMember, block *chain.Header) {
	g.Helper()
	g.check(g.tryToOverrule(m, block))
	g.elect(m)
}

// wantStopAt fails unless a signer makes no block, and names another.
func (g *fakeGroup) wantStopAt(m *fakeMember, block *chain.Header) {
	g.Helper()
	var err error
	if g.elect(m); m.leads() {
		_, err = m.engine.build(g.Context(), m.Sequencer).Seal(g.Context())
	}
	if m.cfg.Group != nil {
		for range 3 {
			g.elect(m)
			m.leads()
		}
		g.elect(g.members[1])
		m.leads() // a standby names it too
		err = m.obstacle()
	}
	if conflict, ok := errors.AsType[*sequencer.Conflict](err); !ok || conflict.Block != block.Ref() {
		g.Fatal("it has answered", err)
	}
	g.wantError(err, "tessel group overrule "+block.Hash().String())
}

// bannedWrites is a rule that refuses every block while it is set.
type bannedWrites struct{ set bool }

func (r *bannedWrites) Check(b *chain.Block) error {
	if r.set && b.Diff.Len() > 0 && b.Header.TimeMs > 0 {
		return errors.New("writes are banned")
	}
	return nil
}

func TestABlockThatTheRuleRefusesIsNotSignedAndTheChainGoesOn(t *testing.T) {
	for _, stream := range []bool{false, true} {
		withEitherSigner(t, func(g *fakeGroup, m *fakeMember) {
			rule := new(bannedWrites)
			m.cfg.Rule, m.cfg.Stream, m.cfg.Pace = rule, stream, pace
			m.reopen()
			g.elect(m)
			tip := m.seal(1)
			rule.set = true
			if sealed, err := m.build().Seal(g.Context()); sealed != nil || !errors.Is(err, chain.ErrInvalid) {
				g.Fatal("it has answered", sealed, err)
			}
			g.wantNodesAt(tip)
			rule.set = false
			if next := m.seal(1); next.ParentRef() != tip.Ref() {
				g.Error("it has built on block", next.ParentRef())
			}
		})
	}
}

func TestASignerStopsAtAHeavierHeaderAndOutweighsOnlyTheOneThatIsOverruled(t *testing.T) {
	withEitherSigner(t, func(g *fakeGroup, m *fakeMember) {
		fork := m.seal(1)
		tip := m.seal(2)
		for _, step := range []uint64{1000, 1<<32 - 1} { // the first overrule does not cover the second
			rival := g.foreignChild(fork, tip.Weight-fork.Weight+step)
			m.hear([]*chain.Block{rival})
			g.wantStopAt(m, rival.Header)
			for _, other := range []*chain.Header{fork, tip} {
				if err := g.tryToOverrule(m, other); !errors.Is(err, api.ErrRejected) {
					g.Fatal("for one of its own it has answered", err)
				}
			}
			g.overrule(m, rival.Header)
			g.overrule(m, rival.Header)
			g.check(g.tryAgain(m))
			builder := last(g.members) // whose node, in a group, has not heard of it
			g.elect(builder)
			next := builder.seal(1)
			if next.ParentRef() != tip.Ref() || next.Weight != rival.Header.Weight+1 {
				g.Fatalf("it has signed a child of block %s, of weight %d", next.ParentRef(), next.Weight)
			}
			g.wantNodesAt(next)
			tip = next
		}
	})
}

func TestAHeaderThatIsHeavierByTwoToThe32TakesACertificate(t *testing.T) {
	for _, step := range []uint64{1 << 32, 1<<64 - 10} {
		withEitherSigner(t, func(g *fakeGroup, m *fakeMember) {
			fork := m.seal(1)
			tip := m.seal(1)
			rival := g.foreignChild(fork, 1+step)
			m.hear([]*chain.Block{rival})
			g.wantStopAt(m, rival.Header)
			g.wantError(g.tryToOverrule(m, rival.Header), "force a certificate")
			m.node.set(func() { m.node.final = tip.Ref() })
			if g.elect(m); m.seal(1).Weight != tip.Weight+1 {
				g.Error("its weight is", m.Head().Weight)
			}
		})
	}
}

func TestASignerStopsAtAnInvalidBlockAndGivesThatUpUnlessItIsSettled(t *testing.T) {
	for _, settled := range []bool{false, true} {
		withEitherSigner(t, func(g *fakeGroup, m *fakeMember) {
			valid, invalid := m.seal(1), m.seal(1)
			tip := m.seal(1)
			if settled {
				g.check(m.Settle(g.Context(), tip.Ref()))
			}
			for _, m := range g.members {
				m.node.set(func() { m.node.invalid = invalid.Ref() })
			}
			time.Sleep(time.Second)
			g.wantStopAt(m, invalid)
			if settled {
				g.wantError(g.tryToOverrule(m, invalid), "is settled")
				return
			}
			if g.elect(m); m.Settle(g.Context(), tip.Ref()) == nil {
				g.Fatal("it has settled a child of an invalid block")
			}
			g.overrule(m, invalid)
			if m.cfg.Group == nil {
				_, err := m.Extend(g.Context(), emptyDraft())
				g.wantError(err, "must be opened again")
				m.reopen()
			}
			g.overrule(m, invalid)
			if next := m.seal(1); next.ParentRef() != valid.Ref() || next.Weight != valid.Weight+1 {
				g.Errorf("it has signed a child of block %s, of weight %d", next.ParentRef(), next.Weight)
			}
		})
	}
}

func TestTheNextBlockOutweighsEveryHeaderThatWasOverruled(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, a, b, _ *fakeMember) {
		fork := a.seal(1)
		g.wantNodesAt(a.seal(2))
		light, heavy := g.foreignChild(fork, 10), g.foreignChild(fork, 20)
		a.hear([]*chain.Block{light})
		b.hear([]*chain.Block{heavy})
		g.wantStopAt(a, light.Header)
		g.overrule(b, heavy.Header)
		g.overrule(a, light.Header)
		g.wantNodesAt(a.seal(1))
	})
}

// A watcher would otherwise certify the thief's block, which no rules record can then void.
func TestARunningSignerNeitherBuildsOnNorSettlesAThiefsChildOfItsLastBlock(t *testing.T) {
	withEitherSigner(t, func(g *fakeGroup, m *fakeMember) {
		tip := m.seal(2)
		stolen := g.foreignChild(tip, 1)
		for _, m := range g.members {
			m.hear([]*chain.Block{stolen})
		}
		if _, err := m.Extend(g.Context(), emptyDraft()); !errors.Is(err, sequencer.ErrNodeBehind) {
			g.Fatal("beside that block it has answered", err)
		}
		for range 3 {
			for _, m := range g.members {
				if g.elect(m); m.leads() && m.Head().Ref() != tip.Ref() {
					g.Fatal("it would build on block", m.Head().Ref())
				}
				g.wantError(m.Settle(g.Context(), stolen.Header.Ref()), "not settling")
			}
		}
		g.overrule(m, stolen.Header)
		g.elect(m)
		next := m.seal(1)
		if next.ParentRef() != tip.Ref() {
			g.Fatal("it has signed a child of block", next.ParentRef())
		}
		g.wantNodesAt(next)
	})
}

func TestAGroupThatHasStoppedBesideAThiefsBranchSaysHowToCertifyItsOwn(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, m, _, _ *fakeMember) {
		fork, tip := m.seal(1), m.seal(1)
		m.hear([]*chain.Block{g.foreignChild(fork, 1<<40)})
		_, _ = m.Extend(g.Context(), emptyDraft())
		for range 2 {
			g.elect(m)
			m.leads()
		}
		g.elect(m)
		g.wantError(m.Settle(g.Context(), tip.Ref()), "force a certificate")
	})
}

// After a cut of a few seconds a leader is elected before it has heard the others' standing again.
func TestSilenceAmongTheMembersMakesNoneCarryOnFromAThiefsBlock(t *testing.T) {
	for name, depth := range map[string]int{"a child of the tip": 0, "a heavier branch": 1} {
		t.Run(name, func(t *testing.T) {
			withGroup(t, false, func(g *fakeGroup, a, b, _ *fakeMember) {
				own := []*chain.Header{a.seal(1), a.seal(1)}
				stolen := g.foreignChild(own[1-depth], 5)
				for _, m := range g.members {
					m.hear([]*chain.Block{stolen})
				}
				_, _ = a.Extend(g.Context(), emptyDraft())
				g.unsurveyed.Store(true)
				for range 20 {
					for _, m := range g.members {
						if g.elect(m); m.leads() {
							g.Fatal("it would build on block", m.Head().Ref())
						}
					}
				}
				g.overrule(b, stolen.Header)
				g.elect(b)
				if next := b.seal(1); next.ParentRef() != own[1].Ref() {
					g.Fatal("it has signed a child of block", next.ParentRef())
				}
			})
		})
	}
}

func TestALoneSignerThatIsOpenedAgainLeavesAThiefsBlockIfItIsToldTo(t *testing.T) {
	withEitherSigner(t, func(g *fakeGroup, m *fakeMember) {
		if len(g.members) > 1 {
			return
		}
		tip := m.seal(2)
		stolen := g.foreignChild(tip, 1)
		m.hear([]*chain.Block{stolen})
		g.wantError(g.tryAgain(m), "overrule "+stolen.Header.Hash().String())
		m.cfg.Overrule = stolen.Header.Hash()
		g.check(g.tryAgain(m))
		if next := m.seal(1); next.ParentRef() != tip.Ref() {
			g.Fatal("it has signed a child of block", next.ParentRef())
		}
	})
}

func TestNoBlockIsGivenUpOnTheWordOfOneMembersNode(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, a, b, _ *fakeMember) {
		a.seal(1)
		valid := a.seal(1)
		g.wantNodesAt(a.seal(1))
		g.elect(b)
		b.leads()
		a.node.set(func() { a.node.invalid = valid.Ref() })
		time.Sleep(time.Second)
		if a.leads(); !strings.Contains(fmt.Sprint(a.obstacle()), "wrong rule") || errors.As(a.obstacle(), new(*sequencer.Conflict)) {
			g.Error("its status says:", a.obstacle())
		}
		g.wantError(g.tryToOverrule(a, valid), "another member's node has taken")
		b.reopen() // and it has yet to say anything of its node
		g.wantError(g.tryToOverrule(a, valid), "only 1 of the members' nodes")
		g.elect(b)
		if next := b.seal(1); next.Height != valid.Height+2 {
			g.Error("it has built on block", next.ParentRef())
		}
	})
}

// Its node has had the group's next block from a peer, before its journal has.
func TestAMemberThatIsBehindAdvisesNoCommandForTheGroupsBlock(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, a, b, _ *fakeMember) {
		fork := a.seal(1)
		g.wantNodesAt(a.seal(1))
		g.elect(b)
		g.unsurveyed.Store(true)
		a.node.set(func() { a.node.blocks = newTreeNode().blocks })
		a.node.down.Store(true)
		time.Sleep(time.Second)
		first, err := b.node.Block(g.Context(), api.AtHash(fork.Hash()))
		g.check(err)
		a.node.set(func() {
			for _, block := range []*chain.Block{first, g.foreignChild(fork, 5)} {
				a.node.blocks[block.Header.Ref()] = block
			}
		})
		a.node.down.Store(false)
		g.elect(b)
		if a.leads(); !errors.Is(a.obstacle(), sequencer.ErrNodeBehind) || strings.Contains(a.obstacle().Error(), "tessel group") {
			g.Error("its status says:", a.obstacle())
		}
	})
}

func TestALoneSignerThatStaysOpenTakesCommandsWhileItCannotTakeOver(t *testing.T) {
	withRules(t, func(g *fakeGroup, m *fakeMember) {
		if m.cfg.Group != nil {
			return
		}
		tip := m.seal(2)
		m.cfg.StayOpen = true
		m.node.down.Store(true)
		m.reopen()
		if err := m.Lead(g.Context()); !errors.Is(err, errDown) || errors.Is(err, sequencer.ErrMustReopen) {
			g.Fatal("without its node it has answered", err)
		} else if sealed, _ := m.Extend(g.Context(), emptyDraft()); sealed != nil {
			g.Fatal("it has signed before it has taken over")
		}
		m.node.down.Store(false)
		stolen := g.spreadChildOf(tip).Header
		g.wantStopBeside(m, stolen)
		g.check(m.SubmitRules(g.Context(), recordFor(1, stolen.Height, nextKey), true))
		g.wantToBuildOn(m, tip)
	})
}
