package p2p

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/qlog"
)

const (
	// addressCheckEvery is how long a peer that has moved may pass for one that has not.
	addressCheckEvery = time.Second
	// maxPathChanges is how often quic-go can follow a peer to a new port. It spends a connection
	// id on each and never gives that back, and once it has none it goes on sending to the old port.
	maxPathChanges = 2
	// renewalSpread keeps a node whose NAT has changed all its ports from losing all its peers at once.
	renewalSpread = 4 * time.Second
)

var (
	errMoved   = errors.New("moved its connection to another address")
	errWornOut = errors.New("could not follow another change of port")
)

// endMovedConnections ends the connections that QUIC has migrated to another
// host. Groups, bans and the lottery for slots all go by a peer's address, so one
// host could otherwise gather connections that were each admitted as somebody
// else. An honest peer dials again from where it now is.
//
// A NAT that only changes the port is no offence. But a connection that could not follow it once more is
// ended too, while the peer can still be told. Otherwise the peer would learn of it only by a timeout.
func (n *Network) endMovedConnections() {
	n.After(addressCheckEvery, n.endMovedConnections)
	for _, c := range n.conns {
		if c.quic == nil {
			continue
		}
		switch now := addrPortOf(c.quic.RemoteAddr()); {
		case sourceOf(now.Addr()) != sourceOf(c.remote.Addr()):
			c.cancel(errMoved)
		case !c.wornOut && c.quicMeter().paths.tried.Load() >= maxPathChanges:
			c.wornOut = true
			n.After(time.Duration(n.rand.Int64N(int64(renewalSpread))), func() { c.cancel(errWornOut) })
		}
	}
}

// pathCount counts the new paths that QUIC has tried, by the connection ids of its challenges.
type pathCount struct {
	tried atomic.Int32
	last  quic.ConnectionID // belongs to the connection's goroutine
}

func (p *pathCount) sent(packet qlog.PacketSent) {
	isChallenge := func(f qlog.Frame) bool {
		_, ok := f.Frame.(*qlog.PathChallengeFrame)
		return ok
	}
	if id := packet.Header.DestConnectionID; slices.ContainsFunc(packet.Frames, isChallenge) && id != p.last {
		p.last = id
		p.tried.Add(1)
	}
}
