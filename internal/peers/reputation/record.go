// Package reputation keeps what a node knows of each peer's conduct.
//
// A score has two parts. Credit comes from verified bytes that were needed, and
// saturates, so an hour of good service is worth no more than a minute of it.
// Doubt comes from failures, each of which also takes most of the credit, so two
// in a row make the best peer worse than a stranger. Both parts fade.
// No score, however low, leads to a ban: only a lie does.
//
// Doubt outlives the connection and sticks to the host, so neither dialling
// again nor a new identity sheds it. Credit ends with the connection.
package reputation

import (
	"fmt"
	"math"
	"time"

	"github.com/tessel-network/tessel/internal/util/units"
)

const (
	creditHalfLife = 20 * time.Second
	doubtHalfLife  = time.Minute
	// halfCredit is the recent service that earns half of all credit: about
	// one chunk of each block.
	halfCredit = 256 << 10
	// doubtPerFailure makes one failure survivable and three damning.
	doubtPerFailure = 0.25
	// creditAfterFailure is what a failure leaves of the service before it.
	creditAfterFailure = 0.1
	// oneMishap is the time within which failures count once, since one lost
	// packet can make many requests late.
	oneMishap = time.Second
	// maxReasons is how many kinds of failure are told apart for operators.
	maxReasons = 4
)

// Record is the conduct of one connected peer. The zero Record is a stranger's.
type Record struct {
	recent, doubt float64 // as of faded
	faded         time.Time
	failed        time.Time
	served        time.Time
	total         uint64
	streak        int
	inherited     bool
	failures      []failure
}

type failure struct {
	reason string
	times  int
}

// fade works in steps of a second, so that most calls cost no exponential.
func (r *Record) fade(now time.Time) {
	if d := now.Sub(r.faded); d >= time.Second {
		r.recent = halved(r.recent, d, creditHalfLife)
		r.doubt = halved(r.doubt, d, doubtHalfLife)
		r.faded = now
	}
}

func halved(x float64, d, halfLife time.Duration) float64 {
	return x * math.Exp2(-float64(max(d, 0))/float64(halfLife))
}

// Served credits verified bytes that the node needed.
func (r *Record) Served(now time.Time, bytes int) {
	r.fade(now)
	r.recent += float64(bytes)
	r.total += uint64(bytes)
	r.served, r.streak = now, 0
}

// Failed notes slowness, silence or withholding.
func (r *Record) Failed(now time.Time, reason string) {
	// Defence: one mishap counts once.
	if now.Sub(r.failed) < oneMishap {
		return
	}
	r.fade(now)
	// Defence: service cannot be banked.
	r.failed, r.recent = now, r.recent*creditAfterFailure
	r.streak++
	r.doubt = min(r.doubt+doubtPerFailure, 1)
	for i := range r.failures {
		if r.failures[i].reason == reason {
			r.failures[i].times++
			return
		}
	}
	if len(r.failures) == maxReasons {
		r.failures = append(r.failures[:0], r.failures[1:]...)
	}
	r.failures = append(r.failures, failure{reason, 1})
}

// Score is in [-1, 1], and 0 for a stranger.
func (r *Record) Score(now time.Time) float64 {
	r.fade(now)
	credit := r.recent / (r.recent + halfCredit)
	return credit*(1-r.doubt) - r.doubt
}

// Recent is the bytes served, with older ones counting for less.
func (r *Record) Recent(now time.Time) float64 {
	r.fade(now)
	return r.recent
}

// Total is all the bytes served.
func (r *Record) Total() uint64 { return r.total }

// Streak counts the failures since the peer last served anything.
func (r *Record) Streak() int { return r.streak }

// LastFailed is zero if the peer has never failed.
func (r *Record) LastFailed() time.Time { return r.failed }

// LastServed is zero if the peer has served nothing.
func (r *Record) LastServed() time.Time { return r.served }

// Reasons explains the score.
func (r *Record) Reasons(now time.Time) []string {
	var reasons []string
	if r.total > 0 {
		reasons = append(reasons, fmt.Sprintf("served %s, last %s ago", units.Bytes(r.total), now.Sub(r.served).Round(time.Second)))
	}
	if r.inherited {
		reasons = append(reasons, "an earlier connection from its address did badly")
	}
	for _, f := range r.failures {
		reasons = append(reasons, fmt.Sprintf("%s (%d×)", f.reason, f.times))
	}
	return reasons
}
