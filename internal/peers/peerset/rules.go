package peerset

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/peers/reputation"
	"github.com/tessel-network/tessel/wire"
)

const (
	// seenTimeout is how long a change of keys waits for peers to answer. One that has not, as a node
	// of release 28fb20fa never does, might ban this node for what it sends next, and is disconnected.
	seenTimeout = 2 * time.Second
	// settleTime is how long a bad signature is excused after a change of keys. By then an honest peer has
	// changed too, and all that it sent before has come. The policies limit how many signatures a peer has checked.
	settleTime = 10 * time.Second
	// recordGap is how long a peer whose record has failed must wait to have another checked.
	recordGap = 5 * time.Second
)

// rulesExchange spreads the rules record, and lets the node's keys change under open connections.
//
// A peer bans for a bad signature if both hellos named its keys. So before the node
// goes over to other keys it sends every peer the record, and waits for their answers.
type rulesExchange struct {
	*base
	table *table
	judge *judge

	unchecked []*conn // whose records wait, oldest first
	checking  bool
	awaited   func() // follows the answers; nil unless they are being waited for
	timeout   machine.Timer
}

// keyState is the node's side of a change of keys.
type keyState struct {
	changing  bool // it may still send or accept what only its former keys allow
	changedAt time.Time
}

// rulesState is one connection's.
type rulesState struct {
	greeted  bool           // this node has sent its hello
	keys     chain.Hash     // that the peer has last named
	named    chain.RecordID // in its hello
	has      chain.RecordID // the best record that it has named, or been sent
	apartAt  time.Time      // when its hello named another record, or zero
	record   *chain.Record  // from it, until that has been checked
	failedAt time.Time      // when a record of its last failed, or zero
	owesSeen bool
}

// helloKeys are the keys that a hello names. A node that is not sure of its own names some that no other has, so that neither bans.
func (b *base) helloKeys() chain.Hash {
	if b.keys.changing || b.cfg.LacksRules {
		return chain.Hash(b.cfg.Self)
	}
	return b.cfg.Keys
}

// onHello follows both hellos. The record goes before anything that depends on it.
func (x *rulesExchange) onHello(now time.Time, c *conn, m *wire.Hello) {
	c.rules.keys, c.rules.named = m.Keys, m.Rules
	if m.Rules != x.cfg.Record.ID() {
		c.rules.apartAt = now
	}
	if m.Rules.Beats(c.rules.has) {
		c.rules.has = m.Rules
	}
	if x.cfg.Record.ID().Beats(c.rules.has) || x.keys.changing {
		x.send(c)
	}
}

func (x *rulesExchange) send(c *conn) {
	if c.phase != closing {
		c.rules.has = x.cfg.Record.ID()
		x.env.Send(c.Peer, &wire.Rules{Record: x.cfg.Record.Encode(), Keys: x.cfg.Keys})
	}
}

func (x *rulesExchange) onRules(now time.Time, c *conn, m *wire.Rules) {
	if c.phase == awaitHello {
		return
	}
	x.env.Send(c.Peer, &wire.RulesSeen{Keys: m.Keys})
	if m.Keys != (chain.Hash{}) { // it may be left out, as in a hello
		c.rules.keys, c.OtherKeys = m.Keys, c.OtherKeys || m.Keys != x.cfg.Keys
		c.EarlierKeys = slices.Contains(x.cfg.EarlierKeys, m.Keys)
	}
	if c.Muted && m.Keys == x.cfg.Keys { // it has caught up, and is heard again on a new connection
		x.judge.suspects.Clear(c.ID)
		x.table.drop(c, wire.ByeReplaced)
	}
	r, err := chain.DecodeRecord(m.Record)
	// Defence: a rules record that is no news, or follows a bad one, costs no signature check.
	if err != nil || !r.ID().Beats(x.cfg.Record.ID()) || now.Sub(c.rules.failedAt) < recordGap || x.cfg.CheckRules == nil {
		return
	}
	if c.rules.record = r; !slices.Contains(x.unchecked, c) {
		x.unchecked = append(x.unchecked, c)
	}
	x.check()
}

// check verifies one record at a time, each peer's in turn.
func (x *rulesExchange) check() {
	if len(x.unchecked) > maxOpening { // a crowd that comes and goes would otherwise fill it
		x.unchecked = slices.DeleteFunc(x.unchecked, func(c *conn) bool { return c.phase == closing })
	}
	if x.checking || len(x.unchecked) == 0 {
		return
	}
	c := x.unchecked[0]
	r := c.rules.record
	x.unchecked, x.checking = x.unchecked[1:], true
	x.cfg.CheckRules(r, func(bad error) {
		if !slices.Contains(x.unchecked, c) {
			c.rules.record = nil
		}
		if x.checking = false; bad != nil { // this node's genesis file may be the older, so that is no lie
			c.rules.failedAt = x.env.Now()
			x.log("a peer has sent a rules record that this node cannot take; if many do, check --genesis", "peer", c.ID.String(), "err", bad)
		}
		x.check()
	})
}

func (x *rulesExchange) onSeen(c *conn, m *wire.RulesSeen) {
	if m.Keys == x.cfg.Keys {
		c.rules.owesSeen = false
		x.endWaitIfAnswered()
	}
}

func (x *rulesExchange) owing() []*conn {
	return slices.DeleteFunc(slices.Concat(x.table.opening, x.table.peers), func(c *conn) bool { return !c.rules.owesSeen })
}

func (x *rulesExchange) endWaitIfAnswered() {
	if then := x.awaited; then != nil && len(x.owing()) == 0 {
		x.awaited = nil
		x.timeout.Stop()
		then()
	}
}

// AnnounceRules sends every peer a record with the hashes of its keys, as in Config. It calls then, in a later
// turn, once no peer would ban the node for using those keys. Call RulesTaken when the node no longer uses any others.
func (s *Set) AnnounceRules(r *chain.Record, keys chain.Hash, earlier []chain.Hash, then func()) {
	x, former, differ := s.rules, s.cfg.Keys, keys != s.cfg.Keys
	s.cfg.Record, s.cfg.Keys, s.cfg.EarlierKeys = r, keys, earlier
	s.keys.changing = differ
	for _, c := range slices.Concat(s.table.opening, s.table.peers) {
		if c.rules.greeted {
			c.rules.owesSeen, c.OtherKeys = differ, c.OtherKeys || differ
			c.EarlierKeys = c.rules.keys != keys && (c.EarlierKeys || c.rules.keys == former || slices.Contains(earlier, c.rules.keys))
			x.send(c)
		}
	}
	x.awaited = then
	x.timeout = s.env.After(seenTimeout, func() {
		for _, c := range x.owing() {
			s.table.drop(c, wire.ByeReplaced)
		}
		x.endWaitIfAnswered()
	})
	s.env.After(0, x.endWaitIfAnswered)
}

// RulesTaken ends a change of keys. The peers that were muted or avoided under the former keys get another hearing.
func (s *Set) RulesTaken(lacksRules bool) {
	s.keys, s.cfg.LacksRules = keyState{changedAt: s.env.Now()}, lacksRules
	s.judge.suspects = reputation.Suspects{}
	for _, c := range s.table.that(func(c *conn) bool { return c.Muted }) {
		s.table.drop(c, wire.ByeReplaced)
	}
}

// excuses reports whether a bad signature may be from a peer that has the record a moment before or after this node.
func (b *base) excuses(now time.Time, c *conn) bool {
	bringsNews := c.rules.record != nil && c.rules.failedAt.IsZero()
	return b.keys.changing || bringsNews || now.Sub(b.keys.changedAt) < settleTime || now.Sub(c.rules.apartAt) < settleTime
}
