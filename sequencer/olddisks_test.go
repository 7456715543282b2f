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
			if time.Sleep(8 * time.Second); made.Load() > 0 {
				g.Fatal("it has gone on without a command")
			}
			g.adoptWhileRunning(lost.Header)
			time.Sleep(8 * time.Second)
			if made.Load() == 0 {
				g.Error("the chain does not go on")
			}
		})
	}
}

// This is a limit; see docs/limits.md. Every machine that ever had the block comes back without it.
func TestAGroupOnOldDisksReplacesOnlyTheBlockThatNobodyHas(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, a, _, _ *fakeMember) {
		kept := a.seal(1)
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
		if next := a.seal(1); next.ParentRef() != kept.Ref() {
			g.Errorf("it has built on block %s, and block %s is the last that anybody has", next.ParentRef(), kept.Ref())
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
		g.wantStopBeside(b, tip.Header)
		g.check(g.tryToAdopt(b, tip.Header))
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

// namedNode has the key that begins with its number. The members' nodes are 0 to 2.
type namedNode struct {
	nodeWithPeers
	number byte
	known  []byte
	heard  *atomic.Pointer[[]byte]
}

func (n namedNode) Status(ctx context.Context) (api.Status, error) {
	others := func(numbers []byte) (keys []chain.Hash) {
		for _, number := range numbers {
			if number != n.number {
				keys = append(keys, chain.Hash{number})
			}
		}
		return keys
	}
	status, err := n.nodeWithPeers.Status(ctx)
	status.Neighbours = &api.Neighbours{Self: chain.Hash{n.number}, Known: others(n.known), Heard: others(*n.heard.Load())}
	return status, err
}

// restartAmong is restart, on nodes that have known some others. It returns those that they hear, which at first are each other.
func (g *fakeGroup) restartAmong(known ...byte) *atomic.Pointer[[]byte] {
	heard := new(atomic.Pointer[[]byte])
	heard.Store(&[]byte{0, 1, 2})
	for i, m := range g.members {
		m.cfg.Node = namedNode{nodeWithPeers{m.node, api.PeerCounts{Outbound: 2}}, byte(i), known, heard}
	}
	g.restart()
	return heard
}

func TestAGroupThatHearsOnlyItselfWaitsForAFormerPeerHoweverLongThatIsSilent(t *testing.T) {
	testmark.Slow(t)
	withGroup(t, false, func(g *fakeGroup, a, _, c *fakeMember) {
		lost := g.childOf(a.seal(2), network.SequencerKey)
		heard := g.restartAmong(0, 1, 2, 9)
		var made, rivals atomic.Int64
		for _, m := range g.members {
			defer m.run(func(b *seal.Sealed) {
				if made.Add(1); b.Header.Height <= lost.Header.Height {
					rivals.Add(1)
				}
			})()
		}
		for began := time.Now(); time.Since(began) < 10*time.Minute && made.Load() == 0; {
			time.Sleep(time.Second)
		}
		g.check(c.node.SubmitBlock(g.Context(), lost))
		time.Sleep(5 * time.Second) // for which a node has had a peer before it names that as heard
		heard.Store(&[]byte{0, 1, 2, 9})
		time.Sleep(8 * time.Second)
		g.adoptWhileRunning(lost.Header)
		if time.Sleep(8 * time.Second); made.Load() == 0 || rivals.Load() > 0 {
			g.Errorf("%d blocks were confirmed, of which %d are rivals", made.Load(), rivals.Load())
		}
	})
}

func TestAGroupWaitsForNoPeerOutsideItUnlessItHasHadOne(t *testing.T) {
	testmark.Slow(t)
	for name, restart := range map[string]func(g *fakeGroup){
		"it has had none": func(g *fakeGroup) { g.restartAmong(0, 1, 2) },
		"a member's node stays down": func(g *fakeGroup) {
			g.members[2].node.down.Store(true)
			g.restartAmong(0, 1, 2).Store(&[]byte{0, 1})
		},
		"it hears another in its place": func(g *fakeGroup) { g.restartAmong(0, 1, 2, 9).Store(&[]byte{0, 1, 2, 8}) },
		"it may be isolated": func(g *fakeGroup) {
			g.members[1].cfg.AllowIsolated = true
			g.restartAmong(0, 1, 2, 9)
		},
	} {
		t.Run(name, func(t *testing.T) {
			withGroup(t, false, func(g *fakeGroup, a, _, _ *fakeMember) {
				a.seal(2)
				if restart(g); confirms(18*time.Second, g.members...) == 0 {
					g.Error("the chain does not go on:", a.obstacle())
				}
			})
		})
	}
}

func TestAMembersNodeIsNoWitnessOnceItOrItsSignerHasStopped(t *testing.T) {
	testmark.Slow(t)
	for _, nodeStops := range []bool{false, true} {
		withGroup(t, false, func(g *fakeGroup, a, b, c *fakeMember) {
			a.seal(2)
			heard := g.restartAmong(0, 1, 2, 9)
			made, running := confirms(time.Second, g.members...), g.members
			if c.node.down.Store(nodeStops); !nodeStops {
				c.reopen() // and it names no node until Lead is called
				running = []*fakeMember{a, b}
			}
			if made += confirms(30*time.Second, running...); made > 0 {
				g.Errorf("%d blocks were confirmed without a witness; the node has stopped: %t", made, nodeStops)
			}
			if heard.Store(&[]byte{0, 1, 9}); confirms(8*time.Second, running...) == 0 {
				g.Error("the chain does not go on:", a.obstacle())
			}
		})
	}
}

// provedNode has run since before the group's last blocks.
type provedNode struct{ namedNode }

func (n provedNode) Status(ctx context.Context) (api.Status, error) {
	status, err := n.namedNode.Status(ctx)
	status.Neighbours.Proved = true
	return status, err
}

func TestAGroupWaitsForNoFormerPeerIfNoneOfItsNodesHasRestarted(t *testing.T) {
	testmark.Slow(t)
	for _, ranOn := range []int{2, 3} {
		withGroup(t, false, func(g *fakeGroup, a, _, _ *fakeMember) {
			a.seal(2)
			g.restartAmong(0, 1, 2, 9)
			for _, m := range g.members[:ranOn] {
				m.cfg.Node = provedNode{m.cfg.Node.(namedNode)}
			}
			g.restart()
			if made := confirms(18*time.Second, g.members...); (made > 0) != (ranOn == 3) {
				g.Errorf("%d nodes ran on, and %d blocks were confirmed", ranOn, made)
			}
		})
	}
}

func TestARestartedGroupWaitsForNoNodeThatWasAMembers(t *testing.T) {
	testmark.Slow(t)
	withGroup(t, false, func(g *fakeGroup, a, _, c *fakeMember) {
		a.seal(2)
		heard := g.restartAmong(0, 1, 9)
		heard.Store(&[]byte{0, 1, 9})
		former := c.cfg.Node.(namedNode)
		former.number = 9
		c.cfg.Node = former
		c.reopen()
		confirms(18*time.Second, g.members...)
		time.Sleep(time.Second) // or an entry that is under way would make the group current
		if g.restartAmong(0, 1, 2, 9); confirms(18*time.Second, g.members...) == 0 {
			g.Error("the chain does not go on:", a.obstacle())
		}
	})
}
