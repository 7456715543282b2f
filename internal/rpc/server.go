// Package rpc is the outside of a node: JSON-RPC, health, metrics and the
// status page on one port, and admin methods on a local socket.
package rpc

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"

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
	Origins []string        // web origins that may call, besides the node's own
	More    jsonrpc.Methods // served beside the node's own
	// Metrics is served at /metrics, with the RPC's and the process's added.
	// Nil serves those alone.
	Metrics *prometheus.Registry
	Log     *slog.Logger
}

// Server serves one node.
type Server struct {
	cfg       Config
	public    *jsonrpc.Server
	heads     jsonrpc.Topic
	readiness readiness
	wide      chan struct{} // a slot for each query of many keys that is running
}

// Listen opens the RPC port. It is apart from Serve so that a node can find a
// port in use before it touches its disk.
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

// Serve takes over a listener, and answers on it until Close.
func Serve(listener net.Listener, cfg Config) *Server {
	if cfg.Metrics == nil {
		cfg.Metrics = prometheus.NewRegistry()
	}
	cfg.Metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	s := &Server{cfg: cfg, heads: jsonrpc.Topic{Method: "tessel_subscription"}, wide: make(chan struct{}, wideQueries)}
	s.public = jsonrpc.Serve(listener, jsonrpc.Config{
		Methods: measured(s.methods(), cfg.Metrics),
		Origins: cfg.Origins,
		Log:     cfg.Log,
		Routes: map[string]http.Handler{
			"GET /livez":   http.HandlerFunc(serveLive),
			"GET /readyz":  http.HandlerFunc(s.serveReady),
			"GET /metrics": promhttp.HandlerFor(cfg.Metrics, promhttp.HandlerOpts{MaxRequestsInFlight: 8}),
			"POST /block":  s.blockUploads(),
		},
	})
	return s
}

// Close ends every connection. Once it returns, the node is not called again.
func (s *Server) Close() { s.public.Close() }
