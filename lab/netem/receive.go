package netem

import (
	"math"
	"net"
	"os"
	"sort"
	"time"
	"unsafe"

	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"

	"github.com/tessel-network/tessel/internal/util/alarm"
)

// ReadFrom waits for the next packet to come out of the downlink.
func (c *Conn) ReadFrom(b []byte) (int, net.Addr, error) {
	if len(c.due) == 0 {
		var err error
		closed := c.arrivals.Await(func() bool {
			c.due, err = c.next()
			return len(c.due) > 0 || err != nil
		})
		if closed != nil {
			return 0, nil, net.ErrClosed
		} else if err != nil {
			return 0, nil, err
		}
	}
	p := c.due[0]
	c.due = c.due[1:]
	defer p.free()
	c.in.Add(int64(p.len + HeaderBytes))
	if c.lastFrom.AddrPort() != p.from {
		c.lastFrom = net.UDPAddrFromAddrPort(p.from)
	}
	return copy(b, p.buf[:p.len]), c.lastFrom, nil
}

// ReadBatch is ReadFrom for all the packets that come out together, as a real node's socket has them.
func (c *Conn) ReadBatch(messages []ipv4.Message, _ int) (n int, err error) {
	for ; n < len(messages) && (n == 0 || len(c.due) > 0); n++ {
		m := &messages[n]
		if m.N, m.Addr, err = c.ReadFrom(m.Buffers[0]); err != nil {
			break
		}
	}
	return n, err
}

// next returns the packets that are due, or else sets the alarm.
func (c *Conn) next() ([]packet, error) {
	c.receiving.Lock()
	defer c.receiving.Unlock()
	now, until := time.Now().UnixNano(), int64(math.MaxInt64)
	if !c.deadline.IsZero() {
		until = c.deadline.UnixNano()
		if until <= now {
			return nil, os.ErrDeadlineExceeded
		}
	}
	if c.watching || now-c.polledAt > int64(alarm.Tick/2) {
		if err := c.pollCarrier(now); err != nil {
			return nil, err
		}
		c.flushEarly(now)
	}
	until = min(until, c.enterDownlink(now))
	if n := sort.Search(len(c.queued), func(i int) bool { return c.queued[i].at > now }); n > 0 {
		due := c.queued[:n]
		c.queued = c.queued[n:]
		return due, nil
	}
	wait := min(time.Duration(until-time.Now().UnixNano()), time.Hour)
	c.arrivals.Set(alarm.OnTick(alarm.Now() + wait))
	// What the carrier brings in a short wait is not due before its end.
	c.watching = wait+alarm.Tick > c.shortestPath/heldShare
	return nil, c.arrivals.Watch(c.watching, c.raw)
}

// enterDownlink moves the packets that have arrived into the downlink, and returns when one next has to move.
func (c *Conn) enterDownlink(now int64) (until int64) {
	until = math.MaxInt64
	for link := c.cfg.Network.Link(); len(c.coming.packets) > 0; {
		p, ok := c.coming.packets[0], false
		if p.at > now {
			until = p.at
			break
		}
		c.coming.packets = c.coming.packets[1:]
		if site := p.site; site != nil {
			if p.at, ok = site.pass(site.in, p.at, p.len+HeaderBytes); ok {
				p.site = nil
				c.coming.add(p)
			}
		} else if p.at, ok = c.downlink.pass(p.at, p.len+HeaderBytes, link.DownMbit, link.Queue); ok {
			c.queued = append(c.queued, p)
		}
		if !ok {
			p.free()
		}
	}
	// Nothing that is still coming can leave before the first in the queue, but a site must take its packets on time.
	if len(c.queued) > 0 && (len(c.coming.packets) == 0 || c.coming.packets[0].site == nil || c.queued[0].at < until) {
		until = c.queued[0].at
	}
	return until
}

func newBatch() []ipv4.Message {
	batch := make([]ipv4.Message, 4)
	for i := range batch {
		batch[i] = ipv4.Message{Buffers: [][]byte{make([]byte, 1<<16)}, OOB: make([]byte, 128)}
	}
	return batch
}

// pollCarrier takes in all that the carrier has brought.
func (c *Conn) pollCarrier(now int64) (err error) {
	c.polledAt = now
	for n := len(c.batch); n == len(c.batch); {
		n, err = c.carrier.Poll(c.batch)
		for _, m := range c.batch[:n] {
			c.takeBundle(m.Buffers[0][:m.N], receivedAt(m.OOB[:m.NN], now))
		}
	}
	return err
}

// receivedAt is the kernel's stamp, so that a reader who is late adds nothing to a path between two clocks.
func receivedAt(oob []byte, now int64) int64 {
	if len(oob) < unix.CmsgLen(int(unsafe.Sizeof(unix.Timeval{}))) {
		return now
	}
	return (*unix.Timeval)(unsafe.Pointer(&oob[unix.CmsgLen(0)])).Nano()
}

func (c *Conn) takeBundle(b []byte, receivedAt int64) {
	var back *Path
	splitBundle(b, receivedAt, c.senders, func(p packet) {
		if back == nil {
			path, routed := c.cfg.Network.Path(p.from)
			if back = &path; routed {
				c.shortestPath = min(c.shortestPath, path.Delay)
			}
		}
		if p.site = back.Site; len(c.coming.packets) >= maxInFlight || !c.admits(p) {
			p.free()
		} else {
			c.coming.add(p)
		}
	})
}

// admits applies the NAT.
func (c *Conn) admits(p packet) bool {
	if !c.cfg.Network.Link().NAT {
		return true
	}
	c.sending.Lock()
	defer c.sending.Unlock()
	f := c.flows[p.from]
	return f != nil && p.at-f.lastSent < int64(natMemory)
}
