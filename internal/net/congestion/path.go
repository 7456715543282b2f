package congestion

import (
	"time"

	"github.com/tessel-network/tessel/internal/util/tokenbucket"
)

const (
	// A path is judged pathSample packets at a time, and is too narrow if it loses
	// more than narrowLoss of them. Chance, even in bursts, seldom takes so many.
	pathSample = 64
	narrowLoss = 0.35
	// Its limit grows by pathRecovery for each sample that gets through, and lapses
	// pathMemory after it was last lowered.
	pathRecovery = 1.5
	pathMemory   = 10 * time.Second
)

// Path holds the tip's traffic on one connection to what the path between two
// access links carries. Nearly always that is all that the receiver has granted.
// The zero value is ready.
type Path struct {
	rate          float64 // zero for no limit of its own
	loweredAt     time.Duration
	packets, lost int32
	bytes         int
	since, queue  time.Duration
}

// Limit narrows what the receiver has granted.
func (p *Path) Limit(granted tokenbucket.Limit) tokenbucket.Limit {
	if p.rate == 0 || p.rate >= granted.Rate {
		return granted
	}
	return granted.Scale(p.rate / granted.Rate)
}

// Add takes in a report of some bytes, of which the first were sent at oldest.
func (p *Path) Add(now time.Duration, f Feedback, bytes int, oldest time.Duration, granted tokenbucket.Limit) {
	if now-p.loweredAt > pathMemory {
		p.rate = 0
	}
	if p.rate != 0 && f.Sent < p.loweredAt {
		return
	}
	if p.packets == 0 {
		p.since, p.queue, p.bytes = oldest, f.Queue, 0
	}
	p.packets += int32(f.Delivered + f.Lost)
	p.lost += int32(f.Lost)
	p.bytes += bytes
	p.queue = min(p.queue, f.Queue)
	if p.packets < pathSample/2 || (p.packets < pathSample && p.queue < OvertakingMargin) {
		return
	}
	loss := float64(p.lost) / float64(p.packets)
	p.packets, p.lost = 0, 0
	delivered := float64(p.bytes) / (f.Sent + f.Queue - p.queue - p.since + minRound).Seconds()
	switch {
	case loss > overflowLoss && p.queue >= OvertakingMargin:
		p.rate = max(min(p.Limit(granted).Rate*(1-loss), delivered), MinRate)
		p.loweredAt = now
	case loss > narrowLoss:
		p.rate = max(p.Limit(granted).Rate*max(1-loss, 0.5), MinRate)
		p.loweredAt = now
	case loss < overflowLoss && p.queue < OvertakingMargin:
		p.rate = min(p.rate*pathRecovery, maxRate)
	case loss < overflowLoss:
		p.rate = min(p.rate*1.1, maxRate)
	}
}
