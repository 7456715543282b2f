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
