package jsonrpc

import (
	"slices"
	"time"
)

// This file is how a callerTable gives memory to those who can wait for it. Their order is in queue.go.

// ask charges a waiter's connection at once if there is room and the queue allows it, and otherwise
// puts it in the queue. Passed says that it has been charged without having had a turn.
func (t *callerTable) ask(w *waiter) (charged, passed bool) {
	t.mu.Lock()
	q := &t.queue
	passed = q.first != nil || len(w.conn.caller.line.waiters) > 0
	small := w.held+w.bytes <= t.maxBytes/smallShare && q.passedBytes+w.bytes <= t.maxBytes/passingShare
	var victims []*conn
	if !passed || w.begun || small {
		victims, charged = t.tryCharge(w, need{finishing: passed && w.begun && t.isModest(w.conn, w.bytes)})
	}
	if !charged {
		q.add(w)
		t.wakeQueue()
	} else if passed && !w.begun {
		q.passedBytes += w.bytes
	}
	t.mu.Unlock()
	dismissAll(victims)
	return charged, passed
}

// askOnce charges a connection if there is room now. It could ask again and wait, so it closes nobody who is spared.
func (t *callerTable) askOnce(w *waiter) bool {
	t.mu.Lock()
	victims, charged := t.tryCharge(w, need{})
	t.mu.Unlock()
	dismissAll(victims)
	return charged
}

// giveUp takes a waiter out of the queue and says why it got nothing, unless it has just been charged.
func (t *callerTable) giveUp(w *waiter) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.queue.remove(w) {
		return nil
	}
	t.wakeQueue()
	return t.whyNoRoom(w.conn, w.bytes)
}

// isModest reports whether a connection's address, with some more bytes, would hold so
// little that it is sure of them once the work in progress is done.
func (t *callerTable) isModest(c *conn, more int) bool {
	return 2*(c.caller.bytes+more) <= t.maxBytes-t.maxBytes/parkedShare
}

func (t *callerTable) whyNoRoom(c *conn, more int) error {
	if t.isModest(c, more) {
		return errMemoryTaken
	}
	return errNoMemory
}

// tryCharge returns those that it has evicted, even if that was not enough.
func (t *callerTable) tryCharge(w *waiter, n need) (victims []*conn, charged bool) {
	c := w.conn
	if !c.entry.listed {
		return nil, false
	}
	c.bytes.Add(int64(w.bytes))
	n.conn, n.canWait, n.patient = c, true, w.patient
	victims, charged = t.makeRoom(n)
	if !charged {
		c.bytes.Add(-int64(w.bytes))
		t.update(c)
	}
	return victims, charged
}

// wakeQueue has the queue looked at. A goroutine of its own does that, as one that
// gives memory back may hold locks which closing another connection needs.
func (t *callerTable) wakeQueue() {
	if len(t.queue.callers) == 0 {
		return
	}
	if !t.serving {
		t.serving = true
		go t.serveQueue()
	}
	select {
	case t.wake <- struct{}{}:
	default:
	}
}

// serveQueue runs for as long as anybody waits.
func (t *callerTable) serveQueue() {
	retry := time.NewTicker(memoryRetry)
	defer retry.Stop()
	for more := true; more; {
		select {
		case <-t.wake:
		case <-retry.C:
		}
		var victims []*conn
		victims, more = t.grantAll()
		dismissAll(victims)
	}
}

// grantAll serves waiters in turn, until it comes to a modest one for whom there is no room yet.
// One that is not modest might never fit, and so holds up no other address.
func (t *callerTable) grantAll() (victims []*conn, more bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	q, passedOver := &t.queue, map[*caller]bool{}
	for w := q.next(passedOver); w != nil; w = q.next(passedOver) {
		modest := t.isModest(w.conn, w.bytes)
		evicted, charged := t.tryCharge(w, need{first: modest, finishing: modest && w.begun})
		victims = append(victims, evicted...)
		if charged {
			q.grant(w)
			continue
		}
		if w.conn.entry.listed && t.isModest(w.conn, w.bytes) {
			break
		}
		passedOver[w.conn.caller] = true
		q.passOver(w, w.held+w.bytes > t.maxBytes/parkedShare)
	}
	t.serving = len(q.callers) > 0
	return victims, t.serving
}

// mayPass reports whether a reply that has been made already may have more memory ahead of the queue.
func (t *callerTable) mayPass(bytes int) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	q := &t.queue
	if q.first == nil {
		return true
	}
	if q.unreservedBytes+bytes > t.maxBytes/passingShare {
		return false
	}
	q.unreservedBytes += bytes
	return true
}

// isContended reports whether memory is being kept for a waiter.
func (t *callerTable) isContended() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.queue.first != nil
}

// othersWait reports whether any connection but one is in the queue.
func (t *callerTable) othersWait(c *conn) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.ContainsFunc(t.queue.callers, func(who *caller) bool {
		return slices.ContainsFunc(who.line.waiters, func(w *waiter) bool { return w.conn != c })
	})
}

// noteReader hears of a connection that has taken another readerBytes.
func (t *callerTable) noteReader(c *conn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if c.entry.listed {
		t.queue.note(c, reader)
	}
}
