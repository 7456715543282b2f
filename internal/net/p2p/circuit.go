package p2p

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/crypto"
	libp2phost "github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-libp2p/core/sec"
	"github.com/libp2p/go-libp2p/p2p/net/upgrader"
	"github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/client"
	"github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/relay"
	"github.com/libp2p/go-libp2p/p2p/security/noise"
	ma "github.com/multiformats/go-multiaddr"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

const (
	// maxCircuitBytes, each way, hold a handshake and three attempts of DCUtR.
	maxCircuitBytes = maxNegotiationBytes
	// acceptTimeout is for a write of a few bytes, which waits for nothing unless the relay makes it.
	acceptTimeout = 250 * time.Millisecond
	// reservationTime outlasts a connection, and a reservation ends with that.
	reservationTime = 10 * 365 * 24 * time.Hour
)

// circuits are libp2p's relayed connections, over which two nodes agree on a hole punch.
// Left to itself the library would relay for anyone, and accept a circuit from anyone.
// So circuits reads the peer set's messages as they leave, and permits what they imply.
type circuits struct {
	network *Network
	pairs   sync.Map // the dialler and the listener of each introduction that is unused
}

// circuitState is what circuits knows of one direct connection.
type circuitState struct {
	reserving bool        // this node has asked the peer for a reservation; belongs to the turn
	reserved  atomic.Bool // the peer has asked this node for one
	invited   atomic.Bool // the peer may bring this node one circuit
}

func (n *Network) startCircuits(key crypto.PrivKey) error {
	muxers := []upgrader.StreamMuxer{{ID: yamuxProtocol, Muxer: circuitMuxer{yamuxMuxer{n.memory}}}}
	security, err := noise.New(noise.ID, key, muxers)
	if err != nil {
		return err
	}
	upgrade, err := upgrader.New([]sec.SecureTransport{security}, muxers, nil, n.host.Network().ResourceManager(), nil)
	if err != nil {
		return err
	}
	if err := client.AddTransport(invitedOnly{n.host}, upgrade); err != nil {
		return err
	}
	limits := relay.DefaultResources()
	// Defence: an introducer relays little, and briefly.
	limits.Limit = &relay.RelayLimit{Duration: machine.PunchWindow, Data: maxCircuitBytes}
	limits.ReservationTTL = reservationTime
	// The gate bounds connections, and each has one reservation. Limits of the relay's own
	// would let the first comers shut the rest out.
	limits.MaxReservations, limits.MaxReservationsPerIP, limits.MaxReservationsPerASN = maxConnections, maxConnections, maxConnections
	service, err := relay.New(&relayHost{Host: n.host}, relay.WithResources(limits), relay.WithACL(&n.circuits))
	if err == nil {
		n.onClose(service)
	}
	return err
}

// sending reserves a circuit when this node asks to be dialled, and permits one to a
// pair that it introduces.
func (cs *circuits) sending(to *conn, m wire.Message) {
	n := cs.network
	switch m := m.(type) {
	case *wire.GetIntroduction:
		if !m.Listen {
			return
		}
		to.circuit.invited.Store(true)
		if !to.circuit.reserving {
			to.circuit.reserving = true
			n.routines.Go(func() { // If it is refused, no circuit comes, as if nobody had been introduced.
				client.Reserve(network.WithNoDial(to.ctx, "connected"), n.host, peer.AddrInfo{ID: to.RemotePeer()})
			})
		}
	case *wire.Introduction:
		if !m.Listen {
			pair := [2]peer.ID{to.RemotePeer(), LibP2PID(m.Peer.ID)}
			cs.pairs.Store(pair, m)
			n.After(machine.PunchWindow, func() { cs.pairs.CompareAndDelete(pair, m) })
		}
	}
}

// stateOf is nil unless id has a direct connection.
func (cs *circuits) stateOf(id peer.ID) *circuitState {
	for _, c := range cs.network.host.Network().ConnsToPeer(id) {
		if s := sessionOf(c); s != nil && !s.forgotten.Load() {
			return &s.circuit
		}
	}
	return nil
}

// AllowReserve implements relay.ACLFilter.
func (cs *circuits) AllowReserve(id peer.ID, _ ma.Multiaddr) bool {
	state := cs.stateOf(id)
	// Defence: a connection gets one signed reservation.
	return state != nil && !state.reserved.Swap(true)
}

// AllowConnect implements relay.ACLFilter. The listener's reservation may still be on its way.
func (cs *circuits) AllowConnect(from peer.ID, _ ma.Multiaddr, to peer.ID) bool {
	// Defence: one introduction permits one circuit.
	if _, introduced := cs.pairs.LoadAndDelete([2]peer.ID{from, to}); !introduced {
		return false
	}
	state := cs.stateOf(to)
	return state != nil && cs.network.holdsSoon(state.reserved.Load)
}

// relayHost is the host as the relay sees it. The relay forgets a reservation when it hears
// that the connection has ended, and so would keep for good one that it stored just after that.
// Whoever won that race often enough would hold every reservation.
type relayHost struct {
	libp2phost.Host
	relay atomic.Pointer[network.Notifiee]
}

func (h *relayHost) Network() network.Network { return relayNetwork{h.Host.Network(), h} }

func (h *relayHost) SetStreamHandler(name protocol.ID, serve network.StreamHandler) {
	h.Host.SetStreamHandler(name, func(s network.Stream) {
		serve(s)
		// The relay does nothing if the peer is still connected.
		// Defence: a reservation ends with its connection, whichever the relay hears of first.
		if told := h.relay.Load(); told != nil {
			(*told).Disconnected(h.Host.Network(), s.Conn())
		}
	})
}

type relayNetwork struct {
	network.Network
	host *relayHost
}

func (n relayNetwork) Notify(relay network.Notifiee) {
	n.host.relay.Store(&relay)
	n.Network.Notify(relay)
}

// invitedOnly is the host as the client of circuits sees it, whose only handler takes them in.
type invitedOnly struct{ libp2phost.Host }

func (h invitedOnly) SetStreamHandler(name protocol.ID, accept network.StreamHandler) {
	h.Host.SetStreamHandler(name, func(s network.Stream) {
		// Defence: a circuit is accepted only as the answer to a request to listen.
		if from := sessionOf(s.Conn()); from == nil || !from.circuit.invited.Swap(false) {
			s.Reset()
			return
		}
		accept(&promptStream{Stream: s})
	})
}

// promptStream allows little time for its first write, which accepts the circuit. The library makes
// those one after another and waits a minute for each, so a relay that stopped reading would keep out all others.
type promptStream struct {
	network.Stream
	begun atomic.Bool
}

func (s *promptStream) Write(b []byte) (int, error) {
	// Defence: one introducer cannot hold up the circuits of the others.
	if !s.begun.Swap(true) {
		s.SetWriteDeadline(time.Now().Add(acceptTimeout)) // The library lifts it again.
	}
	return s.Stream.Write(b)
}

// circuitMuxer holds a circuit to its limits, which a hostile relay would not.
type circuitMuxer struct{ network.Multiplexer }

func (m circuitMuxer) NewConn(secured net.Conn, isServer bool, scope network.PeerScope) (network.MuxedConn, error) {
	// Defence: a node reads little of a circuit, whatever the relay permits.
	c, err := m.Multiplexer.NewConn(shortConn{secured, io.LimitReader(secured, maxCircuitBytes)}, isServer, scope)
	if err != nil {
		return nil, err
	}
	time.AfterFunc(machine.PunchWindow, func() { c.Close() })
	return circuitConn{c}, nil
}

type shortConn struct {
	net.Conn
	limited io.Reader
}

func (c shortConn) Read(b []byte) (int, error) { return c.limited.Read(b) }

// circuitConn keeps identify off a circuit, as a session does off a direct connection.
type circuitConn struct{ network.MuxedConn }

func (c circuitConn) OpenStream(ctx context.Context) (network.MuxedStream, error) {
	if !fromService(ctx) {
		return nil, errNoQuestions
	}
	return c.MuxedConn.OpenStream(ctx)
}

// fromService reports whether a stream is opened by a service other than identify.
// That alone goes below the host's NewStream, which marks the context.
func fromService(ctx context.Context) bool {
	marked, _ := network.GetNoDial(ctx)
	return marked
}
