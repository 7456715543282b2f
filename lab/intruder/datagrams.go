package intruder

import (
	"math"
	"sync"
	"time"

	"github.com/tessel-network/tessel/internal/net/datagram"
	"github.com/tessel-network/tessel/internal/util/tokenbucket"
	"github.com/tessel-network/tessel/wire"
)

// These abuse the datagram transport. Each goes on until the connection ends.

// forger writes runs of datagrams, either sealed or into the tunnel.
type forger struct {
	conn    *Conn
	encoder datagram.Encoder
	sealer  *datagram.Sealer // nil for the tunnel
	opener  *datagram.Opener // likewise
	seq     uint64           // the last that was used
	frames  []byte           // that wait for flush
}

// tunnel upgrades the connection, and keeps to its tunnel.
func (c *Conn) tunnel() *forger {
	c.Send(&wire.Upgrade{Version: datagram.Version}) // a failure ends the connection too
	return &forger{conn: c}
}

// direct upgrades a connection that it has dialled, and uses UDP if that is over QUIC.
func (c *Conn) direct() *forger {
	f := c.tunnel()
	s, overQUIC := c.session.(quicSession)
	if !overQUIC {
		return f
	}
	state := s.conn.ConnectionState().TLS
	secrets, err := state.ExportKeyingMaterial(datagram.ExporterLabel, nil, 2*datagram.SecretBytes)
	if err == nil {
		f.sealer = datagram.NewSealer([datagram.SecretBytes]byte(secrets))
		f.opener = datagram.NewOpener([datagram.SecretBytes]byte(secrets[datagram.SecretBytes:]))
	}
	return f
}

// send takes a run of one datagram.
func (f *forger) send(r datagram.Run) {
	f.seq++
	r.Seq = f.seq
	if f.sealer == nil {
		f.frames = append(f.frames, Frame(f.encoder.Tunnel(&r))...)
		return
	}
	s := f.conn.session.(quicSession)
	s.tap.PacketConn.WriteTo(f.encoder.AppendSealed(nil, &r, f.sealer), s.conn.RemoteAddr())
}

// every calls step at a pace. It also sends a harmless message, or the peer would seem silent.
func (f *forger) every(gap time.Duration, step func(count uint64)) {
	var beaten time.Time
	f.conn.every(gap, func(count uint64) []wire.Message {
		step(count)
		f.conn.Write(wire.Live, f.frames)
		f.frames = f.frames[:0]
		if time.Since(beaten) < heartbeat {
			return nil
		}
		beaten = time.Now()
		return []wire.Message{&wire.Cancel{}}
	})
}

// Poll asks for 200 reports a second, and leaves gaps that make each as long as can be.
func (c *Conn) Poll() { c.direct().poll() }

// PollUnread does that in the tunnel, and leaves most of the reports there.
func (c *Conn) PollUnread() {
	c.Slow.Store(true)
	c.tunnel().poll()
}

func (f *forger) poll() {
	f.every(5*time.Millisecond, func(uint64) {
		f.seq++
		f.send(datagram.Run{Class: datagram.Signal, Poll: true})
	})
}

// EmptyTunnels sends as many of the shortest tunnels as a stream takes. Their numbers
// ask for a new key each time.
func (c *Conn) EmptyTunnels() {
	const batch = 1000
	f := c.tunnel()
	f.every(100*time.Millisecond, func(count uint64) {
		for i := range uint64(batch) {
			f.frames = append(f.frames, Frame(&wire.Tunnel{Seq: (count*batch + i) << 20})...)
		}
	})
}

// Splinter sends only the first piece of the largest messages of a class, so that
// the node makes room for sixteen times as much.
func (c *Conn) Splinter(class datagram.Class) {
	const (
		pieces, pieceBytes = 15, 1419
		batch              = 4
		// The tip's numbers go on for ever, and history's stay within its window.
		historyWindow = 1152
	)
	m := &wire.Snapshot{Chunk: make([]byte, pieces*pieceBytes)}
	body := &datagram.Body{Message: m, Size: wire.Size(m)}
	f := c.direct()
	f.every(20*time.Millisecond, func(count uint64) {
		for i := range uint64(batch) {
			number := uint16(count*batch + i)
			if class == datagram.History {
				number %= historyWindow
			}
			shape := datagram.Shape{Bytes: pieces * pieceBytes, Count: pieces}
			f.send(datagram.Run{Class: class, Number: number, Shape: shape, Pieces: 1, Body: body, Last: true})
		}
	})
}

// Hoard subscribes to some stripes, and never says that a chunk has come. It sends
// reports all the same, with an ample grant.
func (c *Conn) Hoard(stripe int) {
	const grant = 1e9
	f := c.tunnel()
	f.every(100*time.Millisecond, func(count uint64) {
		f.send(datagram.Run{Class: datagram.Signal, Report: &datagram.Report{Grant: tokenbucket.Limit{Rate: grant, Burst: grant}}})
		c.Send(subscription(count, stripe))
	})
}

// Swamp sends 20,000 of the shortest sealed datagrams a second. They ask for nothing.
func (c *Conn) Swamp() {
	f := c.direct()
	f.every(5*time.Millisecond, func(uint64) {
		for range 100 {
			f.send(datagram.Run{Class: datagram.Signal})
		}
	})
}

// receipts records which of the node's datagrams have come. It is safe for concurrent use.
type receipts struct {
	mu      sync.Mutex
	largest uint64
	gaps    [][2]uint64 // the first number that is missing, and the next that is not
}

func (r *receipts) add(seq uint64) {
	const keptGaps = 32
	r.mu.Lock()
	defer r.mu.Unlock()
	if seq > r.largest+1 {
		r.gaps = append(r.gaps[max(len(r.gaps)-keptGaps, 0):], [2]uint64{r.largest + 1, seq})
	}
	r.largest = max(r.largest, seq)
}

// report is true, so that it never names a number that was skipped.
func (r *receipts) report() *datagram.Report {
	const covers = 256
	r.mu.Lock()
	defer r.mu.Unlock()
	report := &datagram.Report{Largest: uint32(r.largest), Covers: covers}
	for _, g := range r.gaps {
		if back := r.largest - g[0]; back < math.MaxUint16 {
			report.Gaps = append(report.Gaps, datagram.Gap{Back: uint16(back), Count: uint16(g[1] - g[0])})
		}
	}
	return report
}

// InventQueue has the node send it a trickle of headers in datagrams, and reports that
// they met a growing queue. All intruders report the same one, as if it were the node's
// uplink's. It needs QUIC.
func (c *Conn) InventQueue() {
	const period, steepness, grant = time.Second, 3, 1e9
	f, got := c.direct(), new(receipts)
	take := func(packet []byte) {
		if seq, _, ok := f.opener.Open(packet); ok {
			got.add(seq)
		}
	}
	c.session.(quicSession).tap.datagrams.Store(&take)
	f.every(20*time.Millisecond, func(count uint64) {
		now, report := time.Now(), got.report()
		report.Queue, report.Grant = steepness*now.Sub(now.Truncate(period)), tokenbucket.Limit{Rate: grant, Burst: grant}
		f.send(datagram.Run{Class: datagram.Signal, Report: report})
		if count%20 == 0 {
			c.Send(&wire.GetHeaders{ID: count, First: 1, Count: 12})
		}
	})
}
