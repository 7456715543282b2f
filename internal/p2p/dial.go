package p2p

import (
	"context"
	"errors"
	"net/netip"
	"slices"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

var (
	errNotAllowed = errors.New("the address is outside the allowed networks")
	errNoRoute    = errors.New("the address cannot be dialled from here")
	errSelf       = errors.New("the address is this node's own")
)

// Dial implements machine.Env.
func (n *Network) Dial(to wire.Address, done func(*machine.Peer, error)) {
	to.At = netip.AddrPortFrom(to.At.Addr().Unmap(), to.At.Port())
	if err := n.mayDial(to); err != nil {
		n.After(0, func() { done(nil, err) })
		return
	}
	n.routines.Go(func() {
		s, err := n.connect(to)
		if err != nil {
			n.Call(func() { done(nil, err) })
			return
		}
		n.adopt(s, true, done)
	})
}

// Punch implements machine.Env. Dials leave from a socket that accepts nothing, so
// there is no hole to punch through.
func (n *Network) Punch(_ wire.Address, _ *machine.Peer, done func(*machine.Peer, error)) {
	n.After(0, func() { done(nil, errNoRoute) })
}

// ExpectPunch implements machine.Env. See Punch.
func (n *Network) ExpectPunch(wire.Address, *machine.Peer) {}

func (n *Network) mayDial(to wire.Address) error {
	ip := to.At.Addr()
	switch {
	case !ip.IsValid() || ip.IsUnspecified() || ip.IsMulticast() || to.At.Port() == 0 || !reachable(n.self.At.Addr(), ip):
		return errNoRoute
	case len(n.cfg.Allow) > 0 && !slices.ContainsFunc(n.cfg.Allow, func(p netip.Prefix) bool { return p.Contains(ip) }):
		return errNotAllowed
	case to.ID == n.self.ID:
		return errSelf
	case n.byID[to.ID] != nil:
		return machine.ErrConnected
	}
	return nil
}

// connect tries QUIC and then TCP. A race between them would now and then
// leave each end keeping the connection that the other drops.
func (n *Network) connect(to wire.Address) (s *session, err error) {
	if n.quic != nil {
		patience := quicPatience
		if n.udpMisses.Load() >= udpMissLimit {
			patience = quicImpatience
		}
		ctx, cancel := context.WithTimeout(n.ctx, patience)
		defer cancel()
		if s, err = n.quic.dial(ctx, to); err == nil {
			n.udpMisses.Store(0)
		}
		if err == nil || answered(err) || n.tcp == nil {
			return s, err
		}
	}
	if s, err = n.tcp.dial(n.ctx, to); err == nil {
		n.udpMisses.Add(1)
	}
	return s, err
}
