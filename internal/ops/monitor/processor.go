package monitor

import (
	"fmt"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/internal/util/sysres"
	"github.com/tessel-network/tessel/internal/util/units"
)

const (
	// readCPUEvery keeps the cost low, since each thread has a file.
	readCPUEvery = 4 * time.Second
	// A quota that is used up for throttledShare of the time delays more than the odd block.
	throttledShare = 0.1
	// A machine from which stolenShare is withheld has been seen to lose the peak.
	stolenShare = 0.25
)

// cpuHistory keeps readings for about lateWindow.
type cpuHistory struct {
	read     func() sysres.CPU
	readings []cpuUse
}

// cpuUse is a reading at a time, or the difference between two.
type cpuUse struct {
	sysres.CPU
	at   time.Time
	over time.Duration
}

func (h *cpuHistory) follow(now time.Time) {
	if n := len(h.readings); n == 0 || now.Sub(h.readings[n-1].at) >= readCPUEvery {
		h.readings = keepLast(h.readings, int(lateWindow/readCPUEvery)+1, cpuUse{CPU: h.read(), at: now})
	}
}

func (h *cpuHistory) lately() cpuUse {
	first, last := h.readings[0], h.readings[len(h.readings)-1]
	return cpuUse{over: last.at.Sub(first.at), CPU: sysres.CPU{
		Ran: last.Ran - first.Ran, Queued: last.Queued - first.Queued, Busy: last.Busy - first.Busy, Stolen: last.Stolen - first.Stolen,
		QuotaCores: last.QuotaCores, Throttled: last.Throttled - first.Throttled,
	}}
}

func (e evidence) throttled() bool {
	return e.cpu.over > 0 && e.cpu.QuotaCores > 0 && e.cpu.Throttled.Seconds() >= throttledShare*e.cpu.over.Seconds()
}

func cpuQuota(e evidence) *api.Finding {
	if !e.throttled() {
		return nil
	}
	return finding(api.Warning, "cpu-quota",
		fmt.Sprintf("A quota of %.3g cores has been used up during %s of the last %s, and each time the node stood still.", e.cpu.QuotaCores, units.Duration(min(e.cpu.Throttled, e.cpu.over)), units.Duration(e.cpu.over)),
		"Raise or remove the limit: CPUQuota= under systemd, --cpus in Docker, or limits.cpu in Kubernetes. A block's work comes all at once, so a quota that is enough on average still delays it.")
}

// starved says who has the cores that the node waits for, if it does wait for much of the time.
func (e evidence) starved() string {
	switch c := e.cpu; {
	case c.Stolen > 0 && float64(c.Stolen) >= stolenShare*float64(c.Busy+c.Stolen):
		return fmt.Sprintf("This machine's host has withheld %d%% of the processor time that it wanted.", 100*c.Stolen/(c.Busy+c.Stolen))
	case c.Ran > 0 && c.Queued > max(c.Ran, c.over/2) && !e.throttled():
		return fmt.Sprintf("In the last %s the node's threads have waited %s for a core, and run for %s.", units.Duration(c.over), units.Duration(c.Queued), units.Duration(c.Ran))
	}
	return ""
}

// busyCores speaks only of a node that it may have made late.
func busyCores(e evidence) *api.Finding {
	if e.starved() == "" || (!e.lags() && e.losing == nil) {
		return nil
	}
	return finding(api.Warning, "busy-cores", e.starved(), "Give the node cores of its own, or move what else uses them.")
}
