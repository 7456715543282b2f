package peerset

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/wire"
)

// route is what the paths to a rig's node carry, in bytes a second for all of its outbound peers.
type route struct {
	udp, tcp int // TCP's is a part of udp's if shared is set
	shared   bool
	loss     float64
	queue    time.Duration
	behind   bool

	publishersLoss float64 // in place of loss, for a peer that claims an overload
}

// onRoute boots a Set among some nodes, and returns a function that runs it on a route.
func onRoute(t *testing.T, nodes int, cfg Config) (*rig, func(time.Duration, route)) {
	r, behind := newRig(t), false
	cfg.Lacking = func(time.Duration) bool { return behind }
	crowd := r.crowd(nodes, nodes, near)
	if cfg.Hidden {
		cfg.Pins = []wire.Address{crowd[0].Address}
	}
	r.boot(cfg, crowd[0])
	r.run(30 * time.Second)
	return r, func(d time.Duration, on route) {
		behind = on.behind
		r.each(d, func() {
			tcp := r.overTCP()
			for _, c := range r.table.peers {
				bytes := on.udp / max(len(r.table.peers)-tcp, 1)
				switch {
				case on.shared:
					bytes = on.udp / len(r.table.peers)
				case c.TCP:
					bytes = on.tcp / tcp
				}
				if !c.TCP && !r.byPeer[c.Peer].onlyUDP {
					c.Loss, c.Queue = on.loss, on.queue
				}
				if c.Overloaded {
					c.Loss = on.publishersLoss
				}
				if r.byPeer[c.Peer].arrived += int64(bytes / 2); bytes > 0 { // the rig gives that for both streams
					r.Served(c.Peer, bytes)
				}
			}
		})
	}
}

func (r *rig) overTCP() int { return r.table.count(func(c *conn) bool { return c.TCP }) }

func (r *rig) joinTimes() map[wire.PeerID]time.Time {
	times := map[wire.PeerID]time.Time{}
	for _, c := range r.table.peers {
		times[c.ID] = c.since
	}
	if !slices.IsSortedFunc(r.table.peers, func(a, b *conn) int { return a.since.Compare(b.since) }) {
		r.t.Error("the peers are not in order of age")
	}
	return times
}

var (
	healthy = route{udp: 500_000, tcp: 500_000, shared: true}
	policed = route{udp: 100_000, tcp: 500_000, loss: 0.3, behind: true}
)

func TestPeersMoveToTCPWhileUDPIsPolicedAndComeBackAfterwards(t *testing.T) {
	for name, c := range map[string]struct {
		nodes int
		Config
	}{"a pinned pair": {1, Config{Hidden: true}}, "a small network": {8, Config{}}} {
		t.Run(name, func(t *testing.T) {
			r, run := onRoute(t, c.nodes, c.Config)
			before := r.joinTimes()
			run(20*time.Second, policed)
			if r.overTCP() != c.nodes || !r.Status().DistrustsUDP || r.Status().MovedToTCP != c.nodes {
				t.Fatalf("%d of %d peers are on TCP", r.overTCP(), c.nodes)
			}
			atTip := policed
			atTip.behind = false
			run(time.Hour, atTip)
			if tries := (int(r.counters.Moves) - c.nodes) / 2; tries < 5 || tries > 12 {
				t.Errorf("QUIC was tried %d times in an hour", tries)
			}
			run(2*maxMoveWait, healthy)
			if r.overTCP() != 0 || !maps.Equal(r.joinTimes(), before) {
				t.Errorf("%d are still on TCP, or the peers or their ages have changed", r.overTCP())
			}
		})
	}
}

func TestANodeThatIsBehindForAnotherReasonKeepsItsConnections(t *testing.T) {
	for name, c := range map[string]struct {
		route
		moves uint64
	}{
		"at the tip on a lossy link":    {route: route{udp: 500_000, shared: true, loss: 0.3}},
		"slow or withholding peers":     {route: route{udp: 10_000, shared: true, behind: true}},
		"a thin link":                   {route: route{udp: 100_000, shared: true, queue: far, behind: true}},
		"a policer of every protocol":   {route: route{udp: 100_000, shared: true, loss: 0.3, behind: true}, moves: 4 * 2 * trialPeers},
		"TCP that delivers nothing new": {route: route{udp: 100_000, loss: 0.3, behind: true}, moves: 4 * 2 * trialPeers},
	} {
		t.Run(name, func(t *testing.T) {
			r, run := onRoute(t, 8, Config{})
			before := r.joinTimes()
			run(time.Hour, c.route)
			if r.counters.Moves != c.moves || r.overTCP() != 0 || !maps.Equal(r.joinTimes(), before) {
				t.Errorf("%d moves in an hour, and %d peers on TCP", r.counters.Moves, r.overTCP())
			}
		})
	}
}

func TestAPeerThatFeignsLossGetsNoOtherMoved(t *testing.T) {
	r, run := onRoute(t, 8, Config{})
	liars := r.remotes[:4]
	for _, x := range r.remotes[4:] {
		x.onlyUDP = true // so that the trial goes to the liars, and that the route leaves the others' datagrams alone
	}
	for i := 0; i < 100 && !r.Status().DistrustsUDP; i++ {
		run(10*time.Second, policed)
	}
	good := map[*remote]any{}
	for _, x := range r.remotes[4:] {
		good[x], x.probes = x.peer, 0
	}
	run(time.Hour, policed)
	for x, peer := range good {
		if x.peer != peer || x.probes > 0 {
			t.Errorf("a good peer was probed %d times, or moved", x.probes)
		}
	}
	if !r.Status().DistrustsUDP || liars[0].probes == 0 {
		t.Error("the liars did not get as far as they can")
	}
}

func TestAPeerStaysUnlessTheOtherTransportAnswersAndIsDialledAgainIfItRefuses(t *testing.T) {
	r, run := onRoute(t, 2, Config{})
	noUDP, full := r.remotes[0], r.remotes[1]
	for _, x := range r.remotes {
		x.tcp = true
		r.table.dropID(x.ID, wire.ByeDone)
	}
	run(10*time.Second, healthy)
	kept := noUDP.peer
	full.tcp, full.fullOverUDP = false, true
	run(time.Hour, healthy)
	if kept == nil || noUDP.peer != kept || noUDP.probes == 0 || noUDP.probes > 12 {
		t.Errorf("a peer without UDP was closed, or probed %d times", noUDP.probes)
	}
	if !r.has(full) || !full.peer.TCP || r.counters.Moves == 0 || r.counters.Moves > 12 {
		t.Errorf("a peer with no room over QUIC was lost, or moved %d times", r.counters.Moves)
	}
	full.fullOverUDP = false
	run(maxMoveWait+time.Minute, healthy)
	if full.peer.TCP {
		t.Error("it has not come back to QUIC")
	}
}

func TestAFlowThatDiesAfterItsReturnGoesBackToTCP(t *testing.T) {
	r, run := onRoute(t, 1, Config{Hidden: true})
	x := r.remotes[0]
	r.Received(x.peer, &wire.TryTCP{})
	run(time.Second, healthy)
	if !x.peer.TCP {
		t.Fatal("the listener's request was not followed")
	}
	for i := 0; i < 60 && x.peer.TCP; i++ {
		run(time.Second, healthy)
	}
	x.peer.Stalled = !x.peer.TCP
	run(2*time.Second, healthy)
	if !x.peer.TCP || r.counters.Moves != 3 {
		t.Errorf("after %d moves it is on QUIC", r.counters.Moves)
	}
}

func TestAListenerAsksThoseThatDialledItToMove(t *testing.T) {
	r, run := onRoute(t, 1, Config{})
	r.remotes[0].silent = true
	x := r.crowd(1, 1, near)[0]
	x.hidden = true
	r.call(x, wire.ForPin)
	run(30*time.Second, healthy)
	run(20*time.Second, policed)
	if asked := len(sent[*wire.TryTCP](x)); asked != 1 || !r.has(x) {
		t.Errorf("it was asked %d times, or closed", asked)
	}
}

func TestASupplierIsNotRiskedWhereListenersAreFull(t *testing.T) {
	r, run := onRoute(t, 2, Config{})
	r.random.crowdedOut(r.now)
	run(5*time.Minute, policed)
	if r.counters.Moves != 0 {
		t.Errorf("%d moves", r.counters.Moves)
	}
}

func TestAPeerThatIsMovingIsNotDialledMeanwhile(t *testing.T) {
	r, _ := onRoute(t, 1, Config{})
	x := r.crowd(1, 1, near)[0]
	r.call(x, wire.ForRandom)
	r.Received(x.peer, &wire.Goodbye{Reason: wire.ByeMoving})
	if r.run(moveTime - tickEvery); slices.Contains(r.dialled, x.Address) {
		t.Error("it was dialled at once")
	}
	if r.run(2 * moveTime); !r.has(x) {
		t.Error("it was not dialled when it had not come back")
	}
}

func TestANodeThatIsBehindOnTCPTriesQUICAtOnce(t *testing.T) {
	r, run := onRoute(t, 1, Config{Hidden: true})
	x := r.remotes[0]
	x.tcp = true
	r.table.dropID(x.ID, wire.ByeDone)
	run(20*time.Minute, healthy)
	x.tcp = false
	run(15*time.Second, route{udp: 500_000, tcp: 100_000, behind: true})
	if x.peer.TCP {
		t.Error("it is still on TCP")
	}
}

func TestAPeerOnTCPStaysThereWhileTheOthersLoseHeavily(t *testing.T) {
	r, run := onRoute(t, 4, Config{})
	x := r.remotes[0]
	r.Received(x.peer, &wire.TryTCP{})
	run(10*time.Minute, route{udp: 100_000, tcp: 400_000, loss: 0.3})
	if !x.peer.TCP {
		t.Fatal("it has left TCP")
	}
	if run(10*time.Second, healthy); x.peer.TCP {
		t.Error("it has stayed on TCP")
	}
}

func TestATrialIsNotSpentOnInboundPeersOfTheReleaseThatCannotMove(t *testing.T) {
	behind := false
	r := newRig(t)
	r.boot(Config{Lacking: func(time.Duration) bool { return behind }}, r.crowd(2, 2, near)[0])
	r.run(30 * time.Second)
	old := r.crowd(trialPeers, trialPeers, near)
	for _, x := range old {
		x.hidden = true
		r.call(x, wire.ForRandom)
	}
	behind = true
	r.each(2*intakeWindow, func() {
		for _, x := range old {
			x.peer.Loss = 0.3
			r.Served(x.peer, 30_000)
		}
	})
	if r.overTCP() != 2 {
		t.Errorf("%d of the 2 peers that it has dialled were tried over TCP", r.overTCP())
	}
}

func TestAnOverloadedPublisherIsTriedOverTCPIfItsPathAloneIsPoliced(t *testing.T) {
	r, run := onRoute(t, 8, Config{})
	r.table.peers[0].Overloaded = true
	publisher := r.table.peers[0].ID
	run(12*time.Second, route{udp: 100_000, tcp: 500_000, behind: true, publishersLoss: 0.3})
	if moved := r.table.that(func(c *conn) bool { return c.TCP }); len(moved) != 1 || moved[0].ID != publisher {
		t.Errorf("%d peers are on TCP, and only the publisher should be", len(moved))
	}
}
