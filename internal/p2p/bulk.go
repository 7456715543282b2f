package p2p

import (
	"io"
	"sync/atomic"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/tessel-network/tessel/internal/governor"
)

// The bulk lane is the one that can fill a path for minutes. Over QUIC it may
// move to a detour (detour.go), and over TCP it is held back (bulk_tcp.go).

// watched is the bulk lane's QUIC stream, while a detour might serve it better.
type watched struct {
	laneStream
	conn    *conn
	quic    *quic.Conn
	blocked time.Duration // in this spell
	asked   bool
	offered atomic.Pointer[detourOut]
}

// bulkStream puts the bulk lane's stream in the care that its transport needs.
func (c *conn) bulkStream(s laneStream) laneStream {
	if m, ok := c.muxer.(quicMuxer); ok {
		return &watched{laneStream: s, conn: c, quic: m.conn}
	} else if c.network.tcp.bbr {
		return c.yield(s, c.muxer.(tcpMuxer).socket)
	}
	return s
}

func pathOf(c *quic.Conn) governor.Path {
	s := c.ConnectionStats()
	return governor.Path{RTT: s.SmoothedRTT, LeastRTT: s.MinRTT, Lost: s.BytesLost, Fair: int(s.CongestionWindow)}
}

// Write asks for a detour, once. If the peer declines, the lane stays where it is.
func (w *watched) Write(b []byte) (int, error) {
	if d := w.offered.Swap(nil); d != nil {
		w.CloseWrite()
		w.laneStream = d
		d.SetWriteDeadline(time.Now().Add(writeTimeout))
	}
	began := time.Now()
	n, err := w.laneStream.Write(b)
	w.blocked += time.Since(began)
	if path := pathOf(w.quic); !w.asked && w.blocked >= path.Spell() {
		if w.blocked, w.asked = 0, path.Spare(); w.asked {
			w.conn.network.routines.Go(func() { w.conn.runDetour(w.quic, &w.offered) })
		}
	}
	return n, err
}

// bulkReader is the bulk lane's stream and then, if that ends, its detour.
type bulkReader struct {
	io.Reader
	conn     *conn
	detoured bool
}

func (r *bulkReader) Read(b []byte) (int, error) {
	n, err := r.Reader.Read(b)
	if err != io.EOF || r.detoured {
		return n, err
	} else if n > 0 {
		return n, nil
	}
	select {
	case <-r.conn.ctx.Done():
		return 0, r.conn.ctx.Err()
	case <-r.conn.detours.opened:
	}
	r.Reader, r.detoured = r.conn.detours.in.Load(), true
	return r.Read(b)
}
