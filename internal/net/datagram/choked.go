package datagram

import (
	"time"

	"github.com/tessel-network/tessel/internal/net/congestion"
)

// This file keeps a choked link beyond the uplink out of the uplink's estimate. Near peers take their pieces at once, so for
// most of the time only far ones report. A connection that began in that link's queue shows no delay that another could
// overtake (see congestion.Order), and its losses would pass for a policer's.
//
// Two liars that are nearer than all honest peers can hide a real overflow. Each connection's Path then limits what it loses.

const (
	// A far peer is choked if it loses chokedLoss of its pieces. It takes over two thirds of them, and leastSpared near peers to show that the uplink does not.
	chokedLoss  = 0.35
	leastSpared = 2
	// That is believed for chokedMemory, since the far paths then slow down and lose less, or until the near peers suffer too.
	chokedMemory = 30 * time.Second
)

// reviewChoked compares how the pieces for near and far peers have lately fared.
func (n *Node) reviewChoked(now time.Duration) {
	var spared, hit, far, choked int
	for _, l := range n.bystanders.links {
		switch p := &l.out.passage; {
		case p.pieces == 0 || now-l.out.activeAt >= 2*activeFor:
		case l.peer.RTT > n.up.shared.radius():
			if far++; p.loss > chokedLoss && p.pieces == vouchingPieces {
				choked++
			}
		case p.loss > sharedLoss || p.queue > clearQueue:
			hit++
		case p.pieces == vouchingPieces && l.route.direct():
			spared++
		}
	}
	switch {
	case hit > 0 && hit >= spared:
		n.up.chokedUntil = now
	case spared >= leastSpared && choked >= congestion.Quorum && 3*choked > 2*far:
		n.up.chokedUntil = now + chokedMemory
	}
}

// isBeyondChoke reports that the peer's losses and delays say nothing of the uplink.
func (l *Link) isBeyondChoke(now time.Duration) bool {
	return now < l.node.up.chokedUntil && l.peer.RTT > l.node.up.shared.radius()
}
