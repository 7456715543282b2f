package p2p

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pool "github.com/libp2p/go-buffer-pool"
	"github.com/multiformats/go-multistream"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/net/datagram"
	"github.com/tessel-network/tessel/wire"
)

var streamProtocols = [wire.Streams]string{
	wire.Control: "/tessel/control/2",
	wire.Live:    "/tessel/live/2",
	wire.Bulk:    "/tessel/bulk/2",
}

// batchBytes is how much a writer takes before it stops adding messages. Small
// ones then share packets, and a chunk stays recallable until its own turn.
const batchBytes = 4 << 10

// handedBytes is how much of an answer is given to quic-go at a time.
const handedBytes = 16 << 10

// watchedBytes in a stream are worth a turn to say that they have left.
const watchedBytes = 32 << 10

// sendQueue is what waits for one outgoing stream.
type sendQueue struct {
	conn    *conn
	id      wire.Stream
	woken   chan struct{}
	reading atomic.Bool // whether the peer has opened its side
	arrived atomic.Int64

	expiring bool      // a timer is set; it belongs to the turn
	handed   int       // bytes of the batch that are no longer charged; it belongs to the writer
	due      time.Time // of the last piece; it belongs to the writer

	mu       sync.Mutex
	waiting  []outgoing
	bytes    int // waiting or being written
	finished bool
	watched  bool // the connection's link is to be told when it has drained
}

type outgoing struct {
	message wire.Message
	size    int
	since   time.Duration
	// shared marks a chunk. It is not charged for: all peers share one copy, and it expires.
	shared bool
}

// Send implements machine.Env.
func (n *Network) Send(p *machine.Peer, m wire.Message) {
	c := n.open(p)
	if c == nil {
		return
	}
	// Defence: a compressed answer that waits does not keep its parts.
	if answer, ok := m.(*wire.Payloads); ok {
		m = answer.Shed()
	}
	c.updateStanding()
	n.circuits.sending(c, m)
	size := wire.Size(m)
	if m.Kind().Stream() == wire.Bulk {
		p.BulkSent += int64(size)
	} else {
		c.replied += size + replyPacketBytes
	}
	if !c.carrier.send(m, size) {
		c.stream(m, size)
	}
}

// SendExcerpt implements machine.Env.
func (n *Network) SendExcerpt(p *machine.Peer, e wire.Excerpt) {
	c := n.open(p)
	if c == nil {
		return
	}
	if e.Offset == 0 {
		n.traffic.sent[e.Answer.Kind()].add(e.Size)
	}
	p.BulkSent += int64(len(e.Bytes))
	if m := (excerpt{e}); !c.carrier.send(m, len(e.Bytes)) {
		c.stream(m, len(e.Bytes))
	}
}

// excerpt waits in the queues like a message. Its bytes are encoded already.
type excerpt struct{ wire.Excerpt }

func (e excerpt) Kind() wire.Kind  { return e.Answer.Kind() }
func (excerpt) Fields(*wire.Codec) {}

// stream queues a message for the stream of its kind, bypassing the datagrams.
func (c *conn) stream(m wire.Message, size int) { c.streams[m.Kind().Stream()].add(m, size) }

func (l *sendQueue) add(m wire.Message, size int) {
	c, n := l.conn, l.conn.network
	l.mu.Lock()
	defer l.mu.Unlock()
	// Defence: replies do not pile up for a peer that never reads.
	if l.bytes+size+queueEntryBytes*len(l.waiting) > maxQueuedBytes[l.id] {
		c.cancel(errSlow)
		c.abandon()
		return
	}
	if len(l.waiting) == 0 {
		n.written = append(n.written, l)
	}
	// Defence: tunnels that wait are charged.
	o := outgoing{m, size, transportTime(), l.id == wire.Live && m.Kind() != wire.KindTunnel}
	l.waiting = append(l.waiting, o)
	l.count(1, o)
}

// count adds a message to the stream's bytes, or with a sign of -1 takes it off.
func (l *sendQueue) count(sign int, o outgoing) {
	l.bytes += sign * o.size
	if l.id == wire.Bulk {
		l.conn.account.chargeAnswer(sign * (o.size + queueEntryBytes))
	} else if !o.shared {
		l.conn.account.charge(sign * (o.size + queueEntryBytes))
	}
}

// expireLater gives up the chunks that a slow reader leaves waiting, as its link would.
// Each keeps its whole segment in memory.
func (l *sendQueue) expireLater() {
	if l.expiring {
		return
	}
	l.expiring = true
	l.conn.network.After(datagram.MaxAge/2, func() {
		l.expiring = false
		oldest := transportTime() - datagram.MaxAge
		// Defence: chunks that wait in a stream expire.
		l.dropEntries(func(o outgoing) bool { return o.shared && o.since <= oldest })
		if !l.conn.closing && l.queued() > 0 {
			l.expireLater()
		}
	})
}

// Recall implements machine.Env.
func (n *Network) Recall(p *machine.Peer, id wire.Stream, match func(wire.Message) bool) {
	if c := n.open(p); c != nil {
		c.carrier.link.Recall(id, match)
		c.carrier.charge()
		c.streams[id].drop(func(m wire.Message) bool {
			_, begun := m.(excerpt) // a stream has no way to end a message early
			return !begun && m.Kind() != wire.KindTunnel && match(m)
		})
	}
}

// Queued implements machine.Env.
func (n *Network) Queued(p *machine.Peer, id wire.Stream) int {
	c := n.open(p)
	if c == nil {
		return 0
	}
	return c.streams[id].queued() + c.carrier.link.Queued(id)
}

// BulkHeld implements machine.Env.
func (n *Network) BulkHeld(p *machine.Peer) int {
	c := n.conns[p]
	if c == nil {
		return 0
	}
	return c.account.answerBytes()
}

func (l *sendQueue) queued() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.bytes
}

// watchQueued is queued for a link that has more to send.
func (l *sendQueue) watchQueued() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.watched = l.watched || l.bytes > watchedBytes
	return l.bytes
}

// drained reports, once, that a stream which was watched has emptied.
func (l *sendQueue) drained() (drained bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if drained = l.watched && l.bytes == 0; drained {
		l.watched = false
	}
	return drained
}

func (l *sendQueue) drop(match func(wire.Message) bool) {
	l.dropEntries(func(o outgoing) bool { return match(o.message) })
}

func (l *sendQueue) dropEntries(match func(outgoing) bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting = slices.DeleteFunc(l.waiting, func(o outgoing) bool {
		if !match(o) {
			return false
		}
		l.count(-1, o)
		return true
	})
}

// finish ends the stream. Only control messages are still worth sending.
func (l *sendQueue) finish() {
	l.drop(func(wire.Message) bool { return l.id != wire.Control })
	l.mu.Lock()
	l.finished = true
	l.mu.Unlock()
	l.wake()
}

func (l *sendQueue) wake() { signal(l.woken) }

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// write feeds the stream until the queue is finished or fails.
func (l *sendQueue) write() error {
	c := l.conn
	s, err := c.openStream(l.id, streamProtocols[l.id])
	if err != nil {
		return err
	}
	var batch []outgoing
	for {
		var finished bool
		batch, finished = l.next(batch)
		if len(batch) > 0 {
			if err := l.writeFrames(s, batch); err != nil {
				return err
			}
			continue
		} else if finished {
			return s.CloseWrite()
		}
		if l.drained() {
			c.network.Call(c.carrier.link.TunnelDrained)
		}
		select {
		case <-l.woken:
		case <-c.ctx.Done():
			return nil
		}
	}
}

// next releases the batch that has been written, and takes the following one.
func (l *sendQueue) next(written []outgoing) (batch []outgoing, finished bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, o := range written {
		released := min(l.handed, o.size)
		l.handed, l.bytes, o.size = l.handed-released, l.bytes-released, o.size-released
		l.count(-1, o)
	}
	clear(written)
	count := 0
	for size := 0; count < len(l.waiting) && size < batchBytes; count++ {
		size += l.waiting[count].size
	}
	batch = append(written[:0], l.waiting[:count]...)
	clear(l.waiting[:count])
	if count == len(l.waiting) {
		l.waiting = l.waiting[:0]
	} else {
		l.waiting = l.waiting[count:]
	}
	return batch, l.finished
}

func (l *sendQueue) writeFrames(s Stream, batch []outgoing) error {
	size := 0
	for _, o := range batch {
		size += binary.MaxVarintLen32 + o.size
	}
	// A slow reader may hold a large buffer for long, and the pool would round its size up.
	var frames []byte
	inParts := l.id == wire.Bulk && l.conn.quic != nil && size > handedBytes
	if size > writePiece || inParts {
		frames = make([]byte, 0, size)
	} else {
		frames = pool.Get(size)[:0]
		defer pool.Put(frames)
	}
	for i, o := range batch {
		batch[i].message = nil
		if e, ok := o.message.(excerpt); ok {
			if e.Offset == 0 {
				frames = binary.AppendUvarint(frames, uint64(e.Size))
			}
			frames = append(frames, e.Bytes...)
			continue
		}
		frames = wire.Append(binary.AppendUvarint(frames, uint64(o.size)), o.message)
		l.conn.network.traffic.sent[o.message.Kind()].add(o.size)
	}
	if inParts {
		var parts [][]byte
		for part := range slices.Chunk(frames, handedBytes) {
			parts = append(parts, bytes.Clone(part))
		}
		return l.handOver(s, parts, size-len(batch)*binary.MaxVarintLen32)
	}
	for piece := range slices.Chunk(frames, writePiece) {
		s.SetWriteDeadline(l.nextDeadline())
		if err := l.writeInTurn(s, piece); err != nil {
			return err
		}
	}
	return nil
}

// writeInTurn gives a stream some bytes. Those of answers first wait for the uplink, behind new blocks.
func (l *sendQueue) writeInTurn(s Stream, b []byte) error {
	c, most := l.conn, len(b)
	if l.id == wire.Bulk {
		most = handedBytes
	}
	for part := range slices.Chunk(b, most) {
		// Defence: answers on plain streams wait for the uplink.
		if l.id == wire.Bulk && !l.awaitTurn(s, len(part)) {
			return context.Cause(c.ctx)
		}
		if _, err := s.Write(part); err != nil {
			return err
		}
	}
	return nil
}

// awaitTurn reports false if the connection has ended. The wait is not held against the peer.
func (l *sendQueue) awaitTurn(s Stream, bytes int) bool {
	c, began, turn := l.conn, time.Now(), make(chan struct{})
	c.network.Call(func() { c.carrier.link.AwaitTurn(transportTime(), bytes, l.queued(), func() { close(turn) }) })
	select {
	case <-turn:
		return true
	default:
	}
	select {
	case <-turn:
		l.due = l.due.Add(time.Since(began))
		s.SetWriteDeadline(l.due)
		return true
	case <-c.ctx.Done():
		return false
	}
}

// nextDeadline gives a piece writeTimeout and, over TCP, what those before it left unused.
func (l *sendQueue) nextDeadline() time.Time {
	now, spare := time.Now(), time.Duration(0)
	if l.conn.quic == nil && l.due.After(now) {
		spare = min(l.due.Sub(now), maxCreditStall-writeTimeout)
	}
	l.due = now.Add(writeTimeout + spare)
	return l.due
}

// handOver frees each part of a batch of answers once quic-go has taken it. That keeps a copy
// until it is acknowledged, which quicMeter charges for, so only one part is ever held twice.
func (l *sendQueue) handOver(s Stream, parts [][]byte, charged int) error {
	for i := range parts {
		if i%(writePiece/handedBytes) == 0 {
			s.SetWriteDeadline(l.nextDeadline())
		}
		if err := l.writeInTurn(s, parts[i]); err != nil {
			return err
		}
		parts[i] = nil
		released := min(handedBytes, charged-l.handed)
		l.handed += released
		l.conn.account.chargeAnswer(-released)
	}
	return nil
}

// openStream proposes a protocol and does not wait for the answer, which would
// cost a round trip, as it does in the host's NewStream. A peer that declines resets the stream.
func (c *conn) openStream(priority wire.Stream, protocol string) (Stream, error) {
	ctx, cancel := context.WithTimeout(c.ctx, handshakeTimeout)
	defer cancel()
	s, err := c.hosted.NewStream(context.WithValue(ctx, priorityKey{}, priority))
	if err != nil {
		return nil, err
	}
	s.SetWriteDeadline(time.Now().Add(writeTimeout))
	_, err = s.Write(proposal(protocol))
	return s, err
}

// proposal is multistream-select's opening, and also its acceptance.
func proposal(protocol string) (b []byte) {
	for _, line := range []string{multistream.ProtocolID, protocol} {
		b = append(append(binary.AppendUvarint(b, uint64(len(line)+1)), line...), '\n')
	}
	return b
}
