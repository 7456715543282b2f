package jsonrpc

import (
	"context"
	"net/http"
	"net/netip"

	"github.com/tessel-network/tessel/api"
)

// CallerOf is the address that a Method's caller counts as.
func CallerOf(ctx context.Context) netip.Prefix { return taskOf(ctx).conn.caller.prefix }

// WasForwarded reports whether a Method's call came with api.ForwardedHeader.
func WasForwarded(ctx context.Context) bool { return taskOf(ctx).conn.forwarded }

func isForwarded(r *http.Request) bool { return r.Header[api.ForwardedHeader] != nil }
