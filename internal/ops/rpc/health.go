package rpc

import (
	"fmt"
	"net/http"
	"time"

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
	if reason := unready(status); reason != "" {
		http.Error(w, "not ready: "+reason, http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintf(w, "ready: live at block %s\n", status.Head.Ref())
}

// Drain has /readyz fail from now on.
func (s *Server) Drain() { s.draining.Store(true) }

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

// unready says why clients should be sent elsewhere, or nothing.
func unready(status stages.Status) string {
	switch {
	case status.Mode != stages.Live:
		return fmt.Sprintf("%s: %s", status.Mode, status.Reason)
	case status.Unproved:
		return "stale: no block has proved, within --max-head-age, that the node has caught up"
	case status.Stale:
		return fmt.Sprintf("stale: the head, block %s, is %s old", status.Head.Ref(), status.HeadAge.Round(time.Second))
	}
	return ""
}
