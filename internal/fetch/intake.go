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
// test with half of that belief. Only bytes that arrive, and time, restore it. On a
// full link the tests therefore stop after a few, however slow the answers are.
//
// The belief is never below what is arriving, nor below thinnestLink.
type intake struct {
	meter
	link     machine.Link
	believed float64 // in bytes a second
	fastest  float64 // the best rate of one peer since the node was last idle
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

// doubt is called when work is asked for again although its first answer is on its way.
func (in *intake) doubt() { in.believe(in.believed / 2) }

// drain is how long the link should need for some bytes.
func (in *intake) drain(bytes int) time.Duration { return seconds(float64(bytes) / in.believed) }

// width is how many peers are worth having at work. While each adds its whole rate to
// the intake, that grows. Once they only share the link it stops: many flows on a full
// link starve one another, and the oldest block waits for the slowest.
func (in *intake) width() int {
	if in.fastest == 0 {
		return firstPeers
	}
	return max(firstPeers, int(math.Ceil(widening*in.rate(in.seenAt)/in.fastest)))
}

// full reports whether the transport's estimate leaves little room for more.
func (in *intake) full() bool { return in.link.DownBusy || in.rate(in.seenAt) > in.link.Down/2 }

// inUse reports whether the link is too busy for slow answers to be left out of account.
func (in *intake) inUse() bool {
	return in.link.DownBusy || in.rate(in.seenAt) > max(in.believed/idleShare, thinnestLink/2)
}
