package peerset

import (
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/util/tokenbucket"
	"github.com/tessel-network/tessel/wire"
)

// rollCallLimit is half of the rate of pings that a peer allows, and a small part of its burst.
var rollCallLimit = tokenbucket.Limit{Rate: ownMessagePerSecond / 2.0, Burst: 4}

// Tips is the chain's part in a roll call.
type Tips interface {
	// Own is this node's answer, less the Pong.
	Own() wire.Tip
	// Take gives the chain a peer's answer before it returns. It fails if a signature is bad.
	Take(*machine.Peer, *wire.Tip) error
	// AskStatus polls a peer. HasStatus is then false until its next status has been given to the chain.
	AskStatus(*machine.Peer)
	HasStatus(*machine.Peer) bool
	// Refuses reports whether a peer with other keys than Config.Keys would refuse the block at a height,
	// or with 0 the next block. The hash is from its hello, and told is from its last tip, if it has any.
	Refuses(height uint64, hash chain.Hash, told []wire.SequencerKey) bool
}

// Pin is a pinned peer that has joined.
type Pin struct {
	Peer    *machine.Peer
	HeardAt time.Time
}

// Pins lists the pinned peers that have joined, and says how many make a majority of all
// that are pinned. That is 0 if none is.
func (s *Set) Pins() (present []Pin, majority int) {
	seen := map[wire.PeerID]bool{} // a peer may be pinned at several addresses
	for _, p := range s.pins.list {
		if seen[p.id] || p.id == s.cfg.Self {
			continue
		}
		seen[p.id] = true
		majority = len(seen)/2 + 1
		if c := s.table.byID[p.id]; c != nil && c.phase == joined {
			present = append(present, Pin{c.Peer, c.activity.heard})
		}
	}
	return present, majority
}

// BeginRollCall returns the number of a roll call, for which only pings that are sent from now on
// count. A caller that exceeds rollCallLimit gets the last one, which began less than a second ago.
func (s *Set) BeginRollCall() uint64 {
	k := s.keepalive
	if k.rollCalls.Allow(s.env.Now(), rollCallLimit) {
		k.rollCall++
	}
	return k.rollCall
}

// CallRoll reports whether a majority of the pins have answered a roll call, or any peer if none
// is pinned. It pings those that have yet to be asked, so it is called until it succeeds.
// The chain has by then been given a tip that each of them had after it was asked.
// A peer that would refuse the block at height does not count, for it could not tell a standby of it.
// A height of 0 stands for the block after the chain's heaviest header.
func (s *Set) CallRoll(number, height uint64) bool {
	_, majority := s.Pins()
	answers := 0
	for _, c := range s.table.peers {
		switch {
		case majority > 0 && !s.pins.has(c.ID):
		case c.activity.answeredIn >= number:
			hasTip := !c.activity.onlyEchoed || s.cfg.Tips.HasStatus(c.Peer)
			if hasTip && !s.refuses(c, height) {
				answers++
			}
		case c.activity.nonce == 0:
			s.env.Send(c.Peer, &wire.Ping{Nonce: s.keepalive.newNonce(s.env.Now(), c), WantTip: true})
			c.activity.askedIn = s.keepalive.rollCall
		}
	}
	return answers >= max(majority, 1)
}

// refuses is false of a peer that has this node's keys, or has said nothing of its own.
func (s *Set) refuses(c *conn, height uint64) bool {
	mayDiffer := c.OtherKeys || (c.keys != s.cfg.Keys && len(c.activity.toldKeys) > 0)
	return mayDiffer && s.cfg.Tips.Refuses(height, c.keys, c.activity.toldKeys)
}

// Unrotated counts the pins, or the peers if none is pinned, that a roll call leaves out for their keys.
func (s *Set) Unrotated(height uint64) (count int) {
	_, majority := s.Pins()
	for _, c := range s.table.peers {
		if s.refuses(c, height) && (majority == 0 || s.pins.has(c.ID)) {
			count++
		}
	}
	return count
}

// answersRollCall reports whether m is the answer that a roll call awaits. This node has
// set the rate of those, so they do not count against the peer's.
func (p *activity) answersRollCall(m wire.Message) bool {
	if p.nonce == 0 || p.askedIn == 0 {
		return false
	}
	switch m := m.(type) {
	case *wire.Pong:
		return m.Echo == p.nonce
	case *wire.Tip:
		return m.Echo == p.nonce
	}
	return false
}

func (s *Set) onPing(c *conn, m *wire.Ping) {
	if !m.WantTip || s.cfg.Tips == nil {
		s.handshake.sendPong(c, m.Nonce)
		return
	}
	tip := s.cfg.Tips.Own()
	tip.Pong = wire.Pong{Echo: m.Nonce, ListenPort: s.reach.port()}
	s.env.Send(c.Peer, &tip)
}

func (s *Set) onTip(now time.Time, c *conn, m *wire.Tip) {
	// Defence: a tip that was not asked for costs no signature check.
	if !c.activity.answersRollCall(m) {
		return
	}
	if s.cfg.Tips.Take(c.Peer, m) != nil {
		s.judge.badSignature(c.Peer, "sent a tip with a bad signature")
		return
	}
	c.activity.onlyEchoed, c.activity.toldKeys = false, m.Keys
	s.handshake.onPong(now, c, &m.Pong)
}

// onPong polls a peer of an earlier version, which answers a roll call with no tip. A status shares
// the pong's stream, so any that follows it was made after the ping. It may be seconds in coming.
func (s *Set) onPong(now time.Time, c *conn, m *wire.Pong) {
	if c.activity.answersRollCall(m) {
		c.activity.onlyEchoed = true
		s.cfg.Tips.AskStatus(c.Peer)
	}
	s.handshake.onPong(now, c, m)
}

// HasKnownOthers reports whether a peer has ever joined or been added, as far as the store tells.
// An inbound peer need not leave an address, and a pin from Add ends with the process.
func (s *Set) HasKnownOthers() bool { return s.saver.hasKnownOthers() }

// SaveKnownOthers saves the book at once if the store has yet to learn of HasKnownOthers.
func (s *Set) SaveKnownOthers() {
	if s.saver.hasKnownOthers() && !s.saver.knewOthers {
		s.saver.save(nil)
	}
}
