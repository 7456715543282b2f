package jsonrpc

import (
	"context"
	"net/http"
	"net/netip"
	"slices"
	"strings"
)

// forwardedFor is the only header that is believed. A proxy passes on unchanged those that
// it does not set, so each further one would be a way for its clients to choose their address.
const forwardedFor = "X-Forwarded-For"

// proxies are the ranges whose word is taken on whom a request is from.
type proxies []netip.Prefix

func (p proxies) trusts(address netip.Addr) bool {
	return slices.ContainsFunc(p, func(trusted netip.Prefix) bool { return trusted.Contains(address) })
}

// sender is whom a request is from.
type sender struct {
	caller netip.Prefix
	// proxied says that a balancer has passed it on. Anybody may claim that, as it changes only how they are refused.
	proxied bool
	// relayed says that it names a client. A trusted proxy's machine may make calls of its own, which do not.
	relayed bool
}

// senderOf follows a request back from the other end of its connection, through trusted proxies
// only. Each has appended the address that it saw, and what stands before that is the client's own claim.
func (p proxies) senderOf(from netip.Addr, header http.Header) sender {
	proxied := header[forwardedFor] != nil || p.trusts(from)
	for hops := strings.Join(header[forwardedFor], ","); hops != "" && p.trusts(from); {
		comma := strings.LastIndexByte(hops, ',')
		hop, ok := parseHop(strings.TrimSpace(hops[comma+1:]))
		if !ok {
			break
		}
		from, hops = hop, hops[:max(comma, 0)]
	}
	return sender{callerPrefix(from), proxied, header[forwardedFor] != nil}
}

// parseHop allows for the port that some balancers add.
func parseHop(text string) (netip.Addr, bool) {
	address, err := netip.ParseAddr(strings.Trim(text, "[]"))
	if err != nil {
		withPort, _ := netip.ParseAddrPort(text)
		address = withPort.Addr()
	}
	return address.Unmap().WithZone(""), address.IsValid()
}

// Proxied reports whether a call has come through a balancer, which can take it to another node.
func Proxied(ctx context.Context) bool {
	t := taskOf(ctx)
	return t != nil && t.conn.proxied
}

// receiveFrom is called with each request's head. It charges the connection to the sender from now on, since
// a proxy uses one for many clients in turn. It reports false if the connection is one too many.
func (c *conn) receiveFrom(from sender, webSocket bool) bool {
	c.proxied, c.relayed = from.proxied, from.relayed
	if from.caller != c.caller.prefix {
		c.task.leave()
		c.server.callers.move(c, from.caller)
		c.task.openAccounts()
		c.task.enter()
	}
	if !c.admitted {
		c.admitted = c.server.callers.admit(c, webSocket)
	}
	return c.admitted
}

// outcome is what a balancer needs to know of the calls of one message.
type outcome struct {
	notLive bool // one was refused with api.ErrNotLive, or a live node would answer it better
	acted   bool // one was of Config.Unrepeatable
	// sentElsewhere says that the reply has begun with a status on which the balancer tries another node.
	sentElsewhere bool
}

func (o outcome) belongsElsewhere() bool { return o.notLive && !o.acted }
