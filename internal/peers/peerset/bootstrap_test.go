package peerset

import (
	"net/netip"
	"testing"
	"time"

	"github.com/tessel-network/tessel/wire"
)

// The node's slots are full and its heads come on time, so no other rule would have it dial.
func TestAContentNodeStaysWithABootstrapOnlyIfTheirChainsAreFarApart(t *testing.T) {
	for name, c := range map[string]struct {
		lead  int // of the bootstrap, in blocks
		stays bool
	}{"far ahead": {100, true}, "twelve seconds ahead": {6, true}, "a block ahead": {1, false}, "a block behind": {-1, false}, "far behind": {-100, true}} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			crowd, bootstrap := r.crowd(300, 300, far), r.crowd(1, 1, far)[0]
			r.height, bootstrap.silent = 1000, true
			r.boot(Config{}, crowd[0], bootstrap)
			r.run(time.Minute)
			bootstrap.silent = false
			stayed := false
			r.each(3*routineGap, func() {
				bootstrap.weight = uint64(int(r.height) + c.lead)
				crowd[0].weight = r.height
				stayed = stayed || (r.has(bootstrap) && connOf(bootstrap.peer).dial.routine)
			})
			if visits := len(sent[*wire.Hello](bootstrap)); visits == 0 || stayed != c.stays {
				t.Errorf("after %d visits, stayed is %v", visits, stayed)
			}
			if held := len(r.inSlot(wire.ForRandom)); held > RandomSlots {
				t.Errorf("it has %d random peers", held)
			}
		})
	}
}

// Liars can put the bootstrap's id in the book at dead addresses, and keep the node dialling those.
func TestDialsToItsIdAtWrongAddressesDoNotHoldUpAVisitToABootstrap(t *testing.T) {
	r := newRig(t)
	liar, bootstrap := r.crowd(1, 1, far)[0], r.crowd(1, 1, far)[0]
	liar.knows = nil
	for i := range 200 {
		at := netip.AddrPortFrom(netip.AddrFrom4([4]byte{60, byte(i), 0, 1}), 7400)
		liar.knows = append(liar.knows, &remote{Address: wire.Address{ID: bootstrap.ID, At: at}})
	}
	r.halted, bootstrap.silent, bootstrap.weight = true, true, 1000
	r.boot(Config{}, liar, bootstrap)
	r.run(time.Minute)
	bootstrap.silent = false
	r.run(2 * time.Minute)
	if hellos := len(sent[*wire.Hello](bootstrap)); hellos == 0 {
		t.Errorf("it was not visited, in %d dials", len(r.dialled))
	}
}

// Its peers play it the chain late, but not so late that its head looks old.
func TestAFeelerThatIsSecondsAheadOfAContentNodeGetsATrial(t *testing.T) {
	for lead, want := range map[uint64]bool{1: false, 6: true} {
		r, crowd := settled(t)
		tried := false
		r.each(10*time.Minute, func() {
			for _, x := range crowd[1:] {
				x.weight = r.height + lead
			}
			tried = tried || len(r.inSlot(wire.ForFeeler)) > 0
		})
		if tried != want {
			t.Errorf("%d blocks ahead: tried is %v", lead, tried)
		}
	}
}

// Sybils that surround it can pass its blocks on, but late.
func TestAPublisherStaysWithABootstrapThatIsSecondsBehind(t *testing.T) {
	for lag, want := range map[uint64]bool{1: false, 2: true, 6: true} {
		r := newRig(t)
		crowd, bootstrap := r.crowd(300, 300, far), r.crowd(1, 1, far)[0]
		r.height, bootstrap.silent = 1000, true
		r.boot(Config{Publishing: func() bool { return true }}, crowd[0], bootstrap)
		r.run(time.Minute)
		bootstrap.silent = false
		stayed := false
		r.each(5*time.Minute, func() {
			bootstrap.weight, crowd[0].weight = r.height-lag, r.height
			stayed = stayed || (r.has(bootstrap) && connOf(bootstrap.peer).dial.routine)
		})
		if stayed != want {
			t.Errorf("%d blocks behind: stayed is %v", lag, stayed)
		}
	}
}

// The honest node is no bootstrap, and is met only by the feelers that test the book.
func TestAFeelerThatIsTwoBlocksAheadGetsATrial(t *testing.T) {
	r, crowd := settled(t)
	tried := false
	r.each(10*time.Minute, func() {
		for _, x := range crowd[1:] {
			x.weight = r.height + 2
		}
		tried = tried || len(r.inSlot(wire.ForFeeler)) > 0
	})
	if !tried {
		t.Error("none did")
	}
}

// The liars have seen two visits. They then play the chain 12 s late, except around each multiple of that gap.
func TestPeersThatAreOnTimeOnlyWhenAVisitIsDueDoNotKeepANodeFromItsBootstrap(t *testing.T) {
	r := newRig(t)
	crowd, bootstrap := r.crowd(300, 300, far), r.crowd(1, 1, far)[0]
	r.height, bootstrap.silent = 1000, true
	r.boot(Config{}, crowd[0], bootstrap)
	r.run(time.Minute)
	bootstrap.silent = false
	var visits []time.Time
	turns := r.search.sources[0]
	stayed, wait := false, turns.wait
	r.each(12*routineGap, func() {
		if turns.wait > wait {
			visits = append(visits, r.now)
		}
		wait = turns.wait
		bootstrap.weight, crowd[0].weight = r.height, r.height
		if len(visits) >= 2 {
			const margin = 20 * time.Second
			if (r.now.Sub(visits[1])+margin)%visits[1].Sub(visits[0]) > 2*margin {
				bootstrap.weight += 6
			}
		}
		stayed = stayed || (r.has(bootstrap) && connOf(bootstrap.peer).dial.routine)
	})
	if !stayed {
		t.Errorf("it noticed nothing in %d visits", len(visits))
	}
}

// The node's peers play it the chain 4 s late, and its bootstrap is on time at every visit.
func TestANodeThatIsKeptTwoBlocksBehindStaysWithItsBootstrap(t *testing.T) {
	r := newRig(t)
	crowd, bootstrap := r.crowd(300, 300, far), r.crowd(1, 1, far)[0]
	r.height, bootstrap.silent = 1000, true
	r.boot(Config{}, crowd[0], bootstrap)
	r.run(time.Minute)
	bootstrap.silent = false
	stayed := false
	r.each(6*routineGap, func() {
		bootstrap.weight, crowd[0].weight = r.height+2, r.height
		stayed = stayed || (r.has(bootstrap) && connOf(bootstrap.peer).dial.routine)
	})
	if !stayed {
		t.Error("it left a bootstrap that was two blocks ahead after every visit")
	}
}
