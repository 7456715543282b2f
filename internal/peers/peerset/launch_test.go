package peerset

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/wire"
)

func TestABootstrapThatMayBeThinKeepsFewInboundPeersWhileANetworkStarts(t *testing.T) {
	for name, c := range map[string]struct {
		visitors, listeners, mbit int
		few                       bool
	}{
		"its uplink is a guess":  {40, 100, 25, true},
		"its uplink is wide":     {40, 100, 100, false},
		"it has few visitors":    {8, 100, 25, false},
		"it is the one listener": {40, 0, 25, false},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			listeners := r.crowd(c.listeners, c.listeners, near)
			r.boot(Config{Uplink: func() int { return c.mbit * 1e6 / 8 }}, listeners[:min(c.listeners, 1)]...)
			r.run(5 * time.Second)
			for _, x := range r.crowd(c.visitors, c.visitors, near) {
				r.Received(r.connect(x, false), &wire.Hello{Network: r.cfg.Network, Purpose: wire.ForVisit, Nonce: 1})
			}
			admitted := func() int {
				r.besiege(r.crowd(40, 40, near))
				return r.Counters().Inbound
			}
			if got := admitted(); (got < 2*launchSlots) != c.few {
				t.Errorf("it has %d inbound peers", got)
			}
			r.run(launchTime)
			if got := admitted(); got < 40 {
				t.Errorf("it has %d inbound peers after the launch", got)
			}
		})
	}
}

func TestBugOneSubnetCannotMakeANodeThatHasJustStartedShedItsPeers(t *testing.T) {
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
func TestBugVisitorsDoNotCostANodeThatHasJustStartedAPeerThatSuppliesIt(t *testing.T) {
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
	if !r.has(friend) || r.Counters().Inbound >= 2*launchSlots {
		t.Errorf("it has kept its supplier: %v, among %d inbound peers", r.has(friend), r.Counters().Inbound)
	}
}
