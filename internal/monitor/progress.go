package monitor

import (
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/internal/stages"
)

// progress follows the stages of one catch-up.
type progress map[string]*pace

// stagesOf says how far each stage has come, from the base to the best header known.
func stagesOf(c stages.Status) []api.Stage {
	top := max(c.Target.Height, c.Head.Height)
	stage := func(name string, height uint64) api.Stage {
		return api.Stage{Name: name, Unit: "blocks", Done: minus(min(height, top), c.Base.Height), Total: minus(top, c.Base.Height)}
	}
	headers := stage("headers", max(c.Saved.Headers, minus(top, c.HeadersMissing)))
	if c.Snapshot {
		const whole = 1_000_000
		return []api.Stage{headers, {Name: "snapshot", Unit: "millionths", Done: uint64(c.SnapshotShare * whole), Total: whole}}
	}
	return []api.Stage{
		headers,
		stage("bodies", c.Saved.Bodies),
		stage("diffs", c.Saved.Diffs),
		stage("state", c.Head.Height),
	}
}

func (p *progress) observe(s Sample) {
	if *p == nil || s.Chain.Mode == stages.Live && s.Chain.Target.Height <= s.Chain.Head.Height+1 {
		*p = progress{} // the next catch-up owes nothing to the last
	}
	for _, stage := range stagesOf(s.Chain) {
		if (*p)[stage.Name] == nil {
			(*p)[stage.Name] = new(pace)
		}
		(*p)[stage.Name].observe(mark{s.At, stage.Done, stage.Total})
	}
	// The state's first window can be a good part of the whole. Timing it from
	// the first diffs gives a rate one window sooner.
	if diffs, state := (*p)["diffs"], (*p)["state"]; state != nil && len(diffs.marks) > 0 && len(state.marks) == 0 {
		state.start(state.last)
	}
}

// stages adds rates and times left. The stages overlap and none can finish
// before the one that feeds it, so the whole takes as long as the slowest.
func (p progress) stages(s Sample) (all []api.Stage, etaMs *uint64) {
	all = stagesOf(s.Chain)
	var longest time.Duration
	for i, stage := range all {
		if stage.Done == stage.Total || p[stage.Name] == nil {
			continue
		}
		var left time.Duration
		if all[i].PerSecond, left = p[stage.Name].estimate(s.At, stage.Total); left > 0 {
			longest = max(longest, left)
			all[i].EtaMs = new(uint64(longest.Milliseconds()))
			if i > 0 { // headers alone say nothing about the rest
				etaMs = all[i].EtaMs
			}
		}
	}
	return all, etaMs
}

const (
	// A rate is taken over the later half of a stage's run, so it grows
	// steadier as the run grows longer, and still forgets a slow start.
	leastPaceWindow = 6 * time.Second
	// paceMarks is about how many marks a window keeps, however long it is.
	paceMarks = 64
	// A stage that has not moved for stalledAfter, and for three of its usual
	// steps, has no time left that could honestly be named.
	stalledAfter = 20 * time.Second
)

type mark struct {
	at          time.Time
	done, total uint64
}

// pace estimates when a stage will finish. Stages move in steps that can be
// minutes apart, so it measures from step to step, and counts down in between.
type pace struct {
	began time.Time // of the first step
	marks []mark    // at steps; the last is the latest
	last  mark      // the latest observation
	gap   time.Duration
}

func (p *pace) start(at mark) { p.began, p.marks = at.at, []mark{at} }

func (p *pace) observe(now mark) {
	before := p.last
	switch p.last = now; {
	case before.at.IsZero() || now.done == before.done:
		return
	case now.done < before.done:
		*p = pace{last: now}
		return
	case len(p.marks) == 0:
		p.start(now) // the first step may hold work of any length
		return
	}
	n, window := len(p.marks), max(leastPaceWindow, now.at.Sub(p.began)/2)
	p.gap = max(now.at.Sub(p.marks[n-1].at), p.gap*3/4)
	if n > 1 && p.marks[n-1].at.Sub(p.marks[n-2].at) < window/paceMarks {
		p.marks = p.marks[:n-1]
	}
	p.marks = append(p.marks, now)
	for len(p.marks) > 2 && now.at.Sub(p.marks[1].at) >= window {
		p.marks = p.marks[1:]
	}
}

// estimate returns the rate and the time left, each zero if it cannot tell.
func (p *pace) estimate(now time.Time, total uint64) (perSecond float64, left time.Duration) {
	if len(p.marks) < 2 {
		return 0, 0
	}
	first, last := p.marks[0], p.marks[len(p.marks)-1]
	waited, seconds := now.Sub(last.at), last.at.Sub(first.at).Seconds()
	if waited > max(stalledAfter, 3*p.gap) || seconds <= 0 {
		return 0, 0
	}
	perSecond = float64(last.done-first.done) / seconds
	gain := perSecond - float64(minus(last.total, first.total))/seconds // the tip moves on meanwhile
	if gain <= 0 {
		return perSecond, 0
	}
	left = time.Duration(min(float64(minus(total, last.done))/gain, 1e9) * float64(time.Second))
	return perSecond, max(left-min(waited, p.gap), time.Second)
}
