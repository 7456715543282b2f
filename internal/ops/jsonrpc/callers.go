package jsonrpc

import (
	"cmp"
	"net"
	"net/netip"
	"sync"
	"time"
)

// caller is an IPv4 address or an IPv6 /64, which is what a single host can choose from.
type caller struct {
	prefix      netip.Prefix
	connections int // guarded by the table's lock, as are bytes and line
	bytes       int
	line        line

	light, heavy, notifications account // its part of each of the scheduler's classes
}

// callerTable shares connections and memory between callers.
//
// When either runs out, idle and stalled connections of those who hold most are closed
// to make room, so holding on keeps nobody out. A caller may take no more memory than
// it leaves free, so it never has over half. Memory that is parked, by subscriptions and
// by requests that wait, can stay for long: all of it together is safe only up to a
// quarter, and the rest goes to whoever needs it. So it is with that of stalled connections,
// however many addresses it is spread over. Those who can wait for memory get it in turn.
// Some that are read slowly are spared, so that not all are closed before their end.
//
// Invariant: bytes is the sum of the callers' bytes, and of the holders' counted bytes.
type callerTable struct {
	scheduler      *scheduler
	maxConnections int
	maxCandidates  int // besides those; with none, a newcomer always displaces another
	maxBytes       int
	proxies        proxies

	mu          sync.Mutex
	callers     map[netip.Prefix]*caller
	connections []*conn
	candidates  []*conn            // among those, the oldest first
	holders     map[*conn]struct{} // those that hold over freeBytes
	bytes       int
	evicted     uint64
	refused     uint64

	queue   memoryQueue
	serving bool          // a goroutine is in serveQueue
	wake    chan struct{} // for that goroutine
}

// entry is a connection's place in the table, and is guarded by the table's lock.
type entry struct {
	listed    bool
	candidate bool
	used      bool // it has sent the head of a request
	index     int
	counted   int // bytes
	standing  standing
}

func newCallerTable(s *scheduler, maxConnections, maxBytes int) *callerTable {
	return &callerTable{scheduler: s, maxConnections: maxConnections, maxBytes: maxBytes, callers: map[netip.Prefix]*caller{}, holders: map[*conn]struct{}{}, wake: make(chan struct{}, 1)}
}

// addressOf is the zero address for a Unix socket.
func addressOf(from net.Addr) netip.Addr {
	tcp, _ := from.(*net.TCPAddr)
	return tcp.AddrPort().Addr().Unmap().WithZone("")
}

func callerPrefix(address netip.Addr) netip.Prefix {
	prefix, _ := address.Prefix(min(address.BitLen(), 64)) // the length is in range
	return prefix
}

func prefixOf(from net.Addr) netip.Prefix { return callerPrefix(addressOf(from)) }

// ranksWorse compares two connections by how much more a's caller holds than b's,
// and then by which has been quiet for longer.
func ranksWorse(a, b *conn, excess int) bool {
	if excess != 0 {
		return excess > 0
	}
	return a.activeAt.Load() < b.activeAt.Load()
}

func (t *callerTable) remove(c *conn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.unlist(c)
}

// evict only takes a connection off the list. It must be dismissed once the lock is free.
func (t *callerTable) evict(c *conn) {
	if !c.entry.candidate {
		t.evicted++
	}
	t.unlist(c)
}

func (t *callerTable) unlist(c *conn) {
	if !c.entry.listed {
		return
	}
	if c.entry.candidate {
		t.refused++
	}
	t.count(c, 0)
	t.wakeQueue()
	c.entry.listed = false
	last := len(t.connections) - 1
	moved := t.connections[last]
	moved.entry.index = c.entry.index
	t.connections[c.entry.index] = moved
	t.connections[last] = nil
	t.connections = t.connections[:last]
	t.dropCandidate(c)
	t.detach(c)
}

// recount updates the table after a connection's memory has changed. If that has grown,
// it evicts others where it may, and fails unless the caller is then within its share.
// It is for what cannot wait, and so takes no turn in the queue.
func (t *callerTable) recount(needy need, grown bool) (err error) {
	c := needy.conn
	var victims []*conn
	t.mu.Lock()
	switch {
	case !c.entry.listed && grown:
		err = errMemoryTaken
	case !c.entry.listed:
	case grown:
		var fits bool
		victims, fits = t.makeRoom(needy)
		if !fits {
			err = t.whyNoRoom(c, 0)
		}
	default:
		t.update(c)
		t.wakeQueue()
	}
	t.mu.Unlock()
	dismissAll(victims)
	return err
}

func dismissAll(evictedForMemory []*conn) {
	for _, victim := range evictedForMemory {
		victim.dismiss(errEvictedForMemory)
	}
}

// need is a connection whose memory has grown.
type need struct {
	*conn
	canWait   bool
	first     bool // in the queue, and modest
	patient   bool // it is for a notification
	finishing bool // it is modest, has had its turn, and others wait; or it is an ordinary call
}

// fits is the rule of shares. What that leaves free may go to finish work that has begun,
// which would otherwise keep its memory while it waits for a second turn.
func (t *callerTable) fits(n need) bool {
	if n.finishing {
		return t.bytes <= t.maxBytes
	}
	return n.entry.counted == 0 || n.caller.bytes <= t.maxBytes-t.bytes
}

func (t *callerTable) makeRoom(needy need) (victims []*conn, fits bool) {
	c := needy.conn
	t.update(c)
	if t.fits(needy) {
		return nil, true
	}
	if !needy.finishing && c.entry.counted > t.maxBytes/2 {
		return nil, false // it would not fit if all others were closed
	}
	spared := t.spared(c, time.Now())
	for !t.fits(needy) {
		victim := t.victimFor(needy, spared)
		if victim == nil {
			victim = t.hoarderFor(c, (*conn).stalledBytes, spared)
		}
		if victim == nil {
			victim = t.hoarderFor(c, (*conn).parkedBytes, nil)
		}
		if victim == nil && !needy.canWait && len(spared) > 0 {
			spared = nil // or it would be refused
			continue
		}
		if victim == nil {
			return victims, false
		}
		if victim.stalled(time.Now()) {
			t.queue.note(victim, staller)
		}
		t.evict(victim)
		victims = append(victims, victim)
	}
	return victims, true
}

func (t *callerTable) update(c *conn) { t.count(c, max(0, int(c.bytes.Load())-freeBytes)) }

func (t *callerTable) count(c *conn, bytes int) {
	change := bytes - c.entry.counted
	c.entry.counted = bytes
	c.caller.bytes += change
	t.bytes += change
	if bytes > 0 {
		t.holders[c] = struct{}{}
	} else {
		delete(t.holders, c)
	}
}

// victimFor finds a connection to close, so that another can have memory.
func (t *callerTable) victimFor(needy need, spared map[*conn]bool) (worst *conn) {
	now := time.Now()
	for c := range t.holders {
		if c == needy.conn || spared[c] || !t.mustYield(c, needy, now) {
			continue
		}
		if worst == nil || ranksWorse(c, worst, c.caller.bytes-worst.caller.bytes) {
			worst = c
		}
	}
	return worst
}

// hoarderFor finds a connection to close if others than needy hold too much memory of some kind
// between them. Of the caller that holds most of that kind, it picks the one with most.
func (t *callerTable) hoarderFor(needy *conn, ofKind func(*conn) int, spared map[*conn]bool) (worst *conn) {
	hoard := func(c *conn) int {
		if c == needy {
			return 0
		}
		return min(c.entry.counted, ofKind(c)-freeBytes)
	}
	total, byCaller := 0, map[*caller]int{}
	for c := range t.holders {
		if bytes := hoard(c); bytes > 0 {
			total += bytes
			byCaller[c.caller] += bytes
		}
	}
	if total <= t.maxBytes/parkedShare {
		return nil
	}
	most := 0
	for c := range t.holders {
		bytes := hoard(c)
		if bytes <= 0 || spared[c] {
			continue
		}
		if worst == nil || ranksWorse(c, worst, cmp.Or(byCaller[c.caller]-byCaller[worst.caller], bytes-most)) {
			worst, most = c, bytes
		}
	}
	return worst
}

// mustYield reports whether c may be closed for needy's sake. A stalled one may, unless its caller
// holds less and needy is not first in the queue. Any may for a request, if its caller holds
// over twice as much, and more than any one block needs.
func (t *callerTable) mustYield(c *conn, needy need, now time.Time) bool {
	if !needy.patient && c.caller.bytes > max(2*needy.caller.bytes, t.maxBytes/parkedShare) {
		return true
	}
	holdsNoLess := c.caller.bytes >= needy.caller.bytes-needy.entry.counted
	return (needy.first || holdsNoLess) && c.stalled(now)
}

func (t *callerTable) each(visit func(*conn)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, c := range t.connections {
		visit(c)
	}
}

// Usage is what a server's callers hold.
type Usage struct {
	Connections int
	Bytes       int    // beyond what each connection may hold freely
	Evicted     uint64 // connections closed to make room, since the start
	Refused     uint64 // new ones for which there was none
}

func (t *callerTable) usage() Usage {
	t.mu.Lock()
	defer t.mu.Unlock()
	return Usage{len(t.connections), t.bytes, t.evicted, t.refused}
}
