package rpc

import (
	"fmt"
	"net/http"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/internal/stages"
)

// serveLive passes whatever the node's state. A restart repairs neither syncing
// nor a halt, so nothing should restart the node for them.
func serveLive(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "alive") }

// serveReady says only how things stand now. A reorg reaches every node at once, so
// any penalty for having dropped out would take a whole fleet out of service together.
func (s *Server) serveReady(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Cache-Control", "no-store")
	if s.draining.Load() {
		http.Error(w, "not ready: draining: the node is about to stop", http.StatusServiceUnavailable)
		return
	}
	if !s.hasBegun() {
		http.Error(w, "not ready: "+startingReason, http.StatusServiceUnavailable)
		return
	}
	status := s.node.Chain.DecidedStatus()
	if reason := status.Unready(); reason != "" {
		http.Error(w, "not ready: "+reason, http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintf(w, "ready: live at block %s\n", status.Head.Ref())
}

// Drain has /readyz fail from now on.
func (s *Server) Drain() { s.draining.Store(true) }

// Draining reports whether Drain has been called.
func (s *Server) Draining() bool { return s.draining.Load() }

// notLive is the refusal that a query would get now, if any.
func (s *Server) notLive() error {
	if !s.hasBegun() {
		return api.ErrNotLive.With(startingReason)
	}
	if status := s.node.Chain.DecidedStatus(); status.Mode != stages.Live {
		return api.ErrNotLive.With("%s: %s", status.Mode, status.Reason)
	}
	return nil
}
