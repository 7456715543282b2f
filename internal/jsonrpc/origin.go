package jsonrpc

import (
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
)

// originPolicy keeps a web page that the operator happens to visit from using
// the operator's browser to reach the node.
type originPolicy struct {
	origins  []string
	loopback bool
}

func newOriginPolicy(listening net.Addr, origins []string) originPolicy {
	tcp, ok := listening.(*net.TCPAddr)
	return originPolicy{origins, ok && tcp.IP.IsLoopback()}
}

func (p originPolicy) guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !p.allowsHost(r.Host) {
			http.Error(w, fmt.Sprintf("host %.80q is not allowed: name its origin with --rpc-origin", r.Host), http.StatusForbidden)
			return
		}
		if origin := r.Header.Get("Origin"); origin != "" {
			if !p.allowsOrigin(origin, r.Host) {
				http.Error(w, fmt.Sprintf("origin %.80q is not allowed: name it with --rpc-origin", origin), http.StatusForbidden)
				return
			}
			w.Header().Set("Access-Control-Allow-Origin", origin)
			w.Header().Set("Vary", "Origin")
			if r.Method == http.MethodOptions {
				w.Header().Set("Access-Control-Allow-Headers", "Content-Type")
				w.WriteHeader(http.StatusNoContent)
				return
			}
		}
		next.ServeHTTP(w, r)
	})
}

// allowsHost stops DNS rebinding, in which an attacker's name comes to mean
// loopback, and so makes the attacker's page look like our own.
func (p originPolicy) allowsHost(host string) bool {
	if !p.loopback {
		return true
	}
	name := (&url.URL{Host: host}).Hostname()
	if _, err := netip.ParseAddr(name); err == nil || strings.EqualFold(name, "localhost") {
		return true
	}
	return slices.ContainsFunc(p.origins, func(origin string) bool {
		u, err := url.Parse(origin)
		return origin == "*" || err == nil && strings.EqualFold(u.Hostname(), name)
	})
}

func (p originPolicy) allowsOrigin(origin, host string) bool {
	if u, err := url.Parse(origin); err == nil && strings.EqualFold(u.Host, host) {
		return true
	}
	return slices.Contains(p.origins, origin) || slices.Contains(p.origins, "*")
}
