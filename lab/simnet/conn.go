package simnet

import (
	"math/bits"
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/net/datagram"
	"github.com/tessel-network/tessel/wire"
)

type connState uint8

const (
	opening connState = iota
	open
	closed
)

// maxTrain is the most packets in a train: one for each bit of a mask.
const maxTrain = 64

// conn is one end of a connection.
type conn struct {
	peer machine.Peer // first, for connOf

	host    *Host
	farHost *Host
	far     *conn
	process *process
	delay   time.Duration // one way
	state   connState
	known   bool           // the machine has been told of it
	unsent  bool           // listed in host.unsent
	waiting uint8          // a bit for each stream that has something to send
	link    *datagram.Link // nil until it is needed
	tcp     bool           // as in peer, which is on other cache lines
	probes  uint8
	feigns  bool  // see process.FeignQueue
	lossRun int32 // packets that the current burst of loss will still take

	heard       time.Duration
	ackDue      time.Duration // until then, one packet waits to be acknowledged
	lastArrival time.Duration // when this end's latest train arrives; no later one may overtake it
	pathFree    time.Duration // when the path is idle again, if a Rule caps its rate

	flight       []flight
	fewFlights   [2]flight // at first the array behind flight
	resend       []span
	inFlight     int
	lastSent     int64 // packet number
	largestAcked int64
	sentAt       time.Duration
	lossAt       time.Duration
	alarmAt      time.Duration
	paceAt       time.Duration
	rtt          rttEstimate
	pacer        pacer
	reno         reno

	out [wire.Streams]outStream
	in  [wire.Streams]inStream

	tunnelled int64 // bytes of the live stream that the link has counted

	since   time.Duration
	dialled func(*machine.Peer, error)
}

// flight is a train, as its sender remembers it.
type flight struct {
	span
	first int64  // packet number
	open  uint64 // packets neither acknowledged nor given up
	at    time.Duration
}

// weigh is the size on the wire of some of a span's packets.
func (s span) weigh(mask uint64) int {
	n := s.packets()
	size := bits.OnesCount64(mask) * packetBytes
	if mask>>(n-1) != 0 {
		size -= n*packetPayload - int(s.size)
	}
	return size
}

func lowBits(n int) uint64 { return 1<<n - 1 }

func (p *process) newConn(far *Host, peer machine.Peer) *conn {
	h := p.host
	c := &conn{
		host: h, farHost: far, process: p, peer: peer, tcp: peer.TCP, delay: h.net.delay[h.region][far.region],
		since: h.now, ackDue: h.now, lastArrival: h.now, pathFree: h.now, sentAt: h.now,
		lossAt: never, alarmAt: never, paceAt: never,
		pacer: pacer{burstPackets * packetBytes, h.now},
		reno:  reno{window: initialWindow, threshold: maxWindow},
	}
	c.flight = c.fewFlights[:0]
	if peer.TCP {
		c.reno.window = tcpInitialWindow
	}
	return c
}

// pump sends what the window and the pacer allow.
func (c *conn) pump() {
	if c.state != open {
		return
	}
	h := c.host
	if c.tcp && c.inFlight == 0 && h.now-c.sentAt > c.rtt.smoothed+200*time.Millisecond {
		c.reno.window = min(c.reno.window, tcpInitialWindow) // TCP starts afresh after a pause
	}
	for next, ok := c.pending(); ok && c.inFlight < c.reno.window; next, ok = c.pending() {
		packets := c.pace(next, min(maxTrain, (c.reno.window-c.inFlight+packetBytes-1)/packetBytes))
		if packets == 0 {
			break
		}
		c.launch(c.take(next, packets))
	}
	for streams := c.waiting; streams != 0; streams &= streams - 1 {
		// A writer holds the next message even while it waits for the window.
		l := &c.out[bits.TrailingZeros8(streams)]
		l.begin(l.sent+1, &h.Traffic)
	}
	c.arm()
}

// relist notes whether a stream has anything to send.
func (c *conn) relist(stream wire.Stream) {
	c.waiting &^= 1 << stream
	if c.out[stream].queued > 0 {
		c.waiting |= 1 << stream
	}
}

// pending is the run of bytes that goes next. Streams have strict priority.
func (c *conn) pending() (span, bool) {
	if len(c.resend) > 0 {
		return c.resend[0], true
	}
	if c.waiting == 0 {
		return span{}, false
	}
	stream := wire.Stream(bits.TrailingZeros8(c.waiting))
	return span{c.out[stream].sent, int32(c.out[stream].queued), stream}, true
}

// pace returns how many packets of next may leave now. When the pacer would let
// them out one by one, it waits and sends a few together at the time of the
// last, but never holds the end of a message back for the next one's sake.
func (c *conn) pace(next span, room int) int {
	h := c.host
	rate, burst := c.pacer.refill(h.now, &c.reno, c.rtt.smoothed)
	want := min(next.packets(), room)
	allowed := int(c.pacer.budget / packetBytes)
	if allowed >= want {
		return want
	}
	least := min(want, max(2, c.reno.window/packetBytes/4), int(burst/packetBytes))
	if l := &c.out[next.stream]; len(c.resend) == 0 {
		l.begin(l.sent+1, &h.Traffic)
		least = min(least, span{size: int32(l.begun - l.sent)}.packets())
	}
	if allowed >= least {
		return allowed
	}
	wait := time.Duration((float64(least*packetBytes)-c.pacer.budget)/rate) + time.Microsecond
	if at := h.now + wait; at < c.paceAt {
		c.paceAt = at
		h.schedule(at, (*paceEvent)(c))
	}
	return 0
}

type paceEvent conn

func (e *paceEvent) fire(h *Host) {
	if c := (*conn)(e); c.paceAt <= h.now {
		c.paceAt = never
		c.pump()
	}
}

// take removes the first packets of what pending returned.
func (c *conn) take(next span, packets int) span {
	taken := next.slice(0, packets)
	switch {
	case len(c.resend) == 0:
		l := &c.out[next.stream]
		l.begin(taken.end(), &c.host.Traffic)
		l.sent, l.queued = taken.end(), l.queued-int(taken.size)
		c.relist(next.stream)
	case taken == next:
		c.resend = c.resend[1:]
	default:
		c.resend[0] = next.slice(packets, maxTrain)
	}
	return taken
}

func (c *conn) launch(s span) {
	h := c.host
	all := lowBits(s.packets())
	size := s.weigh(all)
	t := c.newTrain(data)
	t.span, t.first, t.mask = s, c.lastSent+1, all
	if l := &c.out[s.stream]; l.last != nil && s.end() == l.begun {
		t.parcel, t.message = l.last, l.lastMessage
	}
	if h.now < c.ackDue {
		t.savedAck, c.ackDue = true, h.now
	}
	c.flight = append(c.flight, flight{s, t.first, all, h.now})
	c.lastSent += int64(s.packets())
	c.inFlight += size
	c.pacer.budget = max(0, c.pacer.budget-float64(size))
	c.sentAt = h.now
	c.transmit(t, size)
}

// acknowledged handles the news of which packets of a train arrived.
func (c *conn) acknowledged(t *train) {
	i := slices.IndexFunc(c.flight, func(f flight) bool { return f.first == t.first })
	if i < 0 || c.flight[i].open&t.mask == 0 {
		return
	}
	f := &c.flight[i]
	mask := f.open & t.mask
	packets, rtt := bits.OnesCount64(mask), c.host.now-f.at
	c.largestAcked, c.probes = f.first+int64(bits.Len64(mask))-1, 0
	// The receiver acknowledged every other packet while the train came in.
	acks := (packets + 1) / 2
	for n := min(acks, 8) - 1; n >= 0; n-- {
		c.rtt.sample(rtt - t.spread*time.Duration(n)/time.Duration(acks))
	}
	if c.reno.slowStart() {
		c.reno.watchDelay(rtt-t.spread, c.rtt.least, acks, c.largestAcked, c.lastSent)
	}
	before := c.inFlight
	f.open &^= mask
	c.inFlight -= f.weigh(mask)
	c.findLosses()
	if c.largestAcked > c.reno.recoverAfter && c.reno.limits(before) {
		_, refilled := c.pending()
		c.reno.grow(packets, before, refilled)
	}
	c.pump()
}

// findLosses gives up the packets that later ones have overtaken by three
// packets, or by an eighth of a round trip.
func (c *conn) findLosses() {
	c.lossAt = never
	wait := max(c.rtt.smoothed, c.rtt.latest) * 9 / 8
	for i := 0; i < len(c.flight) && c.flight[i].first < c.largestAcked; i++ {
		for f := &c.flight[i]; f.open != 0; {
			packet := f.first + int64(bits.TrailingZeros64(f.open))
			if packet > c.largestAcked {
				break
			}
			if packet > c.largestAcked-3 && c.host.now < f.at+wait {
				c.lossAt = min(c.lossAt, f.at+wait)
				break
			}
			c.queueResend(c.giveUp(f))
			c.reno.lost(packet, c.lastSent)
		}
	}
	c.dropFinished()
}

func (c *conn) dropFinished() {
	done := 0
	for done < len(c.flight) && c.flight[done].open == 0 {
		done++
	}
	c.flight = c.flight[:copy(c.flight, c.flight[done:])]
}

// giveUp stops waiting for a train's first open packet, and returns its bytes.
func (c *conn) giveUp(f *flight) span {
	index := bits.TrailingZeros64(f.open)
	f.open &^= 1 << index
	c.inFlight -= f.weigh(1 << index)
	return f.slice(index, 1)
}

func (c *conn) queueResend(s span) {
	if n := len(c.resend) - 1; n >= 0 && c.resend[n].stream == s.stream && c.resend[n].end() == s.offset && c.resend[n].packets() < maxTrain {
		c.resend[n].size += s.size
	} else if s.size > 0 {
		c.resend = append(c.resend, s)
	}
}

// deadline is when the sender next acts if it hears nothing.
func (c *conn) deadline() time.Duration {
	if c.lossAt != never || len(c.flight) == 0 {
		return c.lossAt
	}
	return c.sentAt + c.rtt.probeTimeout()<<c.probes
}

// arm keeps an alarm at or before the deadline, which mostly moves later.
func (c *conn) arm() {
	if at := max(c.deadline(), c.host.now); at < c.alarmAt {
		c.alarmAt = at
		c.host.schedule(at, (*alarmEvent)(c))
	}
}

type alarmEvent conn

func (e *alarmEvent) fire(h *Host) {
	c := (*conn)(e)
	if c.alarmAt > h.now || c.state != open {
		return
	}
	c.alarmAt = never
	switch {
	case c.deadline() > h.now:
		c.arm()
		return
	case c.lossAt != never:
		c.findLosses()
	default:
		// Two probes repeat the oldest packets, whatever the window.
		c.probes = min(c.probes+1, 10)
		for range 2 {
			c.launch(c.giveUp(&c.flight[0]))
			c.dropFinished()
		}
	}
	c.pump()
}
