package p2p

import (
	"context"
	"net/netip"
	"time"

	"github.com/libp2p/go-libp2p/p2p/net/nat"
)

const (
	routerSearchTimeout = 10 * time.Second
	mappingCheckPeriod  = time.Minute
)

// Mapped is where the router forwards to this node from, if it was asked and does.
func (n *Network) Mapped() (netip.AddrPort, bool) {
	if at := n.mapped.Load(); at != nil {
		return *at, true
	}
	return netip.AddrPort{}, false
}

// mapPort keeps the port forwarded, by UPnP or NAT-PMP, until shutdown.
func (n *Network) mapPort() {
	ctx, cancel := context.WithTimeout(n.ctx, routerSearchTimeout)
	defer cancel()
	router, err := nat.DiscoverNAT(ctx)
	if err != nil {
		n.cfg.Log.Warn("no router offers port mapping; forward the port by hand to accept peers", "err", err)
		return
	}
	defer router.Close()
	port := int(n.self.At.Port())
	for _, protocol := range []string{"udp", "tcp"} {
		if err := router.AddMapping(n.ctx, protocol, port); err != nil {
			n.cfg.Log.Warn("the router refused to map the port", "protocol", protocol, "err", err)
		}
	}
	for {
		if at, ok := router.GetMapping("udp", port); ok {
			n.mapped.Store(&at)
		} else {
			n.mapped.Store(nil)
		}
		select {
		case <-n.ctx.Done():
			return
		case <-time.After(mappingCheckPeriod):
		}
	}
}
