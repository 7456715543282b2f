package reputation

import (
	"iter"
	"time"
)

// Scoreboard judges each peer beside the others, since a score alone cannot tell a
// bad peer from a bad link or a halted chain. Failures must be reported through it.
type Scoreboard struct {
	peers  iter.Seq[*Record]
	lately func() time.Duration

	failedAt   time.Time // when any peer last failed
	betrayedAt time.Time // when Review last saw a betrayal
}

// NewScoreboard judges the records that peers yields, which are those of the peers
// admitted at the time. Lately gives the time that a block or two take on this chain.
func NewScoreboard(peers iter.Seq[*Record], lately func() time.Duration) *Scoreboard {
	return &Scoreboard{peers: peers, lately: lately}
}

// Failed notes that r's peer was slow or silent, or withheld data.
func (b *Scoreboard) Failed(now time.Time, r *Record, reason string) {
	b.failedAt = now
	r.Failed(now, reason)
}

// Failing reports whether a peer fails enough to lose its slot. During a betrayal, one
// failure is enough.
func (b *Scoreboard) Failing(now time.Time, r *Record) bool {
	poor := r.Score(now) < PoorScore || r.streak >= poorStreak
	if poor && !b.MainSupplier(now, r) {
		return true
	}
	return r.streak > 0 && b.betrayed(now)
}

// betrayed reports that many peers have just failed while others have served.
// That is no accident, nor the fault of this node's link.
func (b *Scoreboard) betrayed(now time.Time) bool {
	since := now.Add(-b.lately())
	failed, supplied := 0, false
	for r := range b.peers {
		if r.streak > 0 && r.failed.After(since) {
			failed++
		}
		supplied = supplied || b.Supplying(now, r)
	}
	return failed >= Betrayers && supplied
}

// Review looks for a betrayal. Call it about once a second.
func (b *Scoreboard) Review(now time.Time) {
	if b.betrayed(now) {
		b.betrayedAt = now
	}
}

// Wary reports that there has been a betrayal in the last few minutes.
func (b *Scoreboard) Wary(now time.Time) bool { return now.Sub(b.betrayedAt) < waryFor }

// AnyFailed reports that some peer has failed in the last few minutes.
func (b *Scoreboard) AnyFailed(now time.Time) bool { return now.Sub(b.failedAt) <= waryFor }

// ServedLately reports whether a peer has served the last block or two.
func (b *Scoreboard) ServedLately(now time.Time, r *Record) bool {
	return now.Sub(r.served) < b.lately()
}

// Supplying reports whether a peer has served lately, and not failed since.
func (b *Scoreboard) Supplying(now time.Time, r *Record) bool {
	return r.streak == 0 && b.ServedLately(now, r)
}

// MainSupplier reports whether a peer has lately supplied a large part of what the node
// needed. It may be the only honest peer, however slow or far it is. Credit takes
// a minute to fade, so one that delivers is compared only with others that still do.
func (b *Scoreboard) MainSupplier(now time.Time, r *Record) bool {
	total, delivers := 0.0, b.Supplying(now, r)
	for other := range b.peers {
		// Defence: the only peer that delivers keeps its slot, whatever credit others still have.
		if !delivers || b.Supplying(now, other) {
			total += other.Recent(now)
		}
	}
	// Defence: a node's main supplier is kept, however slow.
	return r.Recent(now) > total*mainShare
}
