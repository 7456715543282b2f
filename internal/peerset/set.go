// Package peerset decides whom a node is connected to.
//
// Peers can cost a node time but never truth, so the aim is that at least one
// honest peer is always connected, and that enough are close and useful for
// blocks to arrive fast. Each kind of slot serves one of those aims:
//
//   - Random slots (outbound.go) are drawn from the address book, one for each
//     network group. Nothing a peer does can win it one.
//   - Near slots (near.go) go to short round trips and good service. An attacker
//     that is fast and close can win them all, and gains only speed to take away.
//   - Scouts (escape.go) are drawn while the tip is stale, and stay if they
//     deliver. They displace nobody otherwise, so a halted chain moves no slot.
//   - Inbound slots (inbound.go) always admit a newcomer. Whom it displaces is
//     decided by a lottery that dialling more often does not improve.
//   - Punched slots (punch.go) join nodes behind NAT to each other. They come on top
//     of the rest, so an attacker that wins them all takes no other peer away.
//   - History slots and pins are chosen by the download and by the operator.
package peerset

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/addrbook"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/reputation"
	"github.com/tessel-network/tessel/internal/tokenbucket"
	"github.com/tessel-network/tessel/wire"
)

// Set is a machine.Machine that takes every raw event of the Env, and passes
// on to one machine.Part the peers that it admits and their messages. It is
// also the machine.Judge.
type Set struct {
	env    machine.Env
	cfg    Config
	part   machine.Part
	slots  slots
	book   *addrbook.Book
	memory reputation.Memory

	byID     map[wire.PeerID]*conn
	greeting []*conn // oldest first
	peers    []*conn // that have joined and are not being closed, oldest first
	dials    []*dial

	bootstraps []*bootstrap
	pins       []pin
	anchors    []wire.Address // still to be dialled
	discovery  discovery
	near       nearSearch
	puncher    puncher
	tip        tipWatch
	reach      reach
	former     formerSuppliers
	suspects   suspects
	saving     saving

	started, ticked time.Time
	failedAt        time.Time // when any peer last did
	betrayedAt      time.Time
	crowdedOutAt    time.Time // when a random peer last had no room for this node
	reviewAt        time.Time
	rotateAt        time.Time
	timer           machine.Timer
	ticks           int
	running         bool

	dialling, dialBacks, displacing, lines tokenbucket.Bucket
	unanswered                             int // dials in a row
	counters                               Counters
	lastFailure                            string
	lastDrop                               Drop
}

type phase uint8

const (
	awaitHello phase = iota
	awaitPong        // the listener has answered
	visiting         // the dialler only waits for addresses
	joined
	closing
)

// conn is the set's side of a machine.Peer.
type conn struct {
	*machine.Peer
	phase       phase
	purpose     wire.Purpose // the dialler's
	mayDisplace bool         // it was admitted while the inbound slots were full
	announced   bool         // the Part knows it
	port        uint16       // where it says that it listens
	elsewhere   bool         // it listens at another IP address than it dialled from
	dial        *dial        // nil if inbound
	heard       time.Time
	messages    tokenbucket.Bucket
	record      reputation.Record

	since    time.Time // of the phase
	sighting sighting

	nonce     uint64 // awaiting its echo, or 0
	pinged    time.Time
	measureAt time.Time
	trips     [8]time.Duration // the latest round trips

	early      []wire.Message
	earlyBytes int

	askedFar, askedNear bool // and not yet answered
	askedLeads          bool // the far addresses are to be scouted
	hintedAt            time.Time

	chatter, answers tokenbucket.Bucket

	asIntroducer introducerState // the puncher's
	asApplicant  applicantState  // the introducer's
	introducedBy *conn           // nil unless it is punched
}

// connOf is nil unless p is connected.
func connOf(p *machine.Peer) *conn { return machine.Note[conn](p, machine.PeerSet) }

// holds reports whether c was dialled for a slot of this kind.
func (c *conn) holds(p wire.Purpose) bool { return c.dial != nil && c.purpose == p }

// New loads the saved book. The set does nothing until Start.
func New(env machine.Env, cfg Config) *Set {
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	s := &Set{
		env: env, cfg: cfg, slots: slotsFor(cfg.MaxPeers),
		book: addrbook.New(cfg.Groups, env.Rand()),
		byID: make(map[wire.PeerID]*conn),
	}
	for _, a := range cfg.Pins {
		s.pins = append(s.pins, newPin(a))
	}
	for _, a := range cfg.Bootstraps {
		s.bootstraps = append(s.bootstraps, &bootstrap{addresses: rotation{list: []wire.Address{a}}})
	}
	for _, name := range cfg.BootstrapNames {
		s.bootstraps = append(s.bootstraps, &bootstrap{name: name})
	}
	s.puncher.set = s
	s.load()
	return s
}

// Start begins dialling. Admitted peers and their messages go to part.
func (s *Set) Start(part machine.Part) {
	now := s.env.Now()
	s.part, s.running, s.started, s.ticked = part, true, now, now
	s.tip.freshAt, s.tip.scoutAt = now, now.Add(s.jitter(feelEvery))
	s.rotateAt, s.near.swapAt = now.Add(s.jitter(rotateEvery)), now.Add(s.jitter(idleSwapEvery))
	s.discovery.bootstrap = s.env.Rand().IntN(max(len(s.bootstraps), 1))
	s.timer = s.env.After(0, s.tick)
}

// Stop saves the book and says goodbye. Done, if not nil, follows the save.
func (s *Set) Stop(done func()) {
	s.save(done)
	if s.running {
		s.running = false
		s.timer.Stop()
	}
	for _, c := range slices.Concat(s.greeting, s.peers) {
		s.drop(c, wire.ByeStopping)
	}
}

func (s *Set) tick() {
	now := s.env.Now()
	paused := now.Sub(s.ticked) > 4*tickEvery
	s.ticked = now
	s.timer = s.env.After(tickEvery, s.tick)
	s.expireGreetings(now)
	if s.ticks++; paused || s.ticks%2 == 0 {
		s.checkPulses(now, paused)
	}
	s.dialPins(now)
	if !s.cfg.Hidden {
		s.discover(now)
		s.scout(now)
		s.review(now)
		s.fill(now)
		s.puncher.tick(now)
	}
	s.saveIfDue(now)
}

// Connected implements machine.Machine.
func (s *Set) Connected(p *machine.Peer) {
	now := s.env.Now()
	p.Group, p.Stranger = s.cfg.Groups.Of(p.Remote.Addr()), true
	c := &conn{Peer: p, since: now, heard: now, record: s.memory.Open(now, p.Remote.Addr())}
	p.Notes[machine.PeerSet], s.byID[p.ID] = c, c
	s.greeting = append(s.greeting, c)
	if p.Punched {
		c.introducedBy = s.puncher.introducerOf(p)
	}
	if why, refused := s.refuses(now, c); refused {
		s.counters.Refusals++
		s.drop(c, why)
	} else if !p.Outbound {
		s.boundGreetings(c)
	}
}

// Received implements machine.Machine.
func (s *Set) Received(p *machine.Peer, m wire.Message) {
	c := connOf(p)
	if c == nil || c.phase == closing {
		return
	}
	// The time of the last tick is exact enough, and this is the hot path.
	c.heard = s.ticked
	own := m.Kind() < 16
	switch {
	case own && !c.chatter.Allow(s.ticked, chatterLimit),
		!c.messages.Allow(s.ticked, messageLimit) && !s.pinned(c.ID):
		s.overLimit(c, "sent too many messages")
		s.drop(c, wire.ByeFlooding)
	case own:
		s.handle(c, m)
	case c.phase == joined:
		s.part.Received(p, m)
	case m.Kind().Lane() == wire.Bulk:
		// Nothing has been asked for yet, and an answer can pin a megabyte of
		// padding that its size does not show.
		s.drop(c, wire.ByeFlooding)
	default:
		c.early = append(c.early, m)
		if c.earlyBytes += wire.Size(m); c.earlyBytes > maxEarlyBytes || len(c.early) > maxEarly {
			s.drop(c, wire.ByeFlooding)
		}
	}
}

func (s *Set) handle(c *conn, m wire.Message) {
	now := s.env.Now()
	switch m := m.(type) {
	case *wire.Hello:
		s.onHello(now, c, m)
	case *wire.Ping:
		if c.phase == joined {
			s.env.Send(c.Peer, &wire.Pong{Echo: m.Nonce, ListenPort: s.advertisedPort()})
		}
	case *wire.Pong:
		s.onPong(now, c, m)
	case *wire.GetAddresses:
		s.onGetAddresses(now, c, m)
	case *wire.Addresses:
		s.onAddresses(now, c, m)
	case *wire.GetIntroduction:
		s.onGetIntroduction(now, c, m)
	case *wire.Introduction:
		s.puncher.onIntroduction(now, c, m)
	case *wire.Goodbye:
		s.onGoodbye(c, m)
	}
}

// Garbled implements machine.Machine.
func (s *Set) Garbled(p *machine.Peer, err error) { s.Lied(p, "sent bytes that are not a message") }

// Disconnected implements machine.Machine.
func (s *Set) Disconnected(p *machine.Peer) {
	c := connOf(p)
	if c == nil {
		return
	}
	if p.Dropped != "" {
		s.overLimit(c, p.Dropped)
	}
	s.retire(c)
	s.noteFormerSupplier(c)
	if c.announced {
		s.counters.Leaves++
		s.part.Left(p)
	}
	s.memory.Close(s.env.Now(), p.Remote.Addr(), &c.record)
	p.Notes[machine.PeerSet] = nil
	if s.byID[p.ID] == c {
		delete(s.byID, p.ID)
	}
}

// drop closes a connection. The Part hears of it when the Env confirms, so
// that no call into the set ever calls back.
func (s *Set) drop(c *conn, why wire.Farewell) {
	if c.phase != closing {
		s.trace("closing", c, why.String())
		s.env.Send(c.Peer, &wire.Goodbye{Reason: why})
		s.hangUp(c)
	}
}

func (s *Set) hangUp(c *conn) {
	s.retire(c)
	s.env.Close(c.Peer)
}

// retire frees whatever slot c holds.
func (s *Set) retire(c *conn) {
	if c.dial != nil && c.phase == awaitHello {
		s.dialFailed(c.dial, "no hello")
	}
	s.greeting, s.peers = without(s.greeting, c), without(s.peers, c)
	c.phase, c.early, c.introducedBy = closing, nil, nil
}

func without[T comparable](list []T, v T) []T {
	if i := slices.Index(list, v); i >= 0 {
		return slices.Delete(list, i, i+1)
	}
	return list
}

// holders lists the peers in one kind of outbound slot, oldest first.
func (s *Set) holders(p wire.Purpose) []*conn {
	return s.peersThat(func(c *conn) bool { return c.holds(p) })
}

func (s *Set) peersThat(match func(*conn) bool) []*conn {
	list := make([]*conn, 0, len(s.peers))
	for _, c := range s.peers {
		if match(c) {
			list = append(list, c)
		}
	}
	return list
}

func (s *Set) count(match func(*conn) bool) (n int) {
	for _, c := range s.peers {
		if match(c) {
			n++
		}
	}
	return n
}

func (s *Set) held(p wire.Purpose) int {
	return s.count(func(c *conn) bool { return c.holds(p) })
}

// jitter spreads d by half either way, so that nodes do not act in step.
func (s *Set) jitter(d time.Duration) time.Duration {
	return d/2 + time.Duration(s.env.Rand().Int64N(int64(d)+1))
}

// trace is for debugging, and is not rationed.
func (s *Set) trace(msg string, c *conn, why string) {
	if s.cfg.Log.Enabled(context.Background(), slog.LevelDebug) {
		s.cfg.Log.Debug(msg, "peer", c.ID.String(), "address", c.Remote, "slot", s.slotName(c),
			"why", why, "reasons", c.record.Reasons(s.ticked))
	}
}

// log is for events that peers can cause, and so is rationed.
func (s *Set) log(msg string, args ...any) {
	if s.lines.Allow(s.ticked, lineLimit) {
		s.cfg.Log.Info(msg, args...)
	}
}
