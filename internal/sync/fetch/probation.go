package fetch

import "time"

const (
	// A lean node is judged once in probationPeriod. A period is bad if the node was over
	// refusedAge late for more than one part in toleratedPart of it, unless its mean lateness
	// fell by leastGain. At that age it refuses queries.
	probationPeriod = 15 * time.Second
	refusedAge      = 6 * time.Second
	toleratedPart   = 10
	leastGain       = time.Second
	// Each bad period is a strike, and a good one takes off strikeFade. With maxStrikes the node stops being lean.
	maxStrikes = 3
	strikeFade = 0.125
	// So it does once it has been late, and without a block, for leanStarvation.
	leanStarvation = 15 * time.Second
	// It may then not turn lean for firstBar, and for twice as long each time, up to maxHoldOff.
	// That is forgotten after barMemory.
	firstBar  = 30 * time.Second
	barMemory = time.Hour
)

// probation holds a lean node to its results, which no peer can improve but by supplying it.
// Peers that make a node lean and then keep it behind gain about a minute, and must
// wait ever longer for the next.
type probation struct {
	strikes float64
	periods int
	before  time.Duration // the mean lateness in the last

	// The present period.
	judged  time.Duration
	refused time.Duration
	area    float64 // lateness times its duration, in seconds of each

	barredAt  time.Time
	barredFor time.Duration
}

func (p *probation) begin(now time.Time) {
	*p = probation{barredAt: p.barredAt, barredFor: p.barredFor}
	if now.Sub(p.barredAt) > barMemory {
		p.barredFor = 0
	}
}

// observe takes in how late the node has been for the time that has passed.
func (p *probation) observe(passed, lateness time.Duration) {
	p.judged += passed
	p.area += lateness.Seconds() * passed.Seconds()
	if lateness > refusedAge {
		p.refused += passed
	}
	if p.judged < probationPeriod {
		return
	}
	mean := seconds(p.area / p.judged.Seconds())
	gained := p.periods == 0 || mean <= p.before-leastGain
	if p.refused*toleratedPart <= p.judged {
		p.strikes = max(p.strikes-strikeFade, 0)
	} else if !gained {
		p.strikes++
	}
	p.periods, p.before = p.periods+1, mean
	p.judged, p.refused, p.area = 0, 0, 0
}

// doubtful reports that one more bad period would be the last.
func (p *probation) doubtful() bool { return p.strikes >= maxStrikes-1 }

func (p *probation) failed() bool { return p.strikes >= maxStrikes }

func (p *probation) bar(now time.Time) {
	p.barredAt, p.barredFor = now, min(max(2*p.barredFor, firstBar), maxHoldOff)
}

func (p *probation) allows(now time.Time) bool { return now.Sub(p.barredAt) >= p.barredFor }
