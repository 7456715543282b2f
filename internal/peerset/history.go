package peerset

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/wire"
)

// historyIdle is how long a holder of history may serve nothing and keep its slot.
const historyIdle = time.Minute

// historySlots holds the nodes that the download has asked for, while they serve it.
type historySlots struct {
	*base
	table  *table
	dialer *dialer
	own    *ownAddress
}

func (h *historySlots) seek(now time.Time, a wire.Address) {
	if h.dialer.pending(now, wire.ForHistory) < h.slots.history && plausible(a, h.own.ip) {
		h.dialer.start(now, &dial{to: a, purpose: wire.ForHistory})
	}
}

// claim always succeeds, if need be at the cost of the peer that has been idle longest.
func (h *historySlots) claim() bool {
	if holders := h.table.holders(wire.ForHistory); len(holders) >= h.slots.history {
		idlest := slices.MinFunc(holders, func(a, b *conn) int { return lastUse(a).Compare(lastUse(b)) })
		h.table.drop(idlest, wire.ByeReplaced)
	}
	return true
}

func (h *historySlots) review(now time.Time) {
	for _, c := range h.table.holders(wire.ForHistory) {
		if now.Sub(lastUse(c)) > historyIdle {
			h.table.drop(c, wire.ByeDone)
		}
	}
}

func lastUse(c *conn) time.Time {
	if c.hasServed() {
		return c.record.LastServed()
	}
	return c.since
}
