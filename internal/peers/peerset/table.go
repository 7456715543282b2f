package peerset

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/peers/reputation"
	"github.com/tessel-network/tessel/internal/util/tokenbucket"
	"github.com/tessel-network/tessel/wire"
)

// phase is how far a connection has come. It only moves forward.
type phase uint8

const (
	awaitHello phase = iota
	awaitPong        // inbound: this node has answered the hello
	visiting         // outbound: it has answered, and has no slot
	joined
	closing
)

// conn is the set's side of a machine.Peer.
type conn struct {
	*machine.Peer

	clock     clockReading // from its hello
	version   string       // likewise
	mutedAt   time.Time    // the judge's; see mute
	mutedTold bool         // to Config.OnMute

	// The table's.
	phase      phase
	since      time.Time // when it connected, and later when it joined
	announced  bool      // the Part knows it
	early      []wire.Message
	earlyBytes int

	// The handshake's.
	dial        *dial        // nil if inbound
	purpose     wire.Purpose // the dialler's, and so the kind of slot if this node dialled
	mayDisplace bool         // it was admitted while the inbound slots were full
	starved     bool         // it says that it lacks suppliers
	apart       bool         // it claimed a lighter or a heavier head than this node's
	port        uint16       // where it says that it listens
	elsewhere   bool         // it listens at another IP address than it dialled from

	messages, ownMessages tokenbucket.Bucket // the Set's

	// Each of these belongs to the type that is named, and is declared beside it.
	record          reputation.Record // judge
	activity        activity          // keepalive
	observation     observation       // ownAddress
	exchange        exchangeState     // discovery
	hints           hintState         // nearSlots
	rules           rulesState        // rulesExchange
	punch           punchState        // puncher
	applicant       applicantState    // introducer
	guest           bool              // inboundSlots
	askedLeads      bool              // feelers
	askedToDialBack time.Time         // reachability
	move            moveState         // mover
	transport       transportState    // transports
}

// connOf is nil unless p is connected.
func connOf(p *machine.Peer) *conn { return machine.Note[conn](p, machine.PeerSet) }

// dialled reports whether this node chose c.
func (c *conn) dialled() bool { return c.dial != nil }

// holds reports whether c was dialled for a slot of this kind.
func (c *conn) holds(p wire.Purpose) bool { return c.dialled() && c.purpose == p }

func (c *conn) hasServed() bool { return c.record.Total() > 0 }

func byRTT(a, b *conn) int { return cmp.Compare(a.RTT, b.RTT) }

// table holds the connections, and tells the Part of those that join.
//
// A connection is in byID until the Env reports its end. Unless it is closing, it is
// also in exactly one of opening and peers. The Part hears of a departure only when the
// Env reports it, so that no call into the Set ever calls back.
type table struct {
	*base
	part machine.Part
	// unanswered hears of each dial whose connection ends before the listener's hello.
	unanswered func(*dial)

	byID    map[wire.PeerID]*conn
	opening []*conn     // not joined yet, oldest first
	peers   []*conn     // joined, oldest first
	joins   []time.Time // the latest, oldest first
	moves   []*move     // peers that keep their slots between two connections

	lastJoined []wire.Address // the latest last
}

func (t *table) add(now time.Time, p *machine.Peer, record reputation.Record) *conn {
	p.Group, p.Stranger = t.cfg.Groups.Of(p.Remote.Addr()), true
	c := &conn{Peer: p, since: now, record: record, activity: activity{heard: now}}
	p.Notes[machine.PeerSet] = c
	t.byID[p.ID] = c
	t.opening = append(t.opening, c)
	return c
}

// join admits c, and passes on the messages that overtook its handshake.
func (t *table) join(now time.Time, c *conn) {
	t.opening, t.peers = without(t.opening, c), append(t.peers, c)
	c.phase, c.since, c.announced = joined, now, true
	c.Random, c.Stranger = c.holds(wire.ForRandom), false
	t.counters.Joins++
	t.remember(wire.Address{ID: c.ID, At: c.Remote})
	t.joins = appendRecent(t.joins, now, rememberedJoins)
	early := c.early
	c.early = nil
	t.part.Joined(c.Peer)
	for _, m := range early {
		if c.phase == joined {
			t.part.Received(c.Peer, m)
		}
	}
}

// deliver passes a message to the Part, or holds it until c has joined.
func (t *table) deliver(c *conn, m wire.Message) {
	switch {
	case c.phase == joined:
		t.part.Received(c.Peer, m)
	// Defence: an answer before any request is not held.
	case m.Kind().Stream() == wire.Bulk:
		// Nothing has been asked for yet, and an answer can pin a megabyte of
		// padding that its size does not show.
		t.drop(c, wire.ByeFlooding)
	default:
		c.early = append(c.early, m)
		c.earlyBytes += wire.Size(m)
		// Defence: what overtakes a hello is bounded.
		if c.earlyBytes > maxEarlyBytes || len(c.early) > maxEarly {
			t.drop(c, wire.ByeFlooding)
		}
	}
}

// reassign moves an outbound connection to another kind of slot.
func (t *table) reassign(c *conn, purpose wire.Purpose) { c.purpose, c.Random = purpose, false }

// drop says goodbye and closes a connection.
func (t *table) drop(c *conn, why wire.Farewell) { t.dropWith(c, &wire.Goodbye{Reason: why}) }

func (t *table) dropWith(c *conn, goodbye *wire.Goodbye) {
	if c.phase != closing {
		t.trace("closing", c, goodbye.Reason)
		t.env.Send(c.Peer, goodbye)
		t.hangUp(c)
	}
}

// dropID reports whether there was a connection to drop.
func (t *table) dropID(id wire.PeerID, why wire.Farewell) bool {
	c := t.byID[id]
	if c != nil {
		t.drop(c, why)
	}
	return c != nil
}

func (t *table) dropAll(why wire.Farewell) {
	for _, c := range slices.Concat(t.opening, t.peers) {
		t.drop(c, why)
	}
}

func (t *table) hangUp(c *conn) {
	t.retire(c)
	t.env.Close(c.Peer)
}

// retire frees whatever slot c holds.
func (t *table) retire(c *conn) {
	if c.dialled() && c.phase == awaitHello {
		t.unanswered(c.dial)
	}
	t.opening, t.peers = without(t.opening, c), without(t.peers, c)
	c.phase, c.early = closing, nil
}

// remove forgets a connection that has ended.
func (t *table) remove(c *conn) {
	t.retire(c)
	if c.announced {
		t.counters.Leaves++
		// Defence: a real node's memory comes back after a flood.
		t.part.Left(c.Peer)
	}
	c.Notes[machine.PeerSet] = nil
	if t.byID[c.ID] == c {
		delete(t.byID, c.ID)
	}
}

func (t *table) connected(id wire.PeerID) bool { return t.byID[id] != nil }

// that lists the peers that match, oldest first. The list may be changed.
func (t *table) that(match func(*conn) bool) []*conn {
	list := make([]*conn, 0, len(t.peers))
	for _, c := range t.peers {
		if match(c) {
			list = append(list, c)
		}
	}
	return list
}

func (t *table) count(match func(*conn) bool) (n int) {
	for _, c := range t.peers {
		if match(c) {
			n++
		}
	}
	return n
}

// holders lists the peers in one kind of outbound slot, oldest first.
func (t *table) holders(p wire.Purpose) []*conn {
	return t.that(func(c *conn) bool { return c.holds(p) })
}

func (t *table) held(p wire.Purpose) (n int) {
	for _, m := range t.moves {
		if m.from.purpose == p {
			n++
		}
	}
	return n + t.count(func(c *conn) bool { return c.holds(p) })
}

// unpunched counts the peers that may be in the book.
func (t *table) unpunched() int { return t.count(func(c *conn) bool { return !c.Punched }) }

// canReplace reports whether the book has others to take the place of a peer that is
// dropped. In a small network a poor peer is better than none.
func (t *table) canReplace() bool { return t.known() > t.unpunched()+t.slots.random }

func (t *table) slotName(c *conn) string {
	switch {
	case t.pins.has(c.ID):
		return "pinned"
	case !c.dialled():
		return "inbound"
	}
	return [...]string{"visit", "random", "near", "history", "feeler", "pinned", "punched"}[c.purpose]
}

// trace is for debugging, and is not rate-limited.
func (t *table) trace(msg string, c *conn, why wire.Farewell) {
	if t.cfg.Log.Enabled(context.Background(), slog.LevelDebug) {
		t.cfg.Log.Debug(msg, "peer", c.ID.String(), "address", c.Remote, "slot", t.slotName(c),
			"why", why.String(), "reasons", c.record.Reasons(t.ticked))
	}
}
