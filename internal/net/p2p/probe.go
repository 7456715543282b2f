package p2p

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"

	"github.com/quic-go/quic-go"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/net/udp"
)

// Probe implements machine.Env.
func (n *Network) Probe(p *machine.Peer, done func(answered bool)) {
	at, answers := p.Remote, n.answersTCP
	if p.TCP {
		answers = n.answersQUIC
	}
	if n.tcp == nil || n.quic == nil || (p.TCP && n.triesTCPFirst(at)) {
		n.After(0, func() { done(false) })
		return
	}
	n.routines.Go(func() {
		ctx, cancel := context.WithTimeout(n.ctx, quicTimeout)
		defer cancel()
		answered := answers(ctx, at)
		n.Call(func() { done(answered) })
	})
}

func (n *Network) answersTCP(ctx context.Context, at netip.AddrPort) bool {
	c, err := tcpDialer{n.cfg.Listen.Addr()}.connect(ctx, "tcp", at.String())
	if err == nil {
		c.Close()
	}
	return err == nil
}

// answersQUIC offers a protocol that no node speaks. The refusal shows that packets cross both ways, and
// comes before the handshake has named this node, which would replace the connection that it has.
func (n *Network) answersQUIC(ctx context.Context, at netip.AddrPort) bool {
	security := &tls.Config{NextProtos: []string{"tessel-probe"}, ServerName: at.Addr().String(), CurvePreferences: []tls.CurveID{tls.X25519}}
	c, err := n.quic.dialling.transport.Dial(ctx, net.UDPAddrFromAddrPort(at), security, &quic.Config{Versions: []quic.Version{quic.Version1}, InitialPacketSize: quicPacketBytes})
	if err == nil {
		c.CloseWithError(0, "")
	}
	refusal, ok := errors.AsType[*quic.TransportError](err)
	if ok = ok && refusal.Remote; ok {
		n.udpMisses.Store(0)
	}
	return ok
}

// UDPState is what an operator needs to know when UDP does not get through.
type UDPState struct {
	// DialPort is the port from which the node dials, or zero without UDP. It follows from the node's key, unless another program has taken it.
	DialPort uint16
	// Misses counts the dials in a row that failed over QUIC and succeeded over TCP.
	Misses int
	// Refused is the packets of its connections that this machine has refused to send.
	Refused udp.Refusals
}

// UDP needs no turn.
func (n *Network) UDP() (state UDPState) {
	if n.quic == nil {
		return state
	}
	state.DialPort, state.Misses = addrPortOf(n.quic.dialling.socket.LocalAddr()).Port(), int(n.udpMisses.Load())
	for _, port := range n.quic.all() {
		if s, ok := port.socket.(udp.Socket); ok {
			r, all := s.Refusals(), &state.Refused
			if all.Count += r.Count; r.Count > 0 && (all.Last == nil || r.Ago < all.Ago) {
				all.Last, all.Ago = r.Last, r.Ago
			}
		}
	}
	return state
}
