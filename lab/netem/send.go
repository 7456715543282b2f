package netem

import (
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/util/alarm"
)

// WriteTo never blocks and, like UDP, does not report a packet that is lost.
func (c *Conn) WriteTo(b []byte, addr net.Addr) (int, error) {
	if c.closed.Load() {
		return 0, net.ErrClosed
	}
	to, ok := addr.(*net.UDPAddr)
	if !ok {
		return 0, net.InvalidAddrError(addr.String())
	}
	c.Offer(b, max(len(b), 1), to)
	return len(b), nil
}

// Offer writes a run of equal packets, as a real node's socket can.
func (c *Conn) Offer(packets []byte, each int, addr *net.UDPAddr) bool {
	if each+HeaderBytes > MTU {
		return true
	}
	to := netip.AddrPortFrom(addr.AddrPort().Addr().Unmap(), uint16(addr.Port))
	link := c.cfg.Network.Link()
	path, routed := c.cfg.Network.Path(to)
	c.sending.Lock()
	defer c.sending.Unlock()
	now := time.Now().UnixNano()
	var f *flow
	if routed {
		if f = c.flows[to]; f == nil {
			f = new(flow)
			c.flows[to] = f
		}
		f.path = path
	}
	for b := range slices.Chunk(packets, each) {
		c.send(now, b, link, f)
	}
	return true
}

// send takes a packet through the uplink and then, unless it has no route, along its flow.
func (c *Conn) send(now int64, b []byte, link Link, f *flow) {
	size := len(b) + HeaderBytes
	at, ok := c.uplink.pass(now, size, link.UpMbit, link.Queue)
	if !ok {
		return
	}
	c.out.Add(int64(size))
	if f == nil {
		return
	}
	f.lastSent = now
	if site := f.path.Site; site != nil {
		left, ok := site.pass(site.out, now, size)
		if !ok {
			return
		}
		at = max(at, left)
	}
	at, ok = f.travel(at, size, link.Queue, c.rng)
	if ok {
		c.carry(now, f, newPacket(at, c.cfg.Addr, b))
	}
}

// carry hands a packet to the carrier, now or with those that follow it.
func (c *Conn) carry(now int64, f *flow, p packet) {
	room := c.cfg.CarrierMTU - HeaderBytes - bundleHeaderBytes
	if f.bytes+packetHeaderBytes+p.len > room {
		c.flush(f)
	}
	f.waiting, f.bytes = append(f.waiting, p), f.bytes+packetHeaderBytes+p.len
	switch wait := f.bundleWait(); {
	// A lone small packet is cheaper to send than to wake up for.
	case wait < alarm.Tick || f.bytes+MTU > room || (len(c.unsent) == 0 && p.len < MTU/2):
		c.flush(f)
	case f.flushAt == 0:
		f.flushAt = now + int64(wait)
		c.unsent = append(c.unsent, f)
		c.flusher.Set(min(c.flusher.At(), alarm.OnTick(alarm.Now()+wait)))
	}
}

// flushEarly is for a goroutine that is awake anyway. It spares the flusher a wake-up.
func (c *Conn) flushEarly(now int64) {
	c.sending.Lock()
	defer c.sending.Unlock()
	next := alarm.Never
	c.unsent = slices.DeleteFunc(c.unsent, func(f *flow) bool {
		if left := time.Duration(f.flushAt - now); left > f.bundleWait()/2 {
			next = min(next, alarm.Now()+left)
			return false
		}
		c.flush(f)
		f.flushAt = 0
		return true
	})
	c.flusher.Set(alarm.OnTick(next))
}

func (c *Conn) runFlusher() {
	for open := true; open; {
		open = c.flusher.Wait()
		c.flushEarly(time.Now().Add(maxBundleWait).UnixNano()) // all
	}
}

func (c *Conn) flush(f *flow) {
	if len(f.waiting) == 0 {
		return
	}
	c.scratch = appendBundle(c.scratch[:0], c.cfg.Addr, time.Now().UnixNano(), f.path.SameClock, f.waiting)
	_, _ = c.carrier.WriteTo(c.scratch, net.UDPAddrFromAddrPort(f.path.Carrier)) // a failure is one more loss
	for _, p := range f.waiting {
		p.free()
	}
	f.waiting, f.bytes = f.waiting[:0], 0
}
