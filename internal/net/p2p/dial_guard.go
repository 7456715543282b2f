package p2p

import (
	"slices"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/control"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/peerstore"
	ma "github.com/multiformats/go-multiaddr"
)

// passLifetime bounds the wait for a pass. A relayed address that a direct dial leaves
// out is never handed in.
const passLifetime = 2 * time.Second

// dialGuard keeps the swarms from closing while a dial chooses its addresses. The library's
// dial worker, which nobody can wait for, looks twice for an address's transport, and panics
// if Swarm.Close has dropped it in between. Before the second look it asks the gater, which
// gives the address a pass. After it, it adds the address to the peerstore, which hands that in.
type dialGuard struct {
	mu      sync.Mutex
	closing bool
	passes  []dialPass // the oldest first
}

type dialPass struct {
	to    peer.ID
	at    ma.Multiaddr
	given time.Time
}

// InterceptAddrDial gives a pass, unless closing has begun.
func (g *dialGuard) InterceptAddrDial(to peer.ID, at ma.Multiaddr) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.closing {
		return false
	}
	g.expire()
	g.passes = append(g.passes, dialPass{to, at, time.Now()})
	return true
}

func (g *dialGuard) expire() {
	for len(g.passes) > 0 && time.Since(g.passes[0].given) > passLifetime {
		g.passes = g.passes[1:]
	}
}

func (g *dialGuard) handIn(to peer.ID, at ma.Multiaddr) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if i := slices.IndexFunc(g.passes, func(p dialPass) bool { return p.to == to && p.at.Equal(at) }); i >= 0 {
		g.passes = slices.Delete(g.passes, i, i+1)
	}
}

// close gives no more passes, and waits for those that are out.
func (g *dialGuard) close() {
	for {
		g.mu.Lock()
		g.closing = true
		g.expire()
		out := len(g.passes)
		g.mu.Unlock()
		if out == 0 {
			return
		}
		time.Sleep(time.Millisecond)
	}
}

// The rest of connmgr.ConnectionGater allows everything.

func (*dialGuard) InterceptPeerDial(peer.ID) bool              { return true }
func (*dialGuard) InterceptAccept(network.ConnMultiaddrs) bool { return true }

func (*dialGuard) InterceptSecured(network.Direction, peer.ID, network.ConnMultiaddrs) bool {
	return true
}

func (*dialGuard) InterceptUpgraded(network.Conn) (bool, control.DisconnectReason) { return true, 0 }

// guardedStore is a peerstore that hands in passes.
type guardedStore struct {
	peerstore.Peerstore
	peerstore.CertifiedAddrBook
	guard *dialGuard
}

func (s guardedStore) AddAddrs(id peer.ID, addresses []ma.Multiaddr, ttl time.Duration) {
	s.Peerstore.AddAddrs(id, addresses, ttl)
	if ttl != peerstore.TempAddrTTL { // not from a dial worker
		return
	}
	for _, at := range addresses {
		s.guard.handIn(id, at)
	}
}
