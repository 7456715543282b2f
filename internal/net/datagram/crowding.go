package datagram

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/net/congestion"
	"github.com/tessel-network/tessel/internal/util/tokenbucket"
)

const (
	// Crowding is reviewed every crowdingEvery, by the peers that have reported within crowdingMemory.
	crowdingEvery  = 250 * time.Millisecond
	crowdingMemory = 6 * time.Second
	// It halves in about three seconds. Holding back ends the queue, and all that was held back would then come at once.
	crowdingFade = 16
	// Without UDP it is also all that keeps the node from relaying again, so it takes four times as long.
	tunnelledFade = 4 * crowdingFade
	// A block's own burst explains usualQueue, and a bad path chanceLoss. Losing all the rest counts as a queue of a second.
	usualQueue = 50 * time.Millisecond
	chanceLoss = 0.05
	// A peer that has been sent vouchingPieces has shown how they fare.
	vouchingPieces = 16
	// If none has lately waited promptQueue, it vouches for the uplink; see congestion.Bottleneck.TrustsDelays.
	promptQueue = 10 * time.Millisecond

	// When crowding has halved the upkeep, answers to handshakes may take handshakeShare of the uplink.
	handshakeShare = 1.0 / 8
	handshakeBytes = 3000
)

// crowding is the queue that stands at the uplink, with heavy loss counted as a long one. A connection
// that began in such a queue takes it for part of its path, and then only its losses show it.
type crowding struct {
	queue    time.Duration
	reviewAt time.Duration
}

// passage is how the datagrams for one peer fare on their way out.
type passage struct {
	queue  time.Duration // as last reported, without the peer's own downlink's
	peak   time.Duration // the longest of those, which halves in about five reports
	pieces int           // whose fate is known, up to vouchingPieces
	loss   float64       // the share of the latest that were lost. Small datagrams slip through a full queue, so they do not count.
}

func (p *passage) reported(queue time.Duration) {
	p.queue = min(max(queue, 0), time.Second)
	p.peak = max(p.queue, p.peak-p.peak/8)
}

func (p *passage) settle(pieces, lost int) {
	p.pieces = min(p.pieces+pieces, vouchingPieces)
	p.loss += (float64(lost)/float64(pieces) - p.loss) * min(float64(pieces)/float64(p.pieces), 1)
}

func (p *passage) delay(loss float64) time.Duration {
	return p.queue + time.Duration(max(loss-chanceLoss, 0)*float64(time.Second))
}

// reviewCrowding takes what the luckiest peers meet for the uplink's.
func (n *Node) reviewCrowding(now time.Duration) {
	c := &n.crowding
	if now < c.reviewAt {
		return
	}
	c.reviewAt = now + crowdingEvery
	n.reviewChoked(now)
	fade := time.Duration(crowdingFade)
	if !n.hasUDP {
		fade = tunnelledFade
	}
	c.queue = max(c.queue-c.queue/fade-time.Millisecond, n.sounding.queue(now), n.reportedQueue(now)-usualQueue)
}

// reportedQueue goes by the luckiest of the peers that are being sent pieces, or if none of those was dialled, by
// the luckiest third of all. Liars can feign no more than the round trip of the nearest honest peer.
// It also notes whether any peer vouches for the uplink.
func (n *Node) reportedQueue(now time.Duration) time.Duration {
	var all, dialled []time.Duration
	bound, busy, trusted := never, never, false
	n.up.Vouched = false
	for _, l := range n.bystanders.links {
		s, p := &l.out, &l.out.passage
		if !l.route.direct() || now-s.reportFrom > crowdingMemory {
			continue
		}
		// Defence: the uplink's queue is no longer than any peer's round trip.
		bound = min(bound, l.peer.RTT+p.queue)
		all = append(all, p.delay(s.loss))
		if l.peer.Outbound {
			dialled = append(dialled, p.delay(s.loss))
		}
		// Defence: one peer whose pieces come promptly shows that the uplink is not crowded.
		if p.pieces == vouchingPieces && now-s.activeAt < 2*activeFor {
			busy, trusted = min(busy, p.delay(p.loss)), trusted || l.peer.Outbound
			// History backs off before it meets much of a queue.
			n.up.Vouched = n.up.Vouched || (max(p.peak, p.delay(p.loss)) < promptQueue && s.flying[History] == 0)
		}
	}
	switch {
	case len(all) < congestion.Quorum:
		return 0
	case trusted:
		return min(bound, busy)
	// Defence: peers that dialled a node cannot by themselves shrink its upkeep.
	case len(dialled) > 0:
		bound = min(bound, lowerThird(dialled))
	}
	return min(bound, busy, lowerThird(all))
}

func lowerThird(list []time.Duration) time.Duration {
	slices.Sort(list)
	return list[(len(list)-1)/3]
}

// HandshakeLimit is how many handshakes the uplink has room to answer. It is zero, for no
// limit, unless that is crowded. Whoever is turned away would hardly have got through.
func (n *Node) HandshakeLimit(now time.Duration) tokenbucket.Limit {
	link := n.Measured(now)
	if link.Crowding == 0 {
		return tokenbucket.Limit{}
	}
	rate := handshakeShare * link.SureUp() / handshakeBytes * link.Room() / (1 - link.Room())
	return tokenbucket.Limit{Rate: rate, Burst: max(rate, 2)}
}
