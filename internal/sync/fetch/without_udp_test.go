package fetch_test

import (
	"testing"
	"time"
)

// It would stay lean for a quarter of an hour, or for good, and so would a whole network without UDP.
func TestAShortOutageDoesNotTakeANodeWithoutUDPOutOfTheRelay(t *testing.T) {
	w := withoutUDP(t, time.Second, 32*kb, 2)
	w.pass(30 * time.Second)
	for range 7 {
		w.blocks = append(w.blocks, w.grow(tip(w.blocks), 1, w.bytes)...)
		w.run(w.interval)
	}
	for _, p := range w.peers {
		p.publish(w.blocks[len(w.blocks)-7:], w.n)
	}
	if lag := w.pass(20 * time.Second); w.n.pruned || lag > time.Second {
		t.Errorf("it has left: %v, and was %v behind", w.n.pruned, lag)
	}
}

// It is late for many seconds, and fetches faster than the chain grows.
func TestANodeWithoutUDPStaysInTheRelayWhileItWorksOffALongOutage(t *testing.T) {
	const missed = 40
	w := withoutUDP(t, time.Second, 450*kb, 2)
	w.pass(30 * time.Second)
	for range missed {
		w.blocks = append(w.blocks, w.grow(tip(w.blocks), 1, w.bytes)...)
		w.run(w.interval)
	}
	for _, p := range w.peers {
		p.publish(w.blocks[len(w.blocks)-missed:], w.n)
	}
	if w.pass(30 * time.Second); w.n.pruned {
		t.Error("it has left")
	}
}

func TestOnlyTheStreamThatOwesTheNextBlockIsUrgent(t *testing.T) {
	w := withoutUDP(t, time.Second, 32*kb, 2)
	urgent := func() (count int) {
		for _, p := range w.n.peers {
			if p.Urgent {
				count++
			}
		}
		return count
	}
	w.pass(3 * time.Second)
	w.relays = false
	for _, p := range w.peers {
		withhold(p)
	}
	if w.pass(time.Second); urgent() != 1 {
		t.Errorf("%d peers are urgent while one is asked", urgent())
	}
	w.n.host.Call(func() { w.n.stages.OfferBlock(w.blocks[len(w.blocks)-1]) })
	if w.run(time.Second); urgent() != 0 {
		t.Errorf("%d peers are urgent at the tip", urgent())
	}
}

func TestANodeWithoutUDPStaysInAWorkingRelayWhileOneOldBlockIsSlowToCome(t *testing.T) {
	w := withoutUDP(t, 500*time.Millisecond, 450*kb, 2)
	w.pass(10 * time.Second)
	for _, p := range w.peers {
		refuseAll(p)
	}
	w.relays = false
	w.pass(w.interval)
	w.relays = true
	if w.until(12*time.Second, func() bool { return w.n.pruned }) {
		t.Error("it has left")
	}
	w.peers[0].tamper = nil
	if !w.until(20*time.Second, w.isAtTheTip) {
		t.Error("it waits for good, though one peer would send the block")
	}
}

func TestOnlyALateNodeWhoseStreamsAreTooFewForTheChainLacksPaths(t *testing.T) {
	for bytes, want := range map[int]bool{450 * kb: true, 16 * kb: false} {
		w := withoutUDP(t, 500*time.Millisecond, bytes, 2)
		w.moveAway(w.peers)
		if w.pass(10 * time.Second); w.n.fetcher.LacksPaths() {
			t.Error("it lacks paths at the tip")
		}
		for _, p := range w.peers {
			withhold(p)
		}
		w.relays = false
		if w.pass(8 * time.Second); w.n.fetcher.LacksPaths() != want {
			t.Errorf("with blocks of %d bytes, it lacks paths: %v", bytes, !want)
		}
	}
}
