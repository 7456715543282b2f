package datagram

import (
	"time"

	"github.com/tessel-network/tessel/internal/net/congestion"
)

// route is which way a link's datagrams go: directly, or through the tunnel.
type route struct {
	udp      bool // whether there is a direct way to try
	datagram int  // the size that it is known to carry, or zero
	// suspect says that the direct way has long been silent, and the tunnel has been polled.
	// If that is silent too, the fault is the peer's or an access link's, and no route helps.
	suspect bool
	// lostSmall says that the path has carried reports and no pieces, so that a probe must be as long as those.
	lostSmall bool

	probe      uint64 // the latest poll that has tried it
	probeBytes int
	probes     int // since it last worked
	probeAt    time.Duration

	skipped uint64 // a number that was never sent, until a report has passed it
	skipAt  uint64 // the next is skipped once numbers have got this far
}

func newRoute(now time.Duration, udp bool) route { return route{udp: udp, probeAt: now} }

func (r *route) direct() bool { return r.datagram != 0 }

// size is that to which messages are cut. Those cut for the tunnel may yet be sent
// directly, so they fit any path.
func (r *route) size() int { return max(r.datagram, smallDatagram) }

// probe tries the direct way, ever more rarely. It sets no timer, so an idle link is silent.
//
// If a large probe fails, or the uplink is crowded, the next are not padded, since QUIC has shown that the path carries
// small datagrams. Those cost next to nothing, and get through a full queue, where a tunnel would only add
// its stream's repeats. Large ones are then tried again when there is a use for them.
func (l *Link) probe(now time.Duration) {
	r := &l.route
	if !r.udp || now < r.probeAt || r.datagram == largeDatagram || (r.direct() && !l.out.hasLarge()) {
		return
	}
	r.probeBytes = smallDatagram
	if r.direct() || (r.probes == 0 && l.node.crowding.queue == 0) {
		r.probeBytes = largeDatagram
	}
	poll := Run{Class: Signal, Poll: true}
	if r.probeBytes == largeDatagram || r.lostSmall {
		poll.Padding = r.probeBytes - signalOverhead
	}
	r.probeAt = now + 2*l.peer.RTT + min(firstProbeGap<<min(r.probes, 16), maxProbeGap)
	r.probes++
	r.probe, _ = l.transmit(now, poll)
}

// hasLarge reports that the next message would take fewer datagrams if they were large.
func (s *sender) hasLarge() bool {
	if s.history != nil && s.history.bytes > fragmentBytes {
		return true
	}
	return s.tip.len() > 0 && (*s.tip.front()).Count > cut(int((*s.tip.front()).Bytes), largeDatagram).Count
}

// confirm hears a report that came directly, and so proves the way back as well.
func (r *route) confirm(now time.Duration, a *acks) {
	r.suspect = false
	if r.probe != 0 && a.arrived(r.probe, 1) != 0 {
		r.datagram, r.probe, r.probes, r.probeAt = r.probeBytes, 0, 0, now
	}
}

// fallBack gives up the direct way, and with it all that is under way.
func (l *Link) fallBack(now time.Duration) {
	l.node.counted.Fallbacks++
	lostSmall := l.out.lostInARow >= deadRun && l.route.datagram == smallDatagram
	l.route = newRoute(now, true)
	l.route.lostSmall = lostSmall
	l.out.lostInARow, l.out.path = 0, congestion.Path{}
	for l.out.flights.len() > 0 {
		l.land(l.out.flights.pop(), 0)
	}
}

// skip leaves out a number from time to time, as QUIC does. Without that a peer could
// report all that is sent as received, and have the node send faster than any path carries.
func (l *Link) skip() {
	r, s := &l.route, &l.out
	if r.skipped != 0 || s.seq < r.skipAt {
		return
	}
	if r.skipAt != 0 {
		s.seq++
		r.skipped = s.seq
	}
	r.skipAt = s.seq + 1 + l.node.rand.Uint64N(2*skipEvery)
}

// claimsSkipped reports whether a report names a datagram that never was.
func (r *route) claimsSkipped(a *acks) bool {
	if r.skipped == 0 || a.largest < r.skipped {
		return false
	}
	seq := r.skipped
	r.skipped = 0
	return a.arrived(seq, 1) != 0
}
