package p2p

import (
	"context"
	"io"
	"net"
	"slices"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-yamux/v5"
	"golang.org/x/sync/semaphore"
)

const (
	yamuxProtocol = "/yamux/1.0.0"
	// yamuxFrameBytes fits one Noise message, and a chunk.
	yamuxFrameBytes = 32 << 10

	// Whenever go-yamux v5.1 grows a window it forgets to pass on the credit that
	// was due: half the old window, plus up to one read. It sends more only once
	// half the new window is used, so a stream stops for good if it has lost half.
	// Exact doublings from 256 KiB leave 128 KiB to spare, and seven reads of this
	// size fit in that.
	yamuxMaxWindow = 256 << 10 << 7
	yamuxReadBytes = 16 << 10
)

// yamuxMuxer is libp2p's multiplexer with a meter under it. The stock one hides the
// ids of its streams, which the meter needs.
type yamuxMuxer struct{ memory *memoryBudget }

func (m yamuxMuxer) NewConn(secured net.Conn, isServer bool, scope network.PeerScope) (network.MuxedConn, error) {
	c := yamux.DefaultConfig()
	c.AcceptBacklog, c.MaxIncomingStreams = maxStreams, maxStreams
	c.MaxStreamWindowSize = yamuxMaxWindow
	c.MaxMessageSize = yamuxFrameBytes
	c.EnableKeepAlive = false                          // see endIfSilent
	c.ConnectionWriteTimeout = idleTimeout - keepAlive // for pings only: yamuxMeter.Write sets its own
	c.ReadBufSize = 0                                  // Noise buffers already
	c.LogOutput = io.Discard
	start := yamux.Client
	if isServer {
		start = yamux.Server
	}
	meter := &yamuxMeter{Conn: secured, unread: newUnread(m.memory.open(!isServer)), copies: semaphore.NewWeighted(maxYamuxCopyBytes)}
	muxed, err := start(meter, c, func() (yamux.MemoryManager, error) {
		span, err := scope.BeginSpan()
		return windowGrowth{span}, err
	})
	if err != nil {
		return nil, err
	}
	conn := yamuxConn{muxed, meter}
	go conn.endIfSilent()
	return conn, nil
}

type yamuxConn struct {
	*yamux.Session
	meter *yamuxMeter
}

func (c yamuxConn) As(target any) bool {
	found, ok := target.(**yamuxMeter)
	if ok {
		*found = c.meter
	}
	return ok
}

func (c yamuxConn) OpenStream(ctx context.Context) (network.MuxedStream, error) {
	s, err := c.Session.OpenStream(ctx)
	return yamuxStream{s, c.meter}, err
}

func (c yamuxConn) AcceptStream() (network.MuxedStream, error) {
	s, err := c.Session.AcceptStream()
	return yamuxStream{s, c.meter}, err
}

func (c yamuxConn) Close() error {
	defer c.meter.account.close(errClosed)
	c.meter.Conn.Close() // first, or yamux waits for a peer that does not read
	return c.Session.Close()
}

func (c yamuxConn) CloseWithError(network.ConnErrorCode) error { return c.Close() }

type yamuxStream struct {
	*yamux.Stream
	meter *yamuxMeter
}

func (s yamuxStream) Read(b []byte) (int, error) {
	n, err := s.Stream.Read(b[:min(len(b), yamuxReadBytes)])
	s.meter.consumed(int64(s.StreamID()), n)
	return n, err
}

// Write charges for the copy that yamux queues, until yamuxMeter sees it leave.
func (s yamuxStream) Write(b []byte) (written int, err error) {
	for body := range slices.Chunk(b, yamuxWriteBytes) {
		if err := s.meter.awaitCopy(len(body)); err != nil {
			return written, err
		}
		n, err := s.Stream.Write(body)
		s.meter.releaseCopy(len(body) - n)
		written += n
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

func (s yamuxStream) ResetWithError(code network.StreamErrorCode) error {
	return s.Stream.ResetWithError(uint32(code))
}

// windowGrowth asks the resource manager only when a window grows. The first windows,
// which maxStreams bounds, would take all of the budget at a hundred connections.
type windowGrowth struct{ network.ResourceScopeSpan }

func (w windowGrowth) ReserveMemory(bytes int, priority uint8) error {
	if priority == network.ReservationPriorityAlways {
		return nil
	}
	return w.ResourceScopeSpan.ReserveMemory(bytes, priority)
}
