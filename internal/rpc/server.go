// Package rpc is the outside of a node: JSON-RPC, health, metrics and the
// status page on one port, and the same with admin methods on a local socket.
package rpc

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/jsonrpc"
	"github.com/tessel-network/tessel/internal/stages"
)

// Chain is what queries are answered from: a *stages.View.
type Chain interface {
	Status() stages.Status
	Header(stages.Selector) (*chain.Header, error)
	Block(stages.Selector) (*chain.Block, error)
	State(at stages.Selector, keys [][]byte, prove bool) (stages.Answer, error)
}

// Backend is the rest of the node. Any goroutine may call it.
type Backend interface {
	Addresses() []string
	// PeerCounts is called for every tessel_status, and must be cheap.
	PeerCounts() api.PeerCounts
	// SubmitBlock and SubmitCertificate check what they are given.
	SubmitBlock(context.Context, *chain.Block) error
	SubmitCertificate(context.Context, *chain.Certificate) error
}

// Config says what to serve.
type Config struct {
	Chain   Chain
	Backend Backend
	Report  func(private, history bool) api.Report
	// WithPeers runs f on the policies' turn, unless the node has stopped.
	WithPeers func(f func(Peers) error) error
	More      jsonrpc.Methods // served beside the node's own
	Origins   []string        // web origins that may call, besides the node's own
	// Metrics is served at /metrics, with the RPC's and the process's added.
	Metrics *prometheus.Registry
	Log     *slog.Logger
}

// Server answers for one node, on any number of listeners.
type Server struct {
	cfg       Config
	methods   jsonrpc.Methods
	routes    map[string]http.Handler
	heads     jsonrpc.Topic
	readiness readiness
	blocks    rightOfWay
}

// New makes a server that listens nowhere yet.
func New(cfg Config) *Server {
	cfg.Metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	s := &Server{cfg: cfg, heads: jsonrpc.Topic{Method: "tessel_subscription"}}
	s.methods = measured(s.publicMethods(), cfg.Metrics)
	maps.Copy(s.methods, cfg.More)
	s.routes = map[string]http.Handler{
		"GET /livez":   http.HandlerFunc(serveLive),
		"GET /readyz":  http.HandlerFunc(s.serveReady),
		"GET /metrics": promhttp.HandlerFor(cfg.Metrics, promhttp.HandlerOpts{MaxRequestsInFlight: 8}),
		"POST /block":  s.blockUploads(),
	}
	maps.Copy(s.routes, pageRoutes())
	return s
}

// Serve answers anyone on a listener, until the result is closed.
func (s *Server) Serve(listener net.Listener) *jsonrpc.Server {
	return jsonrpc.Serve(listener, jsonrpc.Config{Methods: s.methods, Routes: s.routes, Origins: s.cfg.Origins, Log: s.cfg.Log})
}

// ServeAdmin is Serve for a listener that only the operator can reach.
func (s *Server) ServeAdmin(listener net.Listener) *jsonrpc.Server {
	methods := maps.Clone(s.methods)
	maps.Copy(methods, s.adminMethods())
	routes := maps.Clone(s.routes)
	routes["GET /debug/pprof/"] = http.HandlerFunc(pprof.Index)
	routes["GET /debug/pprof/profile"] = http.HandlerFunc(pprof.Profile)
	return jsonrpc.Serve(listener, jsonrpc.Config{Methods: methods, Routes: routes, Log: s.cfg.Log})
}

// Listen opens the RPC port.
func Listen(hostPort string) (net.Listener, error) {
	listener, err := net.Listen("tcp", hostPort)
	if err != nil {
		return nil, fmt.Errorf("cannot serve RPC (choose another address with --rpc): %w", err)
	}
	return listener, nil
}

// URL is where a listener can be called from this machine.
func URL(listener net.Listener) string {
	at := *listener.Addr().(*net.TCPAddr)
	if at.IP.IsUnspecified() {
		at.IP = net.IPv4(127, 0, 0, 1)
	}
	return "http://" + at.String()
}
