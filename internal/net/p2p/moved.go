package p2p

import (
	"errors"
	"time"
)

// addressCheckEvery is how long a peer that has moved may pass for one that has not.
const addressCheckEvery = time.Second

var errMoved = errors.New("moved its connection to another address")

// endMovedConnections ends the connections that QUIC has migrated to another
// host. Groups, bans and the lottery for slots all go by a peer's address, so one
// host could otherwise gather connections that were each admitted as somebody
// else. An honest peer dials again from where it now is. A NAT that only changes
// the port ends nothing.
func (n *Network) endMovedConnections() {
	n.After(addressCheckEvery, n.endMovedConnections)
	for _, c := range n.conns {
		if c.quic != nil && sourceOf(addrPortOf(c.quic.RemoteAddr()).Addr()) != sourceOf(c.remote.Addr()) {
			c.cancel(errMoved)
		}
	}
}
