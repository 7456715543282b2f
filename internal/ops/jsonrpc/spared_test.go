package jsonrpc

import (
	"net"
	"slices"
	"testing"
	"time"
)

const eventBytes = 2 << 20

// herd is a table whose connections, all of one address, have no traffic. Its tests say what they hold.
type herd struct {
	*testing.T
	server *Server
}

func newHerd(t *testing.T) herd {
	server := &Server{scheduler: newScheduler(1)}
	server.callers = newCallerTable(server.scheduler, MaxConnections, budgetBytes)
	return herd{t, server}
}

func (h herd) connect() *conn {
	socket, _ := socketPair(h.T)
	c, err := h.server.newConn(socket)
	if err != nil {
		h.Fatal(err)
	}
	return c
}

// charge has a new connection ask for memory, as one does that can wait. It returns nil if there is none.
func (h herd) charge(bytes int, patient bool) *conn {
	c, table := h.connect(), h.server.callers
	table.mu.Lock()
	defer table.mu.Unlock()
	if _, charged := table.tryCharge(&waiter{conn: c, bytes: bytes, patient: patient}, need{}); !charged {
		return nil
	}
	return c
}

// fill takes the address's share with events, which have been on their way for some time, the first for longest.
func (h herd) fill(age time.Duration) (senders []*conn) {
	began := time.Now().Add(-age).UnixNano()
	for i := range int64(budgetBytes / 2 / eventBytes) {
		c := h.charge(eventBytes, true)
		c.queuedAt.Store(began + i)
		senders = append(senders, c)
	}
	return senders
}

// read has each caller take a part of its event.
func (h herd) read(senders []*conn) {
	for _, c := range senders {
		c.socketConn = willingSocket{c.socketConn}
		if _, err := c.send(net.Buffers{make([]byte, progressBytes)}); err != nil {
			h.Fatal(err)
		}
	}
}

type willingSocket struct{ socketConn }

func (willingSocket) Write(b []byte) (int, error) { return len(b), nil }

func stillOpen(all []*conn) []*conn {
	return slices.DeleteFunc(slices.Clone(all), func(c *conn) bool { return !c.entry.listed })
}

func TestOfACrowdOnSlowLinksThoseThatBeganFirstMayFinish(t *testing.T) {
	const quarter = budgetBytes / parkedShare / eventBytes
	for name, c := range map[string]struct {
		age              time.Duration
		reading, patient bool
		left             int
	}{
		"for notifications":                  {time.Minute, true, true, quarter},
		"for requests":                       {time.Minute, true, false, quarter},
		"one, before any progress has shown": {stalledAfter, false, true, 1},
		"none that has stopped reading":      {transferTimeout, false, true, 0},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHerd(t)
			senders := h.fill(c.age)
			if c.reading {
				h.read(senders)
			}
			for range senders {
				h.charge(eventBytes, c.patient)
			}
			if left := stillOpen(senders); !slices.Equal(left, senders[:c.left]) {
				t.Errorf("%d were left, and it should be the first %d", len(left), c.left)
			}
		})
	}
}

func TestSlowReadersKeepNobodyOut(t *testing.T) {
	for name, served := range map[string]func(herd) bool{
		"a request for all that an address may hold": func(h herd) bool { return h.charge(budgetBytes/2, false) != nil },
		"a notification as large":                    func(h herd) bool { return h.charge(budgetBytes/2, true) != nil },
		"a notification beside parked memory": func(h herd) bool {
			h.charge(budgetBytes/parkedShare, true).parked.Store(budgetBytes / parkedShare)
			return h.charge(eventBytes, true) != nil
		},
		"an upload, which cannot wait for work in progress": func(h herd) bool {
			h.charge(budgetBytes/parkedShare, false)
			return h.connect().charge(eventBytes) == nil
		},
	} {
		h := newHerd(t)
		h.read(h.fill(time.Minute))
		if !served(h) {
			t.Errorf("there was no room for %s", name)
		}
	}
}
