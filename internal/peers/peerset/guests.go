package peerset

import (
	"slices"
	"time"
)

const (
	// One inbound slot in slotsPerGuest may hold a guest, which stays for guestStay. A group has
	// one such stay in guestMemory. With InboundSlots, that leaves room for 960 groups.
	slotsPerGuest = 3
	guestStay     = 10 * time.Second
	guestMemory   = 5 * time.Minute
	// maxVisits bounds that memory against guests that leave at once.
	maxVisits = 4096
)

// guests is the backstop under the lottery for inbound slots. A node that loses the lottery,
// and that cannot dial as often as attackers do, would never stay long enough to fetch anything.
// So each network group now and then gets a stay that no newcomer can cut short.
type guests struct {
	visits []visit // oldest first
}

type visit struct {
	group uint64
	at    time.Time
}

func (c *conn) isGuest(now time.Time) bool { return c.guest && now.Sub(c.since) < guestStay }

// welcomes reports whether a newcomer would be a guest among the holders of some slots.
func (g *guests) welcomes(now time.Time, newcomer *conn, holders []*conn) bool {
	staying := 0
	for _, c := range holders {
		if c.isGuest(now) {
			staying++
		}
	}
	return staying < min(len(holders), InboundSlots)/slotsPerGuest && !slices.ContainsFunc(g.visits, func(v visit) bool {
		return v.group == newcomer.Group && now.Sub(v.at) < guestMemory
	})
}

func (g *guests) begin(now time.Time, c *conn) {
	c.guest, g.visits = true, appendRecent(g.visits, visit{c.Group, now}, maxVisits)
}
