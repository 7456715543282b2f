package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/wire"
)

// behindAFullLink has a node whose far peers all meet a queue. Its near ones import some stripes, and rebuild the rest.
func behindAFullLink(t *testing.T, imported int) (n *node, far, near []*puppet) {
	n = newWorld(t).newNode()
	far, near = n.suppliers(12, 20*ms), n.suppliers(6, 300*ms)
	n.settle(slices.Concat(far, near)...)
	depths := new(wire.Depths)
	for stripe := imported; stripe < segment.Chunks; stripe++ {
		depths[stripe] = wire.Unrouted
	}
	for _, p := range far {
		p.peer.RTT, p.peer.Queue = 60*ms, 400*ms
	}
	for _, p := range near {
		p.peer.RTT, p.peer.Queue, p.offer.Depths = 2*ms, ms, depths
	}
	n.settle(slices.Concat(far, near)...)
	n.settle(slices.Concat(far, near)...)
	return n, far, near
}

// behindALinkThatOverflows has far peers that lose much too, and some near ones with wider uplinks than the node.
func behindALinkThatOverflows(t *testing.T, wider int) (n *node, far, near []*puppet) {
	n, far, near = behindAFullLink(t, 64)
	for _, p := range far {
		p.peer.Loss = 0.5
	}
	for _, p := range near[:wider] {
		p.offer.UploadKbps *= 2
	}
	n.settle(slices.Concat(far, near)...)
	return n, far, near
}

func TestBehindAFullLinkANodeImportsOnlyWhatNoNeighbourDoes(t *testing.T) {
	for imported, want := range map[int]int{64: 0, 25: 10} {
		if _, far, _ := behindAFullLink(t, imported); stripesOf(far...) != want {
			t.Errorf("it imports %d stripes beside their %d", stripesOf(far...), imported)
		}
	}
}

func TestOnlyPeersBeyondAFullLinkPayAToll(t *testing.T) {
	n, far, near := behindAFullLink(t, 64)
	if n.Toll(far[0].peer, false) < time.Second || n.Toll(near[0].peer, false) != 0 {
		t.Errorf("a far peer pays %v, and a near one %v", n.Toll(far[0].peer, false), n.Toll(near[0].peer, false))
	}
	for _, p := range far[:6] {
		p.peer.Queue = ms
	}
	if n.settle(slices.Concat(far, near)...); n.Toll(far[0].peer, false) != 0 {
		t.Errorf("half of the far peers feign a queue, and the others pay %v", n.Toll(far[0].peer, false))
	}
}

func TestBehindALinkThatOverflowsTheWidestUplinkWaitsLeast(t *testing.T) {
	var tolls []time.Duration
	for wider := range 3 {
		n, far, near := behindALinkThatOverflows(t, wider)
		near[0].announce(n.w.sign(40_000)) // which does not come
		n.w.run(3 * time.Second)
		tolls = append(tolls, n.Toll(far[0].peer, false))
	}
	if tolls[0] == 0 || tolls[0] > 100*ms || tolls[1] < time.Second || tolls[2] < 2*time.Second {
		t.Errorf("with no, one and two wider neighbours it pays %v", tolls)
	}
}

func TestANodeThatIsLateWithNoQueueToShowForItSoonForgetsASharedLink(t *testing.T) {
	for nearReady, forgets := range map[time.Duration]bool{30 * ms: false, 900 * ms: true} {
		n, far, near := behindAFullLink(t, 64)
		for _, p := range far {
			p.peer.Queue, p.ignoresPulls = ms, true
		}
		for _, p := range near {
			p.ready, p.offer.BaseMs = nearReady, nearReady.Milliseconds()
		}
		n.settle(slices.Concat(far, near)...)
		n.serve(large, slices.Concat(far, near)...)
		n.w.run(5 * time.Second)
		offers := heardOf[*wire.Offer](near[0])
		if forgot := offers[len(offers)-1].Depths == nil; forgot != forgets {
			t.Errorf("with neighbours that take %v, it has forgotten the link: %v", nearReady, forgot)
		}
	}
}

func TestANodeThatLacksAnOldBlockWaitsItsTurnThoughTheRelayIsOnTime(t *testing.T) {
	n, far, near := behindAFullLink(t, 64)
	for _, p := range far {
		p.peer.Loss = 0.5
	}
	for _, p := range near {
		p.offer.UploadKbps *= 2
	}
	n.settle(slices.Concat(far, near)...)
	if onTime, behind := n.Toll(far[0].peer, false), n.Toll(far[0].peer, true); behind < 5*onTime {
		t.Errorf("among six wider neighbours it pays %v, and %v if it lacks none", behind, onTime)
	}
}

func TestANodeWithoutUDPPaysATollOnlyAmongSeveralNeighbours(t *testing.T) {
	for neighbours, want := range map[int]bool{6: true, 2: false} {
		n, far, near := behindAFullLink(t, 64)
		for _, p := range slices.Concat(far, near) {
			p.peer.TCP = true
		}
		for _, p := range near[neighbours:] {
			p.peer.RTT = 60 * ms
		}
		if n.w.run(time.Second); (n.Toll(far[0].peer, false) > 0) != want {
			t.Errorf("among %d it pays %v", neighbours, n.Toll(far[0].peer, false))
		}
	}
}

func TestThinUplinksBeyondASharedLinkDoNotExplainItsLosses(t *testing.T) {
	n := newWorld(t).newNode()
	far, near := n.suppliers(12, 20*ms), n.suppliers(6, 300*ms)
	for _, p := range far {
		p.peer.RTT, p.peer.Queue, p.peer.Loss = 60*ms, 10*ms, 0.5
		p.offer.UploadKbps, p.offer.Load = 2000, 100
	}
	for _, p := range near {
		p.peer.RTT, p.peer.Queue = 2*ms, ms
	}
	n.settle(slices.Concat(far, near)...)
	if n.Toll(far[0].peer, false) == 0 && n.SiteQueue() == 0 {
		t.Error("it sees no shared link")
	}
}

func TestBehindALinkThatOverflowsOnlyTheWidestUplinkPullsAcrossIt(t *testing.T) {
	var pulls []int
	for wider := range 2 {
		n, far, near := behindALinkThatOverflows(t, wider)
		for _, p := range slices.Concat(far, near) {
			p.ignoresPulls = true
		}
		asked := func() (count int) {
			for _, p := range far {
				count += len(heardOf[*wire.Pull](p))
			}
			return count
		}
		before := asked()
		near[0].announce(n.w.sign(40_000)) // which does not come
		n.w.run(3 * time.Second)
		pulls = append(pulls, asked()-before)
	}
	if pulls[0] < 8 || pulls[1] > 2 {
		t.Errorf("with no wider neighbour and with one it sent %v pulls across the link", pulls)
	}
}
