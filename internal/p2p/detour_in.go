package p2p

import (
	"bufio"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"io"
	"time"

	"github.com/quic-go/quic-go"
	"golang.org/x/time/rate"

	"github.com/tessel-network/tessel/internal/net/datagram"
	"github.com/tessel-network/tessel/internal/spray"
)

const (
	// wakePieces spares the lane's reader a wake-up for each packet.
	wakePieces = 32
	// A window grows if the whole of it is read within growRoundTrips, and its
	// pieces were half full: a few bytes must not earn megabytes of the budget.
	growRoundTrips = 2 * repairRoundTrips
)

// detourIn is the receiving end of a detour. It puts the pieces back in order.
type detourIn struct {
	conn    *conn
	quic    *quic.Conn
	cipher  cipher.AEAD
	arrived chan struct{}

	pieceWindow
	have     uint64 // the first piece that is missing
	salts    byte   // of those before it
	offset   int    // how much of the first piece has been read
	lapEnd   uint64 // a window beyond what had been read at lapBegan
	lapBegan time.Time
	lapBytes int
}

// serveDetour accepts a peer's detour, and reads its stream.
func (c *conn) serveDetour(s Stream) {
	m, ok := c.muxer.(quicMuxer)
	if !ok || !c.mayAnswer() { // a few bytes could fill its window with pieces
		s.Reset()
		return
	}
	var t ticket
	rand.Read(t[:])
	d := &detourIn{
		conn: c, quic: m.conn, cipher: t.cipher(), arrived: make(chan struct{}, 1),
		pieceWindow: pieceWindow{budget: &m.transport.detourWindows}, lapEnd: firstPieces, lapBegan: time.Now(),
	}
	if !c.detours.in.CompareAndSwap(nil, d) {
		s.Reset()
		return
	}
	close(c.detours.opened)
	for _, taken := m.transport.detours.LoadOrStore(t.id(), d); taken; _, taken = m.transport.detours.LoadOrStore(t.id(), d) {
		rand.Read(t[:detourIDBytes])
	}
	defer m.transport.detours.Delete(t.id())
	c.network.routines.Go(func() { c.cancel(d.watch(c.ctx, &m.transport.detourWindows)) })
	c.cancel(d.serve(s, t))
	d.mu.Lock()
	defer d.mu.Unlock()
	d.release()
}

func (d *detourIn) serve(s Stream, t ticket) error {
	send := func(b []byte) error {
		s.SetWriteDeadline(time.Now().Add(writeTimeout))
		_, err := s.Write(b)
		return err
	}
	records, polls := bufio.NewReaderSize(s, 16<<10), rate.NewLimiter(rate.Every(leastPollGap), maxPolls)
	// A sender cuts a piece short only at the end of a write, so they are no more than messages.
	short, shortPace := 0, rate.NewLimiter(laneMessagesPerSecond, laneMessagesPerSecond/10)
	err := send(t[:])
	for err == nil {
		var number, size uint64
		switch err = readNumbers(records, &number, &size); {
		case err != nil:
		case size > 0:
			if err = d.readPiece(records, number, size); err == nil && size < maxContentBytes {
				if short++; short%paceBatch == 0 {
					err = shortPace.WaitN(d.conn.ctx, paceBatch)
				}
			}
		case polls.Wait(d.conn.ctx) != nil:
			return nil
		case number == 0:
			d.rest()
		default:
			err = send(d.report(number).append(nil))
		}
	}
	return err
}

func (d *detourIn) readPiece(r io.Reader, number, size uint64) error {
	if size > maxContentBytes {
		return errDetour
	}
	p := newPiece()
	p.content = p.buffer[:size]
	if _, err := io.ReadFull(r, p.content); err != nil {
		return err
	}
	if !d.add(number, p) {
		return errDetour
	}
	return nil
}

// divert takes a packet from the socket, unless it is one for QUIC.
func (t *quicTransport) divert(packet []byte) bool {
	if len(packet) > 0 && packet[0] == datagram.Mark {
		t.divertDatagram(packet)
		return true
	}
	if len(packet) > 0 && packet[0] == spray.Mark {
		t.divertSpray(packet)
		return true
	}
	if len(packet) == 0 || packet[0] != detourMark {
		return false
	}
	if len(packet) <= datagramHeader+sealBytes || len(packet) > datagramBytes {
		return true
	}
	if d, ok := t.detours.Load(binary.BigEndian.Uint32(packet[1:])); ok {
		d.(*detourIn).open(packet)
	}
	return true
}

func (d *detourIn) open(datagram []byte) {
	p := newPiece()
	var err error
	if p.content, err = d.cipher.Open(p.content, datagram[1:datagramHeader], datagram[datagramHeader:], nil); err != nil {
		piecePool.Put(p)
		return
	}
	d.conn.detours.received.Add(uint64(len(datagram)) + headerBytes(d.conn.remote))
	d.add(binary.BigEndian.Uint64(datagram[1+detourIDBytes:]), p)
}

// add keeps a piece, and reports whether the sender was allowed to send it.
func (d *detourIn) add(number uint64, p *piece) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	allowed := number < d.first+uint64(d.size()+d.recalled)
	if !allowed || number < d.have || d.at(number) != nil {
		piecePool.Put(p)
		return allowed
	}
	for d.end() <= number {
		d.pieces = append(d.pieces, nil)
	}
	d.pieces[number-d.first] = p
	last := p
	for ; d.at(d.have) != nil; d.have++ {
		last = d.at(d.have)
		d.salts += last.content[0]
	}
	if d.have-d.first >= wakePieces || len(last.content) < maxContentBytes {
		signal(d.arrived)
	}
	return true
}

func (d *detourIn) Read(b []byte) (int, error) {
	for {
		if n := d.copyOut(b); n > 0 {
			return n, nil
		}
		select {
		case <-d.arrived:
		case <-d.conn.ctx.Done():
			return 0, d.conn.ctx.Err()
		}
	}
}

func (d *detourIn) copyOut(b []byte) (n int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for n < len(b) && d.first < d.have {
		rest := d.pieces[0].content[1+d.offset:]
		size := copy(b[n:], rest)
		if n, d.offset = n+size, d.offset+size; size == len(rest) {
			d.dropFirst()
			d.offset = 0
		}
	}
	if d.lapBytes += n; d.first >= d.lapEnd {
		if d.recalled == 0 && d.lapBytes >= d.size()*maxContentBytes/2 && time.Since(d.lapBegan) < growRoundTrips*d.quic.ConnectionStats().SmoothedRTT {
			d.grow()
		}
		d.lapEnd, d.lapBegan, d.lapBytes = d.first+uint64(d.size()), time.Now(), 0
	}
	return n
}

// rest hears that the sender has given up a window that had grown.
func (d *detourIn) rest() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.pieces) == 0 {
		d.shrink()
		d.lapEnd = d.first
	}
}

// report answers a poll.
type report struct {
	have, salts, limit uint64
	gaps               []gap // in order, from have up
}

type gap struct{ first, end uint64 }

// report lists what is missing below a number.
func (d *detourIn) report(below uint64) report {
	d.mu.Lock()
	defer d.mu.Unlock()
	signal(d.arrived)
	d.polled = below
	r := report{have: d.have, salts: uint64(d.salts), limit: d.first + uint64(d.size())}
	for number := d.have; number < min(below, r.limit) && len(r.gaps) < maxGaps; number++ {
		switch last := len(r.gaps) - 1; {
		case d.at(number) != nil:
		case last >= 0 && r.gaps[last].end == number:
			r.gaps[last].end++
		default:
			r.gaps = append(r.gaps, gap{number, number + 1})
		}
	}
	return r
}

func (r report) append(b []byte) []byte {
	b = appendNumbers(b, r.have, r.salts, r.limit, uint64(len(r.gaps)))
	at := r.have
	for _, g := range r.gaps {
		b, at = appendNumbers(b, g.first-at, g.end-g.first), g.end
	}
	return b
}

func (r *report) read(from *bufio.Reader) error {
	var count, skip, length uint64
	if err := readNumbers(from, &r.have, &r.salts, &r.limit, &count); err != nil {
		return err
	}
	for at := r.have; count > 0; count-- {
		if err := readNumbers(from, &skip, &length); err != nil {
			return err
		}
		if len(r.gaps) == maxGaps || skip > maxPieces || length > maxPieces {
			return errDetour
		}
		r.gaps, at = append(r.gaps, gap{at + skip, at + skip + length}), at+skip+length
	}
	return nil
}
