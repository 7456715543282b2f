package monitor

import (
	"fmt"
	"net/netip"

	"github.com/tessel-network/tessel/api"
)

// hiddenSources finds a balancer that puts its own address on what it forwards. On a private network, several nodes may well share one.
func hiddenSources(e evidence) *api.Finding {
	const leastPeers = 3
	public := func(ip netip.Addr) bool { return ip.IsGlobalUnicast() && !ip.IsPrivate() }
	if !public(e.Advertised) && !public(e.Peers.Observed) {
		return nil
	}
	var busiest netip.Addr
	from := map[netip.Addr]int{}
	for _, p := range e.Peers.Peers {
		if ip := p.Remote.Addr(); !p.Outbound && p.Slot != "pinned" && !public(ip) {
			if from[ip]++; from[ip] > from[busiest] {
				busiest = ip
			}
		}
	}
	if from[busiest] < leastPeers || 2*from[busiest] <= e.Peers.Inbound {
		return nil
	}
	f := finding(api.Warning, "hidden-sources",
		fmt.Sprintf("%d of the %d peers that dialled this node seem to be at one private address. If those are not your own, a balancer hides their addresses, and the node can introduce none of them to others.", from[busiest], e.Peers.Inbound),
		"Forward the port with the source address kept: `externalTrafficPolicy: Local` in Kubernetes, or the host's network in Docker.")
	f.Detail = fmt.Sprintf("The address is %s.", busiest)
	return f
}
