package netem

import (
	"encoding/binary"
	"net/netip"
	"sync"
	"time"

	"github.com/tessel-network/tessel/internal/util/alarm"
)

// A carrier datagram is the emulated source (IPv4 address and port), the
// sender's clock in nanoseconds, negated if the receiver does not share it, and
// then packets: each behind its length and the microseconds until it arrives.
const (
	bundleHeaderBytes = 4 + 2 + 8
	packetHeaderBytes = 2 + 4

	// MaxCarrierMTU suits loopback.
	MaxCarrierMTU = 60000
	// A packet may wait for others to share its datagram, and then for the receiver to wake up.
	// Each takes at most one part in heldShare of its path's delay, and so adds nothing to that.
	heldShare     = 3
	maxBundleWait = 12 * time.Millisecond
	// orderSlack covers the rounding of a packet's time to microseconds.
	orderSlack = int64(time.Microsecond)
)

// bundleWait leaves room for the tick that the alarm is rounded to.
func (f *flow) bundleWait() time.Duration {
	return min(f.path.Delay/heldShare-alarm.Tick, maxBundleWait)
}

type packet struct {
	at   int64 // when it next moves
	from netip.AddrPort
	buf  *[MTU - HeaderBytes]byte
	len  int
	site *Site // that it has yet to enter
}

var buffers = sync.Pool{New: func() any { return new([MTU - HeaderBytes]byte) }}

func newPacket(at int64, from netip.AddrPort, payload []byte) packet {
	buf := buffers.Get().(*[MTU - HeaderBytes]byte)
	return packet{at: at, from: from, buf: buf, len: copy(buf[:], payload)}
}

func (p packet) free() { buffers.Put(p.buf) }

func appendBundle(b []byte, from netip.AddrPort, now int64, sameClock bool, packets []packet) []byte {
	be, ip := binary.BigEndian, from.Addr().As4()
	b = be.AppendUint16(append(b, ip[:]...), from.Port())
	if sameClock {
		b = be.AppendUint64(b, uint64(now))
	} else {
		b = be.AppendUint64(b, uint64(-now))
	}
	for _, p := range packets {
		b = be.AppendUint16(b, uint16(p.len))
		b = be.AppendUint32(b, uint32(max(p.at-now, 0)/1000))
		b = append(b, p.buf[:p.len]...)
	}
	return b
}

// order keeps a sender's packets in the order that it meant. Where it has another clock,
// each is delayed by the carrier too, and differences in that would reorder them.
type order map[netip.AddrPort]arrival

// arrival is when a packet was meant to arrive, by its sender's clock, and when it does.
type arrival struct{ meant, at int64 }

func (o order) keep(from netip.AddrPort, a arrival) int64 {
	if last := o[from]; a.meant+orderSlack >= last.meant {
		a.at = max(a.at, last.at)
		o[from] = a
	}
	return a.at
}

// splitBundle yields a datagram's packets, as far as it is well formed.
func splitBundle(b []byte, now int64, o order, yield func(packet)) {
	if len(b) < bundleHeaderBytes {
		return
	}
	be := binary.BigEndian
	from := netip.AddrPortFrom(netip.AddrFrom4([4]byte(b)), be.Uint16(b[4:]))
	sent := int64(be.Uint64(b[6:]))
	b = b[bundleHeaderBytes:]
	for len(b) >= packetHeaderBytes {
		n, wait := int(be.Uint16(b)), int64(be.Uint32(b[2:]))*1000
		b = b[packetHeaderBytes:]
		if n > len(b) {
			return
		}
		at := sent + wait
		if sent < 0 {
			at = o.keep(from, arrival{meant: -sent + wait, at: now + wait})
		}
		yield(newPacket(at, from, b[:n]))
		b = b[n:]
	}
}

// inFlight orders packets by arrival, and those that arrive together by the
// order in which they came. Most come nearly in order, so it is a sorted slice.
type inFlight struct{ packets []packet }

func (q *inFlight) add(p packet) {
	q.packets = append(q.packets, p)
	i := len(q.packets) - 1
	for ; i > 0 && q.packets[i-1].at > p.at; i-- {
		q.packets[i] = q.packets[i-1]
	}
	q.packets[i] = p
}
