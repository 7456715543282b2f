package peerset

import (
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/peers/reputation"
	"github.com/tessel-network/tessel/wire"
)

const (
	// A node has a seat for each uplinkPerGuest bytes a second, which is ten times a peer's upkeep.
	// It has at least one for each slotsPerGuest of its inbound slots.
	uplinkPerGuest = 16_000
	slotsPerGuest  = 3
	// No newcomer cuts a stay shorter than guestStay. After longestStay a guest must ask again, so
	// that nodes which were starved once do not keep their seats.
	guestStay   = 10 * time.Second
	longestStay = 2 * time.Minute
	// A booking holds for bookingGrace after its time: a tick, and a handshake over a long path.
	bookingGrace = 4 * time.Second
	// Of a queue's length beyond shortQueue, one part in spreadPart is kept free, so that a newcomer's time can be drawn.
	shortQueue = time.Minute
	spreadPart = 5
	// maxBookings bounds the queue to about 3 MB. It is over a quarter of all IPv4 groups.
	maxBookings = 16384
)

// guestSeatsFor is how many guests a node seats if it has so many inbound slots, and may have so many inbound peers.
func guestSeatsFor(uplink, slots, most int) int {
	return max(min(uplink/uplinkPerGuest, most-slots), min(slots, InboundSlots)/slotsPerGuest)
}

// guestQueue is the backstop under the lottery for inbound slots. A node that loses the lottery, and
// that dials less often than attackers do, would never stay long enough to fetch anything. So those
// that say that they are starved get seats beside the slots, in the order in which their network
// groups asked. Each is told when to come back, and so gains nothing by dialling more often.
//
// A group has at most one booking and one seat. Bookings are so far apart that the oldest guest has had
// guestStay when its seat is needed. Among n groups and s seats, a wait is so at most n/s times
// guestStay+bookingGrace, and in a long queue a quarter more. The hosts of one group draw lots for its booking, and so do the nodes of one host.
type guestQueue struct {
	byGroup map[uint64]*booking // the latest of each
	order   []*booking          // as they were made
	next    time.Time           // from when all times are free
	free    []time.Time         // the earlier ones that are
}

type booking struct {
	group uint64
	at    time.Time // when the seat is free, or once it is used, when it was taken
	used  bool

	holder wire.PeerID
	lot    uint64 // the holder's
	salt   uint64 // makes this draw unlike the others
}

func (b *booking) over(now time.Time) bool {
	if b.used {
		return now.Sub(b.at) >= guestStay
	}
	return now.Sub(b.at) > bookingGrace
}

// lotOf goes by the host first, so neither more dials nor more identities improve it against another host's.
func (b *booking) lotOf(c *conn) uint64 {
	draw := func(name []byte) uint64 {
		sum := sha256.Sum256(append(binary.BigEndian.AppendUint64(nil, b.salt), name...))
		return uint64(binary.BigEndian.Uint32(sum[:]))
	}
	// Defence: the nodes at one address draw lots too.
	return draw(reputation.Host(c.Remote.Addr()).AsSlice())<<32 | draw(c.ID[:])
}

// book returns the booking of c's group, which c may or may not hold. It is nil if the queue has no place for it.
func (q *guestQueue) book(now time.Time, c *conn, seats int, random *rand.Rand) *booking {
	q.expire(now)
	last := q.byGroup[c.Group]
	// Defence: a group has one place in the queue for a guest's seat.
	if last != nil && !last.used && !last.over(now) {
		// Defence: the hosts of a group draw lots for its place in the queue.
		if lot := last.lotOf(c); lot > last.lot {
			last.holder, last.lot = c.ID, lot
		}
		return last
	}
	if seats == 0 {
		return nil
	}
	// Defence: the queue for a guest's seat is bounded.
	if len(q.order) >= maxBookings {
		return q.drawForLast(c)
	}
	b := &booking{group: c.Group, at: q.takeTime(now, seats, random), holder: c.ID, salt: random.Uint64()}
	b.lot = b.lotOf(c)
	if last != nil && last.used {
		b.at = later(b.at, last.at.Add(guestStay)) // it takes the seat of the last
	}
	if q.byGroup == nil {
		q.byGroup = make(map[uint64]*booking)
	}
	q.byGroup[c.Group], q.order = b, append(q.order, b)
	return b
}

// takeTime draws one of the first few times that are free. Whoever holds all other places in
// the queue would know the very first, and could have the caller busy elsewhere just then.
func (q *guestQueue) takeTime(now time.Time, seats int, random *rand.Rand) time.Time {
	q.free = slices.DeleteFunc(q.free, now.After)
	q.next = later(now, q.next)
	// Defence: a guest's stay is not cut short.
	spacing := (guestStay + bookingGrace) / time.Duration(seats)
	// Defence: besiegers cannot tell when a starved node is to come back.
	spread := max(q.next.Sub(now)-shortQueue, 0) / spreadPart
	for len(q.free) == 0 || time.Duration(len(q.free))*spacing < spread {
		q.free, q.next = append(q.free, q.next), q.next.Add(spacing)
	}
	at := q.free[random.IntN(len(q.free))]
	q.free = without(q.free, at)
	return at
}

// drawForLast lets c draw for the last place in a full queue. If that went to whoever asks first,
// attackers would ask just as it comes free.
func (q *guestQueue) drawForLast(c *conn) *booking {
	b := q.order[len(q.order)-1]
	lot := b.lotOf(c)
	// Defence: the last place in a full queue is drawn for.
	if b.used || lot <= b.lot {
		return nil
	}
	if q.byGroup[b.group] == b {
		delete(q.byGroup, b.group)
	}
	b.group, b.holder, b.lot = c.Group, c.ID, lot
	q.byGroup[c.Group] = b
	return b
}

func (q *guestQueue) expire(now time.Time) {
	for len(q.order) > 0 && q.order[0].over(now) {
		if b := q.order[0]; q.byGroup[b.group] == b {
			delete(q.byGroup, b.group)
		}
		q.order[0], q.order = nil, q.order[1:]
	}
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// guests lists the peers in the seats, oldest first.
func (in *inboundSlots) guests() []*conn {
	return in.table.that(func(c *conn) bool { return c.guest && !in.pins.has(c.ID) })
}

func (in *inboundSlots) seats() int {
	uplink := 0
	if in.cfg.Uplink != nil {
		uplink = in.cfg.Uplink()
	}
	return guestSeatsFor(uplink, in.slotsWithoutGuests(), in.mostPeers())
}

// bookingOf is nil unless c is starved, and its group has a place in the queue.
func (in *inboundSlots) bookingOf(now time.Time, c *conn) *booking {
	if !c.starved || in.pins.has(c.ID) {
		return nil
	}
	return in.queue.book(now, c, in.seats(), in.env.Rand())
}

// expects reports whether the time has come for c to have a seat.
func (in *inboundSlots) expects(now time.Time, c *conn) bool {
	b := in.bookingOf(now, c)
	return b != nil && b.holder == c.ID && !now.Before(b.at)
}

// seatGuest gives a seat to a newcomer that is expected.
func (in *inboundSlots) seatGuest(now time.Time, newcomer *conn) {
	b := in.bookingOf(now, newcomer)
	b.at, b.used = now, true
	guests, seats := in.guests(), in.seats()
	// Defence: a group has one guest's seat.
	if i := slices.IndexFunc(guests, func(c *conn) bool { return c.Group == newcomer.Group }); i >= 0 {
		in.endStay(now, guests[i])
	} else if len(guests) >= seats && len(guests) > 0 {
		in.endStay(now, guests[0])
	}
	if in.table.count(in.isInbound) >= in.mostPeers() {
		in.evict(now)
	}
	newcomer.guest = true
}

// reviewGuests moves the guests that have had their stay to any slots that are free, unless others are
// queueing, when a slot is no safe place. It ends the stays that are over, or that the uplink no longer carries.
func (in *inboundSlots) reviewGuests(now time.Time) {
	guests := in.guests()
	surplus := len(guests) - in.seats()
	// Defence: attackers that free a slot do not move a guest out of its seat.
	calm := !in.queue.next.After(now)
	for i, c := range guests {
		stayed := now.Sub(c.since)
		if stayed < guestStay {
			return
		}
		if i < surplus || stayed > longestStay || (calm && !in.full(c)) {
			in.endStay(now, c)
		}
	}
}

func (in *inboundSlots) endStay(now time.Time, c *conn) {
	if in.full(c) {
		in.counters.Evictions++
		in.dismiss(now, c)
	} else {
		c.guest = false
	}
}

// dismiss closes a connection for lack of room, and tells a starved node when to come back. When the chain
// halts every node is starved, so one that is then refused is told only if one of the two has something for the other.
func (in *inboundSlots) dismiss(now time.Time, c *conn) {
	goodbye := &wire.Goodbye{Reason: wire.ByeFull}
	c.guest = false
	// Defence: a starved node is told when to come back.
	if b := in.bookingOf(now, c); b != nil && (c.phase == joined || c.apart || c.purpose == wire.ForHistory || in.tip.advancing(now)) {
		wait := b.at.Sub(now)
		if b.holder != c.ID {
			wait += bookingGrace // for the next draw
		}
		goodbye.RetryMs = uint32(min(max(wait, 0), maxReservationWait).Milliseconds()) + 1
	}
	in.table.dropWith(c, goodbye)
}
