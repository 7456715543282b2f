package report

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/lab/record"
)

// timeToGoLive is how long a node is given to go live once it could: to dial its
// peers, and to fetch what was signed while it was away.
const timeToGoLive = 10 * time.Second

// lastLife is the node's steps since its last start, or none if it ended down.
func (l *life) lastLife() []record.Step {
	first := len(l.Steps)
	for first > 0 && l.Steps[first-1].State != record.Down {
		first--
	}
	return l.Steps[first:]
}

// couldBeLive reports whether nothing in the scenario kept a node from being live
// at the end. It must be running and connected, and a block must have been signed
// in good time after its start, since only such a block makes a node live.
func (t *timeline) couldBeLive(l *life) bool {
	steps := l.lastLife()
	if len(steps) == 0 || l.CutOff {
		return false
	}
	since := steps[0].At
	for i, s := range steps {
		if s.State != record.Paused {
			continue
		}
		if i+1 == len(steps) {
			return false
		}
		since = steps[i+1].At
	}
	return slices.ContainsFunc(t.canonical, func(b *record.Block) bool {
		return since < b.SignedAt && b.SignedAt <= t.run.End-timeToGoLive
	})
}

// neverLive counts the nodes that could be live at the end, and have not been at
// any time since their last start.
func (v view) neverLive() (count int) {
	for _, l := range v.nodes {
		wasLive := slices.ContainsFunc(l.lastLife(), func(s record.Step) bool { return s.State == record.Live })
		if !wasLive && v.couldBeLive(l) {
			count++
		}
	}
	return count
}
