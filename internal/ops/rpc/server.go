// Package rpc is the outside of a node: JSON-RPC, health, metrics and the
// status page on a public port; the same with submission on a signer's port; and
// all that with admin methods on a local socket.
package rpc

import (
	"context"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/ops/forward"
	"github.com/tessel-network/tessel/internal/ops/jsonrpc"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/bytecache"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/wire"
)

// Chain is what queries are answered from: a *stages.View.
type Chain interface {
	Status() stages.Status
	DecidedStatus() stages.Status
	Header(stages.Selector) (*chain.Header, error)
	Block(stages.Selector) (*chain.Block, error)
	State(at stages.Selector, keys [][]byte, prove bool) (stages.Answer, error)
	Keep(h *chain.Header, reader stages.Selector) (read func(keys [][]byte, prove bool) (stages.Answer, error), release func())
	Held(at stages.Selector, prefix proof.Prefix, maxBytes int) (*chain.Header, *proof.Chunk, error)
	Renew(held chain.Hash)
	Chunk(prefix proof.Prefix, idle func(wait func())) (*chain.Header, *proof.Chunk, error)
}

// Backend is the rest of the node. Any goroutine may call it.
type Backend interface {
	// Status is called for every tessel_status, and must be cheap.
	Status() api.Status
	// The Submit methods check what they are given.
	SubmitSegment(context.Context, *segment.Segment) error
	SubmitHeader(context.Context, *chain.Header) error
	SubmitBlock(context.Context, *chain.Block) error
	SubmitCertificate(context.Context, *chain.Certificate) error
	ForceCertificate(context.Context, *chain.Certificate) error
	SubmitRules(ctx context.Context, r *chain.Record, force bool) error
	CheckCertifiable(ctx context.Context, block, previous chain.Ref) error
}

// Config says what to serve.
type Config struct {
	Backend Backend
	// Cores is how many the node has, of which the public port leaves one to each new block.
	Cores int
	// MemoryBytes is the node's budget. A small one shrinks the public port's too, and leaves it fewer workers.
	MemoryBytes int
	// Descriptors is how many the callers of all listeners may hold between them.
	Descriptors int
	// WithPeers runs f on the policies' turn, unless the node has stopped.
	WithPeers func(f func(Peers) error) error
	// Repinned is told, within WithPeers, the multiaddr of a peer that was added, or none for one that was removed.
	Repinned func(id wire.PeerID, multiaddr string)
	More     jsonrpc.Methods // served beside the node's own
	Origins  []string        // web origins that may call, besides the node's own
	// Forwarder passes on transactions. With none, they are refused.
	Forwarder *forward.Forwarder
	Proxies   []netip.Prefix // whose word the public port takes on whom a call is from
	// Metrics is served at /metrics, with the RPC's and the process's added.
	Metrics *prometheus.Registry
	Log     *slog.Logger
}

// Server answers for one node, on all of its listeners. Until Begin it serves only what
// needs no chain, such as /livez.
type Server struct {
	cfg      Config
	node     Node // set before begun is closed
	begun    chan struct{}
	public   jsonrpc.Methods
	submit   jsonrpc.Methods                            // only for a signer's port and the admin socket
	blocks   *bytecache.Cache[chain.Hash, *chain.Block] // that are being sent
	priority blockPriority
	draining atomic.Bool
}

// New makes a server that listens nowhere yet.
func New(cfg Config) *Server {
	cfg.Metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	s := &Server{cfg: cfg, begun: make(chan struct{}), blocks: newBlockCache(cfg.MemoryBytes)}
	calls := newCallMetrics(cfg.Metrics)
	s.public = calls.measure(s.publicMethods())
	for name, method := range cfg.More {
		s.public[name] = jsonrpc.Unmetered(method)
	}
	s.public = s.onceBegun(s.public)
	s.submit = s.onceBegun(calls.measure(s.submitMethods()))
	return s
}

// The descriptors are divided ahead of time, so that callers of one listener never displace
// those of another. The submit port, the metrics port and the admin socket each have one in
// minorShare, and at least enough for a signer, a supervisor and a few tools.
const (
	minorListeners        = 3
	minorShare            = 32
	leastMinorConnections = 8
)

func (s *Server) minorConnections() int {
	return max(s.cfg.Descriptors/minorShare, leastMinorConnections)
}

func (s *Server) publicConnections() int {
	return max(s.cfg.Descriptors-minorListeners*s.minorConnections(), leastMinorConnections)
}

// ServePublic answers anyone on a listener, until the result is closed. A node
// has one such listener.
func (s *Server) ServePublic(listener net.Listener) *jsonrpc.Server {
	server := jsonrpc.Serve(listener, jsonrpc.Config{
		Methods:     s.public,
		Workers:     publicWorkers(s.cfg.Cores, s.cfg.MemoryBytes),
		MemoryBytes: s.cfg.MemoryBytes,
		Connections: s.publicConnections(),
		Routes:      union(s.monitoringRoutes(), pageRoutes(), routes{"POST /block": http.HandlerFunc(refuseUpload), "POST /segment": http.HandlerFunc(refuseUpload), "POST /chunk": http.HandlerFunc(refuseChunk)}),
		Origins:     s.cfg.Origins,
		Log:         s.cfg.Log,

		RefuseExcess:   true,
		TrustedProxies: s.cfg.Proxies,
		Unavailable:    s.notLive,
		BetterIfLive:   []string{"tessel_getHeader", "tessel_getBlock", "tessel_getCertificate"},
		Unrepeatable:   append(slices.Collect(maps.Keys(s.cfg.More)), "tessel_sendTransaction"),
	})
	s.priority.attach(server)
	measureUsage(server, s.cfg.Metrics)
	return server
}

// ServeSubmit is ServePublic for a listener that also accepts a signer's work. Its
// callers share no budget with the public's, and never wait for a worker.
func (s *Server) ServeSubmit(listener net.Listener) *jsonrpc.Server {
	return jsonrpc.Serve(listener, s.submitConfig())
}

// trustedTimeout lets a signer's batch wait for a disk that has fallen behind.
const trustedTimeout = time.Minute

func (s *Server) submitConfig() jsonrpc.Config {
	return jsonrpc.Config{
		Methods:      union(s.public, s.submit),
		Routes:       union(s.monitoringRoutes(), pageRoutes(), routes{"POST /block": s.serveOnceBegun(s.serveUpload), "POST /segment": s.serveOnceBegun(s.serveSegment), "POST /chunk": s.serveOnceBegun(s.serveChunk)}),
		Timeout:      trustedTimeout,
		RequestBytes: maxSubmissionBytes,
		Connections:  s.minorConnections(),
		Origins:      s.cfg.Origins,
		Log:          s.cfg.Log,
	}
}

// ServeAdmin is ServeSubmit for a listener that only the operator can reach.
func (s *Server) ServeAdmin(listener net.Listener) *jsonrpc.Server {
	cfg := s.submitConfig()
	maps.Copy(cfg.Methods, s.onceBegun(s.adminMethods()))
	maps.Copy(cfg.Routes, profileRoutes())
	return jsonrpc.Serve(listener, cfg)
}

// MetricsConnections take 16 MiB. A crowd needs about as many addresses to displace a scrape that is under way.
const MetricsConnections = 256

// MetricsBytes is for the replies to those connections. Their requests need no body, and one of metricsRequestBytes needs no reservation.
const MetricsBytes, metricsRequestBytes = 4 << 20, 100

// ServeMetrics serves metrics and health, and no method.
func (s *Server) ServeMetrics(listener net.Listener) *jsonrpc.Server {
	return jsonrpc.Serve(listener, jsonrpc.Config{
		Routes:       s.monitoringRoutes(),
		Workers:      1,
		BudgetBytes:  3 * MetricsBytes, // of which only the third for replies can be used
		RequestBytes: metricsRequestBytes,
		Connections:  min(s.minorConnections(), MetricsConnections),
		Origins:      s.cfg.Origins,
		Log:          s.cfg.Log,
	})
}

// routes are handlers by http.ServeMux pattern.
type routes = map[string]http.Handler

func (s *Server) monitoringRoutes() routes {
	return routes{
		"GET /livez":   http.HandlerFunc(serveLive),
		"GET /readyz":  http.HandlerFunc(s.serveReady),
		"GET /metrics": heavy(promhttp.HandlerFor(s.cfg.Metrics, promhttp.HandlerOpts{})),
	}
}

// heavy marks a handler that takes many times the time and memory of a query.
func heavy(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		err := beginReport(r.Context())
		if err != nil {
			http.Error(w, err.Error(), http.StatusTooManyRequests)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// union returns a new map with the entries of all.
func union[M ~map[string]V, V any](all ...M) M {
	joined := M{}
	for _, m := range all {
		maps.Copy(joined, m)
	}
	return joined
}
