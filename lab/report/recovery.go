package report

// This file measures nodes that fall behind while they run, as on a link that is
// too slow for the chain.

import (
	"math"
	"slices"
	"sort"
	"time"

	"github.com/tessel-network/tessel/lab/record"
)

// stepsFrom returns a node's steps from a time on. The first is the one in force
// then, moved to that time. There are none if the node was down.
func (l *life) stepsFrom(at time.Duration) []record.Step {
	next := sort.Search(len(l.Steps), func(i int) bool { return l.Steps[i].At > at })
	if next == 0 || l.Steps[next-1].State == record.Down {
		return nil
	}
	steps := slices.Clone(l.Steps[next-1:])
	steps[0].At = at
	return steps
}

// recoveries visits, for each node that is running as the view begins, its way
// from there to the tip.
func (v view) recoveries(visit func(*life, catchUp)) {
	from := v.spans[0].from
	for _, l := range v.nodes {
		steps := l.stepsFrom(from)
		if len(steps) == 0 {
			continue
		}
		arrival := forever
		if i := slices.IndexFunc(steps, v.atTip); i >= 0 {
			arrival = steps[i].At
		}
		visit(l, catchUp{from, seconds(from, arrival), v.lacked(l, uint64(steps[0].Height), from)})
	}
}

func (v view) longestRecovery() (longest *Figure) {
	v.recoveries(func(_ *life, c catchUp) { longest = higher(longest, c.took) })
	return longest
}

// linkUse is the payload by which a node's head advanced, over what its downlink
// could have carried in that time. It leaves out nodes that were down at either end.
func (v view) linkUse() (mean, least *Figure) {
	during := v.spans[0]
	total, count, lowest := 0.0, 0, math.Inf(1)
	for _, l := range v.nodes {
		before, after := l.stepsFrom(during.from), l.stepsFrom(during.to)
		if len(before) == 0 || len(after) == 0 || during.from >= during.to {
			continue
		}
		advanced := 0
		for _, b := range v.canonical {
			if uint64(before[0].Height) < b.Height && b.Height <= uint64(after[0].Height) {
				advanced += b.Bytes
			}
		}
		use := float64(advanced) * 8 / 1e6 / downlinkOf(l.Node).megabits(during)
		total += use
		count++
		lowest = min(lowest, use)
	}
	if count == 0 {
		return nil, nil
	}
	return higher(nil, total/float64(count)), higher(nil, lowest)
}

// chainMbit is the chain's mean rate in the measured time.
func (t *timeline) chainMbit() float64 {
	_, _, bytes := t.signedIn(t.run.From, t.run.To, false)
	return bytes * 8 / 1e6 / (t.run.To - t.run.From).Seconds()
}
