package peerset

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/wire"
)

func TestOneSubnetCannotMakeANodeThatHasJustStartedShedItsPeers(t *testing.T) {
	r := newRig(t)
	r.boot(Config{Uplink: func() int { return 25e6 / 8 }}, r.crowd(100, 100, near)[0])
	r.run(5 * time.Second)
	r.besiege(r.crowd(20, 20, near))
	r.run(time.Second)
	before := r.Counters().Inbound
	for _, x := range r.crowd(40, 1, near) {
		r.Received(r.connect(x, false), &wire.Hello{Network: r.cfg.Network, Purpose: wire.ForVisit, Nonce: 1})
	}
	if r.run(15 * time.Second); before < 20 || r.Counters().Inbound < before {
		t.Errorf("of %d inbound peers, %d are left", before, r.Counters().Inbound)
	}
}

// Its visitors may all be liars, and that peer its only honest one.
func TestVisitorsDoNotCostANodeThatHasJustStartedAPeerThatSuppliesIt(t *testing.T) {
	r := newRig(t)
	r.boot(Config{Uplink: func() int { return 25e6 / 8 }}, r.crowd(100, 100, near)[0])
	r.run(5 * time.Second)
	inbound := byAffinity(r.crowd(20, 20, near))
	r.besiege(inbound)
	r.run(time.Second)
	friend := inbound[0]
	r.Served(friend.peer, 1e6)
	for _, x := range r.crowd(40, 40, near) {
		r.Received(r.connect(x, false), &wire.Hello{Network: r.cfg.Network, Purpose: wire.ForVisit, Nonce: 1})
	}
	r.run(10 * time.Second)
	r.besiege(r.crowd(40, 40, near))
	if !r.has(friend) {
		t.Errorf("it has lost its supplier, and has %d inbound peers", r.Counters().Inbound)
	}
}
