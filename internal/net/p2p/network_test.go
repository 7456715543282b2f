package p2p

import (
	"bytes"
	"context"
	"errors"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/net/udp"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/wire"
)

func TestEachStreamDeliversInOrderFromTheNodesOwnAddress(t *testing.T) {
	overBoth(t, func(t *testing.T, cfg Config) {
		a, b := start(t, cfg), start(t, cfg)
		toB, toA := connect(a, b)
		if toA.Remote.Addr() != a.Self().At.Addr() || toA.Outbound || !toB.Outbound || toB.TCP != cfg.NoUDP {
			t.Fatalf("a, at %s, is seen as %+v", a.Self().At, toA)
		}
		const count = 90
		data := func(i uint64) []byte { return bytes.Repeat([]byte{byte(i)}, int(i*i*3)) }
		a.Call(func() {
			for i := range uint64(count) {
				a.Send(toB, &note{stream: wire.Stream(i % 3), Number: i, Data: data(i)})
			}
		})
		b.await("all notes", func() bool { return len(b.notes) == count })
		next := [wire.Streams]uint64{0, 1, 2}
		for _, m := range b.notes {
			if m.Number != next[m.stream] || !bytes.Equal(m.Data, data(m.Number)) {
				t.Fatalf("stream %d delivered note %d in place of %d, or changed it", m.stream, m.Number, next[m.stream])
			}
			next[m.stream] += 3
		}
		name := streamProtocols[wire.Live]
		if got := b.Traffic(); got.Received[name] != a.Traffic().Sent[name] || got.Received[name].Messages != count/3 || got.WireIn < 3*got.Received[name].Bytes*9/10 {
			t.Fatalf("counted %+v", got)
		}
	})
}

func TestAGoodbyeArrivesBeforeTheConnectionEnds(t *testing.T) {
	overBoth(t, func(t *testing.T, cfg Config) {
		a, b := start(t, cfg), start(t, cfg)
		toB, _ := connect(a, b)
		a.Call(func() {
			a.Send(toB, &note{Number: 7})
			a.Close(toB)
			a.Close(toB)
			a.Send(toB, &note{Number: 8})
			if a.left != 0 {
				t.Error("Close called back before it returned")
			}
		})
		b.await("the end", func() bool { return b.left == 1 })
		if a.left != 1 || len(b.notes) != 1 || b.notes[0].Number != 7 {
			t.Fatalf("a saw %d leave, and b got %v", a.left, b.notes)
		}
	})
}

func TestRecalledMessagesAreNotSent(t *testing.T) {
	a, b := start(t, Config{}), start(t, Config{})
	toB, _ := connect(a, b)
	a.Call(func() { a.Send(toB, &note{stream: wire.Live}) })
	b.await("the stream to open", func() bool { return len(b.notes) == 1 })
	a.await("the stream to empty", func() bool { return a.Queued(toB, wire.Live) == 0 })
	// Nothing is read while b is in a turn, so a's window fills.
	b.Call(func() {
		a.Call(func() {
			for i := range uint64(40) {
				a.Send(toB, &note{stream: wire.Live, Number: i, Data: make([]byte, 100<<10)})
			}
			a.Recall(toB, wire.Live, func(m wire.Message) bool { n := m.(*note).Number; return n >= 30 && n < 39 })
		})
	})
	b.await("the last note", func() bool { return b.notes[len(b.notes)-1].Number == 39 })
	if len(b.notes) != 1+31 {
		t.Fatalf("%d notes arrived", len(b.notes))
	}
	a.await("the stream to empty", func() bool { return a.Queued(toB, wire.Live) == 0 })
}

func TestSimultaneousDialsLeaveOneConnectionThatBothEndsShare(t *testing.T) {
	overBoth(t, func(t *testing.T, cfg Config) {
		for range 20 {
			a, b := start(t, cfg), start(t, cfg)
			dialled := make(chan struct{})
			go func() { b.dial(a.Self()); close(dialled) }()
			a.dial(b.Self())
			<-dialled
			for _, pair := range [][2]*host{{a, b}, {b, a}} {
				from, to := pair[0], pair[1]
				from.await("a note to get through", func() (arrived bool) {
					from.Send(from.peers[to.Self().ID], &note{})
					to.Call(func() { arrived = len(to.notes) > 0 })
					return arrived
				})
			}
			a.await("the loser to close", func() bool { return a.gate.connections.Load() == 1 && b.gate.connections.Load() == 1 })
			a.Shutdown()
			b.Shutdown()
		}
	})
}

func TestAPeerThatLostItsConnectionCanReplaceIt(t *testing.T) {
	a, b := start(t, Config{}), start(t, Config{})
	_, first := connect(a, b)
	reborn := start(t, Config{Key: a.cfg.Key})
	if _, err := reborn.dial(b.Self()); err != nil {
		t.Fatal(err)
	}
	b.await("the replacement", func() bool { p := b.peers[first.ID]; return p != nil && p != first })
	if _, err := b.dial(a.Self()); !errors.Is(err, machine.ErrConnected) {
		t.Fatalf("dialling a connected peer gave %v", err)
	}
}

func TestADialFallsBackToTCPWhereUDPIsBlocked(t *testing.T) {
	testmark.Slow(t)
	a, b, c := start(t, Config{}), start(t, Config{NoUDP: true}), start(t, Config{})
	if p, _ := connect(a, b); !p.TCP {
		t.Error("connected over QUIC to a node without it")
	}
	if p, _ := connect(a, c); p.TCP {
		t.Error("connected over TCP where QUIC works")
	}
}

func TestADialFailsUnlessTheAddressIsAllowedAndTheIdentityRight(t *testing.T) {
	overBoth(t, func(t *testing.T, cfg Config) {
		b, c := start(t, cfg), start(t, cfg)
		cfg.Allow = []netip.Prefix{netip.PrefixFrom(b.Self().At.Addr(), 32)}
		a := start(t, cfg)
		mapped := netip.AddrPortFrom(netip.AddrFrom16(c.Self().At.Addr().As16()), c.Self().At.Port())
		for _, at := range []netip.AddrPort{c.Self().At, mapped} {
			if _, err := a.dial(wire.Address{ID: c.Self().ID, At: at}); err != errNotAllowed {
				t.Errorf("dialling %s gave %v", at, err)
			}
		}
		if _, err := a.dial(wire.Address{ID: c.Self().ID, At: b.Self().At}); err == nil {
			t.Error("b passed for c")
		}
		connect(a, b)
	})
}

// Or a firewall would let the peer call back, and the node seem reachable.
func TestDialsDoNotLeaveFromTheListeningPort(t *testing.T) {
	a, b := start(t, Config{}), start(t, Config{})
	if _, toA := connect(a, b); toA.Remote.Port() == a.Self().At.Port() {
		t.Fatal(toA.Remote)
	}
}

func TestANodeThatCrashedEndsItsOldConnectionsAtTheirFirstPacket(t *testing.T) {
	crashing, caller, callee := start(t, Config{Listen: lastingAddress(t)}), start(t, Config{}), start(t, Config{})
	fromCaller, _ := connect(caller, crashing)
	_, fromCallee := connect(crashing, callee)
	crashing.quic.listening.socket.Close() // so that it says nothing as it goes
	crashing.quic.dialling.socket.Close()
	crashing.Shutdown()
	start(t, Config{Key: crashing.cfg.Key, Listen: crashing.Self().At})
	for h, p := range map[*host]*machine.Peer{caller: fromCaller, callee: fromCallee} {
		var old *conn
		h.Call(func() {
			old = h.conns[p]
			h.Send(p, &note{Data: make([]byte, 100)})
		})
		h.await("the end", func() bool { return h.left == 1 })
		if old == nil { // an acknowledgement has met the new node already
			continue
		}
		if _, reset := errors.AsType[*quic.StatelessResetError](context.Cause(old.ctx)); !reset {
			t.Errorf("it ended with %v", context.Cause(old.ctx))
		}
	}
}

func TestAPortInUseIsNamed(t *testing.T) {
	overBoth(t, func(t *testing.T, cfg Config) {
		cfg.Listen = lastingAddress(t)
		a := start(t, cfg)
		if _, err := Listen(Config{Key: a.cfg.Key, Listen: a.Self().At}); err == nil || !strings.Contains(err.Error(), "already in use") {
			t.Fatal(err)
		}
		a.Shutdown()
		start(t, Config{Listen: a.Self().At}) // the failed attempt holds nothing
	})
}

func TestTimersFireInOrderUnlessStopped(t *testing.T) {
	a := start(t, Config{})
	var fired []int
	a.Call(func() {
		a.After(time.Hour, func() { fired = append(fired, -1) })
		var doomed machine.Timer
		for i := range 50 {
			a.After(0, func() { fired = append(fired, i); doomed.Stop() })
		}
		doomed = a.After(0, func() { fired = append(fired, -1) })
		a.After(5*time.Millisecond, func() { fired = append(fired, 50) })
	})
	a.await("the timers", func() bool { return slices.Contains(fired, 50) })
	if len(fired) != 51 || !slices.IsSorted(fired) {
		t.Fatal(fired)
	}
}

func TestSavesRunInOrderAndFinishBeforeShutdownReturns(t *testing.T) {
	a := start(t, Config{})
	var ran []int
	a.Call(func() {
		for i := range 100 {
			a.Do(machine.Job{Queue: machine.Save, Run: func() { <-a.ctx.Done(); ran = append(ran, i) }}, nil)
		}
	})
	a.Shutdown()
	if len(ran) != 100 || !slices.IsSorted(ran) {
		t.Fatal(ran)
	}
}

func TestAddressesSurviveTheirTextAndBadOnesAreRefused(t *testing.T) {
	self := start(t, Config{}).Self()
	for _, a := range []wire.Address{self, {ID: self.ID, At: netip.MustParseAddrPort("[::1]:9")}} {
		quic, tcp := Multiaddrs(a)
		for _, text := range []string{quic, tcp} {
			if got, err := ParseAddress(context.Background(), text); got != a {
				t.Errorf("%s was read as %v, %v", text, got, err)
			}
		}
	}
	if logged, libp2p := self.ID.String(), LibP2PID(self.ID).String(); logged != libp2p {
		t.Errorf("the log names %s as %s", libp2p, logged)
	}
	id := "/p2p/" + LibP2PID(self.ID).String()
	const rsa = "/p2p/QmYyQSo1c1Ym7orWxLYvCrM2EmxFTANf8wXmmE7DWjhx5N"
	for _, text := range []string{"", "/", id, "127.0.0.1:9", "/ip4/127.0.0.1/tcp/9", "/ip4/127.0.0.1/udp/9" + id, "/ip4/127.0.0.1/tcp/0" + id, "/ip4/127.0.0.1/tcp/9" + rsa} {
		if _, err := ParseAddress(context.Background(), text); err == nil {
			t.Errorf("%q passed as a peer's address", text)
		}
	}
	for _, text := range []string{"", "/ip4/127.0.0.1", "/dns/localhost/tcp/9", "/ip4/127.0.0.1/tcp/9" + id} {
		if _, err := ParseListen(text); err == nil {
			t.Errorf("%q passed as an address to listen on", text)
		}
	}
}

func TestTheReceiveBufferIsReportedAsTheSystemGrantedIt(t *testing.T) {
	const asked = 50_000 // Linux grants twice as much
	h := start(t, Config{})
	if err := h.quic.listening.socket.(udp.Socket).SetReadBuffer(asked); err != nil {
		t.Fatal(err)
	}
	if got := h.ReceiveBufferBytes(); got < asked || got > 2*asked {
		t.Errorf("%d bytes are reported", got)
	}
}
