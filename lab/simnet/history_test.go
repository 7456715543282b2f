package simnet

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// The sender's other peer shows that the queue is not at the sender's uplink.
func TestASoleSenderOfHistoryHoldsItsOwnBesideAFlowThatKeepsAQueue(t *testing.T) {
	for queue, least := range map[string]float64{"50ms": 5, "100ms": 3.5} {
		n, probes := build(t, `
network: {regions: [{name: a, share: 1, rtt_ms: [90]}], loss: 0}
nodes: [{role: sequencer, links: [{down: 20Mbit, queue: `+queue+`}]}, {count: 3, links: [{down: 1Gbit}]}]`, Options{})
		hub, sender, rival, bystander := probes[0], probes[1], probes[2], probes[3]
		sender.dial(hub)
		rival.dial(hub)
		n.RunUntil(-time.Second)
		sender.dial(bystander)
		n.RunUntil(0)
		hub.received = func(*machine.Peer, *note) {}
		sender.host.Call(func() { sender.env.Allot(sender.peers[1], 1) })
		sender.pour(wire.Bulk)
		rival.pour(wire.Live)
		history, reno := rates(n, hub, 40*time.Second)
		t.Logf("with a queue of %s history got %.1f Mbit/s, and Reno %.1f", queue, history, reno)
		if history < least || history > reno {
			t.Fail()
		}
	}
}
