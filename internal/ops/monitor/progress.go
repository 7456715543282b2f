package monitor

import (
	"math"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
)

// snapshotUnits is the whole of a snapshot, whose size is not known beforehand.
const snapshotUnits = 1_000_000

// progress follows one catch-up, and starts afresh for the next.
type progress struct {
	from *chain.Header // the head when the node was last at the tip, or when it started
	estimate
}

func atTip(c stages.Status) bool {
	return !c.Snapshot && (c.Target.Height <= c.Head.Height || (c.Mode == stages.Live && c.Target.Height == c.Head.Height+1))
}

func (p *progress) follow(s Sample) {
	c := s.Chain
	if atTip(c) || p.from == nil {
		*p = progress{from: c.Head}
	}
	if !atTip(c) {
		p.observe(s)
	}
}

// stages says how far each stage has come towards the best header known, and about
// how long the whole will take.
func (p *progress) stages(s Sample) (all []api.Stage, etaMs *uint64) {
	c, left := s.Chain, p.left()
	if s.Fetch.Stuck != "" || c.Mode == stages.Halted || atTip(c) {
		left = timeLeft{}
	}
	from, top := c.Base.Height, max(c.Target.Height, c.Head.Height)
	if !atTip(c) {
		from = max(from, p.from.Height)
	}
	stage := func(name string, height uint64, pace rate, seconds float64) api.Stage {
		st := api.Stage{Name: name, Unit: "blocks", Done: minus(min(height, top), from), Total: minus(top, from)}
		if st.Done < st.Total && !p.stalled() {
			st.PerSecond, st.EtaMs = pace.perSecond(), inMs(seconds)
		}
		return st
	}
	headers := stage("headers", max(c.Saved.Headers, minus(top, c.HeadersMissing)), p.headers, left.headers)
	if c.Snapshot {
		done := uint64(c.SnapshotShare * snapshotUnits)
		return []api.Stage{headers, {Name: "snapshot", Unit: "millionths", Done: done, Total: snapshotUnits, EtaMs: inMs(left.download)}}, inMs(left.all)
	}
	return []api.Stage{
		headers,
		stage("bodies", c.Saved.Bodies, p.saved, left.download),
		stage("diffs", c.Saved.Diffs, p.saved, left.download),
		stage("state", replayed(c), p.applied, left.all),
	}, inMs(left.all)
}

// replayed is the head, plus the share that is done of a window on disk.
func replayed(c stages.Status) uint64 {
	return c.Head.Height + uint64(c.Window.Share*float64(minus(c.Window.Last, c.Head.Height)))
}

// inMs is nil for a time that is unknown, or too long to mean anything.
func inMs(seconds float64) *uint64 {
	if !(seconds > 0 && seconds < math.MaxInt32) {
		return nil
	}
	return new(uint64(seconds * 1000))
}
