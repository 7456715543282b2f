package rpc

import (
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
)

// A node that drops out of service twice within flapWindow must then stay well
// for steadyFor before it is ready again. One that drops out once, for a reorg
// say, is back at once.
const (
	flapWindow = time.Minute
	steadyFor  = 10 * time.Second
)

// serveLive passes whatever the node's state. A restart mends neither syncing
// nor a halt, so nothing should restart the node for them.
func serveLive(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "alive") }

func (s *Server) serveReady(w http.ResponseWriter, _ *http.Request) {
	status, now := s.cfg.Chain.Status(), time.Now()
	w.Header().Set("Cache-Control", "no-store")
	if reason := s.readiness.observe(now, unready(status, now)); reason != "" {
		http.Error(w, "not ready: "+reason, http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintf(w, "ready: live at block %s\n", status.Head.Ref())
}

// StatusChanged starts the steady time when the node recovers, and not at the
// next probe. A drop that no probe saw sent no client away, so it does not count.
func (s *Server) StatusChanged() {
	if status := s.cfg.Chain.Status(); status.Mode == stages.Live && !status.Stale {
		s.readiness.observe(time.Now(), "")
	}
}

// unready says why clients should be sent elsewhere, or nothing.
func unready(status stages.Status, now time.Time) string {
	switch {
	case status.Mode != stages.Live:
		return fmt.Sprintf("%s: %s", status.Mode, status.Reason)
	case status.Stale:
		age := now.Sub(time.UnixMilli(int64(status.Head.TimeMs))).Round(time.Second)
		return fmt.Sprintf("stale: the head, block %s, is %s old", status.Head.Ref(), age)
	}
	return ""
}

// readiness damps flapping. It only ever delays good news.
type readiness struct {
	mu       sync.Mutex
	well     bool
	lastDrop time.Time
	flapping bool
	wellFrom time.Time
}

// observe takes the reason for being unready now, if any, and returns the one to report.
func (r *readiness) observe(now time.Time, reason string) string {
	r.mu.Lock()
	defer r.mu.Unlock()
	well := reason == ""
	if r.well && !well {
		r.flapping, r.lastDrop = now.Sub(r.lastDrop) < flapWindow, now
	} else if !r.well && well {
		r.wellFrom = now
	}
	r.well = well
	if well && r.flapping && now.Sub(r.wellFrom) < steadyFor {
		return fmt.Sprintf("unsteady: live, but dropped out twice within %s; ready after %s without trouble", flapWindow, steadyFor)
	}
	return reason
}
