package relay

import "time"

// processor tells from the lateness of the relay's own ticks whether the node is short of processor time.
// That covers a crowded machine, a quota and a busy hypervisor alike.
type processor struct {
	dueAt    time.Time // of the next tick
	lateness time.Duration
}

func (p *processor) tick(now time.Time) {
	p.lateness += (min(now.Sub(p.dueAt), longestLateness) - p.lateness) / tickMemory
	p.dueAt = now.Add(tickEvery)
}

func (p *processor) isShort() bool { return p.lateness > shortLateness }
