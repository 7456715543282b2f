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
	connections int // guarded by the table's lock

	light, heavy, notifications account // its part of each of the scheduler's classes
}

// callerTable lists a server's connections, and shares the places for them between callers: see admission.go.
type callerTable struct {
	scheduler      *scheduler
	maxConnections int
	maxCandidates  int // besides those; with none, a newcomer always displaces another
	proxies        proxies

	mu          sync.Mutex
	callers     map[netip.Prefix]*caller
	connections []*conn
	candidates  []*conn // among those, the oldest first
	evicted     uint64
	refused     uint64
}

// entry is a connection's place in the table, and is guarded by the table's lock.
type entry struct {
	listed    bool
	candidate bool
	used      bool // it has sent the head of a request
	index     int
}

func newCallerTable(s *scheduler, maxConnections int) *callerTable {
	return &callerTable{scheduler: s, maxConnections: maxConnections, callers: map[netip.Prefix]*caller{}}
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

// ranksWorse compares two connections by how many their callers have, then by which is idle, and then by which has been quiet for longer.
func ranksWorse(a, b *conn, now time.Time) bool {
	if idle := a.isIdle(now); a.caller.connections == b.caller.connections && idle != b.isIdle(now) {
		return idle
	}
	return cmp.Or(a.caller.connections-b.caller.connections, cmp.Compare(b.activeAt.Load(), a.activeAt.Load())) > 0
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
	Bytes       int    // that are reserved
	Evicted     uint64 // connections closed to make room, since the start
	Refused     uint64 // new ones for which there was none
}

func (t *callerTable) usage() Usage {
	t.mu.Lock()
	defer t.mu.Unlock()
	return Usage{Connections: len(t.connections), Evicted: t.evicted, Refused: t.refused}
}
