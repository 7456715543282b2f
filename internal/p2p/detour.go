package p2p

import (
	"bufio"
	"context"
	"io"
	"net"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/tessel-network/tessel/wire"
)

// A detour is a TCP connection beside a QUIC one, to which the bulk lane moves.
//
// QUIC here has Reno, which takes every loss for congestion: at 90 ms and 0.1%
// loss a connection carries 7 Mbit/s. New blocks do not mind, being spread over
// dozens of connections, but catching up from a few archives does. The kernel's
// BBR fills the same path. So a sender that has BBR, and finds QUIC slow on a
// path with no queue in it, ends its bulk stream and carries on over TCP. The
// policies see one lane throughout, in order.
const detourProtocol = "/tessel/detour/1"

const (
	// The path is judged each time that it has held up the writer for a spell.
	detourSpell = time.Second
	// Below this round trip Reno recovers from losses quickly enough.
	detourLeastRTT = 25 * time.Millisecond
)

type detour struct {
	net.Conn // secured
	socket   *countedConn
}

func (detour) CloseWrite() error { return nil } // the connection's end closes it

// laneStream is what a lane is written to.
type laneStream interface {
	io.Writer
	SetWriteDeadline(time.Time) error
	CloseWrite() error
}

// watched is the bulk lane's QUIC stream, while a detour might serve it better.
type watched struct {
	laneStream
	conn *conn
	quic *quic.Conn

	blocked time.Duration // in this spell
	window  uint64        // the congestion window before it
	queued  int           // spells for which a queue that was seen still counts
	wanted  bool
}

// bulkStream adds to the bulk lane's stream what BBR needs, or makes possible.
func (c *conn) bulkStream(s laneStream) laneStream {
	if tcp := c.network.tcp; tcp == nil || !tcp.bbr {
		return s
	} else if m, ok := c.muxer.(quicMuxer); ok {
		return &watched{laneStream: s, conn: c, quic: m.conn}
	}
	return c.yield(s, c.muxer.(tcpMuxer).socket)
}

// Write looks for a path with room to spare, on which QUIC has stopped gathering
// speed: after a loss, or because jitter ended its slow start. Where the path is
// full, TCP would gain nothing.
func (w *watched) Write(b []byte) (int, error) {
	began := time.Now()
	n, err := w.laneStream.Write(b)
	stats := w.quic.ConnectionStats()
	if stats.SmoothedRTT > stats.MinRTT*9/8+queueTarget {
		w.queued = 2
	}
	if w.blocked += time.Since(began); w.blocked >= detourSpell && !w.wanted {
		crawling := stats.PacketsLost > 0 || stats.CongestionWindow < w.window*3/2
		if w.wanted = crawling && w.queued == 0 && stats.MinRTT >= detourLeastRTT; w.wanted {
			w.conn.network.routines.Go(w.conn.askForDetour)
		}
		w.blocked, w.window, w.queued = 0, stats.CongestionWindow, max(w.queued-1, 0)
	}
	return n, err
}

// onward is the stream to go on with. It is asked between frames.
func (w *watched) onward() laneStream {
	d := w.conn.detour.Load()
	if !w.wanted || d == nil {
		return w
	}
	w.CloseWrite()
	return w.conn.yield(d, d.socket)
}

// askForDetour leaves the dialling to the side that dialled before, since the
// other may be behind NAT. An empty stream is the request.
func (c *conn) askForDetour() {
	if c.peer.Outbound {
		c.dialDetour()
	} else if s, err := c.openStream(wire.Control, detourProtocol); err == nil {
		s.CloseWrite()
	}
}

// dialDetour tries once. If it fails, the lane stays where it is.
func (c *conn) dialDetour() {
	n := c.network
	if !c.peer.Outbound || c.tcp || n.tcp == nil || c.detourTried.Swap(true) {
		return
	}
	if d, err := n.tcp.dialDetour(c.ctx, wire.Address{ID: c.id, At: c.remote}); err == nil {
		c.attach(d)
	}
}

func (n *Network) acceptDetour(from wire.PeerID, d *detour) {
	var c *conn
	if n.Call(func() { c = n.byID[from] }); c == nil || c.tcp || c.peer.Outbound {
		d.Close()
		return
	}
	c.attach(d)
}

func (c *conn) attach(d *detour) {
	if !c.detour.CompareAndSwap(nil, d) {
		d.Close()
		return
	}
	context.AfterFunc(c.ctx, func() { d.Close() })
	close(c.detoured)
}

// readDetour goes on with the bulk lane after its stream has ended.
func (c *conn) readDetour() error {
	select {
	case <-c.ctx.Done():
		return c.ctx.Err()
	case <-c.detoured:
	}
	err := c.read(wire.Bulk, bufio.NewReaderSize(counted{c.detour.Load(), &c.lanes[wire.Bulk].arrived}, readBufferBytes))
	if err == io.EOF {
		return io.ErrUnexpectedEOF
	}
	return err
}

// wireBytes is the session's and the detour's together.
func (c *conn) wireBytes() (in, out uint64) {
	in, out = c.session.wireBytes()
	if d := c.detour.Load(); d != nil {
		in, out = in+d.socket.in.Load(), out+d.socket.out.Load()
	}
	return in, out
}
