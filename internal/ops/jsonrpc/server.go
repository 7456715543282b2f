package jsonrpc

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"net/netip"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/internal/util/tokenbucket"
)

// Config says what a Server serves.
type Config struct {
	Methods Methods
	// Routes are further handlers, by http.ServeMux pattern. One for "GET /{$}"
	// gets the requests that are not WebSocket upgrades. They run with a worker, and
	// after the whole body has come.
	Routes map[string]http.Handler
	// Origins are the web origins that may call, besides the server's own.
	// "*" admits all.
	Origins []string
	// Workers is how many goroutines may work for callers at once, and one more may
	// send notifications. Zero is no limit.
	Workers int
	// MemoryBytes is the node's, of which callers get a share. Zero gives them the most.
	MemoryBytes int
	// Connections bounds those that are open, and so the descriptors that they take.
	// Zero is MaxConnections.
	Connections int
	// RefuseExcess turns a new connection away rather than close one that is in use, unless that one's
	// caller has more. Without it the newest always gets in, as a probe or a signer must.
	RefuseExcess bool
	// TrustedProxies are believed when they say, in X-Forwarded-For, whom a request is from.
	TrustedProxies []netip.Prefix
	// Unavailable says why a balancer should take a new WebSocket to another node, if it should. It may be nil.
	Unavailable func() error
	// Unrepeatable are the methods that a balancer must not be invited to call again elsewhere.
	Unrepeatable []string
	// Timeout is the most time that one message may use, and the most that it may
	// wait. Zero is defaultTimeout.
	Timeout time.Duration
	// RequestBytes bounds a request. Zero is MaxRequestBytes.
	RequestBytes int
	Log          *slog.Logger
}

// Server answers on one listener.
type Server struct {
	listener     net.Listener
	methods      Methods
	routes       *http.ServeMux
	origins      originPolicy
	unavailable  func() error
	unrepeatable []string
	pingEvery    time.Duration
	requestBytes int
	timeout      time.Duration
	limited      bool // in workers
	log          *slog.Logger

	scheduler *scheduler
	callers   *callerTable
	late      lateRefusals
	pauses    pauseMeter

	heapOverLimit func() bool

	draining      atomic.Bool
	accepting     context.Context
	stopAccepting context.CancelFunc
	acceptor      sync.WaitGroup
	routines      sync.WaitGroup // of the connections
}

// Serve takes over a TCP or Unix listener, and answers on it until Close.
func Serve(listener net.Listener, cfg Config) *Server {
	s := &Server{
		listener:      listener,
		methods:       cfg.Methods,
		routes:        http.NewServeMux(),
		origins:       originPolicy{cfg.Origins},
		unavailable:   cfg.Unavailable,
		unrepeatable:  cfg.Unrepeatable,
		pingEvery:     pingEvery,
		requestBytes:  cmp.Or(cfg.RequestBytes, MaxRequestBytes),
		timeout:       cmp.Or(cfg.Timeout, defaultTimeout),
		limited:       cfg.Workers > 0,
		heapOverLimit: heapOverLimit,
		log:           cmp.Or(cfg.Log, slog.New(slog.DiscardHandler)),
	}
	for pattern, handler := range cfg.Routes {
		s.routes.Handle(pattern, handler)
	}
	workers := cmp.Or(cfg.Workers, MaxConnections)
	s.scheduler = newScheduler(workers)
	connections, memory := Allowance(cmp.Or(cfg.MemoryBytes, math.MaxInt))
	descriptors, candidates := cmp.Or(cfg.Connections, math.MaxInt), 0
	if cfg.RefuseExcess {
		candidates = min(maxCandidates, descriptors/candidateShare)
	}
	s.callers = newCallerTable(s.scheduler, min(connections, descriptors-candidates), memory)
	s.callers.maxCandidates, s.callers.proxies = candidates, cfg.TrustedProxies
	s.late.prompt = tokenbucket.NewLimiter(promptRefusals, promptRefusals)
	s.late.room.Store(int64(min(descriptors-candidates-s.callers.maxConnections, maxLateRefusals)))
	s.accepting, s.stopAccepting = context.WithCancel(context.Background())
	s.acceptor.Go(func() { s.acceptAll(tokenbucket.NewLimiter(float64(workers*acceptsPerWorker), acceptBurst)) })
	return s
}

func (s *Server) acceptAll(pace *tokenbucket.Limiter) {
	failing := false
	for pace.Wait(s.accepting, 1) == nil {
		err := s.accept()
		if err != nil && s.accepting.Err() == nil {
			if !failing {
				s.log.Warn("cannot accept a caller; trying again", "port", s.listener.Addr(), "error", err)
			}
			time.Sleep(acceptPause)
		}
		failing = err != nil
	}
}

func (s *Server) accept() error {
	socket, err := s.listener.Accept()
	if err != nil {
		return err
	}
	c, err := s.newConn(socket.(socketConn))
	if err != nil {
		socket.Close()
		return err
	}
	s.routines.Go(func() {
		defer c.finish()
		defer s.survivePanic(c)
		s.serveHTTP(c)
	})
	return nil
}

// survivePanic keeps a bug that a caller can reach from stopping the node.
func (s *Server) survivePanic(c *conn) {
	if why := recover(); why != nil {
		s.log.Error("a call has panicked, which is a bug", "panic", why, "stack", string(debug.Stack()))
		c.abort()
	}
}

// SetYielding says whether the node has urgent work. While it has, costly calls soon
// wait, so that neither they nor the collecting of their garbage compete with it.
// Ordinary queries go on. It never waits.
func (s *Server) SetYielding(yielding bool) { s.scheduler.setYielding(yielding) }

// Drain has each reply from now on end its connection, so that a client who keeps one open through
// a balancer of TCP comes back to another node. A proxy chooses for each request, and keeps its own.
func (s *Server) Drain() { s.draining.Store(true) }

// Usage reports what callers hold now.
func (s *Server) Usage() Usage { return s.callers.usage() }

// Close ends every connection. Once it returns, no method is running.
func (s *Server) Close() {
	s.stopAccepting()
	_ = s.listener.Close() // its owner may have done so
	s.acceptor.Wait()
	s.callers.each(func(c *conn) { _ = c.Close() })
	defer time.AfterFunc(closeGrace, func() { s.callers.each((*conn).abort) }).Stop()
	s.routines.Wait()
}

var errTooLarge = api.ErrLimit.With("the request is too large")

// readMessage reads to the end of a message of some size, which is negative if it is
// unknown. Memory is charged as the bytes come, not as they are promised.
// Until then the connection counts as stalled, except during some grace while the message is small.
func (s *Server) readMessage(c *conn, from io.Reader, size int, grace time.Duration, into *bytes.Buffer) error {
	const firstBytes, growth, longAgo = 2 << 10, 4, 1
	c.expectWithin(transferTimeout)
	c.uploadDueAt.Store(time.Now().Add(grace).UnixNano())
	defer c.uploadDueAt.Store(0)
	if size < 0 {
		size = s.requestBytes
	}
	t, before := &c.task, c.task.held
	// One byte more than the size shows either the end or that there is too much.
	for room := min(firstBytes, size+1); ; room = min(growth*room, size+1) {
		if room > firstBytes { // or uploads, which take no turns, could keep all memory from those who do
			c.uploadDueAt.Store(longAgo)
		}
		if room > freeBytes && s.limited {
			if err := t.awaitCollector(); err != nil {
				return err
			}
		}
		err := t.resize(&t.held, before+room)
		if err != nil {
			return err
		}
		if room > freeBytes && t.account != t.heavy {
			t.demote()
		}
		into.Grow(room - into.Len())
		for into.Len() < room && err == nil {
			var n int
			space := into.AvailableBuffer()[:room-into.Len()]
			n, err = from.Read(space)
			into.Write(space[:n])
		}
		switch {
		case into.Len() > size:
			return errTooLarge
		case err == io.EOF:
			return nil
		case err != nil:
			return err
		}
	}
}

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func borrow() *bytes.Buffer { return buffers.Get().(*bytes.Buffer) }

func giveBack(b *bytes.Buffer) {
	if b.Cap() <= freeBytes {
		b.Reset()
		buffers.Put(b)
	}
}
