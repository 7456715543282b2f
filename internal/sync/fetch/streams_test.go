package fetch_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
)

// withoutUDP is a node with only TCP among wide peers. It is sure of an uplink of so many copies of the chain.
func withoutUDP(t *testing.T, interval time.Duration, bytes int, copies float64) *thinNetwork {
	w := newThinNetwork(t, 3)
	w.interval, w.bytes, w.relays = interval, bytes, true
	w.n.peerUplink = 1e9 / 8
	w.n.estimate = &machine.Link{Up: copies * float64(bytes) / interval.Seconds(), Down: 100e6 / 8}
	for _, p := range w.n.peers {
		p.TCP = true
	}
	return w
}

func TestANodeWithoutUDPLeavesTheRelayBeforeItIsLateOnlyIfItsUplinkMayOverflow(t *testing.T) {
	for copies, leaves := range map[float64]bool{0.5: true, 2: false} {
		w := withoutUDP(t, time.Second, 32*kb, copies)
		if lag := w.pass(time.Minute); w.lean != leaves || lag > time.Second {
			t.Errorf("with an uplink of %v copies it is lean: %v, and was %v behind", copies, w.lean, lag)
		}
	}
}

func TestALeanNodeWhoseUplinkMayOverflowDoesNotTryTheRelayWhileItIsOnTime(t *testing.T) {
	w := withoutUDP(t, 2*time.Second, 4*kb, 0.5)
	w.pass(time.Minute)
	if w.until(35*time.Minute, func() bool { return !w.n.pruned }) {
		t.Error("it is in the relay")
	}
}

func TestANodeWithoutUDPTurnsLeanAsSoonAsItIsLate(t *testing.T) {
	for name, c := range map[string]struct {
		bytes  int
		copies float64
		turns  bool
	}{
		"small blocks":                {32 * kb, 2, true},
		"large blocks, a thin uplink": {800 * kb, 0.5, true},
		"large blocks, a wide uplink": {800 * kb, 2, true},
	} {
		t.Run(name, func(t *testing.T) {
			w := withoutUDP(t, time.Second, c.bytes, c.copies)
			w.pass(10 * time.Second)
			w.relays = false
			for _, p := range w.peers {
				refuseAll(p)
			}
			if w.pass(6 * time.Second); w.lean != c.turns {
				t.Errorf("it is lean: %v", w.lean)
			}
		})
	}
}

// The feeders let it catch up for a moment now and then.
func TestBugFeedersThatAreSeldomOnTimeDoNotKeepANodeWithoutUDPFromTheRelay(t *testing.T) {
	w := withoutUDP(t, 2*time.Second, 4*kb, 0.5)
	w.pass(time.Minute)
	for range 8 {
		for _, p := range w.peers {
			w.trail(p, 2)
		}
		if w.until(5*time.Minute, func() bool { return !w.n.pruned }) {
			return
		}
		for _, p := range w.peers {
			p.tamper = nil
		}
		if w.until(6*time.Second, func() bool { return !w.n.pruned }) {
			return
		}
	}
	t.Error("it has been late for 40 minutes, and has not tried the relay")
}

// It would stay lean for a quarter of an hour, or for good, and so would a whole network without UDP.
func TestBugAShortOutageDoesNotTakeANodeWithoutUDPOutOfTheRelay(t *testing.T) {
	w := withoutUDP(t, time.Second, 32*kb, 2)
	w.pass(30 * time.Second)
	for range 7 {
		w.blocks = append(w.blocks, w.grow(tip(w.blocks), 1, w.bytes)...)
		w.run(w.interval)
	}
	for _, p := range w.peers {
		p.publish(w.blocks[len(w.blocks)-7:], w.n)
	}
	if lag := w.pass(20 * time.Second); w.lean || lag > time.Second {
		t.Errorf("it is lean: %v, and was %v behind", w.lean, lag)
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
	if w.pass(30 * time.Second); w.lean {
		t.Error("it is lean")
	}
}

// The last large block has long faded from the estimate that other rules use.
func TestBugANodeWithoutUDPThatIsOnTimeStaysInTheRelayIfSomeBlocksAreLarge(t *testing.T) {
	w := withoutUDP(t, 100*time.Millisecond, 4*kb, 0.5)
	for range 3 {
		w.bytes = 300 * kb
		w.pass(time.Second)
		w.bytes = 4 * kb
		if w.until(15*time.Second, func() bool { return w.lean }) {
			t.Fatal("it has turned lean")
		}
	}
}

func TestBugThinUplinksDoNotKeepALateNodeWithoutUDPInTheRelay(t *testing.T) {
	w := withoutUDP(t, time.Second, 400*kb, 2)
	w.n.copies, w.n.peerUplink = 1.15, 1e6/8
	w.pass(10 * time.Second)
	w.relays = false
	for _, p := range w.peers {
		refuseAll(p)
	}
	if w.pass(10 * time.Second); !w.n.pruned {
		t.Error("it is in the relay")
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

// It could not tell in the relay whether its downlink was the cause.
func TestBugALateNodeWithoutUDPAndWithLargeBlocksStaysLeanOnlyIfALinkIsThin(t *testing.T) {
	for downCopies, stays := range map[float64]bool{2: true, 20: false} {
		w := withoutUDP(t, time.Second, 800*kb, 2)
		w.n.copies, w.n.estimate.Down = 1.15, downCopies*800*kb
		w.pass(10 * time.Second)
		w.relays = false
		w.turnLean()
		w.relays = true
		if w.pass(20 * time.Second); w.lean != stays {
			t.Errorf("with a downlink of %v copies it is lean: %v", downCopies, w.lean)
		}
	}
}

func TestBugANodeWithoutUDPStaysInAWorkingRelayWhileOneOldBlockIsSlowToCome(t *testing.T) {
	w := withoutUDP(t, 500*time.Millisecond, 450*kb, 2)
	w.pass(10 * time.Second)
	for _, p := range w.peers {
		refuseAll(p)
	}
	w.relays = false
	w.pass(w.interval)
	w.relays = true
	if w.until(12*time.Second, func() bool { return w.lean }) {
		t.Error("it has turned lean")
	}
	if !w.until(8*time.Second, func() bool { return w.lean }) {
		t.Error("it waits for good")
	}
}
