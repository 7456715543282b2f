package fetch

import (
	"math"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
)

// intake is how fast answers arrive, and how fast they could.
//
// A slow answer may be its peer's fault or the link's, and only asking another peer
// tells which. So the node believes that its link has room, and pays for each such
// test with at least half of that belief. Only bytes that arrive, and time, restore it. On a
// full link the tests therefore stop after a few, however slow the answers are.
//
// The belief is never below what is arriving, nor below thinnestLink.
type intake struct {
	meter
	total    int64 // bytes since the start
	link     machine.Link
	believed float64 // in bytes a second
	fastest  float64 // the best pace of a long answer since nothing was missing
	seenAt   time.Time
}

// observe takes in the transport's estimate. That may be a guess, or of a link that
// is wider than a bottleneck behind it, so it only bounds the belief.
func (in *intake) observe(now time.Time, link machine.Link) {
	if in.seenAt.IsZero() {
		in.believed, in.seenAt = link.Down, now
	}
	regained := math.Exp2(min(now.Sub(in.seenAt).Seconds()/beliefDoubling.Seconds(), 64))
	in.link, in.seenAt = link, now
	in.believe(min(in.believed*regained, max(in.believed, link.Down)))
	if link.DownBusy {
		in.believe(min(in.believed, link.Down))
	}
}

func (in *intake) believe(rate float64) { in.believed = max(rate, in.rate(in.seenAt), thinnestLink) }

// room is the bytes a second that are worth trying for.
func (in *intake) room() float64 { return min(in.believed, in.link.Down) }

// doubt is called when work is asked for again although its first answer is on its way.
// A belief that is far above what arrives falls half of the way in its logarithm, as each test may cost a block.
func (in *intake) doubt() {
	arriving := max(in.rate(in.seenAt), thinnestLink)
	in.believe(min(in.believed/2, math.Sqrt(in.believed*arriving)))
}

// drain is how long the link should need for some bytes.
func (in *intake) drain(bytes int) time.Duration { return seconds(float64(bytes) / in.believed) }

// widest is the load that may be open although answers take longer than budgetTime, so
// that slow peers add up. It is held back by what arrives and by what is believed: many
// flows on a full link starve one another, and the oldest block waits for the slowest.
func (in *intake) widest() load {
	return load{
		peers: min(firstPeers+int(in.rate(in.seenAt)/(2*thinnestLink)), maxSlowPeers),
		bytes: int(min(in.link.Down*budgetTime.Seconds(), in.believed*maxOverdue.Seconds())),
	}
}

// addsUp is how many peers it takes to supply what is arriving, at the best pace that
// one has shown, and a few more. That grows while each adds its whole pace, and stops
// once they share the link. It needs no estimate: to the transport, peers that are all
// held back by their own uplinks look like a full downlink.
func (in *intake) addsUp() int {
	if in.fastest == 0 {
		return 0
	}
	return min(int(widening*in.rate(in.seenAt)/in.fastest), maxSlowPeers)
}

// inUse reports whether the link is too busy for slow answers to be left out of account.
func (in *intake) inUse() bool {
	return in.link.DownBusy || in.rate(in.seenAt) > max(in.believed/idleShare, thinnestLink/2)
}

// outpacedBy reports that an idle peer has just delivered at twice the pace of all others
// together. They are then not filling the link, whatever they hold of the budget.
func (in *intake) outpacedBy(s *supplier, now time.Time) bool {
	if len(s.requests) > 0 || !s.proven() || s.strikes > 0 || now.Sub(s.repliedAt) > budgetTime {
		return false
	}
	return s.rate() > 2*(in.rate(now)-s.inflow.rate(now))
}
