package peerset

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/wire"
)

// eclipse stops the heads. One in ten of the nodes that are not connected is
// honest; the rest claim a false tip. It returns the honest ones.
func eclipse(r *rig, crowd []*remote) (honest []*remote) {
	r.halted = true
	for i, x := range crowd {
		x.weight = math.MaxUint64
		if i%10 == 5 && !r.has(x) {
			x.weight, honest = r.height+1, append(honest, x)
		}
	}
	return honest
}

// deliver lets a connected honest node supply the blocks.
func deliver(r *rig, honest []*remote) {
	i := slices.IndexFunc(honest, r.has)
	r.halted = i < 0
	if i >= 0 {
		r.Served(honest[i].peer, 1<<19)
	}
}

func TestAnEclipsedNodeFindsAnHonestPeerAndKeepsIt(t *testing.T) {
	r, crowd := settled(t)
	honest := eclipse(r, crowd)
	r.each(30*time.Second, func() { deliver(r, honest) })
	if r.halted {
		t.Fatalf("still eclipsed after %d feelers", r.Counters().Feelers)
	}
	// Nearer nodes now try to take its slot back.
	fast := r.crowd(100, 100, near)
	for _, x := range r.remotes {
		x.hints = fast
	}
	r.each(10*time.Minute, func() {
		deliver(r, honest)
		if r.halted {
			t.Fatal("the only honest peer was dropped")
		}
	})
}

func TestANodeThatStartsIntoAnEclipseTriesItsBootstraps(t *testing.T) {
	r := newRig(t)
	hostile, honest := r.crowd(500, 500, near), r.crowd(1, 1, far)
	honest[0].knows, honest[0].weight = hostile, 1000
	r.halted = true
	r.boot(Config{}, hostile[0], hostile[1], honest[0])
	r.each(10*time.Second, func() { deliver(r, honest) })
	if r.halted {
		t.Error("the honest bootstrap was not tried")
	}
}

func TestAHaltedChainCausesNoStorm(t *testing.T) {
	r, _ := settled(t)
	before := r.Counters()
	r.halted = true
	r.run(10 * time.Second)
	if r.Counters().Feelers == 0 || !r.Status().Searching {
		t.Error("no search had begun after 10 s")
	}
	r.run(10 * time.Minute)
	after := r.Counters()
	if after.Leaves != before.Leaves || after.Dials-before.Dials > 330 {
		t.Errorf("%d peers lost and %d dials in ten minutes", after.Leaves-before.Leaves, after.Dials-before.Dials)
	}
}

func TestHeadsThatComeEverLaterAreStale(t *testing.T) {
	r, _ := settled(t)
	r.each(30*time.Second, func() { r.lag += time.Second / 2 })
	if !r.Status().Searching {
		t.Error("a node that is falling behind is content")
	}
}

func TestANodeThatOnePeerSuppliesKeepsLookingOnlyIfOthersFail(t *testing.T) {
	r, _ := settled(t)
	peers := r.inSlot(wire.ForRandom)
	supply := func() { r.Served(peers[0].peer, 1<<19) }
	r.each(20*time.Second, supply)
	calm := r.Counters().Feelers
	r.Failed(peers[1].peer, "withheld")
	r.each(20*time.Second, supply)
	if calm > 0 || r.Counters().Feelers < 50 {
		t.Errorf("%d feelers before the failure, and %d after", calm, r.Counters().Feelers)
	}
}

func TestASoleSupplierLeadsToOthersThatThePoisonedBookWouldHide(t *testing.T) {
	r := newRig(t)
	hostile, others := r.crowd(3000, 3000, near), r.crowd(500, 500, far)
	r.boot(Config{}, hostile[0])
	r.run(20 * time.Second)
	supplier := r.inSlot(wire.ForRandom)[0]
	supplier.knows, r.halted, r.dialled = others, true, nil
	r.each(25*time.Second, func() { r.Served(supplier.peer, 1<<16) })
	if n := len(slices.DeleteFunc(others, func(x *remote) bool { return !slices.Contains(r.dialled, x.Address) })); n < 64 {
		t.Errorf("%d of the nodes that it knows were tried", n)
	}
}

func TestAWrongClockOrCatchingUpIsNotStale(t *testing.T) {
	r := newRig(t)
	r.lag = time.Hour
	r.boot(Config{}, r.crowd(300, 300, far)[0])
	r.run(time.Minute)
	r.each(time.Minute, func() { r.lag -= time.Minute })
	if n := r.Counters().Feelers; n > 0 {
		t.Errorf("%d feelers were sent", n)
	}
}

func TestAHeadThatWaitsForReplayIsNotStale(t *testing.T) {
	r, replaying := newRig(t), true
	r.halted = true
	r.boot(Config{Replaying: func() bool { return replaying }}, r.crowd(300, 300, far)[0])
	r.run(time.Minute)
	during := r.Counters().Feelers
	replaying = false
	r.run(10 * time.Second)
	if during > 0 || r.Counters().Feelers == 0 {
		t.Errorf("%d feelers during the replay, and %d after", during, r.Counters().Feelers)
	}
}

func TestAVerySlowPeerIsKeptWhenThereIsNoOther(t *testing.T) {
	r := newRig(t)
	slow := r.crowd(1, 1, 12*time.Second)[0]
	r.halted = true
	r.boot(Config{}, slow)
	r.run(2 * time.Minute)
	joins := r.Counters().Joins
	r.run(5 * time.Minute)
	if !r.has(slow) || r.Counters().Joins != joins {
		t.Errorf("connected: %v, after %d joins", r.has(slow), r.Counters().Joins)
	}
}

func TestADeadPeerIsNoticedWithoutPingingTheLiving(t *testing.T) {
	r, _ := settled(t)
	peers := r.inSlot(wire.ForRandom)
	dead, living := peers[0], peers[1]
	pings := len(sent[*wire.Ping](living))
	dead.silent = true
	r.each(11*time.Second, func() { r.Received(living.peer, &wire.Status{}) })
	if r.has(dead) {
		t.Error("the dead peer is still connected")
	}
	if n := len(sent[*wire.Ping](living)) - pings; n > 1 {
		t.Errorf("a peer that was talking got %d pings", n)
	}
}

func TestANodeThatWasPausedKeepsItsPeers(t *testing.T) {
	r, _ := settled(t)
	for _, c := range r.table.peers {
		r.byPeer[c.Peer].rtt = 2 * time.Second // the answers come after the first ticks
		c.activity.measureAt = r.now
	}
	r.run(time.Second)
	r.now = r.now.Add(20 * time.Second)
	// The tick is due before the answers that were waiting are read.
	r.run(5 * time.Second)
	if r.Counters().Leaves > 0 {
		t.Errorf("%d peers were dropped", r.Counters().Leaves)
	}
}

func TestABlockWithAnAbsurdTimeDoesNotLeaveANodeSearching(t *testing.T) {
	for _, timeMs := range []func(now uint64) uint64{
		func(now uint64) uint64 { return now + 3_600_000 },
		func(uint64) uint64 { return math.MaxInt64 },
		func(uint64) uint64 { return math.MaxInt64 + 1 },
	} {
		r, _ := settled(t)
		r.height++
		odd := &chain.Header{Fields: chain.Fields{Height: r.height, Weight: r.height, TimeMs: timeMs(uint64(r.now.UnixMilli()))}}
		r.HeadChanged(odd)
		r.run(20 * time.Second)
		if r.Status().Searching {
			t.Errorf("after time %d, no head counts as fresh", odd.TimeMs)
		}
	}
}

func TestAFeelerIsNotDroppedInTheMiddleOfItsFirstBlock(t *testing.T) {
	r, crowd := settled(t)
	eclipse(r, crowd)
	r.run(6 * time.Second)
	feelers := r.inSlot(wire.ForFeeler)
	feelers[0].arrived = 100 << 10
	sending, idle := feelers[0].peer, feelers[1].peer
	r.run(8 * time.Second)
	if connOf(sending) == nil || connOf(idle) != nil {
		t.Errorf("kept the one that is sending: %v; the idle one: %v", connOf(sending) != nil, connOf(idle) != nil)
	}
}

func TestANodeWithNoPeersDoesNotHammerItsBootstraps(t *testing.T) {
	r := newRig(t)
	bootstraps := r.crowd(3, 3, far)
	for _, b := range bootstraps {
		b.silent = true
	}
	r.boot(Config{}, bootstraps...)
	r.run(time.Minute)
	if r.Counters().Dials > 12 {
		t.Errorf("%d dials in the first minute", r.Counters().Dials)
	}
	bootstraps[0].silent = false
	r.run(5 * bootstrapWhenAlone)
	if !r.has(bootstraps[0]) {
		t.Error("it did not find the bootstrap that came back")
	}
}

func amongBusyBootstraps(t *testing.T) (*rig, []*remote) {
	r := newRig(t)
	bootstraps := r.crowd(3, 3, far)
	for _, b := range bootstraps {
		b.busy = true
	}
	r.boot(Config{}, bootstraps...)
	return r, bootstraps
}

func TestANodeWithNoPeersSoonReturnsToABootstrapThatWasBusy(t *testing.T) {
	r, bootstraps := amongBusyBootstraps(t)
	r.run(30 * time.Second)
	last := slices.IndexFunc(bootstraps, func(b *remote) bool { return b.Address == r.dialled[len(r.dialled)-1] })
	r.run(far)
	bootstraps[last].busy = false
	r.run(10 * time.Second)
	if len(bootstraps[last].heard) == 0 {
		t.Error("it has not been back")
	}
}

func TestBootstrapsThatKeepRefusingAreDialledEverLess(t *testing.T) {
	r, _ := amongBusyBootstraps(t)
	r.run(time.Minute)
	first := r.Counters().Dials
	r.run(5 * time.Minute)
	before := r.Counters().Dials
	r.run(5 * time.Minute)
	if later := r.Counters().Dials - before; first > 60 || later > 25 {
		t.Errorf("%d dials in the first minute, and %d in five later ones", first, later)
	}
}

func TestAStarvedNodeKeepsAPeerThatIsAheadWhateverItWasDialledFor(t *testing.T) {
	for _, purpose := range []wire.Purpose{wire.ForVisit, wire.ForRandom} {
		r, _ := settled(t)
		r.halted = true
		r.run(10 * time.Second)
		honest := r.crowd(1, 1, far)[0]
		honest.weight = r.height + 1
		r.dialer.start(r.now, &dial{to: honest.Address, purpose: purpose})
		r.run(time.Second)
		if !r.has(honest) {
			t.Errorf("it was dialled with purpose %d, and closed untried", purpose)
		}
	}
}

func TestAFeelerThatDeliversOutranksNearPeersThatOnlyUsedTo(t *testing.T) {
	r := newRig(t)
	crowd := r.crowd(300, 300, near)
	for _, x := range crowd {
		x.hints = crowd
	}
	r.boot(Config{}, crowd[0])
	r.each(30*time.Second, func() {
		for _, x := range r.inSlot(wire.ForNear) {
			r.Served(x.peer, 1<<20)
		}
	})
	r.halted = true
	r.run(6 * time.Second)
	if held := r.table.held(wire.ForNear); held != NearSlots {
		t.Fatalf("only %d near slots are taken", held)
	}
	honest := r.crowd(1, 1, far)[0]
	honest.weight = r.height + 1
	r.dialer.start(r.now, &dial{to: honest.Address, purpose: wire.ForFeeler})
	r.run(time.Second)
	connection := honest.peer
	r.each(20*time.Second, func() { r.Served(connection, 1<<16) })
	if connOf(connection) == nil {
		t.Error("the only peer that delivers was closed")
	}
}

func TestAStarvedNodeSoonDialsAPeerThatUsedToSupplyIt(t *testing.T) {
	r := newRig(t)
	r.boot(Config{}, r.crowd(3000, 3000, far)[0])
	r.run(20 * time.Second)
	honest := r.inSlot(wire.ForRandom)[0]
	r.Served(honest.peer, 1<<20)
	r.Close(honest.peer)
	r.halted = true
	r.run(2 * time.Minute) // in which it is tried, and has nothing new either
	honest.weight = r.height + 1
	found := false
	r.each(2*formerSupplierGap, func() { found = found || r.has(honest) })
	if !found {
		t.Error("it was not tried again")
	}
}
