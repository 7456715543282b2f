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
}

// Limit narrows what the receiver has granted.
func (p *Path) Limit(granted tokenbucket.Limit) tokenbucket.Limit {
	if p.rate == 0 || p.rate >= granted.Rate {
		return granted
	}
	return granted.Scale(p.rate / granted.Rate)
}

// Add takes in the fate of some packets, without the losses that either access
// link has owned up to.
func (p *Path) Add(now time.Duration, delivered, lost int, granted tokenbucket.Limit) {
	if now-p.loweredAt > pathMemory {
		p.rate = 0
	}
	p.packets += int32(delivered + lost)
	p.lost += int32(lost)
	if p.packets < pathSample {
		return
	}
	loss := float64(p.lost) / float64(p.packets)
	p.packets, p.lost = 0, 0
	switch {
	case loss > narrowLoss:
		p.rate = max(p.Limit(granted).Rate*max(1-loss, 0.5), MinRate)
		p.loweredAt = now
	case loss < overflowLoss:
		p.rate = min(p.rate*pathRecovery, maxRate)
	}
}
