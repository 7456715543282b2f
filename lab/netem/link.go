// Package netem emulates a wide-area network, packet by packet, inside the
// processes that use it. It needs no root and no proxy.
//
// A Conn stands in for a node's UDP socket. Each packet that is written waits
// in the node's uplink, is delayed or lost on its path, and waits again in the
// receiver's downlink, so the transport's congestion control feels all three.
//
// The sender works out when a packet would reach the far downlink, stamps it
// with that time and hands it to the carrier, a real UDP socket, almost at
// once. The receiver holds it until then. A packet so costs one timer, and a
// process that is scheduled a little late adds no delay. Because the stamps and
// not the carrier decide the timing, packets for one receiver can share a
// carrier datagram, which saves most system calls.
//
// Nodes see only emulated addresses. A packet for an address that has no route
// goes nowhere, whatever a peer has talked the node into dialling.
package netem

import (
	"math/rand/v2"
	"net/netip"
	"time"
)

const (
	// MTU is the largest emulated IP packet. A larger one is dropped.
	MTU = 1500
	// HeaderBytes is what IPv4 and UDP add to each packet.
	HeaderBytes = 28

	// natMemory is how long a NAT lets replies in; home routers allow 30 to 180 s.
	natMemory = 60 * time.Second
	// minQueueBytes lets even the thinnest link hold a first flight of packets.
	minQueueBytes = 16 * MTU
)

// Link is a node's own connection to the network.
type Link struct {
	UpMbit, DownMbit float64       // zero is unlimited
	Queue            time.Duration // the longest wait, each way; later packets are dropped
	NAT              bool          // admits only addresses that it has lately sent to
}

// Path is the way from one node to another.
type Path struct {
	Carrier netip.AddrPort // the receiver's real socket
	// SameClock says that both ends read one clock, so that the carrier's own
	// delay can be left out. Otherwise it adds to Delay.
	SameClock bool

	Delay  time.Duration // one way
	Jitter time.Duration // a uniform extra delay, which keeps packets in order
	Mbit   float64       // a bottleneck of this path alone; zero is none
	Site   *Site         // this node's, if the other is outside it

	Loss        float64 // share of packets lost singly
	BurstLoss   float64 // share of packets lost in bursts
	BurstLength float64 // mean number of packets in a burst

	Reorder      float64 // share of packets that are held back
	ReorderDelay time.Duration
}

// Network is one node's view of the network. It may change at any time.
type Network interface {
	Link() Link
	// Path reports false if packets for the address go nowhere.
	Path(to netip.AddrPort) (Path, bool)
}

// pipe is a drop-tail queue in front of a wire of some rate. Times here are
// Unix nanoseconds.
type pipe struct{ freeAt int64 }

// pass returns when a packet that comes at the given time has left the wire,
// or false if the queue is full.
func (p *pipe) pass(at int64, bytes int, mbit float64, depth time.Duration) (int64, bool) {
	if mbit <= 0 {
		return at, true
	}
	nsPerByte := 8000 / mbit
	if p.freeAt-at > max(int64(depth), int64(minQueueBytes*nsPerByte)) {
		return 0, false
	}
	p.freeAt = max(p.freeAt, at) + int64(float64(bytes)*nsPerByte)
	return p.freeAt, true
}

// flow is what the sender remembers of one path.
type flow struct {
	bottleneck  pipe
	lastArrival int64
	lastSent    int64
	inBurst     bool

	path    Path
	waiting []packet // for the carrier
	bytes   int      // that they will take there
	flushAt int64    // zero unless the flow is among the unsent
}

// travel returns when a packet that has left the uplink reaches the far
// downlink, or false if it is lost.
func (f *flow) travel(at int64, bytes int, depth time.Duration, rng *rand.Rand) (int64, bool) {
	p := &f.path
	at, ok := f.bottleneck.pass(at, bytes, p.Mbit, depth)
	if !ok || f.burst(rng) || rng.Float64() < p.Loss {
		return 0, false
	}
	at += int64(p.Delay)
	if p.Jitter > 0 {
		at += rng.Int64N(int64(p.Jitter))
	}
	at = max(at, f.lastArrival+1)
	f.lastArrival = at
	if p.Reorder > 0 && rng.Float64() < p.Reorder {
		at += int64(p.ReorderDelay)
	}
	return at, true
}

// burst steps Gilbert's two-state model and reports whether this packet falls
// in a burst of losses.
func (f *flow) burst(rng *rand.Rand) bool {
	share := f.path.BurstLoss
	if share <= 0 {
		return false
	}
	leave := 1 / max(f.path.BurstLength, 1)
	if f.inBurst {
		f.inBurst = rng.Float64() >= leave
	} else {
		f.inBurst = rng.Float64() < leave*share/(1-share)
	}
	return f.inBurst
}
