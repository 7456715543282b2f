package jsonrpc

import (
	"context"
	"net/http"
	"net/netip"

	"github.com/tessel-network/tessel/api"
)

// CallerOf is the address that a Method's caller counts as. It is zero for a context that is not a server's.
func CallerOf(ctx context.Context) netip.Prefix {
	if t := taskOf(ctx); t != nil {
		return t.reply.address
	}
	return netip.Prefix{}
}

// WasForwarded reports whether a Method's call came with api.ForwardedHeader.
func WasForwarded(ctx context.Context) bool { return taskOf(ctx).conn.forwarded }

func isForwarded(r *http.Request) bool { return r.Header[api.ForwardedHeader] != nil }

// errMayHaveActed replaces the refusal of a whole message once an unrepeatable method has begun. Any other says that nothing was done.
var errMayHaveActed = api.ErrOutcomeUnknown.With("the node is too busy to finish the request, which may have taken effect")

// beginActing comes before an unrepeatable method. If the caller has been refused already, the method's context has ended.
func (c *conn) beginActing() {
	c.farewellMu.Lock()
	defer c.farewellMu.Unlock()
	c.acting = true
	c.owesVerdict.Store(true)
}
