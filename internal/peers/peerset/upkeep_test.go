package peerset

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/wire"
)

// behindAQueue has a node on a thin link lose its blocks, and be told of a queue. It returns its random peers.
func behindAQueue(t *testing.T) (*rig, []*remote) {
	r := newRig(t)
	r.link.Up, r.link.Down = 1e6/8, 1e6/8
	r.boot(Config{}, r.crowd(600, 600, far)[0])
	r.run(time.Minute)
	r.link.Crowding, r.halted, r.dialled = time.Second, true, nil
	return r, r.inSlot(wire.ForRandom)
}

func TestAFullLinkSlowsTheSearchOnlyForAWhileAndTakesNoPeer(t *testing.T) {
	r, random := behindAQueue(t)
	drip := func() { r.Served(random[0].peer, 1<<10) }
	if r.each(30*time.Second, drip); len(r.dialled) == 0 || len(r.dialled) > 10 {
		t.Errorf("it dialled %d times in half a minute", len(r.dialled))
	}
	r.each(crowdingPatience, drip)
	if rate := r.dialer.rateLimit(r.now, wire.ForFeeler).Rate; rate < leastDialsPerSecond {
		t.Errorf("starved, it still dials only %.2f times a second", rate)
	}
	if kept := among(r.inSlot(wire.ForRandom), random); kept != RandomSlots {
		t.Errorf("it has kept %d of its random peers", kept)
	}
}

func TestPeersThatDeliverNothingCannotStopTheSearchByReportingAQueue(t *testing.T) {
	r, _ := behindAQueue(t)
	if r.run(30 * time.Second); len(r.dialled) < 20 || len(r.dialled) > 35 {
		t.Errorf("it dialled %d times in half a minute", len(r.dialled))
	}
}

func TestANodeThatHasItsFirstPeersDialsSlowlyAtFirst(t *testing.T) {
	r := newRig(t)
	r.boot(Config{}, r.crowd(600, 600, far)[0])
	r.halted = true // so that it searches
	r.run(10 * time.Second)
	if dials, random := len(r.dialled), len(r.inSlot(wire.ForRandom)); dials > 60 || random < RandomSlots {
		t.Errorf("it dialled %d times, and has %d random peers", dials, random)
	}
}

func TestASuppliedNodeDialsAFullListenerOnceAMinute(t *testing.T) {
	r := newRig(t)
	listeners := r.crowd(20, 20, far)
	suppliers := listeners[:2*enoughSuppliers]
	for _, x := range listeners[len(suppliers):] {
		x.full = true
	}
	r.boot(Config{}, suppliers[0])
	supply := func() {
		for _, x := range suppliers {
			if r.has(x) {
				r.Served(x.peer, 1<<10)
			}
		}
	}
	r.each(20*time.Second, supply)
	r.dialled = nil
	r.each(2*time.Minute, supply)
	if full := len(listeners) - len(suppliers); len(r.dialled) < full || len(r.dialled) > 3*full {
		t.Errorf("%d dials to %d listeners in two minutes", len(r.dialled), full)
	}
}
