package sequencer_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/seal"
)

// wantToWaitFor runs the members. None may confirm a block, and each must name the one to certify once the lead comes to it.
func (g *fakeGroup) wantToWaitFor(first *chain.Header) {
	for _, m := range g.members {
		defer m.run(func(b *seal.Sealed) { g.Errorf("block %s was confirmed", b.Header.Ref()) })()
	}
	named := map[*fakeMember]bool{}
	for began := time.Now(); time.Since(began) < 20*time.Second && !g.Failed(); time.Sleep(commitTime) {
		for _, m := range g.members {
			if strings.Contains(fmt.Sprint(m.obstacle()), first.Hash().String()) {
				named[m] = true
			}
		}
	}
	if len(named) < len(g.members) {
		g.Errorf("%d members have named the block to certify", len(named))
	}
}

func TestAGroupThatHasLostALighterBranchWaitsForACertificateAndThenCarriesOnFromIt(t *testing.T) {
	testmark.Slow(t)
	for name, lose := range map[string]func(g *fakeGroup, a *fakeMember, fork *chain.Header) []*chain.Block{
		"with its Unwind": func(g *fakeGroup, _ *fakeMember, fork *chain.Header) []*chain.Block { return g.branchFrom(fork, 2) },
		"with an Unwind to the final block": func(g *fakeGroup, a *fakeMember, fork *chain.Header) []*chain.Block {
			g.finalize(fork)
			g.wantNodesAt(a.seal(2))
			return g.branchFrom(fork, 2)
		},
		"with the end of the old branch": func(g *fakeGroup, a *fakeMember, fork *chain.Header) []*chain.Block {
			g.publish(a.Head(), 2)
			return g.branchFrom(fork, 2)
		},
		"but not its beginning": func(g *fakeGroup, a *fakeMember, fork *chain.Header) []*chain.Block {
			g.check(a.Unwind(fork))
			first, err := a.journal.Block(a.seal(1).Ref())
			g.check(err)
			return append([]*chain.Block{first}, g.branchFrom(first.Header, 2)...)
		},
	} {
		for witness := range 3 {
			t.Run(fmt.Sprint(name, "/", witness), func(t *testing.T) {
				withGroup(t, false, func(g *fakeGroup, a, _, _ *fakeMember) {
					fork := a.seal(2)
					g.wantNodesAt(a.seal(5))
					lost := lose(g, a, fork)
					g.members[witness].hear(lost)
					g.restart()
					g.wantToWaitFor(lost[0].Header)
					for _, m := range g.members {
						m.hear(lost)
					}
					g.finalize(lost[0].Header)
					g.wantToCarryOn(lost, nil)
				})
			})
		}
	}
}

// restartAndSilence restarts a group, and stops one of its nodes a little later. No block may be confirmed.
func (g *fakeGroup) restartAndSilence(witness *fakeMember) {
	g.restartAmong(0, 1, 2)
	made := confirms(time.Second, g.members...)
	witness.node.down.Store(true)
	if made += confirms(time.Minute, g.members...); made > 0 {
		g.Fatalf("%d blocks were confirmed on the old branch", made)
	}
}

// wantToGoOnWithout finalizes a block, of the chain that they have or are given, at the nodes but one.
func (g *fakeGroup) wantToGoOnWithout(witness *fakeMember, given []*chain.Block, final chain.Ref) {
	for _, m := range g.members {
		if m != witness {
			m.hear(given)
			m.node.set(func() { m.node.final = final })
		}
	}
	if confirms(20*time.Second, g.members...) == 0 {
		g.Error("the chain does not go on:", g.members[0].obstacle(), g.members[1].obstacle())
	}
}

func TestAGroupKeepsWaitingForABranchWhoseOnlyNodeHasStopped(t *testing.T) {
	testmark.Slow(t)
	for name, end := range map[string]func(g *fakeGroup, witness *fakeMember, low, next *chain.Header, lost []*chain.Block){
		"until that is back, and the branch is certified": func(g *fakeGroup, witness *fakeMember, _, _ *chain.Header, lost []*chain.Block) {
			witness.node.down.Store(false)
			for _, m := range g.members {
				m.hear(lost)
			}
			g.finalize(lost[0].Header)
			g.wantToCarryOn(lost, nil)
		},
		"until the old branch is certified": func(g *fakeGroup, witness *fakeMember, _, next *chain.Header, _ []*chain.Block) {
			g.wantToGoOnWithout(witness, nil, next.Ref())
		},
		"until a branch that forks lower is certified": func(g *fakeGroup, witness *fakeMember, low, _ *chain.Header, _ []*chain.Block) {
			lower := g.branchFrom(low, 2)
			g.wantToGoOnWithout(witness, lower, lower[0].Header.Ref())
		},
		"until the branch has won": func(g *fakeGroup, witness *fakeMember, _, _ *chain.Header, lost []*chain.Block) {
			g.wantToGoOnWithout(witness, append(lost, g.branchFrom(last(lost).Header, 6)...), network.Genesis.First())
		},
	} {
		for witness := range 3 {
			t.Run(fmt.Sprint(name, "/", witness), func(t *testing.T) {
				withGroup(t, false, func(g *fakeGroup, a, _, _ *fakeMember) {
					low, fork, next := a.seal(1), a.seal(3), a.seal(1)
					g.wantNodesAt(a.seal(4))
					lost := g.branchFrom(fork, 2)
					g.members[witness].hear(lost)
					g.restartAndSilence(g.members[witness])
					end(g, g.members[witness], low, next, lost)
				})
			})
		}
	}
}

func TestAGroupWaitsForNoBranchThatANodeHasStoppedShowing(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, a, _, c *fakeMember) {
		fork := a.seal(2)
		g.wantNodesAt(a.seal(5))
		lost := g.branchFrom(fork, 1)
		c.hear(lost)
		g.restartAmong(0, 1, 2)
		confirms(time.Second, g.members...)
		c.node.set(func() { delete(c.node.blocks, lost[0].Header.Ref()) })
		if confirms(20*time.Second, g.members...) == 0 {
			g.Error("the chain does not go on:", a.obstacle())
		}
	})
}

func TestAGroupThatHasLostTwoUnwindsNamesBothBranches(t *testing.T) {
	testmark.Slow(t)
	for which := range 2 {
		withGroup(t, false, func(g *fakeGroup, a, _, _ *fakeMember) {
			low, high := a.seal(2), a.seal(2)
			g.wantNodesAt(a.seal(5))
			lost := [][]*chain.Block{g.publish(high, 2), g.publish(low, 2)}
			g.restart()
			g.wantToWaitFor(lost[which][0].Header)
		})
	}
}

func TestAGroupGivesUpALighterBranchAtItsOperatorsWord(t *testing.T) {
	for _, byCertificate := range []bool{true, false} {
		withGroup(t, false, func(g *fakeGroup, a, _, _ *fakeMember) {
			fork, next := a.seal(2), a.seal(1)
			g.wantNodesAt(a.seal(4))
			g.publish(fork, 2)
			if a.cfg.AllowRivals = !byCertificate; byCertificate {
				g.finalize(next)
			}
			if g.restart(); confirms(8*time.Second, g.members...) == 0 {
				g.Error("the chain does not go on:", a.obstacle())
			}
		})
	}
}

func TestABranchThatWasLeftEarlierStopsNoGroupThatRestarts(t *testing.T) {
	// takeOver leaves the nodes with a lone signer's old branch, and returns where that forks.
	takeOver := func(g *fakeGroup, a *fakeMember) *chain.Header {
		fork := last(g.publish(network.Genesis.Block().Header, 2)).Header
		g.publish(fork, 2)
		g.publish(fork, 4)
		g.wantNodesAt(a.seal(1))
		return fork
	}
	unwind := func(a *fakeMember, blocks int) {
		fork := a.seal(2)
		a.seal(4)
		a.group.check(a.Unwind(fork))
		a.seal(blocks)
	}
	for name, story := range map[string]func(g *fakeGroup, a *fakeMember){
		"by a lone signer": func(g *fakeGroup, a *fakeMember) { takeOver(g, a) },
		"by a lone signer, to whose fork the group has unwound": func(g *fakeGroup, a *fakeMember) {
			g.check(a.Unwind(takeOver(g, a)))
			a.seal(7)
		},
		"for a lighter one": func(_ *fakeGroup, a *fakeMember) { unwind(a, 2) },
		"for a heavier one": func(_ *fakeGroup, a *fakeMember) { unwind(a, 6) },
		"and is forgotten, but one node lacks the certificate": func(g *fakeGroup, a *fakeMember) {
			unwind(a, 6)
			g.wantNodesAt(a.Head())
			for _, m := range g.members[:2] {
				m.node.set(func() { m.node.final = a.Head().Ref() })
			}
			confirms(2*time.Second, g.members...)
		},
		"by a lost Unwind, whose branch is the heavier": func(g *fakeGroup, a *fakeMember) {
			fork := a.seal(2)
			g.wantNodesAt(a.seal(2))
			g.publish(a.Head(), 2)
			g.publish(fork, 6)
		},
		"after the journal's end, for a heavier one": func(g *fakeGroup, a *fakeMember) {
			g.wantNodesAt(a.seal(2))
			fork := last(g.publish(a.Head(), 2)).Header
			g.publish(fork, 3)
			time.Sleep(time.Second)
			g.publish(fork, 6)
		},
	} {
		t.Run(name, func(t *testing.T) {
			withGroup(t, false, func(g *fakeGroup, a, _, _ *fakeMember) {
				story(g, a)
				for range 2 {
					time.Sleep(time.Second) // or an entry that is under way would make the group current
					if g.restart(); confirms(5*time.Second, g.members...) == 0 {
						g.Fatal("the chain does not go on")
					}
				}
			})
		})
	}
}

func TestAGroupSignsNoRivalOfALighterBranchThatForksBelowItsJournal(t *testing.T) {
	testmark.KnownBug(t, "B1621")
	withGroup(t, false, func(g *fakeGroup, _, _, _ *fakeMember) {
		old := g.publish(network.Genesis.Block().Header, 7)
		g.publish(old[1].Header, 2)
		g.restart()
		if made := confirms(8*time.Second, g.members...); made > 0 {
			g.Errorf("%d blocks were confirmed on the old branch", made)
		}
	})
}
