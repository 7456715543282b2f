package sequencer_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/seal"
)

type nodeWithPeers struct {
	*treeNode
	peers api.PeerCounts
}

func (n nodeWithPeers) Status(ctx context.Context) (api.Status, error) {
	status, err := n.treeNode.Status(ctx)
	status.Peers = n.peers
	return status, err
}

func TestStandbysWhoseNodesHearOnlyEachOtherOustNoLeader(t *testing.T) {
	testmark.Slow(t)
	withGroup(t, false, func(g *fakeGroup, a, b, c *fakeMember) {
		valid := a.seal(2)
		g.wantNodesAt(a.seal(1))
		var made atomic.Int64
		for _, m := range []*fakeMember{b, c} {
			m.node.dropAbove(valid)
			m.cfg.Node = nodeWithPeers{m.node, api.PeerCounts{Inbound: 1}}
			m.restartWith(rotatedAt(3), nextKey)
			defer m.run(func(*seal.Sealed) { made.Add(1) })()
		}
		a.cfg.Node = nodeWithPeers{a.node, api.PeerCounts{Outbound: 8}}
		a.restartWith(a.cfg.Genesis, a.key)
		g.elect(a)
		defer a.run(func(b *seal.Sealed) { g.Error("a majority disowns confirmed block", b.Header.Ref()) })()
		if time.Sleep(40 * time.Second); made.Load() > 0 {
			g.Errorf("%d blocks have been signed in place of confirmed ones", made.Load())
		}
	})
}

// giveFiles restarts the members with both keys and nodes that have peers. Those whose bits are set get a rotation at block 3.
func (g *fakeGroup) giveFiles(rotated int) {
	for i, m := range g.members {
		m.cfg.Node, m.cfg.NextKey = nodeWithPeers{m.node, api.PeerCounts{Outbound: 8}}, nextKey
		m.restartWith([]*chain.Genesis{network.Genesis, rotatedAt(3)}[rotated>>i&1], m.key)
	}
}

func TestAGroupConfirmsOnlyBlocksThatTheGenesisOfAMajorityTakes(t *testing.T) {
	old, rotated := network.Genesis, rotatedAt(3)
	for files, majority := range []*chain.Genesis{old, old, old, rotated, old, rotated, rotated, rotated} {
		t.Run(fmt.Sprintf("%03b", files), func(t *testing.T) {
			withGroup(t, false, func(g *fakeGroup, a, _, _ *fakeMember) {
				a.seal(1)
				g.giveFiles(files)
				var confirmed sync.Map
				for _, m := range g.members {
					defer m.run(func(b *seal.Sealed) {
						if _, twice := confirmed.Swap(b.Header.Height, true); twice || majority.VerifyHeader(b.Header) != nil {
							g.Errorf("block %s was confirmed; it is a rival: %t", b.Header.Ref(), twice)
						}
					})()
				}
				time.Sleep(4 * time.Second)
				if _, ok := confirmed.Load(uint64(8)); !ok {
					g.Error("the chain does not go on")
				}
			})
		})
	}
}

func TestTwoMembersWhoseGenesisFilesDifferWaitForTheThird(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, a, b, c *fakeMember) {
		a.seal(2)
		g.giveFiles(0b110)
		g.check(c.Close())
		var made atomic.Int64
		for _, m := range []*fakeMember{a, b} {
			defer m.run(func(*seal.Sealed) { made.Add(1) })()
		}
		if time.Sleep(10 * time.Second); made.Load() > 0 || a.obstacle() == nil {
			g.Errorf("%d blocks were confirmed, and the obstacle is %v", made.Load(), a.obstacle())
		}
		c.open()
		defer c.run(func(*seal.Sealed) { made.Add(1) })()
		if time.Sleep(5 * time.Second); made.Load() == 0 {
			g.Error("the chain does not go on")
		}
	})
}

func TestAMemberThatMissedARotationLongAgoDoesNotKeepTheLead(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, a, b, c *fakeMember) {
		retired := g.childOf(a.seal(2), network.SequencerKey)
		g.giveFiles(0b110)
		g.elect(b)
		tip := b.seal(3)
		time.Sleep(time.Second)
		a.journal.Forget(tip.Height) // as if it had caught up from an empty disk
		stale := newTreeNode()
		b.node.set(func() {
			for _, block := range append(b.node.chain()[:3:3], retired) {
				g.check(stale.SubmitBlock(g.Context(), block))
			}
		})
		a.cfg.Node = nodeWithPeers{stale, api.PeerCounts{Outbound: 8}}
		a.reopen()
		g.elect(a)
		var made atomic.Int64
		for _, m := range []*fakeMember{a, b, c} {
			defer m.run(func(*seal.Sealed) { made.Add(1) })()
		}
		if time.Sleep(5 * time.Second); made.Load() == 0 {
			g.Error("the chain does not go on:", a.obstacle())
		}
	})
}

// outrunNode knows of a certificate for a block that it cannot take.
type outrunNode struct {
	*treeNode
	certified chain.Ref
}

func (n outrunNode) Status(ctx context.Context) (api.Status, error) {
	status, err := n.treeNode.Status(ctx)
	status.Certified = n.certified
	return status, err
}

func TestStandbysWhoseGenesisDisownsAFinalBlockSaySo(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, a, b, c *fakeMember) {
		valid, final := a.seal(2), a.seal(1)
		g.wantNodesAt(final)
		for _, m := range []*fakeMember{b, c} {
			m.node.dropAbove(valid)
			m.cfg.Node = outrunNode{m.node, final.Ref()}
			m.restartWith(rotatedAt(3), nextKey)
		}
		if b.leads(); b.obstacle() == nil {
			g.Error("it says that it could build")
		}
	})
}

// confirms runs some members for a time, and counts their blocks.
func confirms(d time.Duration, members ...*fakeMember) int64 {
	var made atomic.Int64
	for _, m := range members {
		defer m.run(func(*seal.Sealed) { made.Add(1) })()
	}
	time.Sleep(d)
	return made.Load()
}

func TestMembersThatAreNotHeardDoNotCountAsAgreeing(t *testing.T) {
	for name, story := range map[string]func(g *fakeGroup, a *fakeMember){
		"it never heard them": func(g *fakeGroup, a *fakeMember) {
			a.seal(2)
			g.giveFiles(0b110)
		},
		"it heard them before the rotation": func(g *fakeGroup, a *fakeMember) {
			g.giveFiles(0b110)
			for !a.leads() { // a new group listens first
				g.elect(a)
			}
			a.seal(2)
		},
		"they agreed in an earlier term": func(g *fakeGroup, a *fakeMember) {
			a.seal(2)
			for _, m := range g.members[1:] {
				m.restartWith(rotatedAt(3), nextKey)
			}
			g.elect(a)
		},
	} {
		t.Run(name, func(t *testing.T) {
			withGroup(t, false, func(g *fakeGroup, a, _, _ *fakeMember) {
				story(g, a)
				a.deaf.Store(true)
				if made := confirms(3*time.Second, a); made > 0 {
					g.Errorf("%d blocks were confirmed that a majority disowns", made)
				}
			})
		})
	}
}

func TestALeaderGoesOnWhileMembersThatAgreedAreNotHeard(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, a, _, _ *fakeMember) {
		a.seal(1)
		a.deaf.Store(true)
		a.seal(20)
	})
}

// finalize has every node follow the first member's, and finalize a block.
func (g *fakeGroup) finalize(h *chain.Header) {
	var blocks []*chain.Block
	first := g.members[0].node
	first.set(func() { blocks = first.chain() })
	for _, m := range g.members {
		for _, b := range blocks {
			g.check(m.node.SubmitBlock(g.Context(), b))
		}
		m.node.set(func() { m.node.final = h.Ref() })
	}
}

func TestAFileThatDiffersOnlyAboutFinalBlocksStopsNoChain(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, a, b, c *fakeMember) {
		g.finalize(a.seal(6))
		a.seal(4)
		stale := rotatedAt(3)
		stale.Sequencers = append(stale.Sequencers, chain.Sequencer{FromHeight: 5, PublicKey: stale.Sequencers[0].PublicKey})
		a.cfg.Node = nodeWithPeers{a.node, api.PeerCounts{Outbound: 8}}
		a.restartWith(stale, a.key)
		if confirms(5*time.Second, a, b, c) == 0 {
			g.Error("the chain does not go on:", a.obstacle())
		}
	})
}

func TestAStandbyThatMissedAFinalRotationStillMakesAMajority(t *testing.T) {
	for elected := range 2 {
		withGroup(t, false, func(g *fakeGroup, a, b, c *fakeMember) {
			a.seal(2)
			g.giveFiles(0b011)
			g.finalize(a.seal(3))
			a.seal(2)
			g.check(b.Close())
			defer b.open()
			g.elect([]*fakeMember{a, c}[elected])
			defer c.run(func(b *seal.Sealed) { g.Error("the retired key has confirmed block", b.Header.Ref()) })()
			if confirms(5*time.Second, a) == 0 {
				g.Error("the chain does not go on:", a.obstacle())
			}
		})
	}
}

func TestConfirmedBlocksAreNotGivenUpWhileAMemberWithPeersStandsByThem(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, a, b, c *fakeMember) {
		valid, tip := a.seal(2), a.seal(1)
		g.wantNodesAt(tip)
		b.node.dropAbove(valid)
		c.node.dropAbove(valid)
		g.giveFiles(0b110)
		g.elect(b)
		if made := confirms(20*time.Second, g.members...); made > 0 {
			g.Fatalf("%d blocks were confirmed in place of block %s", made, tip.Ref())
		}
		g.wantError(b.obstacle(), "another member's genesis file takes confirmed block")
		a.node.dropAbove(valid)
		a.restartWith(rotatedAt(3), nextKey)
		if confirms(5*time.Second, g.members...) == 0 {
			g.Error("the chain does not go on:", b.obstacle())
		}
	})
}

func TestALeaderAndAMemberWithAnOldFilePassARotationThatTheJournalHasRecorded(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, a, b, c *fakeMember) {
		g.giveFiles(0b011)
		for !a.leads() { // a new group listens first
			g.elect(a)
		}
		a.seal(1)
		g.check(b.Close())
		defer b.open()
		g.check(rotatedAt(3).VerifyHeader(a.seal(3)))
	})
}
