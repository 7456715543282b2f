package jsonrpc

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"
)

// This file is how a callerTable shares connections.
//
// When it is full, a new connection displaces one whose caller has clearly more, or one that is idle or stalled.
// Otherwise it is refused: to displace one that is at work would only bring that back to displace the next.
// Until its first request has said whom it is from, and can be answered, such a connection is a candidate,
// and has one of a few spare places.

// add lists a new connection, and gives it its caller.
func (t *callerTable) add(c *conn) {
	if victim, why := t.list(c); victim != nil {
		victim.dismiss(why)
	}
}

// list returns the connection that it has evicted, if any.
func (t *callerTable) list(c *conn) (victim *conn, why error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.attach(c, prefixOf(c.RemoteAddr()))
	if t.isFull() {
		victim, _ = t.leastDeserving()
		why = errEvictedForConnection
		if t.maxCandidates > 0 && (t.proxies.trusts(addressOf(c.RemoteAddr())) || !victim.yieldsTo(c)) {
			victim, why = t.addCandidate(c), errFull
		}
	}
	if victim != nil {
		t.evict(victim)
	}
	c.entry.listed, c.entry.index = true, len(t.connections)
	t.connections = append(t.connections, c)
	return victim, why
}

func (t *callerTable) isFull() bool { return len(t.connections)-len(t.candidates) >= t.maxConnections }

// addCandidate returns one that must go to make room, if any: the oldest of the caller that has most.
func (t *callerTable) addCandidate(c *conn) (victim *conn) {
	if len(t.candidates) == t.maxCandidates {
		victim = slices.MaxFunc(t.candidates, func(a, b *conn) int { return a.caller.connections - b.caller.connections })
	}
	c.entry.candidate, t.candidates = true, append(t.candidates, c)
	return victim
}

func (t *callerTable) dropCandidate(c *conn) {
	if c.entry.candidate {
		c.entry.candidate = false
		t.candidates = slices.DeleteFunc(t.candidates, func(other *conn) bool { return other == c })
	}
}

// admit reports whether a connection that has sent its first request may stay.
func (t *callerTable) admit(c *conn, webSocket bool) bool {
	victim, admitted := t.findPlace(c, webSocket)
	if victim != nil {
		victim.dismiss(errEvictedForConnection)
	}
	return admitted
}

func (t *callerTable) findPlace(c *conn, webSocket bool) (victim *conn, found bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !c.entry.listed {
		return nil, false // it has been evicted, and is about to be closed
	}
	if c.entry.candidate && t.isFull() {
		var fewPlain bool
		victim, fewPlain = t.leastDeserving()
		// Subscribers may stay for ever, so they must not shut out plain calls.
		if !victim.yieldsTo(c) && (webSocket || !fewPlain) {
			return nil, false
		}
		t.evict(victim)
	}
	t.dropCandidate(c)
	c.entry.used = true
	return victim, true
}

// yieldsTo reports whether c should be closed for a newcomer's sake.
func (c *conn) yieldsTo(newcomer *conn) bool {
	// The margin keeps two busy callers from taking the same place from each other without end.
	if has := newcomer.caller.connections - 1; c.caller != newcomer.caller && c.caller.connections > has+has/fairMargin {
		return true
	}
	now := time.Now()
	if c.stalled(now) || (!c.entry.used && !c.hasInput()) {
		return true
	}
	return c.isIdle(now)
}

func (c *conn) isIdle(now time.Time) bool {
	return c.lasting.Load() == 0 && now.Sub(time.Unix(0, c.activeAt.Load())) >= stalledAfter
}

// leastDeserving samples the connections that are not candidates. Of the caller that has most, it picks
// the one that has been quiet longest. While plain connections are few, it spares those that are at work.
func (t *callerTable) leastDeserving() (worst *conn, fewPlain bool) {
	now := time.Now()
	fewPlain = t.hasFewPlain(now)
	spared := func(c *conn) bool { return fewPlain && c.isPlainAndAtWork(now) }
	for drawn := 0; drawn <= evictionSample; {
		c := t.connections[rand.N(len(t.connections))]
		if c.entry.candidate {
			continue
		}
		drawn++
		if worst == nil || spared(worst) || (!spared(c) && ranksWorse(c, worst, now)) {
			worst = c
		}
	}
	return worst, fewPlain
}

// plainShare is the part of the places that plain calls may take from connections that subscribe or wait.
const plainShare = 8

func (c *conn) isPlainAndAtWork(now time.Time) bool {
	return c.lasting.Load() == 0 && !c.stalled(now) && !c.isIdle(now)
}

func (t *callerTable) hasFewPlain(now time.Time) bool {
	plain := 0
	for _, c := range t.connections {
		if !c.entry.candidate && c.isPlainAndAtWork(now) {
			plain++
		}
	}
	return plain*plainShare < len(t.connections)-len(t.candidates)
}

// move gives a connection to another caller. None of its tasks may be running or waiting, or have memory.
func (t *callerTable) move(c *conn, to netip.Prefix) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !c.entry.listed {
		return
	}
	t.detach(c)
	t.attach(c, to)
}

func (t *callerTable) attach(c *conn, prefix netip.Prefix) {
	who := t.callers[prefix]
	if who == nil {
		who = &caller{prefix: prefix}
		who.light.parent = &t.scheduler.light
		who.heavy.parent = &t.scheduler.heavy
		who.notifications.parent = &t.scheduler.notifications
		t.callers[prefix] = who
	}
	who.connections++
	c.caller = who
}

func (t *callerTable) detach(c *conn) {
	c.caller.connections--
	if c.caller.connections == 0 {
		delete(t.callers, c.caller.prefix)
	}
}
