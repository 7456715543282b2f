package node

import (
	"time"

	"github.com/tessel-network/tessel/chain"
)

// usualPeers is how many peers the node had when its head came. They stand in for pins while the chain is quiet.
// Only their number counts, so that peers which come and go stop no finality.
type usualPeers struct {
	head  chain.Ref
	count int
}

// noteUsualPeers is called within a turn.
func (n *Node) noteUsualPeers(head chain.Ref, signedAgo time.Duration) {
	if head == n.usualPeers.head {
		return
	}
	c := n.core.Peers.Counters()
	count := c.Inbound + c.Outbound
	if signedAgo > maxSilence { // it may have come from a peer on this side of a cut
		count = max(count, n.usualPeers.count)
	}
	n.usualPeers = usualPeers{head, count}
}

// hearsUsualPeers is false for a node without pins that may be on the smaller side of a cut: with the peers
// that it hears, it is no majority of itself and its usual ones. It then asks them all. It is called within a turn.
func (n *Node) hearsUsualPeers() bool {
	heard := 0
	for p := range n.core.Peers.Present {
		if n.hearing.heardWithin(askAfter, p.HeardAt, time.Now()) { // less than maxSilence, so that they are missed before the head is old
			heard++
		}
	}
	usual := n.usualPeers.count
	if n.core.Stages.Status().Unproved { // it may have started inside a cut, and counted only that side
		usual = max(usual, len(n.core.Peers.LastJoined()))
	}
	if _, pins := n.core.Peers.Pins(); pins > 0 || 2*(1+heard) > 1+usual {
		return true
	}
	n.core.Fetcher.PollAll()
	return false
}
