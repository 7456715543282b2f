package serve

import (
	"maps"
	"net/netip"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/peers/reputation"
)

const (
	// hostWasteBytesPerSec lets an honest peer lose the race for every block of the
	// chain twice over. At workBytesPerSec it is 2% of a core.
	hostWasteBytesPerSec = 1 << 20
	// totalWasteBytesPerSec is shared by all hosts that are in debt.
	totalWasteBytesPerSec = 8 << 20
	// wasteGrace is the debt that a host may have without waiting.
	wasteGrace = 8 * time.Second
	// maxWasteDebt bounds a wait, and with the rate of admissions, the table.
	maxWasteDebt = time.Minute
)

// waste limits the work that no bytes on the wire pay for: answers that are read
// and then cancelled or left behind, and seeks that yield next to nothing. An
// answer that is delivered is held back by its asker's link, but these are not.
//
// The debt is a host's and not a connection's, so dialling again does not clear it.
type waste struct {
	clearAt map[netip.Addr]time.Time // when each host will owe nothing
	sweptAt time.Time
}

func (w *waste) charge(now time.Time, p *machine.Peer, bytes int) {
	if bytes <= 0 {
		return
	}
	if w.clearAt == nil {
		w.clearAt = make(map[netip.Addr]time.Time)
	}
	if now.Sub(w.sweptAt) >= pumpTick {
		w.sweptAt = now
		maps.DeleteFunc(w.clearAt, func(_ netip.Addr, at time.Time) bool { return !at.After(now) })
	}
	rate := min(hostWasteBytesPerSec, totalWasteBytesPerSec/(len(w.clearAt)+1))
	debt := w.debt(now, p) + time.Duration(bytes)*time.Second/time.Duration(rate)
	w.clearAt[reputation.Host(p.Remote.Addr())] = now.Add(min(debt, maxWasteDebt))
}

func (w *waste) debt(now time.Time, p *machine.Peer) time.Duration {
	return max(w.clearAt[reputation.Host(p.Remote.Addr())].Sub(now), 0)
}

// allows reports whether p may have another answer read.
func (w *waste) allows(now time.Time, p *machine.Peer) bool { return w.debt(now, p) <= wasteGrace }
