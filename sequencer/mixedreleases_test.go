package sequencer_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

// downgradeNodes is restart, with the nodes of some members on release 3a3940b7, which names neither itself nor a peer.
func (g *fakeGroup) downgradeNodes(members ...*fakeMember) {
	for _, m := range members {
		m.cfg.Node = m.cfg.Node.(namedNode).nodeWithPeers
	}
	g.restart()
}

func TestAMembersNodeOfAnEarlierReleaseIsNoWitness(t *testing.T) {
	testmark.KnownBug(t, "B1044")
	for _, old := range []int{1, 2} {
		withGroup(t, false, func(g *fakeGroup, a, _, _ *fakeMember) {
			a.seal(2)
			heard := g.restartAmong(0, 1, 2, 9)
			g.downgradeNodes(g.members[:old]...)
			if made := confirms(30*time.Second, g.members...); made > 0 {
				g.Errorf("with %d such nodes, %d blocks were confirmed without a witness", old, made)
			}
			if heard.Store(&[]byte{0, 1, 2, 9}); confirms(8*time.Second, g.members...) == 0 {
				g.Error("the chain does not go on:", a.obstacle())
			}
		})
	}
}

// The members are told nearly the same as in the last case of the test above.
func TestAGroupWithNodesOfAnEarlierReleaseGoesOnWhileEachHearsTwoSentries(t *testing.T) {
	testmark.Slow(t)
	withGroup(t, false, func(g *fakeGroup, a, _, _ *fakeMember) {
		a.seal(2)
		g.restartAmong(7, 8, 9).Store(&[]byte{7, 8})
		if g.downgradeNodes(g.members[1:]...); confirms(18*time.Second, g.members...) == 0 {
			g.Error("the chain does not go on:", a.obstacle())
		}
	})
}

func TestAGroupWithNodesOfAnEarlierReleaseWaitsForNoPeerUnlessItHasHadOne(t *testing.T) {
	testmark.Slow(t)
	for _, old := range []int{1, 2, 3} {
		withGroup(t, false, func(g *fakeGroup, a, _, _ *fakeMember) {
			a.seal(2)
			g.restartAmong(0, 1, 2)
			if g.downgradeNodes(g.members[:old]...); confirms(18*time.Second, g.members...) == 0 {
				g.Errorf("with %d such nodes the chain does not go on: %v", old, a.obstacle())
			}
		})
	}
}

// The members are told just the same as in the last case of the test above.
func TestAGroupWhoseNodesAreAllOfAnEarlierReleaseWaitsForAFormerPeer(t *testing.T) {
	testmark.KnownBug(t, "B1044")
	withGroup(t, false, func(g *fakeGroup, a, _, _ *fakeMember) {
		a.seal(2)
		g.restartAmong(0, 1, 2, 9)
		g.downgradeNodes(g.members...)
		if made := confirms(18*time.Second, g.members...); made > 0 {
			g.Errorf("%d blocks were confirmed without a witness", made)
		}
	})
}

// wantNoMinoritysBlock has some members list a rotation, while only the leader names its keys.
func wantNoMinoritysBlock(t *testing.T, rotated int) {
	withGroup(t, false, func(g *fakeGroup, a, b, c *fakeMember) {
		b.keyless.Store(true)
		c.keyless.Store(true)
		a.seal(2)
		g.giveFiles(rotated)
		g.elect(a)
		if made := confirms(5*time.Second, a); made > 0 {
			g.Fatalf("it has had %d blocks confirmed that a majority disowns", made)
		}
		b.keyless.Store(false)
		g.giveFiles(0b111)
		if g.elect(a); confirms(5*time.Second, a) == 0 {
			g.Error("the chain does not go on:", a.obstacle())
		}
	})
}

func TestMembersOfAnEarlierReleaseDoNotCountAsListingANewKey(t *testing.T) {
	wantNoMinoritysBlock(t, 0b001)
}

func TestALeaderLearnsOfARotationThatOnlyMembersOfAnEarlierReleaseList(t *testing.T) {
	testmark.KnownBug(t, "B1826")
	wantNoMinoritysBlock(t, 0b110)
}
