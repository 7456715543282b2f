package monitor

import (
	"fmt"
	"net/netip"
	"slices"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/internal/peers/peerset"
	"github.com/tessel-network/tessel/internal/util/units"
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

// blockedUDP needs several dials to agree, since any one peer may have no UDP.
func blockedUDP(e evidence) *api.Finding {
	const leastDials = 2
	var dialledTCP, dialledQUIC, acceptedQUIC int
	for _, p := range e.Peers.Peers {
		switch {
		case p.Outbound && p.TCP:
			dialledTCP++
		case p.Outbound:
			dialledQUIC++
		case !p.TCP:
			acceptedQUIC++
		}
	}
	if e.UDP.Misses < leastDials || dialledTCP < leastDials || dialledQUIC > 0 || !e.settled() {
		return nil
	}
	summary := fmt.Sprintf("None of the %d peers that the node has dialled answered over UDP, so it uses TCP, which is slower on long paths.", dialledTCP)
	advice := fmt.Sprintf("Unless those peers have no UDP, let it out to any port. A firewall without state must also let it in to port %d, from which the node dials.", e.UDP.DialPort)
	if acceptedQUIC > 0 {
		summary += " Others do reach it over UDP, so a firewall without state probably drops the replies."
		advice = fmt.Sprintf("Let UDP in to port %d, from which the node dials, and out to any port.", e.UDP.DialPort)
	}
	return finding(api.Warning, "udp-blocked", summary, advice)
}

func poorUDP(e evidence) *api.Finding {
	if !e.Peers.DistrustsUDP || !slices.ContainsFunc(e.Peers.Peers, func(p peerset.PeerStatus) bool { return p.TCP }) {
		return nil
	}
	return finding(api.Warning, "udp-poor", "UDP has delivered far less to this node than TCP, so it has moved peers to TCP.",
		"The host or a firewall probably limits UDP, as a defence against floods. Ask for that to be lifted. The node goes back by itself.")
}

// refusedSends lets a few pass, as while a firewall is reloaded.
func refusedSends(e evidence) *api.Finding {
	r := e.UDP.Refused
	if e.At.Add(-r.Ago).Sub(e.refusingSince) < settleTime || r.Last == nil || r.Ago > settleTime {
		return nil
	}
	f := finding(api.Warning, "sends-refused", fmt.Sprintf("This machine has been refusing some of the node's UDP packets for %s.", units.Duration(e.At.Sub(e.refusingSince))),
		"Check its firewall's rules for output, its routes, and whether its table of connections is full (nf_conntrack_max). The node takes those packets for lost.")
	f.Detail = "The last error: " + r.Last.Error()
	return f
}

// rates are in bytes a second.
type rates struct{ upload, chain float64 }

// ratesSince is zero unless the node was live, since the headers of a catch-up would pass for the chain's growth.
func (s second) ratesSince(before second) rates {
	span := s.at.Sub(before.at)
	if span < lateWindow/2 || !before.live {
		return rates{}
	}
	return rates{s.since(before).Out, float64(minus(s.chainBytes, before.chainBytes)) / span.Seconds()}
}

// lowUploadLimit spares a node whose peers have others to turn to, as they then leave most of such a limit unused.
func lowUploadLimit(e evidence) *api.Finding {
	const usedUp, leastCopies, farBehind = 0.75, 2, 32
	limit, needy := float64(e.UploadLimit), 0
	for _, p := range e.Peers.Peers {
		if minus(e.Chain.Head.Height, p.Head) > farBehind {
			needy++
		}
	}
	if limit == 0 || e.rates.upload < usedUp*limit || limit >= leastCopies*e.rates.chain*float64(max(needy, 1)) {
		return nil
	}
	return finding(api.Warning, "low-upload-limit",
		fmt.Sprintf("Peers use up the upload limit of %s/s, and the chain grows by %s/s. Any that have no other supplier may never catch up.", units.Bytes(limit), units.Bytes(e.rates.chain)),
		"If nodes depend on this one, raise --upload-limit to twice the chain's rate for each. It covers new blocks too, so a sequencer's node, or one that it pins, needs four times the peak.")
}

func overloadedPublisher(e evidence) *api.Finding {
	switch {
	case e.Relay.NeededUplink > 0:
		return finding(api.Warning, "overloaded-publisher",
			fmt.Sprintf("This node publishes the blocks, and its uplink has no room to relay them, which takes %s/s. Every node must fetch them, and is late.", units.Bytes(float64(e.Relay.NeededUplink))),
			"Give it a faster uplink or a higher --upload-limit, or see what else uses the link. Allow four times the chain's peak rate.")
	case e.Relay.Idle:
		return finding(api.Warning, "overloaded-publisher",
			"Peers say that the uplink of the sequencer's node is too thin to relay new blocks, and none is relayed here. This node fetches them, and may be late.",
			"Nothing on this machine would help. Tell the chain's operator.")
	}
	return nil
}
