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

func markOf(s Sample, stage api.Stage) mark {
	m, bytes := mark{at: s.At, done: stage.Done, total: stage.Total}, s.Chain.Bytes
	switch stage.Name {
	case "bodies":
		m.doneBytes, m.totalBytes = bytes.Bodies, bytes.Target
	case "diffs":
		m.doneBytes, m.totalBytes = bytes.Diffs, bytes.Target
	case "state":
		m.doneBytes, m.totalBytes, m.busy = bytes.Head, bytes.Target, s.Chain.Applying
	}
	return m
}

func (p *progress) observe(s Sample) {
	if *p == nil || s.Chain.Mode == stages.Live && s.Chain.Target.Height <= s.Chain.Head.Height+1 {
		*p = progress{} // the next catch-up owes nothing to the last
	}
	for _, stage := range stagesOf(s.Chain) {
		if (*p)[stage.Name] == nil {
			(*p)[stage.Name] = new(pace)
		}
		(*p)[stage.Name].observe(markOf(s, stage))
	}
	// The state's first window can be a good part of the whole. Timing it from
	// the first diffs gives a rate one window sooner.
	if diffs, state := (*p)["diffs"], (*p)["state"]; state != nil && len(diffs.marks) > 0 && len(state.marks) == 0 {
		state.start(state.last)
	}
}

// stages adds rates and times left. The stages overlap and none can finish
// before the one that feeds it, so the whole takes as long as the slowest. That
// is not known until the last has a pace.
func (p progress) stages(s Sample) (all []api.Stage, etaMs *uint64) {
	all = stagesOf(s.Chain)
	var longest time.Duration
	for i, stage := range all {
		if stage.Done == stage.Total || p[stage.Name] == nil {
			continue
		}
		var left time.Duration
		if all[i].PerSecond, left = p[stage.Name].estimate(markOf(s, stage), minus(s.Chain.Certified.Height, s.Chain.Base.Height)); left > 0 {
			longest = max(longest, left)
			all[i].EtaMs = new(uint64(longest.Milliseconds()))
		}
	}
	return all, all[len(all)-1].EtaMs
}
