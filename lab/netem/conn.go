package netem

import (
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"

	"github.com/tessel-network/tessel/internal/net/udp"
	"github.com/tessel-network/tessel/internal/util/alarm"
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
	cfg      Config
	carrier  udp.Socket
	raw      syscall.RawConn
	closed   atomic.Bool
	flushing sync.WaitGroup
	in, out  atomic.Int64

	sending sync.Mutex
	rng     *rand.Rand
	uplink  pipe
	flows   map[netip.AddrPort]*flow // one for each routed address
	unsent  []*flow
	flusher *alarm.Alarm
	scratch []byte

	receiving    sync.Mutex
	coming       inFlight
	downlink     pipe
	queued       []packet // in the downlink, in order
	deadline     time.Time
	arrivals     *alarm.Alarm
	senders      order
	batch        []ipv4.Message
	polledAt     int64
	watching     bool          // the carrier wakes the reader
	shortestPath time.Duration // of all that packets have come by

	// These are the reader's own.
	due      []packet
	lastFrom *net.UDPAddr
}

// Listen opens the carrier socket.
func Listen(cfg Config) (*Conn, error) {
	carrier, err := udp.Listen(net.UDPAddrFromAddrPort(cfg.Carrier))
	if err != nil {
		return nil, err
	}
	_ = carrier.SetReadBuffer(carrierBufferBytes) // the system may grant less
	_ = carrier.SetWriteBuffer(carrierBufferBytes)
	c := &Conn{
		cfg: cfg, carrier: carrier, rng: rand.New(rand.NewPCG(cfg.Seed, 0)), flows: make(map[netip.AddrPort]*flow),
		senders: make(order), batch: newBatch(), shortestPath: time.Second,
	}
	c.raw, _ = carrier.SyscallConn() // neither fails on an open socket
	_ = c.raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1) })
	if err == nil {
		c.arrivals, err = alarm.New()
	}
	if err != nil {
		return nil, errors.Join(err, carrier.Close())
	}
	if c.flusher, err = alarm.New(); err != nil {
		return nil, errors.Join(err, c.arrivals.Close(), carrier.Close())
	}
	c.flushing.Go(c.runFlusher)
	return c, nil
}

// Bytes counts what has been delivered and sent, at the IP layer.
func (c *Conn) Bytes() (in, out int64) { return c.in.Load(), c.out.Load() }

// Close frees the carrier and ends any read.
func (c *Conn) Close() error {
	if c.closed.Swap(true) {
		return net.ErrClosed
	}
	err := errors.Join(c.arrivals.Close(), c.flusher.Close())
	c.flushing.Wait()
	return errors.Join(err, c.carrier.Close())
}

// LocalAddr is the emulated address.
func (c *Conn) LocalAddr() net.Addr { return net.UDPAddrFromAddrPort(c.cfg.Addr) }

// SetReadDeadline also applies to a read that is waiting.
func (c *Conn) SetReadDeadline(t time.Time) error {
	c.receiving.Lock()
	defer c.receiving.Unlock()
	c.deadline = t
	c.arrivals.Set(0)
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
