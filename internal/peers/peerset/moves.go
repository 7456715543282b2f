package peerset

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/wire"
)

// A connection over TCP is first tried over QUIC after firstMoveWait. Each
// try that fails, and each move to TCP, doubles that peer's wait.
const (
	firstMoveWait = 15 * time.Second
	maxMoveWait   = 10 * time.Minute
	// moveTime is enough to close a connection and open the next.
	moveTime = 3 * time.Second
	// A queue is empty between blocks, and jitter decides some races, so a probe races a ping several times.
	racesToWin  = 2
	racesToLose = 4
	raceGap     = 700 * time.Millisecond
)

// mover takes a peer that this node has dialled over to the other transport. There is one connection to
// a node at a time, so it must close before it dials. It closes only once the other transport has
// answered, and dials the former way again if that fails. The peer keeps its slot, its age and its score.
type mover struct {
	*base
	table     *table
	dialer    *dialer
	keepalive *keepalive
}

// moveState is what a peer takes from one connection to the next.
type moveState struct {
	probing    bool
	wait       time.Duration
	dueAt      time.Time // no move is begun before it
	moved      bool      // it is on TCP because UDP delivered badly
	returnedAt time.Time // when it came back to QUIC, or zero
}

func (m *moveState) postpone(now time.Time) {
	m.wait = min(2*max(m.wait, firstMoveWait), maxMoveWait)
	m.dueAt = now.Add(m.wait)
}

// move is a peer between two connections.
type move struct {
	from  *conn
	dials int // the first is the other way, and the second the former way
}

// movable leaves out the slots that are held only for a while.
func (c *conn) movable() bool {
	return !c.Punched && !c.Muted && (c.holds(wire.ForRandom) || c.holds(wire.ForNear) || c.holds(wire.ForPin))
}

// begin moves c if the other transport answers, and does so a lead ahead of a ping unless that is zero. If the two
// come together they have met the same queue, so the link is full whatever crosses it. It then calls declined, unless that is nil.
func (m *mover) begin(c *conn, lead time.Duration, declined func()) {
	c.move.probing = true
	m.race(c, lead, 0, 0, func(answered, won bool) {
		c.move.probing = false
		if won && c.phase == joined && m.running {
			m.counters.Moves++
			m.table.moves = append(m.table.moves, &move{from: c})
			m.table.drop(c, wire.ByeMoving)
			return
		}
		if c.move.dueAt = m.env.Now().Add(intakeWindow / 2); !answered {
			c.move.postpone(m.env.Now())
		}
		if declined != nil {
			declined()
		}
	})
}

func (m *mover) race(c *conn, lead time.Duration, wins, losses int, done func(answered, won bool)) {
	if c.phase != joined {
		done(false, false)
		return
	}
	if lead > 0 && c.activity.nonce == 0 {
		m.env.Send(c.Peer, &wire.Ping{Nonce: m.keepalive.newNonce(m.env.Now(), c)})
	}
	nonce := c.activity.nonce
	m.env.Probe(c.Peer, func(answered bool) {
		m.env.After(lead, func() {
			if c.activity.nonce == nonce {
				wins++
			} else {
				losses++
			}
			if won := answered && (lead == 0 || wins == racesToWin); won || !answered || losses == racesToLose {
				done(answered, won)
				return
			}
			m.env.After(raceGap, func() { m.race(c, lead, wins, losses, done) })
		})
	})
}

// advance dials the peers whose connections or dials have ended, and forgets those that are back or lost.
func (m *mover) advance(now time.Time) {
	m.table.moves = slices.DeleteFunc(m.table.moves, func(mv *move) bool {
		if c := m.table.byID[mv.from.ID]; c != nil {
			return c.phase == joined // it has dialled this node
		}
		if m.dialer.dialTo(mv.from.ID) != nil {
			return false
		}
		old := mv.from.dial
		mv.dials++
		return mv.dials > 2 || !m.dialer.start(now, &dial{to: old.to, purpose: mv.from.purpose, affine: old.affine, drawn: old.drawn,
			configured: old.configured, name: old.name, move: mv, tcp: mv.from.TCP == (mv.dials == 2)})
	})
}

// arrive gives a new connection, which has just joined, the place of the old one.
func (m *mover) arrive(now time.Time, c *conn) {
	old := c.dial.move.from
	m.table.moves, c.dial.move = without(m.table.moves, c.dial.move), nil
	// Defence: a peer that is moved to the other transport keeps its age and score.
	c.since, c.record = old.since, old.record
	slices.SortStableFunc(m.table.peers, func(a, b *conn) int { return a.since.Compare(b.since) })
	c.move = old.move
	if c.TCP {
		c.transport.counted = int64(c.record.Total())
	}
	if old.TCP && !c.TCP {
		c.move.moved, c.move.returnedAt = false, now
		return
	}
	if !old.TCP && now.Sub(old.move.returnedAt) > maxMoveWait {
		c.move.wait = 0
	}
	c.move.moved = c.TCP && (c.move.moved || !old.TCP)
	c.move.postpone(now)
}

// expect hears that a peer is about to dial again. A dial from this end would cross that one, and might win.
func (m *mover) expect(c *conn) {
	if a, ok := m.cfg.addressOf(c); ok && !c.dialled() {
		m.dialer.avoid(a, moveTime)
	}
}
