package peerset

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/wire"
)

const (
	// pongTimeout, plus four round trips, is how long a silent peer has.
	pongTimeout = 3 * time.Second
	// measureEvery is how often an old connection is pinged even if it is busy.
	measureEvery = 90 * time.Second
	// slowestBytesPerMinute is the least that the protocol asks a peer to take.
	slowestBytesPerMinute = 64 << 10
	// maxAheadBytes is the window of a stream over TCP, which only a fast reader widens.
	maxAheadBytes = 256 << 10
	// repairTime is how long a TCP sender may pause after a loss. Behind a long queue its timeout is tens
	// of seconds, and doubles. If the peer is dead, the transport ends the connection sooner.
	repairTime = time.Minute
)

// keepalive measures round trips, and drops the peers that have fallen silent.
type keepalive struct {
	*base
	table *table
}

// activity is the signs of life of one connection.
type activity struct {
	heard     time.Time
	arrived   int64  // bytes of its answers at the last check
	nonce     uint64 // awaiting its echo, or 0
	pinged    time.Time
	measureAt time.Time
	trips     [8]time.Duration // the latest round trips

	// Of Peer.BulkSent: all, and what had left the node, when the nonce was made; and what
	// an echo has shown the peer to have taken.
	sent, left, taken int64
}

// newNonce starts a measurement. The peer cannot answer it before it has heard it.
func (k *keepalive) newNonce(now time.Time, c *conn) uint64 {
	c.activity.nonce, c.activity.pinged = k.env.Rand().Uint64()|1, now
	if c.TCP && c.BulkSent > 0 {
		c.activity.sent, c.activity.left = c.BulkSent, c.BulkSent-int64(k.env.Queued(c.Peer, wire.Bulk))
	}
	return c.activity.nonce
}

// echoed reports whether echo is the nonce that is awaited, and then takes its round trip.
func (k *keepalive) echoed(now time.Time, c *conn, echo uint64) bool {
	p := &c.activity
	// Defence: a round trip cannot be shortened by answering early.
	if p.nonce == 0 || echo != p.nonce {
		return false
	}
	if p.trips[0] == 0 {
		p.trips[0] = c.RTT // the transport's estimate, if it has one
	}
	copy(p.trips[1:], p.trips[:])
	p.trips[0] = max(now.Sub(p.pinged), time.Microsecond)
	p.nonce, c.RTT, p.taken = 0, p.trips[0], p.left
	for _, trip := range p.trips {
		if trip > 0 {
			c.RTT = min(c.RTT, trip)
		}
	}
	return true
}

// joining measures again soon: the first round trip may have waited behind other handshakes.
func (k *keepalive) joining(now time.Time, c *conn) {
	c.activity.measureAt = now.Add(k.jitter(4 * time.Second))
}

// check pings the peers that have let two blocks pass in silence, and drops those
// that do not answer. A node that was itself paused forgives them.
func (k *keepalive) check(now time.Time, paused bool) {
	quiet, timeout := k.tip.staleAfter(), pongTimeout
	if k.tip.stale(now) {
		quiet, timeout = starvedTimeout/3, starvedTimeout/2
	}
	// Backwards, since a drop shortens the list.
	for _, c := range slices.Backward(k.table.peers) {
		p := &c.activity
		if k.answerAdvanced(c) || paused {
			p.heard = now
		}
		silent, waited := now.Sub(p.heard), now.Sub(p.pinged)
		switch {
		case p.nonce == 0 && (silent > quiet || now.After(p.measureAt)):
			k.env.Send(c.Peer, &wire.Ping{Nonce: k.newNonce(now, c)})
			// The first round trips may all have met a queue, so a young connection
			// is measured more often.
			p.measureAt = now.Add(k.jitter(min(measureEvery, now.Sub(c.since)/2+2*time.Second)))
		case now.Sub(c.UnorderedAt) < repairTime:
		// Defence: a dead peer is dropped.
		case p.nonce != 0 && silent > quiet && waited > timeout+4*slices.Max(p.trips[:])+p.pingDelay():
			k.table.drop(c, wire.ByeSilent)
		}
	}
}

// pingDelay is how long a slow peer may need for the answers that are ahead of the ping in a TCP
// connection. If the peer is dead, the transport ends the connection sooner.
func (p *activity) pingDelay() time.Duration {
	return time.Duration(min(p.sent-p.taken, maxAheadBytes)) * time.Minute / slowestBytesPerMinute
}

// answerAdvanced reports whether more of an answer has come over TCP since the last call. A pong cannot
// overtake what is already in such a connection, and on a slow one that takes longer than any timeout.
func (k *keepalive) answerAdvanced(c *conn) bool {
	if !c.TCP {
		return false
	}
	before := c.activity.arrived
	c.activity.arrived = k.env.Arrived(c.Peer, wire.Bulk)
	return c.activity.arrived > before
}
