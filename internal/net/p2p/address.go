package p2p

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strconv"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/peer"
	ma "github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"github.com/tessel-network/tessel/wire"
)

var errNotEd25519 = errors.New("the identity is not an Ed25519 key")

// IDOf is the peer id of whoever holds the key.
func IDOf(key ed25519.PrivateKey) wire.PeerID { return wire.PeerID(key.Public().(ed25519.PublicKey)) }

// LibP2PID is the id as libp2p names it. Its String is the 12D3KooW… form.
func LibP2PID(id wire.PeerID) peer.ID {
	// Neither call can fail on 32 bytes.
	key, _ := crypto.UnmarshalEd25519PublicKey(id[:])
	p, _ := peer.IDFromPublicKey(key)
	return p
}

// ParseID reads the 12D3KooW… form of an id.
func ParseID(s string) (wire.PeerID, error) {
	p, err := peer.Decode(s)
	if err != nil {
		return wire.PeerID{}, fmt.Errorf("%q is not a peer id", s)
	}
	key, err := p.ExtractPublicKey()
	if err != nil {
		return wire.PeerID{}, errNotEd25519
	}
	return idOfKey(key)
}

func idOfKey(key crypto.PubKey) (wire.PeerID, error) {
	raw, err := key.Raw()
	if err != nil || key.Type() != crypto.Ed25519 {
		return wire.PeerID{}, errNotEd25519
	}
	return wire.PeerID(raw), nil
}

// Multiaddrs writes an address as its QUIC multiaddr and its TCP one.
func Multiaddrs(a wire.Address) (quic, tcp string) {
	suffix := "/p2p/" + LibP2PID(a.ID).String()
	return quicPart(a.At) + suffix, tcpPart(a.At) + suffix
}

func quicMultiaddr(at netip.AddrPort) ma.Multiaddr { return ma.StringCast(quicPart(at)) }
func tcpMultiaddr(at netip.AddrPort) ma.Multiaddr  { return ma.StringCast(tcpPart(at)) }

func isQUIC(m ma.Multiaddr) bool { return m[len(m)-1].Code() == ma.P_QUIC_V1 }

// endpointOf reads a multiaddr that begins with an IP address and a port.
func endpointOf(m ma.Multiaddr) netip.AddrPort {
	a, _ := manet.ToNetAddr(m[:min(len(m), 2)])
	return addrPortOf(a)
}

func quicPart(at netip.AddrPort) string {
	return fmt.Sprintf("%s/udp/%d/quic-v1", ipPart(at), at.Port())
}

func tcpPart(at netip.AddrPort) string { return fmt.Sprintf("%s/tcp/%d", ipPart(at), at.Port()) }

func ipPart(at netip.AddrPort) string {
	ip := at.Addr().Unmap().WithZone("")
	if ip.Is4() {
		return "/ip4/" + ip.String()
	}
	return "/ip6/" + ip.String()
}

// ParseListen reads a multiaddr to listen on. QUIC and TCP share a port, so it
// may name either.
func ParseListen(s string) (netip.AddrPort, error) {
	host, port, id, err := splitMultiaddr(s)
	ip, notIP := netip.ParseAddr(host.Value())
	if err != nil || notIP != nil || id != "" {
		return netip.AddrPort{}, fmt.Errorf("cannot listen on %q: write it like /ip4/0.0.0.0/udp/7340/quic-v1", s)
	}
	return netip.AddrPortFrom(ip.Unmap(), port), nil
}

// ErrUnresolved marks a well-formed address whose DNS name gave no answer.
var ErrUnresolved = errors.New("the name does not resolve")

// ParseAddress reads another node's multiaddr, and looks up its name if it has
// one in place of an IP address.
func ParseAddress(ctx context.Context, s string) (wire.Address, error) {
	host, port, idText, err := splitMultiaddr(s)
	if err != nil || port == 0 || idText == "" {
		return wire.Address{}, fmt.Errorf("bad peer address %q: write it like /ip4/203.0.113.7/udp/7340/quic-v1/p2p/12D3KooW…", s)
	}
	id, err := ParseID(idText)
	if err != nil {
		return wire.Address{}, fmt.Errorf("bad peer address %q: %w", s, err)
	}
	ips, err := net.DefaultResolver.LookupNetIP(ctx, ipNetworks[host.Code()], host.Value())
	if err != nil {
		return wire.Address{}, fmt.Errorf("peer address %q: %w: %v", s, ErrUnresolved, err)
	}
	return wire.Address{ID: id, At: netip.AddrPortFrom(ips[0].Unmap(), port)}, nil
}

var ipNetworks = map[int]string{ma.P_IP4: "ip", ma.P_IP6: "ip", ma.P_DNS: "ip", ma.P_DNS4: "ip4", ma.P_DNS6: "ip6"}

// splitMultiaddr takes apart HOST, then /udp/N/quic-v1 or /tcp/N, then maybe /p2p/ID.
func splitMultiaddr(s string) (host *ma.Component, port uint16, id string, err error) {
	m, err := ma.NewMultiaddr(s)
	if err != nil {
		return nil, 0, "", err
	}
	if last := m[len(m)-1]; last.Code() == ma.P_P2P {
		id, m = last.Value(), m[:len(m)-1]
	}
	isTCP := len(m) == 2 && m[1].Code() == ma.P_TCP
	isQUIC := len(m) == 3 && m[1].Code() == ma.P_UDP && m[2].Code() == ma.P_QUIC_V1
	if (!isTCP && !isQUIC) || ipNetworks[m[0].Code()] == "" {
		return nil, 0, "", errors.New("neither QUIC nor TCP")
	}
	n, err := strconv.ParseUint(m[1].Value(), 10, 16)
	return &m[0], uint16(n), id, err
}

// addrPortOf is the endpoint of a socket, with IPv4 in its plain form.
func addrPortOf(a net.Addr) netip.AddrPort {
	var at netip.AddrPort
	if a, ok := a.(interface{ AddrPort() netip.AddrPort }); ok {
		at = a.AddrPort()
	}
	return unmapped(at)
}

func unmapped(at netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(at.Addr().Unmap(), at.Port())
}
