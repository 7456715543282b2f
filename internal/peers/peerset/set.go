// Package peerset decides whom a node is connected to.
//
// Peers can cost a node time but never truth, so the aim is that at least one
// honest peer is always connected, and that enough are close and useful for
// blocks to arrive fast. Each kind of slot serves one of those aims, and has one
// type that fills and empties it:
//
//   - [randomSlots] are drawn from the address book, one for each network group.
//     Nothing a peer does can win it one, unless it is a bootstrap.
//   - [nearSlots] go to short round trips and good service. An attacker that is fast
//     and close can win them all, and gains only speed to take away.
//   - [trials] go to the nodes that the [search] finds, which stay if they deliver. They
//     displace nobody otherwise, so a halted chain moves no slot.
//   - [inboundSlots] always admit a newcomer. Whom it displaces is decided by a
//     lottery that dialling more often does not improve, and starved losers take turns by a [guestQueue].
//   - [puncher] joins nodes behind NAT to each other, through an [introducer]. Its slots
//     come on top of the rest, so an attacker that wins them all takes no other peer away.
//   - [historySlots] and [pins] are chosen by the download and by the operator.
//
// Those types stand on a few others, which call upwards only through the hooks that New sets:
//
//	table         the connections, and their phases
//	judge         asks package reputation about each peer, and carries out its bans
//	tipWatch      whether the head is keeping up
//	ownAddress    this node's IP address, as others see it
//	dialer        the dials in progress, and their limits
//	reachability  whether this node can be dialled
//
// [discovery] and [bootstraps] fill the address book, and [saver] keeps it. [handshake]
// takes a connection to its slot, and [keepalive] notices when it is dead.
// [transports] has the [mover] take peers between QUIC and TCP. [rulesExchange] spreads the rules record. [Set] only joins all these up, and hands each event to its owner.
package peerset

import (
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// Set is a machine.Machine that takes every raw event of the Env, and passes
// on to one machine.Part the peers that it admits and their messages. It is
// also the machine.Judge.
type Set struct {
	*base
	table      *table
	judge      *judge
	own        *ownAddress
	dialer     *dialer
	reach      *reachability
	bootstraps *bootstraps
	discovery  *discovery
	random     *randomSlots
	near       *nearSlots
	history    *historySlots
	trials     *trials
	search     *search
	puncher    *puncher
	introducer *introducer
	inbound    *inboundSlots
	handshake  *handshake
	keepalive  *keepalive
	mover      *mover
	transports *transports
	saver      *saver
	rules      *rulesExchange

	timer    machine.Timer
	ticks    int
	reviewAt time.Time
}

// New loads the saved book. The set does nothing until Start.
func New(env machine.Env, cfg Config) *Set {
	b := newBase(env, cfg)
	s := &Set{base: b}
	s.table = &table{base: b, byID: make(map[wire.PeerID]*conn)}
	s.judge = newJudge(b, s.table)
	s.own = &ownAddress{base: b, table: s.table, judge: s.judge}
	s.dialer = &dialer{base: b, table: s.table, judge: s.judge, own: s.own}
	s.reach = &reachability{base: b, table: s.table, own: s.own}
	s.bootstraps = newBootstraps(b, s.table, s.dialer)
	s.discovery = &discovery{base: b, table: s.table, judge: s.judge}
	s.random = &randomSlots{base: b, table: s.table, judge: s.judge, dialer: s.dialer, own: s.own}
	s.near = &nearSlots{base: b, table: s.table, judge: s.judge, dialer: s.dialer, own: s.own}
	s.history = &historySlots{base: b, table: s.table, dialer: s.dialer, own: s.own}
	s.trials = &trials{base: b, table: s.table, judge: s.judge, dialer: s.dialer, near: s.near, discovery: s.discovery}
	s.search = &search{base: b, table: s.table, judge: s.judge, dialer: s.dialer, own: s.own, discovery: s.discovery, trials: s.trials}
	s.puncher = &puncher{base: b, table: s.table, judge: s.judge, dialer: s.dialer, reach: s.reach}
	s.introducer = &introducer{base: b, table: s.table, judge: s.judge}
	s.inbound = &inboundSlots{base: b, table: s.table, judge: s.judge, own: s.own}
	s.keepalive = &keepalive{base: b, table: s.table}
	s.rules = &rulesExchange{base: b, table: s.table, judge: s.judge}
	s.handshake = &handshake{base: b, table: s.table, judge: s.judge, dialer: s.dialer, reach: s.reach,
		inbound: s.inbound, keepalive: s.keepalive, rules: s.rules}
	s.mover = &mover{base: b, table: s.table, dialer: s.dialer, keepalive: s.keepalive}
	s.transports = &transports{base: b, table: s.table, judge: s.judge, random: s.random, mover: s.mover}
	s.saver = &saver{base: b, table: s.table, judge: s.judge, search: s.search}

	s.table.unanswered = func(d *dial) { s.dialer.fail(d, "no hello") }
	s.judge.onBan = s.saver.hurry
	s.dialer.connected = s.dialled
	s.random.anchors = s.saver.load()
	return s
}

// Start begins dialling. Admitted peers and their messages go to part.
func (s *Set) Start(part machine.Part) {
	now := s.env.Now()
	s.table.part = part
	s.running, s.started, s.ticked = true, now, now
	s.tip.excuse(now)
	s.random.start(now)
	s.near.start(now)
	s.bootstraps.start(now)
	s.search.start(s.bootstraps)
	s.env.ServeDialBacks(s.reach)
	s.timer = s.env.After(0, s.tick)
}

// Stop saves the book and says goodbye. Done, if not nil, follows the save.
func (s *Set) Stop(done func()) {
	s.saver.save(done)
	if s.running {
		s.running = false
		s.timer.Stop()
	}
	s.table.dropAll(wire.ByeStopping)
}

func (s *Set) tick() {
	now := s.env.Now()
	paused := now.Sub(s.ticked) > 4*tickEvery
	s.ticked = now
	s.ticks++
	s.timer = s.env.After(tickEvery, s.tick)
	s.handshake.expire(now)
	if paused || s.ticks%2 == 0 {
		s.keepalive.check(now, paused)
	}
	s.transports.tick(now)
	s.pins.connect(now, s.table, s.dialer)
	if !s.cfg.Hidden {
		// Defence: a starved node comes back when it is told to.
		s.dialer.keepReservations(now)
		s.gain.tick(now)
		s.discovery.tick(now)
		s.search.tick(now)
		s.review(now)
		s.fill(now)
		s.reach.tick(now)
		s.puncher.tick(now)
	}
	s.saver.tick(now)
}

// review frees the outbound slots whose holders should not keep them.
func (s *Set) review(now time.Time) {
	if now.Before(s.reviewAt) {
		return
	}
	s.reviewAt = now.Add(time.Second)
	s.judge.review(now)
	s.reviewMuted(now)
	s.own.countVotes(s.bootstraps.reports())
	s.table.markSeniors(now)
	s.bootstraps.review(now)
	s.history.review(now)
	s.inbound.review(now)
	s.near.review(now)
	s.random.review(now)
}

// fill dials for the slots that are empty.
func (s *Set) fill(now time.Time) {
	if s.cfg.Hidden || s.random.backsOff(now) {
		return
	}
	s.random.fill(now)
	s.near.search(now)
}

// Connected implements machine.Machine.
func (s *Set) Connected(p *machine.Peer) {
	now := s.env.Now()
	c := s.table.add(now, p, s.judge.open(now, p))
	if p.Punched {
		s.puncher.connected(c)
	}
	s.handshake.begin(now, c)
}

// dialled opens a connection that this node has made.
func (s *Set) dialled(c *conn) {
	purpose := c.purpose
	if purpose == wire.ForNear && c.dial.move != nil {
		purpose = wire.ForRandom // a listener may have enough that have come for nearness
	} else if purpose == wire.ForNear {
		purpose = s.near.statedPurpose(c.dial)
	}
	s.handshake.sendHello(s.env.Now(), c, purpose, 0)
	if c.dial.askForAddresses {
		s.discovery.ask(c)
	}
}

// Received implements machine.Machine.
func (s *Set) Received(p *machine.Peer, m wire.Message) {
	c := connOf(p)
	if c == nil || c.phase == closing {
		return
	}
	// The time of the last tick is exact enough, and this is the hot path.
	c.activity.heard = s.ticked
	if chunk, ok := m.(*wire.Chunk); ok && chunk.Chunk.IsWhole() {
		c.messages.Spend(wholeSegmentMessages - 1)
	}
	own := m.Kind() < wire.KindAnnounce
	switch {
	// Defence: pings and the like are rate-limited (CVE-2023-40591).
	case own && !c.ownMessages.Allow(s.ticked, ownMessageLimit),
		// Defence: all messages are rate-limited.
		!c.messages.Allow(s.ticked, messageLimit) && !s.pins.has(c.ID):
		s.judge.overLimit(c, "sent too many messages")
		s.table.drop(c, wire.ByeFlooding)
	case own:
		s.handle(c, m)
	// Defence: a peer with other keys is heard only for certificates after a bad signature.
	case c.Muted:
		s.hearMuted(c, m)
	default:
		s.table.deliver(c, m)
	}
}

func (s *Set) handle(c *conn, m wire.Message) {
	now := s.env.Now()
	switch m := m.(type) {
	case *wire.Hello:
		if s.handshake.onHello(now, c, m) {
			s.answered(now, c, m)
		}
	case *wire.Rules:
		s.rules.onRules(now, c, m)
	case *wire.RulesSeen:
		s.rules.onSeen(c, m)
	case *wire.Ping:
		if c.phase == joined {
			s.handshake.sendPong(c, m.Nonce)
		}
	case *wire.Pong:
		s.handshake.onPong(now, c, m)
	case *wire.GetAddresses:
		s.discovery.onGetAddresses(now, c, m, s.near.hintsFor)
	case *wire.Addresses:
		s.onAddresses(now, c, m)
	case *wire.TryTCP:
		s.transports.onTryTCP(now, c, m)
	case *wire.GetIntroduction:
		s.introducer.onRequest(now, c, m)
	case *wire.Introduction:
		s.puncher.onIntroduction(now, c, m)
	case *wire.Goodbye:
		if m.Reason == wire.ByeOtherKeys && c.OtherKeys && c.phase != awaitHello { // it has muted this node, and closes if it means more
			s.judge.mute(c.Peer)
			return
		}
		if m.Reason == wire.ByeFull && c.holds(wire.ForRandom) {
			s.random.crowdedOut(now)
		}
		if m.Reason == wire.ByeFull && c.dialled() {
			s.dialer.crowdedOut(now, c, m)
		}
		if m.Reason == wire.ByeMoving {
			s.mover.expect(c)
		}
		s.handshake.onGoodbye(c, m)
	}
}

// answered decides whether to stay with a node that has answered a dial.
func (s *Set) answered(now time.Time, c *conn, m *wire.Hello) {
	s.own.observe(now, c, m)
	if c.dial.move != nil && (c.purpose != wire.ForPin || s.pins.has(c.ID)) {
		s.handshake.stay(now, c, m)
		s.mover.arrive(now, c)
		return
	}
	s.bootstraps.answered(c)
	if s.claimSlot(now, c, m) || s.trials.claim(now, c, m) || s.bootstraps.claim(now, c, m) {
		s.handshake.stay(now, c, m)
	} else {
		s.dialer.passOver(c.dial)
		s.trials.timeLead(c, m)
		if !c.exchange.asked {
			s.table.drop(c, wire.ByeDone)
		}
	}
	s.fill(now)
}

// claimSlot reports whether c gets the slot for which it was dialled.
func (s *Set) claimSlot(now time.Time, c *conn, m *wire.Hello) bool {
	switch c.purpose {
	case wire.ForRandom:
		if s.table.held(wire.ForRandom) < anchorCount {
			s.saver.hurry()
		}
		return s.random.claim()
	case wire.ForNear:
		return s.near.claim(now, c)
	case wire.ForHistory:
		return s.history.claim()
	case wire.ForPunch:
		return s.puncher.claim()
	}
	return c.purpose == wire.ForPin && s.pins.has(c.ID)
}

func (s *Set) onAddresses(now time.Time, c *conn, m *wire.Addresses) {
	switch {
	case c.phase == awaitHello:
		return
	case m.Near && c.hints.asked:
		s.near.onHints(c, m.List)
	// Defence: addresses that were not asked for are ignored.
	case !m.Near && c.exchange.asked:
		s.discovery.learn(c, m.List)
		s.search.onAddresses(c, m.List)
		if c.phase == visiting {
			s.table.drop(c, wire.ByeDone)
		}
	default:
		return
	}
	s.fill(now)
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
		s.judge.overLimit(c, p.Dropped)
	}
	s.search.left(c)
	s.table.remove(c)
	s.judge.close(c)
	s.mover.advance(s.env.Now())
}

// Served implements machine.Judge.
func (s *Set) Served(p *machine.Peer, bytes int) {
	if c := connOf(p); c != nil {
		s.judge.served(c, bytes)
		c.messages.Refund(excusedPerServed)
	}
}

// Supplied is the bytes that were credited by Served, with older ones counting for less.
func (s *Set) Supplied(p *machine.Peer) float64 {
	if c := connOf(p); c != nil {
		return c.record.Recent(s.judge.ticked)
	}
	return 0
}

// Failed implements machine.Judge.
func (s *Set) Failed(p *machine.Peer, reason string) {
	if c := connOf(p); c != nil {
		s.judge.failed(c, reason)
	}
}

// Lied implements machine.Judge. It holds even if p has left, or a liar would
// escape by leaving before its bytes were checked.
func (s *Set) Lied(p *machine.Peer, reason string) { s.judge.lied(p, reason) }

// BadSignature implements machine.Judge. Like Lied, it holds even if p has left.
func (s *Set) BadSignature(p *machine.Peer, reason string) { s.judge.badSignature(p, reason) }

// Score implements machine.Judge.
func (s *Set) Score(p *machine.Peer) float64 {
	if c := connOf(p); c != nil {
		return s.judge.score(c)
	}
	return 0
}

// HeadChanged reports the applied head: once at the start, then at each change.
func (s *Set) HeadChanged(h *chain.Header) {
	signed := time.UnixMilli(int64(h.TimeMs))
	s.tip.advance(s.env.Now(), h, s.running && signed.After(s.started))
	s.judge.suspects.Expire(s.env.Now())
}

// Seek connects to a holder of saved data, which arrives through Part.Joined.
// If the history slots are full, it replaces the one that has been idle longest.
func (s *Set) Seek(a wire.Address) { s.history.seek(s.env.Now(), a) }

// KnowsAnyone reports whether the node has any address to dial.
func (s *Set) KnowsAnyone() bool {
	untried, tried := s.book.Len()
	return untried+tried+len(s.cfg.Bootstraps)+len(s.cfg.BootstrapNames)+len(s.cfg.Pins) > 0
}

// Starved reports that the node is looking for peers and has next to no suppliers.
func (s *Set) Starved() bool {
	return s.search.urgent && s.judge.suppliers(s.ticked) < enoughSuppliers/2
}

// Address is where others may dial p, if they may.
func (s *Set) Address(p *machine.Peer) (wire.Address, bool) {
	if c := connOf(p); c != nil {
		return s.cfg.addressOf(c)
	}
	return wire.Address{}, false
}
