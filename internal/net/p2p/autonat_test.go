package p2p

import (
	"context"
	"io"
	"net"
	"net/netip"
	"testing"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/p2p/protocol/autonatv2"
	"github.com/libp2p/go-libp2p/p2p/protocol/autonatv2/pb"
	"github.com/libp2p/go-msgio/pbio"
	ma "github.com/multiformats/go-multiaddr"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/wire"
)

// grants is a machine.DialBackPolicy that remembers what it is asked and told.
type grants struct {
	refuses bool
	asked   int
	reached []bool
}

func (g *grants) MayDialBack(*machine.Peer, netip.AddrPort) bool { g.asked++; return !g.refuses }
func (g *grants) DialledBack(_ wire.Address, reached bool)       { g.reached = append(g.reached, reached) }

func startServer(t *testing.T, cfg Config) (*host, *grants) {
	server, policy := start(t, cfg), new(grants)
	server.Call(func() { server.ServeDialBacks(policy) })
	return server, policy
}

func (a introduced) askDialBack(at netip.AddrPort) machine.DialBack {
	outcome := make(chan machine.DialBack, 1)
	a.Call(func() { a.AskDialBack(a.introducer, at, func(o machine.DialBack) { outcome <- o }) })
	return <-outcome
}

func TestADialBackTellsAnOpenPortFromAClosedOne(t *testing.T) {
	overBoth(t, func(t *testing.T, cfg Config) {
		server, policy := startServer(t, cfg)
		client := introduce(start(t, cfg), server, true)
		if got := client.askDialBack(client.Self().At); got != machine.DialBackArrived {
			t.Errorf("the listening port gave %v", got)
		}
		client.await("the dial-back to end", func() bool { return client.left == 1 })
		// A NAT may well let packets in at the port that the node dials from.
		if got := client.askDialBack(client.seen.At); got != machine.DialBackFailed {
			t.Errorf("the dialling port gave %v", got)
		}
		server.Call(func() {
			if len(policy.reached) != 2 || !policy.reached[0] || policy.reached[1] || len(server.peers) != 1 || server.left != 0 {
				t.Errorf("the server reached %v, has %d peers and has lost %d", policy.reached, len(server.peers), server.left)
			}
		})
	})
}

// The request for another IP address also has to be paid for with data.
func TestAnAdvertisedPortThatIsOpenOnlyToTCPIsReachable(t *testing.T) {
	testmark.Slow(t)
	server, policy := startServer(t, Config{})
	client := introduce(start(t, Config{}), server, true)
	forwarded := forwardTCP(t, client.Self().At)
	if got := client.askDialBack(forwarded); got != machine.DialBackArrived {
		t.Errorf("it gave %v", got)
	}
	server.Call(func() {
		if len(policy.reached) != 2 || policy.reached[0] {
			t.Errorf("the server reached %v", policy.reached)
		}
	})
}

// forwardTCP passes one connection on, from an endpoint at another IP address.
func forwardTCP(t *testing.T, to netip.AddrPort) netip.AddrPort {
	listener := must(net.Listen("tcp", "127.0.0.2:0"))
	t.Cleanup(func() { listener.Close() })
	go func() {
		outside, err := listener.Accept()
		if err != nil {
			return
		}
		defer outside.Close()
		inside := must(net.Dial("tcp", to.String()))
		defer inside.Close()
		go io.Copy(outside, inside)
		io.Copy(inside, outside)
	}()
	return addrPortOf(listener.Addr())
}

func TestADialBackNeedsAdmissionAGrantAndAnAllowedAddress(t *testing.T) {
	testmark.Slow(t)
	for name, want := range map[string]struct {
		dials bool
		asks  int
	}{"granted": {true, 1}, "stranger": {}, "refused": {false, 1}, "forbidden": {}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cfg := Config{NoTCP: true}
			if name == "forbidden" {
				cfg.Allow = []netip.Prefix{netip.MustParsePrefix("127.0.0.2/32")}
			}
			server, policy := startServer(t, cfg)
			server.Call(func() { server.wary, policy.refuses = name == "stranger", name == "refused" })
			client := introduce(start(t, Config{NoTCP: true}), server, true)
			socket, at := bystander(t, client.Self().At.Addr().String())
			outcome := client.askDialBack(at)
			packets, from := heard(socket)
			if (len(packets) > 0) != want.dials || (outcome == machine.DialBackFailed) != want.dials {
				t.Errorf("it sent %d packets, and the outcome is %v", len(packets), outcome)
			}
			if want.dials && from != addrPortOf(server.quic.dialling.socket.LocalAddr()) {
				t.Errorf("it dialled from %s, which is not the node's own socket", from)
			}
			server.Call(func() {
				if policy.asked != want.asks {
					t.Errorf("the policy was asked %d times", policy.asked)
				}
			})
		})
	}
}

// The server brings the nonce back over the connection that the client has opened.
func TestAServerCannotFakeADialBack(t *testing.T) {
	testmark.Slow(t)
	server := start(t, Config{NoTCP: true})
	server.host.SetStreamHandler(autonatv2.DialProtocol, func(s network.Stream) {
		defer s.Close()
		var request pb.Message
		pbio.NewDelimitedReader(s, 1000).ReadMsg(&request)
		if back, err := server.host.NewStream(network.WithNoDial(context.Background(), "test"), s.Conn().RemotePeer(), autonatv2.DialBackProtocol); err == nil {
			pbio.NewDelimitedWriter(back).WriteMsg(&pb.DialBack{Nonce: request.GetDialRequest().GetNonce()})
			back.Read(make([]byte, 1))
			back.Close()
		}
		response := &pb.DialResponse{Status: pb.DialResponse_OK, DialStatus: pb.DialStatus_OK}
		pbio.NewDelimitedWriter(s).WriteMsg(&pb.Message{Msg: &pb.Message_DialResponse{DialResponse: response}})
	})
	client := introduce(start(t, Config{NoTCP: true}), server, true)
	if got := client.askDialBack(client.Self().At); got != machine.DialBackUnanswered {
		t.Errorf("it gave %v", got)
	}
}

// The client is a plain host, which takes the dial-back and then says nothing.
func TestADialBackThatIsHeldOpenEnds(t *testing.T) {
	testmark.Slow(t)
	server, _ := startServer(t, Config{NoTCP: true})
	hostile, id := visit(t, server)
	if err := hostile.Network().Listen(ma.StringCast("/ip4/127.0.0.1/udp/0/quic-v1")); err != nil {
		t.Fatal(err)
	}
	held := make(chan network.Conn, 1)
	hostile.Network().SetStreamHandler(func(s network.Stream) {
		if s.Conn().RemotePeer() != id {
			held <- s.Conn()
		}
	})
	request := &pb.DialRequest{Addrs: [][]byte{hostile.Network().ListenAddresses()[0].Bytes()}}
	s := must(hostile.NewStream(t.Context(), id, autonatv2.DialProtocol))
	pbio.NewDelimitedWriter(s).WriteMsg(&pb.Message{Msg: &pb.Message_DialRequest{DialRequest: request}})
	c := <-held
	if charged := server.accounts(); charged != 2 {
		t.Errorf("the memory budget knows of %d connections, want the dial-back too", charged)
	}
	server.await("the end of the dial-back", func() bool { return c.IsClosed() && server.accounts() == 1 })
}

func (h *host) accounts() int {
	h.memory.mu.Lock()
	defer h.memory.mu.Unlock()
	return len(h.memory.accounts)
}

// The host takes every QUIC connection that comes in to have come to lentAddress, which is of
// IPv4. AutoNAT's client then finds that the nonce has not come to the address that it named.
func TestADialBackOverIPv6Arrives(t *testing.T) {
	if c, err := net.ListenPacket("udp", "[::1]:0"); err != nil {
		t.Skip("there is no IPv6 here")
	} else {
		c.Close()
	}
	cfg := Config{Listen: netip.MustParseAddrPort("[::1]:0"), Allow: []netip.Prefix{netip.MustParsePrefix("::1/128")}}
	server, policy := startServer(t, cfg)
	client := introduce(start(t, cfg), server, true)
	got := client.askDialBack(client.Self().At)
	server.Call(func() {
		if got != machine.DialBackArrived {
			t.Errorf("the server's dials succeeded: %v; but the outcome is %v and not %v", policy.reached, got, machine.DialBackArrived)
		}
	})
}
