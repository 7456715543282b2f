package p2p

import (
	"bufio"
	"bytes"
	"crypto/cipher"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/tessel-network/tessel/internal/governor"
	"github.com/tessel-network/tessel/wire"
)

const (
	// maxUnsent pieces last a gigabit for a few ticks. What has been cut into
	// pieces can no longer be recalled.
	maxUnsent = 384
	// maxBatch pieces are taken at once, by the stream or for datagrams.
	maxBatch = 48
	// After maxTries datagrams a piece goes by the stream, which cannot lose it.
	// So false reports get a peer at most three copies.
	maxTries = 2
	// repairRoundTrips is how long a piece is held if its first repair is lost too.
	repairRoundTrips = 4
	// maxPolls may await their reports.
	maxPolls = 16
	// restAfter is how long an idle detour keeps windows that have grown.
	restAfter = 2 * time.Second
)

// detourOut is the sending end of a detour. The lane's writer cuts pieces, and
// two pumps take them as the stream and the governor allow.
type detourOut struct {
	conn     *conn
	quic     *quic.Conn
	stream   Stream
	ticket   ticket
	cipher   cipher.AEAD
	deadline time.Time // the writer's

	room, forStream, forDatagrams chan struct{}

	pieceWindow
	next     uint64   // the first piece that has never been sent
	limit    uint64   // and the first that may not be
	again    []uint64 // lost pieces
	stubborn []uint64 // those that have used up their tries
	salts    byte     // of the pieces below the window
	lost     uint64   // bytes in datagrams
	polls    []time.Time
	polledAt time.Time
	rested   bool
	governor *governor.Governor
}

// runDetour proposes a detour, and if it is accepted, offers it to the lane's
// writer and runs it for as long as the connection lasts.
func (c *conn) runDetour(q *quic.Conn, offer *atomic.Pointer[detourOut]) {
	s, err := c.openStream(wire.Bulk, detourProtocol)
	if err != nil {
		return
	}
	accepted := proposal(detourProtocol)
	answer := make([]byte, len(accepted)+len(ticket{}))
	s.SetDeadline(time.Now().Add(idleTimeout))
	if _, err := io.ReadFull(s, answer); err != nil || !bytes.HasPrefix(answer, accepted) {
		s.Reset()
		return
	}
	s.SetDeadline(time.Time{})
	d := &detourOut{
		conn: c, quic: q, stream: s, ticket: ticket(answer[len(accepted):]),
		room: make(chan struct{}, 1), forStream: make(chan struct{}, 1), forDatagrams: make(chan struct{}, 1),
		pieceWindow: pieceWindow{budget: &c.network.quic.detourWindows}, limit: firstPieces, rested: true,
		governor: governor.New(time.Now(), pathOf(q)),
	}
	d.cipher = d.ticket.cipher()
	c.network.routines.Go(func() { c.cancel(d.pumpStream()) })
	c.network.routines.Go(d.pumpDatagrams)
	c.network.routines.Go(func() { c.cancel(d.watch(c.ctx, &c.network.quic.detourWindows)) })
	offer.Store(d)
	c.cancel(d.readReports())
	d.mu.Lock()
	defer d.mu.Unlock()
	d.release()
}

func (d *detourOut) SetWriteDeadline(t time.Time) error { d.deadline = t; return nil }

func (d *detourOut) CloseWrite() error { return nil } // the connection's end closes it

func (d *detourOut) Write(b []byte) (n int, err error) {
	for n = d.cut(b); n < len(b); n += d.cut(b[n:]) {
		select {
		case <-d.room:
		case <-time.After(time.Until(d.deadline)):
			return n, os.ErrDeadlineExceeded
		case <-d.conn.ctx.Done():
			return n, d.conn.ctx.Err()
		}
	}
	return n, nil
}

// cut makes as many pieces of b as there is room for.
func (d *detourOut) cut(b []byte) (n int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.pieces) == d.size() && d.recalled == 0 && d.size()*maxContentBytes < repairRoundTrips*d.governor.Window() {
		d.grow()
	}
	for n < len(b) && len(d.pieces) < d.size() && d.end()-d.next < maxUnsent {
		p := d.at(d.end() - 1)
		if d.end() == d.next || len(p.content) == maxContentBytes {
			p = newPiece()
			p.content = append(p.content, byte(rand.Uint32()))
			d.pieces = append(d.pieces, p)
		}
		size := min(len(b)-n, maxContentBytes-len(p.content))
		p.content, n = append(p.content, b[n:n+size]...), n+size
	}
	d.wakePumps()
	return n
}

func (d *detourOut) wakePumps() {
	signal(d.forStream)
	signal(d.forDatagrams)
}

// take returns the most urgent piece that waits, if there is one.
func (d *detourOut) take(repairs ...*[]uint64) (number uint64, p *piece) {
	for _, list := range repairs {
		for p == nil && len(*list) > 0 {
			number, *list = (*list)[0], (*list)[1:]
			p = d.at(number)
		}
	}
	if p == nil && d.next < min(d.end(), d.limit) {
		number, p = d.next, d.at(d.next)
		if d.next++; d.end()-d.next == maxUnsent/2 {
			signal(d.room)
		}
	}
	if p != nil {
		p.sends++
		d.governor.Spend(len(p.content))
	}
	return number, p
}

func (d *detourOut) observe(now time.Time) governor.Path {
	path := pathOf(d.quic)
	path.Lost += d.lost
	d.governor.Observe(now, path)
	return path
}

// pumpStream is held up by nothing but Reno.
func (d *detourOut) pumpStream() error {
	var records []byte
	alarm := time.NewTimer(restAfter)
	defer alarm.Stop()
	for {
		var wait time.Duration
		if records, wait = d.records(records[:0]); len(records) > 0 {
			d.stream.SetWriteDeadline(time.Now().Add(writeTimeout))
			if _, err := d.stream.Write(records); err != nil {
				return err
			}
			continue
		}
		alarm.Reset(wait)
		select {
		case <-d.forStream:
		case <-alarm.C:
		case <-d.conn.ctx.Done():
			return nil
		}
	}
}

// records appends what the stream should carry next, and says when a poll is due.
func (d *detourOut) records(b []byte) (_ []byte, wait time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	path := d.observe(now)
	// All later pieces wait for these, so they are few beside Reno's window.
	for range min(max(path.Fair/8/maxContentBytes, 2), maxBatch) {
		if number, p := d.take(&d.stubborn, &d.again); p != nil {
			b = append(appendNumbers(b, number, uint64(len(p.content))), p.content...)
		}
	}
	idle, gap := len(d.pieces) == 0, max(path.RTT/4, 2*leastPollGap)
	if idle {
		gap = restAfter
	}
	switch wait = gap - now.Sub(d.polledAt); {
	case len(d.polls) == maxPolls || idle && (d.rested || len(d.polls) > 0):
		return b, time.Hour
	case wait > 0:
		return b, wait
	case idle:
		d.shrink()
		d.limit, d.rested = min(d.limit, d.next+firstPieces), true
		return appendNumbers(b, 0, 0), 0
	}
	// A datagram that left an eighth of a round trip before a poll is not just late.
	d.polls, d.polledAt, d.rested = append(d.polls, now.Add(-path.RTT/8)), now, false
	return appendNumbers(b, d.next, 0), 0
}

func (d *detourOut) pumpDatagrams() {
	socket, batch := d.conn.network.quic.socketFor(d.conn.peer.Outbound), make([][]byte, maxBatch)
	for {
		count, wait := d.datagrams(batch)
		to := d.quic.RemoteAddr().(*net.UDPAddr)
		for _, datagram := range batch[:count] {
			socket.WriteTo(datagram, to) // a failure is one more loss
			d.conn.detours.sent.Add(uint64(len(datagram)) + headerBytes(d.conn.remote))
		}
		if wait > 0 && d.conn.ctx.Err() == nil {
			time.Sleep(max(wait, paceTick))
		} else if count == 0 {
			select {
			case <-d.forDatagrams:
			case <-d.conn.ctx.Done():
				return
			}
		}
	}
}

// datagrams seals as many as the governor allows, or says how long to wait for it.
func (d *detourOut) datagrams(batch [][]byte) (count int, wait time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	d.observe(now)
	allowance, wait := d.governor.Allowance(now, &d.conn.network.live)
	for ; count < min(allowance/maxContentBytes, len(batch)); count++ {
		number, p := d.take(&d.again)
		if p == nil {
			break
		}
		p.sentAt = now
		// A piece never changes once it is sent, so its nonce may be used again.
		b := append(append(batch[count][:0], detourMark), d.ticket[:detourIDBytes]...)
		b = binary.BigEndian.AppendUint64(b, number)
		batch[count] = d.cipher.Seal(b, b[1:], p.content, nil)
	}
	return count, wait
}

func (d *detourOut) readReports() error {
	reports := bufio.NewReaderSize(d.stream, readBufferBytes)
	for {
		var r report
		if err := r.read(reports); err != nil {
			return err
		}
		if !d.takeReport(r) {
			return errDetour
		}
	}
}

// takeReport frees what has arrived and queues what has not, unless it is false.
func (d *detourOut) takeReport(r report) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.polls) == 0 || r.have < d.first || r.have > d.next {
		return false
	}
	for d.first < r.have {
		d.salts += d.pieces[0].content[0]
		d.dropFirst()
	}
	if uint64(d.salts) != r.salts {
		return false
	}
	for _, gap := range r.gaps {
		for number := gap.first; number < min(gap.end, d.next); number++ {
			d.repair(number, d.polls[0])
		}
	}
	d.polls, d.limit = d.polls[1:], r.limit
	signal(d.room)
	d.wakePumps()
	return true
}

// repair queues a missing piece, if it left in a datagram before a time.
func (d *detourOut) repair(number uint64, before time.Time) {
	p := d.at(number)
	if p == nil || p.sentAt.IsZero() || p.sentAt.After(before) {
		return
	}
	p.sentAt, d.lost = time.Time{}, d.lost+uint64(len(p.content))
	if p.sends < maxTries {
		d.again = append(d.again, number)
	} else {
		d.stubborn = append(d.stubborn, number)
	}
}
