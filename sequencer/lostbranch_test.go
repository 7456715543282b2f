package sequencer_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/sequencer/journal"
)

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
	if len(given) > 0 {
		if made := confirms(8*time.Second, g.members...); made > 0 {
			g.Fatalf("%d blocks were confirmed without a command", made)
		}
		g.adoptNamed(last(given).Header)
	}
	if confirms(20*time.Second, g.members...) == 0 {
		g.Error("the chain does not go on:", g.members[0].obstacle(), g.members[1].obstacle())
	}
}

// lostBranch is what a group would sign after an Unwind from a tip.
func (g *fakeGroup) lostBranch(fork, tip *chain.Header) []*chain.Block {
	first := g.foreignChild(fork, tip.Weight-fork.Weight+1)
	return append([]*chain.Block{first}, g.branchFrom(first.Header, 1)...)
}

func TestAGroupKeepsWaitingForABranchWhoseOnlyNodeHasStopped(t *testing.T) {
	testmark.Slow(t)
	for name, end := range map[string]func(g *fakeGroup, witness *fakeMember, low, next *chain.Header, lost []*chain.Block){
		"until that is back": func(g *fakeGroup, witness *fakeMember, _, _ *chain.Header, lost []*chain.Block) {
			witness.node.down.Store(false)
			for _, m := range g.members {
				m.hear(lost)
			}
			g.wantToCarryOnOnceAdopted(lost, nil)
		},
		"until the others hear of it": func(g *fakeGroup, witness *fakeMember, _, _ *chain.Header, lost []*chain.Block) {
			g.wantToGoOnWithout(witness, lost, network.Genesis.First())
		},
		"until the old branch is certified": func(g *fakeGroup, witness *fakeMember, _, next *chain.Header, _ []*chain.Block) {
			g.wantToGoOnWithout(witness, nil, next.Ref())
		},
		"until a branch that forks lower is certified": func(g *fakeGroup, witness *fakeMember, low, _ *chain.Header, _ []*chain.Block) {
			lower := g.branchFrom(low, 2)
			g.wantToGoOnWithout(witness, lower, lower[0].Header.Ref())
		},
		"until it is overruled": func(g *fakeGroup, witness *fakeMember, _, _ *chain.Header, lost []*chain.Block) {
			other := g.members[(slices.Index(g.members, witness)+1)%len(g.members)]
			g.wantError(other.obstacle(), "overrule "+last(lost).Header.Hash().String())
			g.overrule(other, last(lost).Header)
			if next := other.seal(1); !next.Beats(last(lost).Header) {
				g.Error("the next block has weight", next.Weight)
			}
		},
	} {
		for witness := range 3 {
			t.Run(fmt.Sprint(name, "/", witness), func(t *testing.T) {
				withGroup(t, false, func(g *fakeGroup, a, _, _ *fakeMember) {
					low, fork, next := a.seal(1), a.seal(3), a.seal(1)
					g.wantNodesAt(a.seal(4))
					lost := g.lostBranch(fork, a.Head())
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
		lost := g.lostBranch(fork, a.Head())
		c.hear(lost)
		g.restartAmong(0, 1, 2)
		confirms(time.Second, g.members...)
		c.node.drop(lost)
		if confirms(20*time.Second, g.members...) == 0 {
			g.Error("the chain does not go on:", a.obstacle())
		}
	})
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
	restoreBeside := func(g *fakeGroup, lost []*chain.Block) {
		g.restart()
		g.wantToCarryOnOnceAdopted(lost, nil)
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
		"for a shorter one": func(_ *fakeGroup, a *fakeMember) { unwind(a, 2) },
		"for a longer one":  func(_ *fakeGroup, a *fakeMember) { unwind(a, 6) },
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
			restoreBeside(g, g.publish(fork, 6))
		},
		"after the journal's end, for a heavier one": func(g *fakeGroup, a *fakeMember) {
			g.wantNodesAt(a.seal(2))
			fork := last(g.publish(a.Head(), 2)).Header
			g.publish(fork, 3)
			time.Sleep(time.Second)
			restoreBeside(g, g.publish(fork, 6))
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

func TestARestoredGroupThatOverrulesOneHeaderStillCarriesOnFromAHeavierOne(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, a, b, _ *fakeMember) {
		fork := a.seal(2)
		g.wantNodesAt(a.seal(2))
		unwanted := g.foreignChild(fork, 3)
		lost := g.lostBranch(fork, unwanted.Header)
		a.hear([]*chain.Block{unwanted})
		b.hear(lost)
		g.restart()
		b.leads()
		g.overrule(a, unwanted.Header)
		if a.leads() {
			g.Fatal("it would build on block", a.Head().Ref())
		}
		for _, m := range g.members {
			m.hear(lost)
		}
		g.wantToCarryOnOnceAdopted(lost, nil)
	})
}

func TestARestoredGroupGoesOnOnceEveryHeaderThatItNamesIsOverruled(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, a, b, c *fakeMember) {
		fork := a.seal(2)
		g.wantNodesAt(a.seal(2))
		lost := g.lostBranch(fork, a.Head())
		b.hear(lost[:1])
		c.hear(lost)
		g.restartAmong(0, 1, 2)
		made := confirms(time.Second, g.members...)
		b.node.down.Store(true)
		c.node.down.Store(true)
		g.overrule(a, lost[1].Header)
		if made += confirms(time.Minute, g.members...); made > 0 {
			g.Fatalf("%d blocks were confirmed beside a header that nobody has overruled", made)
		}
		g.overrule(a, lost[0].Header)
		if confirms(time.Minute, g.members...) == 0 {
			g.Fatal("the chain does not go on:", a.obstacle())
		} else if !a.Head().Beats(lost[1].Header) {
			g.Error("its head has weight", a.Head().Weight)
		}
	})
}

func TestARestoredGroupThatOverrulesADisownedBlockStillLooksForLostOnes(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, a, b, _ *fakeMember) {
		fork := a.seal(2)
		g.wantNodesAt(fork)
		wrong, lost := g.childOf(fork, nextKey), g.lostBranch(fork, fork)
		g.spoil(journal.Entry{Blocks: []*chain.Block{wrong}})
		b.hear(lost)
		g.restart()
		b.leads()
		a.leads()
		g.overrule(a, wrong.Header)
		if a.leads() {
			g.Fatal("it would sign a rival on block", a.Head().Ref())
		}
		for _, m := range g.members {
			m.hear(lost)
		}
		g.wantToCarryOnOnceAdopted(lost, nil)
	})
}

// Its journal begins at the blocks of another signer. With a final one among them, it has forgotten all before that move.
func TestAGroupThatCarriedOnFromBlocksWhoseOnlyNodeIsLostCanGiveThemUp(t *testing.T) {
	testmark.Slow(t)
	for built := range 2 {
		for _, final := range []bool{false, true} {
			withGroup(t, false, func(g *fakeGroup, a, b, c *fakeMember) {
				tip := last(g.publish(network.Genesis.Block().Header, 2)).Header
				if final {
					g.finalize(tip)
				}
				lost := g.branchFrom(tip, 3)
				a.hear(lost)
				a.build()
				a.seal(2 * built)
				carriedOnFrom := last(lost).Header
				g.elect(b)
				if a.leads(); g.tryToOverrule(b, carriedOnFrom) == nil {
					g.Fatal("it has given up a block that a member's node has")
				}
				a.node.down.Store(true)
				if made := confirms(20*time.Second, g.members...); made > 0 {
					g.Fatalf("%d blocks were confirmed", made)
				}
				g.wantError(c.obstacle(), "overrule "+carriedOnFrom.Hash().String())
				g.overrule(b, carriedOnFrom)
				if !final { // the blocks that are left are no more the group's own than the lost ones
					confirms(8*time.Second, b, c)
					g.adoptNamed(tip)
					g.elect(b)
				}
				if next := b.seal(1); next.ParentRef() != tip.Ref() {
					g.Error("it has built on block", next.ParentRef())
				}
				a.node.drop(lost)
				a.node.down.Store(false)
				g.elect(a)
				g.wantNodesAt(a.seal(1))
			})
		}
	}
}
