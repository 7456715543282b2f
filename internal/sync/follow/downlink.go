package follow

import (
	"math"
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/wire"
)

const (
	// leastJammedRate, in bytes a second, is an eighth of what full blocks need.
	leastJammedRate = 64 << 10
	// chokeTime is longer than the relay is waited for.
	chokeTime = RelayedBacklogTime + backlogTime
	// A link that stalls again within relapseTime is choked too.
	relapseTime = 4 * time.Minute
	// arrivalTime evens out the bursts in which a stream delivers after a loss.
	arrivalTime = 10 * time.Second
	// longestPause outlasts those of a connection that has overfilled a thin link.
	longestPause = 30 * time.Second
)

// downlink is how wide the node's link is.
//
// That is the transport's estimate, but over TCP the transport may never learn that a link is thinner than
// the stream. So if chunks keep coming and no block does, the link is taken to be as wide as what arrives.
type downlink struct {
	// rate is in bytes a second. Once the relay's stream has measured it, it does
	// not fall while the node only fetches, since slow peers would pass for a thin link.
	rate      float64
	estimates peak      // the transport's, which dip whenever the peers' uplinks are full
	fullAt    time.Time // when it was last seen to be no wider than its estimate
	stalled   bool      // following filled it and let no block through, so the estimate was too high
	stalledAt time.Time

	saved    uint64        // bytes of blocks, as of movedAt
	movedAt  time.Time     // when one was last saved, or none was lacking
	patience time.Duration // beyond chokeTime, since leaving has brought no block
	chokedAt time.Time
	widest   float64 // the best of arrivals.rate since then
	arrivals arrivals
}

// arrivals is all the data that comes, whether or not it is of use. The link is at least so wide.
type arrivals struct {
	rate              float64 // bytes a second, over about arrivalTime
	pushed, answered  int64   // as of countedAt
	countedAt         time.Time
	pushedAt, heardAt time.Time // when a chunk last came, and when anything did
}

func (a *arrivals) count(env machine.Env, d Download) {
	now, pushed := env.Now(), int64(0)
	for peer := range d.Peers {
		pushed += env.Arrived(peer, wire.Live)
	}
	passed := now.Sub(a.countedAt)
	a.rate *= math.Exp(-passed.Seconds() / arrivalTime.Seconds())
	if bytes := max(pushed-a.pushed, 0) + d.Answered - a.answered; bytes > 0 && passed < time.Second {
		a.rate, a.heardAt = a.rate+float64(bytes)/arrivalTime.Seconds(), now
		if pushed > a.pushed {
			a.pushedAt = now
		}
	}
	a.pushed, a.answered, a.countedAt = pushed, d.Answered, now
}

func (l *downlink) choked(now time.Time) bool { return now.Sub(l.chokedAt) < thinMemory }

// isIdle reports that next to nothing arrives. On a choked link, answers wait behind the chunks that were sent before.
func (l *downlink) isIdle(now time.Time, intake float64) bool {
	if l.choked(now) {
		return now.Sub(l.arrivals.heardAt) > longestPause
	}
	return intake < l.rate/idleShare
}

func (p *Policy) measureDownlink(now time.Time, link machine.Link, status stages.Status, d Download) {
	l, stream := &p.downlink, p.relay.Rate()
	if link.DownBusy {
		l.fullAt = now
	}
	if lately := l.estimates.add(now, link.Down); p.following || l.stalled || stream == 0 || l.rate < lately {
		l.rate = lately
	}
	if link.Jammed { // it cannot acknowledge the stream, however wide its downlink
		l.rate, l.fullAt = min(l.rate, max(stream, leastJammedRate)), now
	}

	if saved := status.Counters.PayloadBytesSaved; saved != l.saved {
		l.saved, l.movedAt, l.patience = saved, now, 0
	}
	lag := status.Target.Height - min(status.Head.Height, status.Target.Height)
	if lag == 0 || lag > longBacklog || p.chain.Busy() || p.network.isThin() || now.Sub(p.reviewedAt) > time.Second {
		l.movedAt = now
	}
	stood := now.Sub(l.movedAt)
	if stood > time.Second || l.choked(now) {
		l.arrivals.count(p.env, d)
	}
	if p.following {
		// Where chunks cost little more than whole blocks, leaving would throw away those that have come, and gain nothing.
		pushed, fetched := p.forecast.rates()
		full := link.DownBusy || l.arrivals.rate-d.Intake > fetched/2
		l.stalled = pushed > wastefulFactor*fetched && full && min(stood, now.Sub(p.changedAt)) > backlogTime
	}
	relapsed := p.following && l.stalled && l.stalledAt.Before(p.changedAt) && now.Sub(l.stalledAt) < relapseTime && l.patience == 0
	if p.following && l.stalled {
		l.stalledAt = now
	}
	// Defence: a block that is withheld or dripped keeps a node out of the relay ever more seldom.
	if (relapsed || stood > chokeTime+l.patience) && now.Sub(l.arrivals.pushedAt) < arrivalTime {
		l.chokedAt, l.movedAt, l.widest, l.patience = now, now, 0, min(2*l.patience+chokeTime, thinMemory)
	}
	if l.choked(now) {
		l.widest = max(l.widest, l.arrivals.rate, 1)
		l.rate = min(l.rate, l.widest)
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
