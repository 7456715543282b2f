package follow

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
)

// The transport's estimate has a floor of 128 kbit/s, so a link that it puts under leastMeasured
// may be far thinner still, and is taken to have thinnestLink. Both are bytes a second.
const (
	leastMeasured = 160e3 / 8
	thinnestLink  = 16e3 / 8
)

// downlink is how wide the node's link is, by the transport's estimate.
type downlink struct {
	// rate is in bytes a second. Once the relay's stream has measured it, it does
	// not fall while the node only fetches, since slow peers would pass for a thin link.
	rate      float64
	lately    float64   // does fall, so one estimate that was too high does not last
	estimates peak      // the transport's, which dip whenever the peers' uplinks are full
	fullAt    time.Time // when it was last seen to be no wider than its estimate
}

func (p *Policy) measureDownlink(now time.Time, link machine.Link) {
	l := &p.downlink
	if link.DownBusy {
		l.fullAt = now
	}
	if link.Down < leastMeasured {
		link.Down = thinnestLink
	}
	if l.lately = l.estimates.add(now, link.Down); p.following || p.relay.Rate() == 0 || l.rate < l.lately {
		l.rate = l.lately
	}
}

// peak is the mean of some samples in the best of the last few seconds.
type peak struct {
	means   [4]float64 // the newest first
	second  int64
	samples float64 // in that second
}

func (p *peak) add(now time.Time, value float64) float64 {
	if passed := int(min(max(now.Unix()-p.second, 0), int64(len(p.means)))); passed > 0 {
		copy(p.means[passed:], p.means[:])
		clear(p.means[:passed])
		p.samples = 0
	}
	p.second, p.samples = now.Unix(), p.samples+1
	p.means[0] += (value - p.means[0]) / p.samples
	return slices.Max(p.means[:])
}
