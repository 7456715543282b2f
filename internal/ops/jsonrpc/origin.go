package jsonrpc

import (
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
)

// originPolicy keeps a web page that the operator happens to visit from using
// the operator's browser to reach the node.
type originPolicy struct{ origins []string }

// share lets an allowed page read the reply, even if that is a refusal.
func (p originPolicy) share(w http.ResponseWriter, r *http.Request) {
	if origin := r.Header.Get("Origin"); origin != "" && p.allowsHost(r.Host) && p.allowsOrigin(origin, r.Host) {
		w.Header().Set("Access-Control-Allow-Origin", origin)
		w.Header().Set("Vary", "Origin")
	}
}

// admit reports whether a request should be served, and otherwise answers it.
func (p originPolicy) admit(w http.ResponseWriter, r *http.Request) bool {
	if !p.allowsHost(r.Host) {
		http.Error(w, fmt.Sprintf("host %.80q is not allowed: name its origin with --rpc-origin", r.Host), http.StatusForbidden)
		return false
	}
	origin := r.Header.Get("Origin")
	if origin == "" {
		return true
	}
	if !p.allowsOrigin(origin, r.Host) {
		http.Error(w, fmt.Sprintf("origin %.80q is not allowed: name it with --rpc-origin", origin), http.StatusForbidden)
		return false
	}
	if r.Method == http.MethodOptions {
		w.Header().Set("Access-Control-Allow-Headers", "Content-Type, Authorization") // the second is for a proxy
		w.Header().Set("Access-Control-Max-Age", "600")
		w.WriteHeader(http.StatusNoContent)
		return false
	}
	return true
}

// allowsHost stops DNS rebinding, in which an attacker's name comes to mean the
// node's address, and so makes the attacker's page look like our own. That works
// wherever the node listens. An attacker cannot own an IP address's spelling, nor a
// name without a dot, such as localhost, a container's or a proxy's upstream.
func (p originPolicy) allowsHost(host string) bool {
	name := (&url.URL{Host: host}).Hostname()
	_, err := netip.ParseAddr(name)
	if err == nil || !strings.Contains(name, ".") {
		return true
	}
	return slices.ContainsFunc(p.origins, func(origin string) bool {
		u, err := url.Parse(origin)
		return origin == "*" || (err == nil && strings.EqualFold(u.Hostname(), name))
	})
}

func (p originPolicy) allowsOrigin(origin, host string) bool {
	if u, err := url.Parse(origin); err == nil && strings.EqualFold(u.Host, host) {
		return true
	}
	return slices.Contains(p.origins, origin) || slices.Contains(p.origins, "*")
}
