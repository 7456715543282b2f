package p2p

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/sec"
	basichost "github.com/libp2p/go-libp2p/p2p/host/basic"
	"github.com/libp2p/go-libp2p/p2p/host/eventbus"
	"github.com/libp2p/go-libp2p/p2p/host/peerstore/pstoremem"
	"github.com/libp2p/go-libp2p/p2p/muxer/yamux"
	"github.com/libp2p/go-libp2p/p2p/net/swarm"
	"github.com/libp2p/go-libp2p/p2p/net/upgrader"
	"github.com/libp2p/go-libp2p/p2p/protocol/identify"
	"github.com/libp2p/go-libp2p/p2p/protocol/ping"
	"github.com/libp2p/go-libp2p/p2p/security/noise"
	libp2pquic "github.com/libp2p/go-libp2p/p2p/transport/quic"
	"github.com/libp2p/go-libp2p/p2p/transport/quicreuse"
	"github.com/libp2p/go-libp2p/p2p/transport/tcp"
	ma "github.com/multiformats/go-multiaddr"
	"github.com/quic-go/quic-go"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/internal/util/version"
	"github.com/tessel-network/tessel/wire"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// plainHost is libp2p's own, with its defaults and nothing of ours.
func plainHost(t *testing.T) *basichost.BasicHost {
	key, public, _ := crypto.GenerateEd25519Key(nil)
	id, store, bus := must(peer.IDFromPublicKey(public)), must(pstoremem.NewPeerstore()), eventbus.NewBus()
	store.AddPrivKey(id, key)
	store.AddPubKey(id, public)
	connections := must(swarm.NewSwarm(id, store, bus))
	sockets := must(quicreuse.NewConnManager(quic.StatelessResetKey{}, quic.TokenGeneratorKey{}))
	connections.AddTransport(must(libp2pquic.NewTransport(key, sockets, nil, nil, nil)))
	muxers := []upgrader.StreamMuxer{{ID: yamux.ID, Muxer: yamux.DefaultTransport}}
	upgrades := must(upgrader.New([]sec.SecureTransport{must(noise.New(noise.ID, key, muxers))}, muxers, nil, nil, nil))
	connections.AddTransport(must(tcp.NewTCPTransport(upgrades, nil, nil)))
	h := must(basichost.NewHost(connections, &basichost.HostOpts{EventBus: bus}))
	h.Start()
	t.Cleanup(func() {
		h.Close()
		sockets.Close()
	})
	return h
}

func visit(t *testing.T, node *host) (*basichost.BasicHost, peer.ID) {
	visitor, id := plainHost(t), LibP2PID(node.Self().ID)
	if err := visitor.Connect(t.Context(), peer.AddrInfo{ID: id, Addrs: node.host.Network().ListenAddresses()}); err != nil {
		t.Fatal(err)
	}
	return visitor, id
}

func TestAPlainHostCanIdentifyAndPingANode(t *testing.T) {
	overBoth(t, func(t *testing.T, cfg Config) {
		cfg.Advertise = netip.MustParseAddrPort("127.9.9.9:99")
		node := startWary(t, cfg)
		visitor, id := visit(t, node)
		if agent, _ := visitor.Peerstore().Get(id, "AgentVersion"); agent != "tessel/"+version.String() {
			t.Errorf("its agent is %v", agent)
		}
		if spoken, _ := visitor.Peerstore().SupportsProtocols(id, "/tessel/control/2", ping.ID); len(spoken) != 2 {
			t.Errorf("it speaks %v", spoken)
		}
		announced := visitor.Peerstore().Addrs(id)
		if len(announced) != 2 || !slices.ContainsFunc(announced, func(m ma.Multiaddr) bool { return endpointOf(m) == cfg.Advertise }) {
			t.Errorf("it announces %v", announced)
		}
		pings := ping.Ping(t.Context(), visitor, id)
		for range 3 {
			if result := <-pings; result.Error != nil || result.RTT == 0 {
				t.Fatalf("a ping gave %+v", result)
			}
		}
	})
}

func TestAWildcardAnnouncesNoPrivateAddress(t *testing.T) {
	n := &Network{cfg: Config{Listen: netip.MustParseAddrPort("0.0.0.0:9")}}
	public := ma.StringCast("/ip6/2600::1/tcp/9")
	got := n.announced([]ma.Multiaddr{ma.StringCast("/ip4/127.0.0.1/tcp/9"), ma.StringCast("/ip4/10.0.0.1/tcp/9"), public})
	if len(got) != 1 || !got[0].Equal(public) {
		t.Errorf("it announces %v", got)
	}
}

func TestTheHostKeepsNothingThatAPeerSaysAboutItself(t *testing.T) {
	node := start(t, Config{})
	visitor, id := visit(t, node)
	if s, err := visitor.NewStream(t.Context(), id, identify.IDPush); err == nil {
		s.Reset()
		t.Error("the node takes pushes")
	}
	<-node.host.IDService().IdentifyWait(node.host.Network().ConnsToPeer(visitor.ID())[0])
	agent, _ := node.host.Peerstore().Get(visitor.ID(), "AgentVersion")
	if protocols, _ := node.host.Peerstore().GetProtocols(visitor.ID()); agent != nil || len(protocols) > 0 {
		t.Errorf("it keeps %v and %v", agent, protocols)
	}
}

func TestAFloodOfPingsIsCutShort(t *testing.T) {
	overBoth(t, func(t *testing.T, cfg Config) {
		s := intrude(t, cfg, start(t, cfg)).mustOpen(t, ping.ID)
		s.Write(make([]byte, 1000*ping.PingSize))
		s.CloseWrite()
		if echoed, _ := io.Copy(io.Discard, s); echoed < 30*ping.PingSize || echoed > 100*ping.PingSize {
			t.Errorf("%d bytes came back", echoed)
		}
	})
}

func TestEndlessProposalsBeforeAHandshakeAreNotAnswered(t *testing.T) {
	testmark.Slow(t)
	const proposals = 10_000
	c := must(net.Dial("tcp", start(t, Config{NoUDP: true}).Self().At.String()))
	defer c.Close()
	c.Write(append(proposal("/x"), bytes.Repeat([]byte("\x03/x\n"), proposals)...))
	answers, _ := io.ReadAll(c)
	if refusals := strings.Count(string(answers), "na\n"); refusals == 0 || refusals > proposals/10 {
		t.Errorf("%d were answered", refusals)
	}
}

func TestTheHostDialsNothingOfItsOwnAccord(t *testing.T) {
	overBoth(t, func(t *testing.T, cfg Config) {
		a, b := start(t, cfg), start(t, cfg)
		err := a.host.Connect(context.Background(), peer.AddrInfo{ID: b.host.ID(), Addrs: b.host.Addrs()})
		if !errors.Is(err, errUnasked) {
			t.Fatal(err)
		}
	})
}

func TestAFalseAddressOfANodeSpoilsNoDialToItsTrueOne(t *testing.T) {
	overBoth(t, func(t *testing.T, cfg Config) {
		a, b, other := start(t, cfg), start(t, cfg), start(t, cfg)
		falseAddress := wire.Address{ID: b.Self().ID, At: other.Self().At}
		if _, err := a.dial(falseAddress); err == nil {
			t.Fatal("another node passed for b")
		}
		failed := make(chan error)
		go func() { _, err := a.dial(falseAddress); failed <- err }()
		p, err := a.dial(b.Self())
		if <-failed == nil || err != nil || p.Remote != b.Self().At {
			t.Fatalf("the true address gave %+v, %v", p, err)
		}
	})
}

func TestAPeerThatWasJustClosedCanBeDialledAgain(t *testing.T) {
	overBoth(t, func(t *testing.T, cfg Config) {
		a, b := start(t, cfg), start(t, cfg)
		p, _ := connect(a, b)
		again := make(chan error)
		b.Call(func() { // so that b cannot end the first connection yet
			a.Call(func() { a.Close(p) })
			go func() { _, err := a.dial(b.Self()); again <- err }()
			time.Sleep(lingerTimeout / 10)
		})
		if err := <-again; err != nil {
			t.Fatal(err)
		}
	})
}
