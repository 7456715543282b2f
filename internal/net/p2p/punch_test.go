package p2p

import (
	"context"
	"io"
	"net"
	"net/netip"
	"testing"
	"time"

	libp2phost "github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-libp2p/core/sec"
	basichost "github.com/libp2p/go-libp2p/p2p/host/basic"
	"github.com/libp2p/go-libp2p/p2p/muxer/yamux"
	"github.com/libp2p/go-libp2p/p2p/net/swarm"
	"github.com/libp2p/go-libp2p/p2p/net/upgrader"
	"github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/client"
	"github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/proto"
	"github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/relay"
	"github.com/libp2p/go-libp2p/p2p/protocol/identify"
	"github.com/libp2p/go-libp2p/p2p/protocol/ping"
	"github.com/libp2p/go-libp2p/p2p/security/noise"
	ma "github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multistream"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/wire"
)

// These tests have no NAT. The one in .ci/nat has.

// introduced is a node, its handle for an introducer and that one's for it, and where it is seen.
type introduced struct {
	*host
	introducer, handle *machine.Peer
	through            *host
	seen               wire.Address
}

// introduce connects a node to an introducer, which tells it where it is seen.
func introduce(node, introducer *host, nodeDials bool) introduced {
	var toIntroducer, toNode *machine.Peer
	if nodeDials {
		toIntroducer, toNode = connect(node, introducer)
	} else {
		toNode, toIntroducer = connect(introducer, node)
	}
	introducer.Call(func() { introducer.Send(toNode, &wire.Hello{Observed: toNode.Remote}) })
	node.await("the hello", func() bool { return node.others > 0 })
	return introduced{node, toIntroducer, toNode, introducer, wire.Address{ID: toNode.ID, At: toNode.Remote}}
}

// twoIntroduced gives two nodes that have dialled one introducer.
func twoIntroduced(t *testing.T) (a, b introduced) {
	introducer := start(t, Config{})
	return introduce(start(t, Config{}), introducer, true), introduce(start(t, Config{}), introducer, true)
}

func (a introduced) askToListen() {
	a.Call(func() { a.Send(a.introducer, &wire.GetIntroduction{Listen: true}) })
}

func (a introduced) beToldToDial(to introduced) {
	a.through.Call(func() { a.through.Send(a.handle, &wire.Introduction{Peer: to.seen}) })
}

// pair does what the peer sets would, up to the calls of Punch and ExpectPunch.
func pair(dialler, listener introduced) {
	listener.askToListen()
	dialler.beToldToDial(listener)
}

func (a introduced) expect(from wire.Address) { a.Call(func() { a.ExpectPunch(from, a.introducer) }) }

// circuit opens one, and does not punch.
func (a introduced) circuit(to introduced) (network.Conn, error) {
	id, connections := LibP2PID(to.seen.ID), a.host.host.Network().(*swarm.Swarm)
	connections.Backoff().Clear(id)
	connections.Peerstore().AddAddr(id, ma.StringCast("/p2p/"+LibP2PID(a.introducer.ID).String()+"/p2p-circuit"), time.Minute)
	return connections.DialPeer(network.WithAllowLimitedConn(a.t.Context(), "test"), id)
}

func (a introduced) punch(to wire.Address) (p *machine.Peer, err error) {
	done := make(chan struct{})
	a.Call(func() {
		a.Punch(to, a.introducer, func(peer *machine.Peer, failure error) {
			p, err = peer, failure
			close(done)
		})
	})
	<-done
	return p, err
}

func TestAPunchJoinsThePortsThatTheIntroducerSeesAndCarriesDatagrams(t *testing.T) {
	testmark.Slow(t)
	for _, dials := range [][2]bool{{true, true}, {true, false}, {false, true}} {
		introducer := start(t, Config{})
		a, b := introduce(start(t, Config{}), introducer, dials[0]), introduce(start(t, Config{}), introducer, dials[1])
		pair(a, b)
		b.expect(a.seen)
		toB, err := a.punch(b.seen)
		if err != nil {
			t.Fatal(err)
		}
		var toA *machine.Peer
		b.await("the connection", func() bool { toA = b.peers[a.seen.ID]; return toA != nil })
		if toA.Remote != a.seen.At || !toA.Punched || toA.Outbound || !toB.Punched || !toB.Outbound {
			t.Errorf("a is seen at %s, and b has it as %+v, while a has b as %+v", a.seen.At, toA, toB)
		}
		a.Call(func() { a.conns[toB].carrier.offerUpgrade() })
		b.Call(func() { b.conns[toA].carrier.offerUpgrade() })
		goDirect(a.host, b.host, toB)
	}
}

func TestAPunchMayBeginBeforeItIsExpected(t *testing.T) {
	a, b := twoIntroduced(t)
	pair(a, b)
	b.Call(func() { b.After(introductionSkew/5, func() { b.ExpectPunch(a.seen, b.introducer) }) })
	if _, err := a.punch(b.seen); err != nil {
		t.Fatal(err)
	}
}

func TestTheDiallingPortAcceptsOnlyTheNodeThatIsExpected(t *testing.T) {
	a, b := twoIntroduced(t)
	if _, err := a.dial(b.seen); err == nil {
		t.Fatal("a punch that was not expected got in")
	}
	b.expect(wire.Address{ID: wire.PeerID{1}, At: a.seen.At})
	a.dial(b.seen)
	a.await("the connection to be refused", func() bool { return a.peers[b.seen.ID] == nil })
	b.Call(func() {
		if len(b.peers)+b.left != 1 {
			t.Error("another node at the expected address got in")
		}
	})
}

// bystander is a socket that answers nothing.
func bystander(t *testing.T, ip string) (*net.UDPConn, netip.AddrPort) {
	c := must(net.ListenUDP("udp", &net.UDPAddr{IP: net.ParseIP(ip)}))
	t.Cleanup(func() { c.Close() })
	return c, addrPortOf(c.LocalAddr())
}

// heard gives the packets that come until there has been none for a second.
func heard(c *net.UDPConn) (packets [][]byte, from netip.AddrPort) {
	for {
		packet := make([]byte, 2000)
		c.SetReadDeadline(time.Now().Add(time.Second))
		n, source, err := c.ReadFromUDPAddrPort(packet)
		if err != nil {
			return packets, from
		}
		packets, from = append(packets, packet[:n]), source
	}
}

// An introducer and its ally name a bystander's endpoint as the ally's.
func TestPunchesSendLittleAndNothingOutsideTheAllowedNetworks(t *testing.T) {
	testmark.Slow(t)
	for ip, want := range map[string]int{"127.0.0.2": openingPackets, "127.0.0.3": 0} {
		introducer := start(t, Config{})
		ally := introduce(start(t, Config{}), introducer, true)
		allow := []netip.Prefix{netip.PrefixFrom(introducer.Self().At.Addr(), 32), netip.MustParsePrefix("127.0.0.2/32")}
		victim := introduce(start(t, Config{Allow: allow}), introducer, true)
		socket, at := bystander(t, ip)
		if want == 0 {
			if _, err := victim.punch(wire.Address{ID: ally.seen.ID, At: at}); err != errNotAllowed {
				t.Errorf("a punch gave %v", err)
			}
		}
		pair(ally, victim)
		victim.expect(wire.Address{ID: ally.seen.ID, At: at})
		ally.expect(victim.seen) // so that it answers DCUtR
		must(ally.circuit(victim))
		if want > 0 {
			victim.await("the first packet", func() bool { return victim.quic.partners.withID(LibP2PID(ally.seen.ID)).openings.Load() > 0 })
		}
		packets, from := heard(socket)
		if len(packets) != want || (want > 0 && (from != victim.seen.At || len(packets[0]) > 64)) {
			t.Errorf("%s got %d packets from %s, of a node that is seen at %s", ip, len(packets), from, victim.seen.At)
		}
	}
}

func TestAnIntroductionDrawsOneHandshakeHoweverOftenTheLibraryDials(t *testing.T) {
	testmark.Slow(t)
	a, b := twoIntroduced(t)
	socket, at := bystander(t, "127.0.0.2")
	d := &dial{to: wire.Address{ID: b.seen.ID, At: at}}
	a.Call(func() { d.punch = a.meet(d.to, a.introducer, false) })
	id := LibP2PID(b.seen.ID)
	defer a.dials.begin(id, d)()
	for i, want := range []bool{true, false} {
		a.dialAddress(id, quicMultiaddr(at), 500*time.Millisecond)
		if packets, _ := heard(socket); (len(packets) > 0) != want {
			t.Errorf("dial %d sent %d packets", i+1, len(packets))
		}
	}
}

func TestEachCircuitNeedsAnIntroductionAndARequestToListen(t *testing.T) {
	a, b := twoIntroduced(t)
	try := func(when string, want bool) {
		c, err := a.circuit(b)
		if (err == nil) != want {
			t.Fatalf("%s, a circuit gave %v", when, err)
		}
		if err == nil {
			c.Close()
		}
	}
	b.askToListen()
	try("with no introduction", false)
	a.beToldToDial(b)
	try("with both", true)
	a.beToldToDial(b)
	try("with the request used up", false)
	b.askToListen()
	try("with the introduction used up", false)
	a.beToldToDial(b)
	try("with both again", true)
}

func TestAConnectionGetsOneReservation(t *testing.T) {
	a, _ := twoIntroduced(t)
	for i, want := range []bool{true, false} {
		if _, err := client.Reserve(t.Context(), a.host.host, peer.AddrInfo{ID: LibP2PID(a.introducer.ID)}); (err == nil) != want {
			t.Errorf("reservation %d gave %v", i+1, err)
		}
	}
}

// stalledStream is a circuit whose relay has stopped reading.
type stalledStream struct {
	network.Stream
	pipe    net.Conn
	stalled chan struct{}
}

func (s stalledStream) SetWriteDeadline(at time.Time) error { return s.pipe.SetWriteDeadline(at) }

func (s stalledStream) Write(b []byte) (int, error) {
	if s.Protocol() != proto.ProtoIDv2Stop {
		return s.Stream.Write(b)
	}
	s.stalled <- struct{}{}
	return s.pipe.Write(b)
}

func TestAnIntroducerThatStopsReadingKeepsNoOtherCircuitOut(t *testing.T) {
	ally, viaHostile := twoIntroduced(t)
	victim, honest := viaHostile.host, start(t, Config{})
	friend, viaHonest := introduce(start(t, Config{}), honest, true), introduce(victim, honest, true)
	victim.await("both hellos", func() bool { return victim.others == 2 })

	pipe, unread := net.Pipe()
	defer unread.Close()
	connections, stalled := victim.host.Network().(*swarm.Swarm), make(chan struct{}, 2)
	serve := connections.StreamHandler()
	connections.SetStreamHandler(func(s network.Stream) {
		if s.Conn().RemotePeer() == LibP2PID(ally.introducer.ID) {
			s = stalledStream{s, pipe, stalled}
		}
		serve(s)
	})
	pair(ally, viaHostile)
	go ally.circuit(viaHostile)
	<-stalled

	pair(friend, viaHonest)
	viaHonest.expect(friend.seen)
	if _, err := friend.punch(viaHonest.seen); err != nil {
		t.Error(err)
	}
}

// lateACL lets a reservation through only once the relay has heard that its connection has ended.
type lateACL struct {
	relay.ACLFilter
	node *host
	late peer.ID
}

func (a lateACL) AllowReserve(id peer.ID, _ ma.Multiaddr) bool {
	if id == a.late {
		a.node.host.Network().ClosePeer(id)
		time.Sleep(200 * time.Millisecond) // The host tells the relay on another goroutine.
	}
	return true
}

// servedHost reports each stream that a service has finished with.
type servedHost struct {
	libp2phost.Host
	served chan struct{}
}

func (h servedHost) SetStreamHandler(name protocol.ID, serve network.StreamHandler) {
	h.Host.SetStreamHandler(name, func(s network.Stream) {
		serve(s)
		h.served <- struct{}{}
	})
}

func TestAReservationThatRacesTheEndOfItsConnectionIsNotKept(t *testing.T) {
	node := start(t, Config{})
	hostile, id := visit(t, node)
	honest, _ := visit(t, node)
	limits, served := relay.DefaultResources(), make(chan struct{}, 2)
	limits.MaxReservations = 1
	h := &relayHost{Host: servedHost{node.host, served}}
	defer must(relay.New(h, relay.WithResources(limits), relay.WithACL(lateACL{node: node, late: hostile.ID()}))).Close()
	client.Reserve(t.Context(), hostile, peer.AddrInfo{ID: id})
	<-served
	if _, err := client.Reserve(t.Context(), honest, peer.AddrInfo{ID: id}); err != nil {
		t.Errorf("the only reservation is still held: %v", err)
	}
}

// pings counts how many get an answer over a circuit, each on a stream of its own.
func pings(c network.Conn) (answered int) {
	for ; answered < 200; answered++ {
		s, err := c.NewStream(network.WithNoDial(network.WithAllowLimitedConn(context.Background(), "test"), "test"))
		if err != nil {
			break
		}
		s.SetDeadline(time.Now().Add(time.Second))
		err = multistream.SelectProtoOrFail(ping.ID, s)
		s.Close()
		if err != nil {
			break
		}
	}
	return answered
}

// The ends are plain hosts, which would carry on.
func TestAnIntroducerRelaysLittle(t *testing.T) {
	introducer := start(t, Config{})
	var ends [2]*basichost.BasicHost
	var id peer.ID
	for i := range ends {
		ends[i], id = visit(t, introducer)
		ends[i].RemoveStreamHandler(identify.ID) // whose answer would use up most of the circuit
		useCircuits(ends[i])
	}
	must(client.Reserve(t.Context(), ends[1], peer.AddrInfo{ID: id}))
	introducer.circuits.pairs.Store([2]peer.ID{ends[0].ID(), ends[1].ID()}, nil)
	ends[1].SetStreamHandler(ping.ID, func(s network.Stream) {
		s.Read(make([]byte, 1)) // until the other end is ready to count
		for range 100 {
			s.Write(make([]byte, 100))
		}
		s.Close()
	})
	s := must(circuitFrom(t, ends[0], id, ends[1].ID()).NewStream(network.WithAllowLimitedConn(t.Context(), "test")))
	if err := multistream.SelectProtoOrFail(ping.ID, s); err != nil {
		t.Fatal(err)
	}
	s.Write([]byte{0})
	if got, _ := io.Copy(io.Discard, s); got > maxCircuitBytes {
		t.Errorf("it relayed %d bytes", got)
	}
}

func useCircuits(h *basichost.BasicHost) {
	muxers := []upgrader.StreamMuxer{{ID: yamux.ID, Muxer: yamux.DefaultTransport}}
	security := must(noise.New(noise.ID, h.Peerstore().PrivKey(h.ID()), muxers))
	client.AddTransport(h, must(upgrader.New([]sec.SecureTransport{security}, muxers, nil, nil, nil)))
	h.SetStreamHandler(ping.ID, func(s network.Stream) { s.Close() })
}

func circuitFrom(t *testing.T, h libp2phost.Host, through, to peer.ID) network.Conn {
	h.Peerstore().AddAddr(to, ma.StringCast("/p2p/"+through.String()+"/p2p-circuit"), time.Minute)
	return must(h.Network().DialPeer(network.WithAllowLimitedConn(t.Context(), "test"), to))
}

// The relay is a plain host that sets no limit, and so does not mark the circuit as limited.
func TestACircuitThroughAHostileRelayCarriesLittleAndNothingOfOurs(t *testing.T) {
	node := start(t, Config{})
	hostile, id := visit(t, node)
	defer must(relay.New(hostile, relay.WithInfiniteLimits())).Close()
	hostile.Network().Listen(ma.StringCast("/ip4/127.0.0.1/udp/0/quic-v1"))
	ally := plainHost(t)
	useCircuits(ally)
	if err := ally.Connect(t.Context(), peer.AddrInfo{ID: hostile.ID(), Addrs: hostile.Network().ListenAddresses()}); err != nil {
		t.Fatal(err)
	}
	must(client.Reserve(t.Context(), ally, peer.AddrInfo{ID: hostile.ID()}))
	circuitFrom(t, node.host, hostile.ID(), ally.ID())
	node.await("the circuit", func() bool { return len(ally.Network().ConnsToPeer(id)) > 0 })
	c := ally.Network().ConnsToPeer(id)[0]
	s := must(c.NewStream(t.Context()))
	multistream.SelectProtoOrFail(streamProtocols[wire.Control], s)
	if _, err := s.Read(make([]byte, 1)); err == nil || c.IsClosed() {
		t.Errorf("a stream of ours gave %v", err)
	}
	if got := pings(c); got == 0 || got > maxCircuitBytes/32 {
		t.Errorf("it answered %d negotiations", got)
	}
}
