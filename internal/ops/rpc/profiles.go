package rpc

import (
	"fmt"
	"net/http"
	"runtime"
	"runtime/pprof"
	"strconv"
	"time"

	"github.com/tessel-network/tessel/internal/ops/jsonrpc"
)

const defaultProfileTime = 30 * time.Second

// profileRoutes serve Go's profiles where `go tool pprof` expects them. Package net/http/pprof
// is not used, since importing it would publish them on an embedder's default mux.
func profileRoutes() routes {
	return routes{
		"GET /debug/pprof/{$}":     http.HandlerFunc(listProfiles),
		"GET /debug/pprof/profile": http.HandlerFunc(serveCPUProfile),
		"GET /debug/pprof/{name}":  http.HandlerFunc(serveProfile),
	}
}

func listProfiles(w http.ResponseWriter, _ *http.Request) {
	fmt.Fprintln(w, "profile")
	for _, profile := range pprof.Profiles() {
		fmt.Fprintln(w, profile.Name())
	}
}

func serveProfile(w http.ResponseWriter, r *http.Request) {
	profile := pprof.Lookup(r.PathValue("name"))
	if profile == nil {
		http.NotFound(w, r)
		return
	}
	if r.FormValue("gc") == "1" {
		runtime.GC()
	}
	debug, _ := strconv.Atoi(r.FormValue("debug")) // anything else is 0, the binary format
	_ = profile.WriteTo(w, debug)                  // the reply is a buffer
}

func serveCPUProfile(w http.ResponseWriter, r *http.Request) {
	length := defaultProfileTime
	if seconds, err := strconv.ParseUint(r.FormValue("seconds"), 10, 16); err == nil && seconds > 0 {
		length = time.Duration(seconds) * time.Second
	}
	err := pprof.StartCPUProfile(w)
	if err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
		return
	}
	defer pprof.StopCPUProfile()
	over := make(chan struct{})
	defer time.AfterFunc(length, func() { close(over) }).Stop()
	_ = jsonrpc.Wait(r.Context(), over) // if the caller has gone, so has the reply
}
