package liveness

import (
	"time"

	"github.com/tessel-network/tessel/chain"
)

// By a clock that is behind, as after a power cut, old blocks seem to be signed since the start.
// That must not pass for proof that a node has made up for a loss. So the start is also dated by
// the headers, as none can have been signed later than it was seen, and by the times of the files.

// chainStart is the earliest that the node can have started, by the sequencer's clock.
type chainStart struct {
	at     time.Time
	last   *chain.Header // the best header, as it was last seen
	lastMs uint64        // the time in the latest header that was better than the one before
}

func signedAt(h *chain.Header) time.Time { return time.UnixMilli(int64(min(h.TimeMs, 1<<53))) }

// saw takes the best header, which has been known since some time after the start.
func (c *chainStart) saw(best *chain.Header, after time.Duration) {
	last := c.last
	c.last = best // also if it is worse: the last may be ruled out, and never be outweighed
	if best.Height == 0 || (last != nil && !best.Beats(last)) {
		return
	}
	at := signedAt(best).Add(-after)
	misdated := best.TimeMs < c.lastMs // the sequencer's own clock was ahead
	if misdated || at.After(c.at) {
		c.at = at
	}
	c.lastMs = best.TimeMs
}

// DateStart is called once the saved headers are in the tree. They were all signed before the start.
func (m *Monitor) DateStart() {
	best := m.headers.Heaviest()
	if former := m.floor.atStart; former != nil && former.Beats(best) {
		best = former
	}
	m.chainStart.saw(best, -time.Millisecond)
}

// earliestStart is the time before which the node cannot have started, whatever its clock says.
func (m *Monitor) earliestStart() time.Time {
	if was := time.UnixMilli(m.floor.clockWasMs); was.After(m.chainStart.at) {
		return was
	}
	return m.chainStart.at
}

// clockIsBehind reports whether a header or a file has come from further in the future than a head may be old.
func (m *Monitor) clockIsBehind() bool {
	return m.earliestStart().After(m.startByClock().Add(m.config.MaxHeadAge))
}

// mayPredateStart reports whether a header may have been signed before the start, by either clock.
func (m *Monitor) mayPredateStart(h *chain.Header) bool {
	signed := signedAt(h)
	return m.clockIsBehind() || signed.Before(m.earliestStart()) || signed.Before(m.startByClock().Truncate(time.Millisecond))
}
