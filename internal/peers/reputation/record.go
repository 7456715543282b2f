package reputation

import (
	"fmt"
	"math"
	"time"

	"github.com/tessel-network/tessel/internal/util/units"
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

// Doubtful reports whether the peer's score is too low for it to be given an inbound
// slot or recommended to others.
func (r *Record) Doubtful(now time.Time) bool { return r.Score(now) < doubtfulScore }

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
