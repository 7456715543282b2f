package stock

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/connmgr"
	"github.com/libp2p/go-libp2p/core/event"
	libp2p "github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-libp2p/p2p/host/eventbus"
	ma "github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/net/p2p"
)

// host shows the library the admitted peers as a libp2p host would. The
// embedded interfaces here are nil: they stand for the methods that GossipSub
// calls only to sign, dial or discover, none of which it is set up to do.
type host struct {
	libp2p.Host
	network *p2p.Network
	id      peer.ID
	bus     event.Bus
	arrived event.Emitter

	mu     sync.Mutex
	peers  map[peer.ID]*machine.Peer
	scores map[peer.ID]float64
}

func newHost(n *p2p.Network) (*host, error) {
	h := &host{network: n, id: p2p.LibP2PID(n.Self().ID), bus: eventbus.NewBus(),
		peers: map[peer.ID]*machine.Peer{}, scores: map[peer.ID]float64{}}
	var err error
	h.arrived, err = h.bus.Emitter(new(event.EvtPeerProtocolsUpdated))
	return h, err
}

func (h *host) add(p *machine.Peer) {
	id := p2p.LibP2PID(p.ID)
	h.mu.Lock()
	h.peers[id] = p
	h.mu.Unlock()
	h.arrived.Emit(event.EvtPeerProtocolsUpdated{Peer: id, Added: protocols})
}

func (h *host) remove(p *machine.Peer) {
	id := p2p.LibP2PID(p.ID)
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.peers, id)
	delete(h.scores, id)
}

func (h *host) peer(id peer.ID) *machine.Peer {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.peers[id]
}

func (h *host) rescore(score func(*machine.Peer) float64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for id, p := range h.peers {
		h.scores[id] = score(p)
	}
}

func (h *host) score(id peer.ID) float64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.scores[id]
}

func (h *host) ID() peer.ID                      { return h.id }
func (h *host) EventBus() event.Bus              { return h.bus }
func (h *host) ConnManager() connmgr.ConnManager { return connmgr.NullConnMgr{} }
func (h *host) Network() network.Network         { return connections{host: h} }

func (h *host) SetStreamHandler(name protocol.ID, handle network.StreamHandler) {
	h.network.Host(string(name), func(p *machine.Peer, s p2p.Stream) { handle(&stream{raw: s, conn: connOf(p)}) })
}

func (h *host) NewStream(_ context.Context, id peer.ID, _ ...protocol.ID) (network.Stream, error) {
	p := h.peer(id)
	if p == nil {
		return nil, errors.New("the peer has gone")
	}
	s, err := h.network.OpenStream(p, string(protocols[0]))
	if err != nil {
		return nil, err
	}
	return &stream{raw: s, conn: connOf(p)}, nil
}

type connections struct {
	network.Network
	host *host
}

func (c connections) Peers() (ids []peer.ID) {
	c.host.mu.Lock()
	defer c.host.mu.Unlock()
	for id := range c.host.peers {
		ids = append(ids, id)
	}
	return ids
}

func (c connections) Connectedness(id peer.ID) network.Connectedness {
	if c.host.peer(id) == nil {
		return network.NotConnected
	}
	return network.Connected
}

func (c connections) ConnsToPeer(id peer.ID) []network.Conn {
	if p := c.host.peer(id); p != nil {
		return []network.Conn{connOf(p)}
	}
	return nil
}

type conn struct {
	network.Conn
	peer *machine.Peer // of which only the fields that never change are read
	id   peer.ID
}

func connOf(p *machine.Peer) *conn { return &conn{peer: p, id: p2p.LibP2PID(p.ID)} }

func (c *conn) RemotePeer() peer.ID          { return c.id }
func (c *conn) GetStreams() []network.Stream { return []network.Stream{&stream{conn: c}} }

func (c *conn) RemoteMultiaddr() ma.Multiaddr {
	m, _ := manet.FromNetAddr(net.UDPAddrFromAddrPort(c.peer.Remote))
	return m
}

func (c *conn) Stat() (stats network.ConnStats) {
	stats.Direction = network.DirInbound
	if c.peer.Outbound {
		stats.Direction = network.DirOutbound
	}
	return stats
}

type stream struct {
	network.Stream
	raw  p2p.Stream
	conn *conn
}

func (s *stream) Read(b []byte) (int, error)         { return s.raw.Read(b) }
func (s *stream) Write(b []byte) (int, error)        { return s.raw.Write(b) }
func (s *stream) Close() error                       { return s.raw.CloseWrite() }
func (s *stream) Reset() error                       { return s.raw.Reset() }
func (s *stream) SetWriteDeadline(t time.Time) error { return s.raw.SetWriteDeadline(t) }
func (s *stream) Conn() network.Conn                 { return s.conn }
func (s *stream) Protocol() protocol.ID              { return protocols[0] }
