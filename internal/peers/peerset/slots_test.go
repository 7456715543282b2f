package peerset

import (
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/peers/reputation"
	"github.com/tessel-network/tessel/wire"
)

// mix makes one network of several crowds.
func (r *rig) mix() {
	for _, x := range r.remotes {
		x.knows = r.remotes
	}
}

func TestFastNodesWinNoMoreRandomSlotsThanTheirShare(t *testing.T) {
	r := newRig(t)
	slow, fast, won := r.crowd(300, 300, 2*far), r.crowd(100, 100, time.Millisecond), 0
	r.mix()
	for range 10 {
		r.stored = nil
		r.boot(Config{}, slow[0])
		r.run(20 * time.Second)
		won += among(r.inSlot(wire.ForRandom), fast)
	}
	if won > 10*RandomSlots*35/100 {
		t.Errorf("a quarter of the nodes won %d of %d slots", won, 10*RandomSlots)
	}
}

func TestAHostThatDidBadlyIsNotDrawnAgainWhileThereAreOthers(t *testing.T) {
	r, _ := settled(t)
	bad := r.inSlot(wire.ForRandom)
	r.each(3*time.Second, func() {
		for _, x := range bad {
			r.Failed(x.peer, "withheld")
		}
	})
	r.dialled = nil
	for range 10 { // their lottery numbers are the best, so they would be drawn
		for _, x := range r.inSlot(wire.ForRandom) {
			r.Close(x.peer)
		}
		r.run(3 * time.Second)
	}
	if again := slices.DeleteFunc(bad, func(x *remote) bool { return !slices.Contains(r.dialled, x.Address) }); len(again) > 0 {
		t.Errorf("%d were dialled again", len(again))
	}
}

func TestRandomSlotsAreRedrawnSlowlyButNotTheAnchors(t *testing.T) {
	r, _ := settled(t)
	before := r.inSlot(wire.ForRandom)
	r.run(6 * rotateEvery)
	after := r.inSlot(wire.ForRandom)
	if kept := among(after, before); kept < RandomSlots/2 || kept > RandomSlots-2 || among(after, before[:anchorCount]) != anchorCount {
		t.Errorf("%d were kept, and %d anchors", kept, among(after, before[:anchorCount]))
	}
}

func TestDialsAreRateLimitedHoweverOftenPeersHangUp(t *testing.T) {
	r := newRig(t)
	crowd := r.crowd(2000, 2000, time.Millisecond)
	r.boot(Config{}, crowd[0])
	r.run(20 * time.Second)
	r.dialled = nil
	for range 100 {
		for _, c := range slices.Clone(r.table.peers) {
			r.Close(c.Peer)
		}
		r.run(100 * time.Millisecond)
	}
	if n := len(r.dialled); n > dialBurst+11*dialsPerSecond {
		t.Errorf("%d dials in 10 s", n)
	}
}

func TestADeadBookKeepsFewDialsInFlight(t *testing.T) {
	r, crowd := settled(t)
	for _, x := range crowd {
		x.silent = true
	}
	r.halted = true
	r.run(time.Minute)
	r.each(20*time.Second, func() {
		if n := len(r.dialer.dials); n > maxHopelessDials+1 {
			t.Fatalf("%d dials are in flight", n)
		}
	})
}

func TestOneSubnetGetsFewNearSlots(t *testing.T) {
	r, crowd := settled(t)
	fast := r.crowd(100, 1, near)
	for _, x := range slices.Concat(crowd, fast) {
		x.hints = fast
	}
	r.run(10 * time.Minute)
	if got := among(r.inSlot(wire.ForNear), fast); got == 0 || got > nearPerGroup {
		t.Errorf("it holds %d", got)
	}
}

func TestNearPeersThatFailTogetherGoAtOnce(t *testing.T) {
	for failures, lost := range map[int]int{reputation.Betrayers - 1: 0, reputation.Betrayers: reputation.Betrayers} {
		r := newRig(t)
		r.boot(Config{}, r.crowd(400, 400, near)[0])
		r.run(15 * time.Second)
		for _, c := range r.table.peers {
			r.Served(c.Peer, 1<<20)
		}
		failing := r.inSlot(wire.ForNear)[:failures]
		for _, x := range failing {
			r.Failed(x.peer, "withheld")
		}
		r.run(1500 * time.Millisecond)
		if gone := len(slices.DeleteFunc(failing, r.has)); gone != lost {
			t.Errorf("%d failed once, and %d were dropped", failures, gone)
		}
	}
}

func TestAnEclipseDoesNotReplaceTheAnchors(t *testing.T) {
	r, _ := settled(t)
	anchors := r.inSlot(wire.ForRandom)[:anchorCount]
	r.halted = true
	r.run(6 * time.Second)
	for _, x := range anchors {
		x.silent = true
		r.Close(x.peer)
	}
	r.run(2 * saveEvery)
	r.boot(Config{})
	r.run(0)
	if !slices.Contains(r.dialled, anchors[0].Address) || !slices.Contains(r.dialled, anchors[1].Address) {
		t.Error("the peers of the eclipse were dialled first")
	}
}

func TestBansAreSavedOnlyEveryFewSeconds(t *testing.T) {
	r, _ := settled(t)
	before := r.saves
	for _, x := range r.crowd(100, 100, near) {
		r.Garbled(r.connect(x, false), nil)
		r.run(200 * time.Millisecond)
	}
	if n := r.saves - before; n == 0 || n > 5 {
		t.Errorf("%d saves in 20 s", n)
	}
}

func TestANewcomerHasTimeToProveUseful(t *testing.T) {
	r, _ := settled(t)
	inboundPeers := byAffinity(r.crowd(InboundSlots+protectNewest, InboundSlots+protectNewest, time.Millisecond))
	r.besiege(inboundPeers[1 : InboundSlots+1])
	r.call(inboundPeers[0], wire.ForRandom)
	r.besiege(inboundPeers[InboundSlots+1:])
	if !r.has(inboundPeers[0]) {
		t.Error("the next inbound peers evicted it")
	}
}

func TestFeelersTestTheBookAndDisturbNoPeer(t *testing.T) {
	r, _ := settled(t)
	r.run(time.Minute)
	before := r.Counters()
	r.run(6 * feelEvery)
	if after := r.Counters(); after.TriedAddresses < before.TriedAddresses+3 || after.Leaves > before.Leaves+3 {
		t.Errorf("before: %+v; after: %+v", before, after)
	}
}

func TestAddressesRentedToSuitAVictimLeaveItSomeHonestPeers(t *testing.T) {
	r := newRig(t)
	honest := r.crowd(216, 216, far)
	rented := byAffinity(r.crowd(20_000, 20_000, far))[20_000-184:] // 46% of the nodes, all with better numbers
	r.remotes = slices.Concat(honest, rented)
	r.mix()
	kept := 0
	for range 10 {
		r.stored = nil
		r.boot(Config{}, honest[0])
		r.run(20 * time.Second)
		kept += among(r.inSlot(wire.ForRandom), honest)
	}
	if kept < 36 { // the four slots that are not drawn for their numbers
		t.Errorf("%.1f random peers are honest", float64(kept)/10)
	}
}

func TestAHolderThatKeepsRefusingIsSoughtEverLessOften(t *testing.T) {
	r, _ := settled(t)
	holder := r.crowd(1, 1, near)[0]
	dialsIn := func(d time.Duration) int {
		holder.heard = nil
		r.each(d, func() { r.Seek(holder.Address) })
		return len(sent[*wire.Hello](holder))
	}
	holder.full = true
	if first, later := dialsIn(time.Minute), dialsIn(5*time.Minute); first != 4 || later > 5 {
		t.Errorf("%d dials in the first minute, and %d in the next five", first, later)
	}
	holder.full = false
	dialsIn(lastSeekWait)
	if !r.has(holder) {
		t.Error("it was not found once it had room")
	}
}
