package peerset

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/peers/addrbook"
	"github.com/tessel-network/tessel/wire"
)

const (
	// historyIdle is how long a holder of history may serve nothing and keep its slot.
	historyIdle = time.Minute
	// A holder that is sought again has refused, evicted or failed this node. When it is
	// the only one, every node is doing the same, and their handshakes alone can fill its
	// uplink. So the wait doubles from firstSeekWait to lastSeekWait.
	firstSeekWait = 8 * time.Second
	lastSeekWait  = time.Minute
	maxSought     = 64
)

// historySlots holds the nodes that the download has asked for, while they serve it.
type historySlots struct {
	*base
	table  *table
	dialer *dialer
	own    *ownAddress

	sought []sought // the latest last
}

// sought is the latest dial of a holder.
type sought struct {
	wire.Address
	at   time.Time
	wait time.Duration
}

func (h *historySlots) seek(now time.Time, a wire.Address) {
	if h.dialer.pending(now, wire.ForHistory) >= h.slots.history || !addrbook.Plausible(a, h.own.ip) {
		return
	}
	var last sought
	if i := slices.IndexFunc(h.sought, func(s sought) bool { return s.Address == a }); i >= 0 {
		last = h.sought[i]
	}
	since := now.Sub(last.at)
	if since < last.wait || !h.dialer.start(now, &dial{to: a, purpose: wire.ForHistory}) {
		return
	}
	wait := firstSeekWait
	if since < 2*lastSeekWait {
		wait = min(2*last.wait, lastSeekWait)
	}
	h.sought = appendRecent(without(h.sought, last), sought{a, now, wait}, maxSought)
}

// claim always succeeds, if need be at the cost of the peer that will be of use last, or else has been idle longest.
func (h *historySlots) claim() bool {
	if holders := h.table.holders(wire.ForHistory); len(holders) >= h.slots.history {
		idlest := slices.MinFunc(holders, func(a, b *conn) int {
			return cmp.Or(cmp.Compare(b.UseAfter, a.UseAfter), lastUse(a).Compare(lastUse(b)))
		})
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
