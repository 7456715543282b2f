package datagram

import (
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// Carrier is a link's connection. None of its methods may call the transport.
type Carrier interface {
	// Transmit sends a run, which it must not keep. It reports false if the host had
	// no room and none of it has left, which a tunnelled run never does.
	Transmit(r *Run) bool
	// Stream sends a message in its stream, as if there were no datagrams.
	Stream(m wire.Message)
	// TunnelBacklog counts the bytes that wait in the tunnel's stream.
	TunnelBacklog() int
}

// Delivery is a whole message of the transport's: for Control a bundle.
type Delivery struct {
	Class Class
	Body  *Body    // in the simulator
	Parts [][]byte // in a node: the encoding, in a row
	// Lost, unless zero, is the ID of an answer that was given up, and is all that is delivered of it.
	Lost   uint64
	charge int
}

// Link is both directions of one connection.
type Link struct {
	node    *Node
	carrier Carrier
	peer    *machine.Peer
	id      uint32
	since   time.Duration
	places  [slots]int32
	touched bool
	closed  bool

	route route
	in    receiver
	out   sender
}

// NewLink starts a link, which keeps peer.Stalled and peer.Direct up to date. Unless udp is set, it
// only ever uses its tunnel.
func (n *Node) NewLink(now time.Duration, c Carrier, peer *machine.Peer, udp bool) *Link {
	n.links++
	n.hasUDP = n.hasUDP || udp
	l := &Link{
		node: n, carrier: c, peer: peer, id: n.links, since: now,
		route: newRoute(now, udp), in: newReceiver(now), out: newSender(now),
	}
	n.bystanders.links = append(n.bystanders.links, l)
	return l
}

// Close forgets the link. Its other methods must not be called afterwards.
func (l *Link) Close() {
	n := l.node
	l.closed = true
	n.down.allot(l, 0)
	n.backlog -= l.out.tipBytes
	n.bystanders.remove(l)
	n.tip.remove(l)
	n.history.remove(l)
	n.seniors.remove(l)
	n.timers.remove(l)
	l.in, l.out = receiver{}, sender{}
}

// Direct reports whether datagrams are known to get through.
func (l *Link) Direct() bool { return l.route.direct() }

// Buffered counts the bytes that are held for this peer alone: what has come and
// has not been handled, and history that has not been delivered.
func (l *Link) Buffered() int {
	bytes := l.in.buffered
	if h := l.in.history; h != nil {
		bytes += h.partsBytes + h.unread
	}
	return bytes + l.Answers()
}

// Answers counts the bytes of history that are held until they have been delivered.
func (l *Link) Answers() int {
	if h := l.out.history; h != nil {
		return h.pinned
	}
	return 0
}

// IsControl reports whether messages of a kind are for SendControl. They are the
// relay's, which need no order.
func IsControl(k wire.Kind) bool { return k >= 16 && k <= 31 && k.Stream() == wire.Control }

// Allot gives the peer a standing share of the downlink.
func (l *Link) Allot(share float64) { l.node.down.allot(l, share) }

// touch has the link served at the next Flush.
func (l *Link) touch() {
	if !l.touched {
		l.touched = true
		l.node.touched = append(l.node.touched, l)
	}
}

// serve sends whatever is due and is not paced.
func (l *Link) serve(now time.Duration) {
	if l.closed {
		return
	}
	l.expire(now)
	l.probe(now)
	l.sendControl(now)
	if now >= l.out.pollAt {
		l.poll(now)
	}
	l.reportIfDue(now)
	l.refreshBase(now)
	l.schedule(now)
	l.peer.Direct = l.Direct()
}

// schedule puts the link in the node's queues.
func (l *Link) schedule(now time.Duration) {
	n := l.node
	tip, tipAt := l.next(now, Tip)
	n.tip.offer(l, tip)
	history, historyAt := l.next(now, History)
	if l.out.plain.bytes > 0 {
		n.history.set(l, rank{priority: l.out.plain.turn})
		history = nil
	} else {
		n.history.offer(l, history)
	}
	if !l.peer.Senior {
		history = nil
	}
	n.seniors.offer(l, history)
	if at := min(tipAt, historyAt, l.in.dueAt(), l.out.bundleAt, l.out.pollAt, l.out.refreshAt, l.out.expireBy()); at != never {
		n.timers.set(l, rankAt(at))
	} else {
		n.timers.remove(l)
	}
}

// transmit numbers a run, sends it, and charges the uplink for it.
func (l *Link) transmit(now time.Duration, r Run) (seq uint64, sent bool) {
	n := l.node
	r.Seq, r.Sent = l.out.seq+1, stampOf(now)
	n.run = r
	sent = l.carrier.Transmit(&n.run)
	n.run = Run{}
	// Only pieces wait for room in the socket. The rest count as lost.
	if !sent && r.inPieces() {
		return 0, false
	}
	l.out.seq += uint64(r.Datagrams())
	n.up.spend(now, r.wireBytes(), r.inPieces())
	n.cap.spend(now, r.wireBytes(), r.inPieces())
	return r.Seq, true
}
