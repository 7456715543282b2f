package p2p

import (
	"maps"
	"math/rand/v2"
	"net/netip"
	"time"
)

// Some firewalls let a QUIC handshake through, and drop the flow soon after. Every dial then succeeds
// and is of no use, so TCP would never be tried. This file notices that.
const (
	// A flow is dead if it has had no acknowledgement for deadFlowSilence when it ends. The peer
	// set waits longer than that for a pong. One that has lasted for provenFlowAge was of use.
	deadFlowSilence = 2 * time.Second
	provenFlowAge   = 2 * time.Minute
	// One dead flow is mostly a peer that has crashed. After deadFlowsToOne in a row, an address
	// is tried over TCP first, until deadFlowMemory after the last.
	deadFlowsToOne = 2
	deadFlowMemory = 10 * time.Minute
	maxDeadFlows   = 1024
	// After deadFlowsToAny with no flow proven, the firewall may be this node's. Half of all
	// dials then try TCP first. A single flow that lasts ends that, so peers cannot keep it up.
	deadFlowsToAny = 4
)

// deadFlows is the QUIC connections that this node dialled, and that soon fell silent.
// It belongs to the turn.
type deadFlows struct {
	inARow    int
	byAddress map[netip.AddrPort]deadFlow
}

type deadFlow struct {
	inARow int
	lastAt time.Time
}

// noteFlow is called when a connection ends.
func (n *Network) noteFlow(c *conn) {
	if c.quic == nil || !c.peer.Outbound || c.peer.Punched {
		return
	}
	if c.provesQUIC() {
		n.deadFlows.inARow = 0
		delete(n.deadFlows.byAddress, c.remote)
	} else if c.quicMeter().silence() > deadFlowSilence {
		n.deadFlows.add(c.remote, time.Now())
	}
}

func (c *conn) provesQUIC() bool {
	return c.quic != nil && time.Since(c.since)-c.quicMeter().silence() > provenFlowAge
}

// triesTCPFirst reports whether a dial should.
func (n *Network) triesTCPFirst(to netip.AddrPort) bool {
	if n.deadFlows.inARow >= deadFlowsToAny {
		for _, c := range n.conns {
			if c.provesQUIC() {
				n.deadFlows.inARow = 0
			}
		}
	}
	return n.tcp != nil && n.deadFlows.avoid(to, time.Now(), n.rand)
}

func (d *deadFlows) add(to netip.AddrPort, now time.Time) {
	d.inARow++
	maps.DeleteFunc(d.byAddress, func(_ netip.AddrPort, f deadFlow) bool { return now.Sub(f.lastAt) > deadFlowMemory })
	if d.byAddress == nil || len(d.byAddress) >= maxDeadFlows {
		d.byAddress = map[netip.AddrPort]deadFlow{}
	}
	d.byAddress[to] = deadFlow{d.byAddress[to].inARow + 1, now}
}

func (d *deadFlows) avoid(to netip.AddrPort, now time.Time, chance *rand.Rand) bool {
	if f := d.byAddress[to]; f.inARow >= deadFlowsToOne && now.Sub(f.lastAt) <= deadFlowMemory {
		return true
	}
	return d.inARow >= deadFlowsToAny && chance.IntN(2) == 0
}
