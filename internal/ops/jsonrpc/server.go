package jsonrpc

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"net"
	"net/http"
	"net/netip"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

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
	// BudgetBytes replaces that share, for a server that has little to send.
	BudgetBytes int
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
	// BetterIfLive are the methods that answer even then, but from what may be old. A balancer is told to ask another node.
	BetterIfLive []string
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
	betterIfLive []string
	unrepeatable []string
	pingEvery    time.Duration
	proxyGrace   time.Duration
	requestBytes int
	timeout      time.Duration
	limited      bool // in workers
	log          *slog.Logger

	scheduler *scheduler
	callers   *callerTable
	late      lateRefusals
	pauses    pauseMeter
	memory    pools
	stalls    atomic.Uint64 // connections that were closed for holding memory

	draining      atomic.Bool
	proxyStays    atomic.Bool // a proxy has called during the drain
	accepting     context.Context
	stopAccepting context.CancelFunc
	acceptor      sync.WaitGroup
	routines      sync.WaitGroup // of the connections
}

// Serve takes over a TCP or Unix listener, and answers on it until Close.
func Serve(listener net.Listener, cfg Config) *Server {
	s := &Server{
		listener:     listener,
		methods:      cfg.Methods,
		routes:       http.NewServeMux(),
		origins:      originPolicy{cfg.Origins},
		unavailable:  cfg.Unavailable,
		betterIfLive: cfg.BetterIfLive,
		unrepeatable: cfg.Unrepeatable,
		pingEvery:    pingEvery,
		proxyGrace:   proxyGrace,
		requestBytes: cmp.Or(cfg.RequestBytes, MaxRequestBytes),
		timeout:      cmp.Or(cfg.Timeout, defaultTimeout),
		limited:      cfg.Workers > 0,
		log:          cmp.Or(cfg.Log, slog.New(slog.DiscardHandler)),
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
	s.callers = newCallerTable(s.scheduler, min(connections, descriptors-candidates))
	s.memory = newPools(cmp.Or(cfg.BudgetBytes, memory))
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
func (s *Server) Usage() Usage {
	usage := s.callers.usage()
	usage.Bytes = s.memory.usedBytes()
	usage.Evicted += s.stalls.Load()
	return usage
}

// Close ends every connection. A call in flight is answered, or else told that the node is stopping.
// Once it returns, no method is running.
func (s *Server) Close() {
	s.stopAccepting()
	_ = s.listener.Close() // its owner may have done so
	s.acceptor.Wait()
	if s.proxyStays.Load() {
		s.awaitHangUps()
	}
	s.callers.each(func(c *conn) { _ = c.Close() })
	defer time.AfterFunc(closeGrace, func() { s.dismissAll(false) }).Stop()
	defer time.AfterFunc(verdictGrace, func() { s.dismissAll(true) }).Stop()
	s.routines.Wait()
}

// awaitHangUps lets a proxy use up its open connections, each of which now ends with its next reply. If an idle one were
// closed just as the proxy wrote a transaction to it, the proxy could not know that it may take that to another node.
func (s *Server) awaitHangUps() {
	ctx, ended := context.WithTimeout(context.Background(), s.proxyGrace)
	go func() {
		defer ended()
		s.routines.Wait()
	}()
	<-ctx.Done()
}

func (s *Server) dismissAll(evenIfOwedVerdict bool) {
	s.callers.each(func(c *conn) {
		if evenIfOwedVerdict || !c.owesVerdict.Load() {
			c.stop()
		}
	})
}
