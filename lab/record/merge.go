package record

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
)

// Merge joins the records of a run's hosts, and puts every time on the first
// host's clock. It takes ownership of them.
func Merge(parts []*Run) (*Run, error) {
	if len(parts) == 0 {
		return nil, errors.New("there are no records")
	}
	for _, p := range parts {
		if len(p.Hosts) != 1 || p.Scenario != parts[0].Scenario || p.Seed != parts[0].Seed || p.Commit != parts[0].Commit {
			return nil, errors.New("the records are not those of one run's hosts")
		}
		if !p.Zero.Equal(parts[0].Zero) {
			return nil, fmt.Errorf("hosts %d and %d were given different start times", parts[0].Hosts[0].Index, p.Hosts[0].Index)
		}
	}
	slices.SortFunc(parts, func(a, b *Run) int { return a.Hosts[0].Index - b.Hosts[0].Index })
	first := parts[0]
	all := &Run{
		Scenario: first.Scenario, Backend: first.Backend, Commit: first.Commit, Seed: first.Seed, Zero: first.Zero, From: first.From, To: first.To, End: first.End,
		History: first.History, HistoryBytes: first.HistoryBytes, StateBytes: first.StateBytes,
		BytesByKind: make(map[string]int64), Checked: make(map[string]int64),
	}
	for i, p := range parts {
		host := p.Hosts[0]
		if i > 0 && host.Index == parts[i-1].Hosts[0].Index {
			return nil, fmt.Errorf("there are two records of host %d", host.Index)
		}
		if host.Index > 0 && len(host.Clocks) == 0 {
			all.Warnings = append(all.Warnings, fmt.Sprintf("host %d never reached the first, so its clock is not corrected", host.Index))
		}
		all.add(p, clockOf(host.Clocks))
	}
	slices.SortStableFunc(all.Blocks, func(a, b Block) int { return cmp.Compare(a.SignedAt, b.SignedAt) })
	slices.SortFunc(all.Nodes, func(a, b *Node) int { return a.Index - b.Index })
	slices.SortFunc(all.Marks, func(a, b Mark) int { return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Name, b.Name)) })
	all.Marks = slices.Compact(all.Marks) // every host notes the scenario's own
	slices.Sort(all.Warnings)
	all.Warnings = slices.Compact(all.Warnings)
	return all, nil
}

func (r *Run) add(p *Run, correct func(*time.Duration)) {
	for i := range p.Blocks {
		correct(&p.Blocks[i].SignedAt)
	}
	for _, n := range p.Nodes {
		for i := range n.Steps {
			correct(&n.Steps[i].At)
		}
		for i := range n.Passages {
			correct(&n.Passages[i].At)
		}
	}
	r.Blocks = append(r.Blocks, p.Blocks...)
	r.Nodes = append(r.Nodes, p.Nodes...)
	r.Bans = append(r.Bans, p.Bans...)
	r.Hosts = append(r.Hosts, p.Hosts...)
	r.Violations = append(r.Violations, p.Violations...)
	r.Warnings = append(r.Warnings, p.Warnings...)
	r.Marks, r.SavedBytesRequested = append(r.Marks, p.Marks...), r.SavedBytesRequested+p.SavedBytesRequested
	for kind, bytes := range p.BytesByKind {
		r.BytesByKind[kind] += bytes
	}
	for what, count := range p.Checked {
		r.Checked[what] += count
	}
}

// clockOf draws a line through the best sample of the run's first third and
// the best of its last, so that it follows a clock that drifts.
func clockOf(samples []ClockSample) func(*time.Duration) {
	if len(samples) == 0 {
		return func(*time.Duration) {}
	}
	third, quicker := (len(samples)+2)/3, func(a, b ClockSample) int { return cmp.Compare(a.RoundTrip, b.RoundTrip) }
	a, b := slices.MinFunc(samples[:third], quicker), slices.MinFunc(samples[len(samples)-third:], quicker)
	return func(at *time.Duration) {
		share := min(max(float64(*at-a.At)/float64(max(b.At-a.At, 1)), 0), 1)
		*at += a.Behind + time.Duration(share*float64(b.Behind-a.Behind))
	}
}
