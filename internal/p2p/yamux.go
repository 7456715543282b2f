package p2p

import (
	"context"
	"errors"
	"io"
	"sync"

	"github.com/libp2p/go-yamux/v5"

	"github.com/tessel-network/tessel/wire"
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

// multiplex makes a session of s, or closes it.
func (t *tcpTransport) multiplex(s *secured, dialled bool) (*session, error) {
	c := yamux.DefaultConfig()
	c.AcceptBacklog, c.MaxIncomingStreams = maxStreams, maxStreams
	c.MaxStreamWindowSize = yamuxMaxWindow
	c.MaxMessageSize = yamuxFrameBytes
	c.KeepAliveInterval = keepAlive
	c.ConnectionWriteTimeout = idleTimeout - keepAlive // also how long a probe may go unanswered
	c.ReadBufSize = 0                                  // Noise buffers already
	c.LogOutput = io.Discard
	start := yamux.Server
	if dialled {
		start = yamux.Client
	}
	meter := &yamuxMeter{Conn: s, unread: newUnread(t.memory.open(dialled))}
	muxed, err := start(meter, c, func() (yamux.MemoryManager, error) { return &window{budget: &t.windows}, nil })
	if err != nil {
		s.Close()
		return nil, err
	}
	return &session{muxer: tcpMuxer{s.socket, muxed, meter.unread}, account: meter.account, id: s.id, remote: addrPortOf(s.RemoteAddr()), tcp: true}, nil
}

type tcpMuxer struct {
	socket  *countedConn
	session *yamux.Session
	unread  *unread
}

func (m tcpMuxer) open(ctx context.Context, _ wire.Lane) (Stream, error) {
	s, err := m.session.OpenStream(ctx)
	return yamuxStream{s, m.unread}, err
}

func (m tcpMuxer) accept() (Stream, error) {
	s, err := m.session.AcceptStream()
	return yamuxStream{s, m.unread}, err
}

func (m tcpMuxer) wireBytes() (in, out uint64) { return m.socket.in.Load(), m.socket.out.Load() }

func (m tcpMuxer) close() {
	m.socket.Close() // first, or yamux waits for a peer that does not read
	m.session.Close()
	m.unread.account.close(errClosed)
}

type yamuxStream struct {
	*yamux.Stream
	unread *unread
}

func (s yamuxStream) Read(b []byte) (int, error) {
	n, err := s.Stream.Read(b[:min(len(b), yamuxReadBytes)])
	s.unread.consumed(int64(s.StreamID()), n)
	return n, err
}

// Write charges for the copy that yamux queues, until yamuxMeter sees it leave.
func (s yamuxStream) Write(b []byte) (int, error) {
	s.unread.account.charge(len(b))
	n, err := s.Stream.Write(b)
	s.unread.account.charge(n - len(b))
	return n, err
}

// window charges the growth of one stream's window to the budget.
type window struct {
	budget *budget
	mu     sync.Mutex
	taken  int64
	done   bool
}

func (w *window) ReserveMemory(bytes int, priority uint8) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if priority == 255 { // a stream's first window, which maxStreams bounds
		return nil
	}
	if w.done || !w.budget.take(int64(bytes), windowBudget) {
		return errors.New("receive windows are at their budget")
	}
	w.taken += int64(bytes)
	return nil
}

func (w *window) ReleaseMemory(int) {} // windows never shrink

func (w *window) Done() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.budget.give(w.taken)
	w.taken, w.done = 0, true
}
