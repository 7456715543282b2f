package netem

import (
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// maxInFlight bounds the packets held for a receiver: half a second at 1 Gbit/s.
	maxInFlight = 1 << 16
	// carrierBufferBytes keeps the carrier from adding losses of its own.
	carrierBufferBytes = 8 << 20
)

// Config describes one emulated socket.
type Config struct {
	Addr       netip.AddrPort // emulated; IPv4
	Carrier    netip.AddrPort // real
	CarrierMTU int            // at least MTU
	Network    Network
	Seed       uint64
}

// Conn is a net.PacketConn on an emulated network, for one reader.
type Conn struct {
	cfg     Config
	carrier *net.UDPConn
	closed  chan struct{}
	closing sync.Once
	reading sync.WaitGroup
	in, out atomic.Int64

	sending sync.Mutex
	rng     *rand.Rand
	uplink  pipe
	flows   map[netip.AddrPort]*flow // one for each routed address
	unsent  []*flow
	flusher *time.Timer
	scratch []byte

	receiving sync.Mutex
	coming    inFlight
	downlink  pipe
	queued    []packet // in the downlink, in order
	deadline  time.Time
	wake      chan struct{}
	alarm     *time.Timer
}

// Listen opens the carrier socket.
func Listen(cfg Config) (*Conn, error) {
	carrier, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(cfg.Carrier))
	if err != nil {
		return nil, err
	}
	_ = carrier.SetReadBuffer(carrierBufferBytes) // the system may grant less
	_ = carrier.SetWriteBuffer(carrierBufferBytes)
	c := &Conn{
		cfg: cfg, carrier: carrier, closed: make(chan struct{}), wake: make(chan struct{}, 1),
		rng: rand.New(rand.NewPCG(cfg.Seed, 0)), flows: make(map[netip.AddrPort]*flow),
		alarm: time.NewTimer(time.Hour),
	}
	c.flusher = time.AfterFunc(time.Hour, c.flushAll)
	c.reading.Go(c.readCarrier)
	return c, nil
}

// Bytes counts what has been delivered and sent, at the IP layer.
func (c *Conn) Bytes() (in, out int64) { return c.in.Load(), c.out.Load() }

// WriteTo never blocks and, like UDP, does not report a packet that is lost.
func (c *Conn) WriteTo(b []byte, addr net.Addr) (int, error) {
	select {
	case <-c.closed:
		return 0, net.ErrClosed
	default:
	}
	udp, ok := addr.(*net.UDPAddr)
	if !ok {
		return 0, net.InvalidAddrError(addr.String())
	}
	if len(b)+HeaderBytes <= MTU {
		c.send(b, netip.AddrPortFrom(udp.AddrPort().Addr().Unmap(), uint16(udp.Port)))
	}
	return len(b), nil
}

func (c *Conn) send(b []byte, to netip.AddrPort) {
	link, size := c.cfg.Network.Link(), len(b)+HeaderBytes
	path, routed := c.cfg.Network.Path(to)
	c.sending.Lock()
	defer c.sending.Unlock()
	now := time.Now().UnixNano()
	at, ok := c.uplink.pass(now, size, link.UpMbit, link.Queue)
	if !ok {
		return
	}
	c.out.Add(int64(size))
	if !routed {
		return
	}
	f := c.flows[to]
	if f == nil {
		f = new(flow)
		c.flows[to] = f
	}
	f.path, f.lastSent = path, now
	if site := path.Site; site != nil {
		left, ok := site.pass(site.out, now, size)
		if !ok {
			return
		}
		at = max(at, left)
	}
	at, ok = f.travel(at, size, link.Queue, c.rng)
	if ok {
		c.carry(f, newPacket(at, c.cfg.Addr, b))
	}
}

// carry hands a packet to the carrier, now or after bundleWait.
func (c *Conn) carry(f *flow, p packet) {
	room := c.cfg.CarrierMTU - HeaderBytes - bundleHeaderBytes
	if f.bytes+packetHeaderBytes+p.len > room {
		c.flush(f)
	}
	f.waiting, f.bytes = append(f.waiting, p), f.bytes+packetHeaderBytes+p.len
	switch {
	case f.path.Delay < 2*bundleWait || f.bytes+MTU > room:
		c.flush(f)
	case len(f.waiting) == 1:
		c.unsent = append(c.unsent, f)
		if len(c.unsent) == 1 {
			c.flusher.Reset(bundleWait)
		}
	}
}

func (c *Conn) flushAll() {
	c.sending.Lock()
	defer c.sending.Unlock()
	for _, f := range c.unsent {
		c.flush(f)
	}
	c.unsent = c.unsent[:0]
}

func (c *Conn) flush(f *flow) {
	if len(f.waiting) == 0 {
		return
	}
	c.scratch = appendBundle(c.scratch[:0], c.cfg.Addr, time.Now().UnixNano(), f.path.SameClock, f.waiting)
	_, _ = c.carrier.WriteToUDPAddrPort(c.scratch, f.path.Carrier) // a failure is one more loss
	for _, p := range f.waiting {
		p.free()
	}
	f.waiting, f.bytes = f.waiting[:0], 0
}

func (c *Conn) readCarrier() {
	buf, senders := make([]byte, 1<<16), make(order)
	for {
		n, _, err := c.carrier.ReadFromUDPAddrPort(buf)
		if err != nil {
			return
		}
		c.receiving.Lock()
		splitBundle(buf[:n], time.Now().UnixNano(), senders, func(p packet) {
			back, _ := c.cfg.Network.Path(p.from)
			if p.site = back.Site; len(c.coming.packets) >= maxInFlight || !c.admits(p) {
				p.free()
			} else if c.coming.add(p) {
				c.wakeReader()
			}
		})
		c.receiving.Unlock()
	}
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

func (c *Conn) wakeReader() {
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// ReadFrom waits for the next packet to come out of the downlink.
func (c *Conn) ReadFrom(b []byte) (int, net.Addr, error) {
	for {
		p, wait, err := c.next()
		if err != nil {
			return 0, nil, err
		}
		if wait == 0 {
			defer p.free()
			c.in.Add(int64(p.len + HeaderBytes))
			return copy(b, p.buf[:p.len]), net.UDPAddrFromAddrPort(p.from), nil
		}
		c.alarm.Reset(wait)
		select {
		case <-c.alarm.C:
		case <-c.wake:
		case <-c.closed:
			return 0, nil, net.ErrClosed
		}
	}
}

// next returns a packet that is due, or else how long to wait for one.
func (c *Conn) next() (packet, time.Duration, error) {
	c.receiving.Lock()
	defer c.receiving.Unlock()
	now, until := time.Now().UnixNano(), int64(math.MaxInt64)
	if !c.deadline.IsZero() {
		until = c.deadline.UnixNano()
		if until <= now {
			return packet{}, 0, os.ErrDeadlineExceeded
		}
	}
	for link := c.cfg.Network.Link(); len(c.coming.packets) > 0; {
		p, ok := c.coming.packets[0], false
		if p.at > now {
			until = min(until, p.at)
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
	if len(c.queued) > 0 {
		p := c.queued[0]
		if p.at <= now {
			c.queued = c.queued[1:]
			return p, 0, nil
		}
		// Nothing that is still coming can leave before it, but a site must take its packets on time.
		if len(c.coming.packets) == 0 || c.coming.packets[0].site == nil || p.at < until {
			until = p.at
		}
	}
	return packet{}, time.Duration(until - now), nil
}

// Close frees the carrier and ends any read.
func (c *Conn) Close() error {
	err := net.ErrClosed
	c.closing.Do(func() {
		close(c.closed)
		c.flusher.Stop()
		c.flushAll()
		err = c.carrier.Close()
		c.reading.Wait()
	})
	return err
}

// LocalAddr is the emulated address.
func (c *Conn) LocalAddr() net.Addr { return net.UDPAddrFromAddrPort(c.cfg.Addr) }

// SetReadDeadline also applies to a read that is waiting.
func (c *Conn) SetReadDeadline(t time.Time) error {
	c.receiving.Lock()
	defer c.receiving.Unlock()
	c.deadline = t
	c.wakeReader()
	return nil
}

// SetDeadline is SetReadDeadline, since writes never block.
func (c *Conn) SetDeadline(t time.Time) error { return c.SetReadDeadline(t) }

// SetWriteDeadline does nothing, since writes never block.
func (c *Conn) SetWriteDeadline(time.Time) error { return nil }

// SyscallConn lets QUIC set "don't fragment". Where it cannot, it does not
// probe for the path's MTU, and keeps to smaller packets than a real node's.
func (c *Conn) SyscallConn() (syscall.RawConn, error) { return c.carrier.SyscallConn() }

// SetReadBuffer does nothing: the downlink's queue is the buffer.
func (c *Conn) SetReadBuffer(int) error { return nil }

// SetWriteBuffer does nothing: the uplink's queue is the buffer.
func (c *Conn) SetWriteBuffer(int) error { return nil }
