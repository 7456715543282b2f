package p2p

import (
	"bytes"
	"context"
	"encoding/binary"
	"net"
	"os"
	"runtime"
	"sync"
	"testing"
	"time"
	"weak"

	"github.com/libp2p/go-libp2p/core/network"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/net/datagram"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/wire"
)

// intrude connects to the victim with no machine or streams behind the session.
func intrude(t *testing.T, cfg Config, victim *host) *conn {
	var s *session
	err := start(t, cfg).connect(&dial{to: victim.Self(), connected: func(made *session) { s = made }})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.close)
	return &conn{session: s, ctx: context.Background()}
}

func (c *conn) mustOpen(t *testing.T, protocol string) Stream {
	s, err := c.openStream(wire.Control, protocol)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func frameOf(m wire.Message) []byte {
	return wire.Append(binary.AppendUvarint(nil, uint64(wire.Size(m))), m)
}

func allocated() uint64 {
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	return m.TotalAlloc
}

func TestBytesThatAreNoMessageEndTheConnectionAndAllocateLittle(t *testing.T) {
	overBoth(t, func(t *testing.T, cfg Config) {
		victim := start(t, cfg)
		for name, garbage := range map[string][]byte{
			"an empty frame":      {0},
			"an endless length":   bytes.Repeat([]byte{0xff}, 20),
			"a claim of 200 MB":   append(binary.AppendUvarint(nil, 200<<20), firstNoteKind),
			"a huge unknown kind": append(binary.AppendUvarint(nil, 200<<20), 250),
			"the wrong stream":    frameOf(&note{stream: wire.Bulk}),
			"broken fields":       {2, firstNoteKind, 0x80},
		} {
			victim.Call(func() { victim.garbled, victim.left = nil, 0 })
			before := allocated()
			intrude(t, cfg, victim).mustOpen(t, streamProtocols[wire.Control]).Write(append(garbage, frameOf(&note{})...))
			victim.await("the end of "+name, func() bool { return victim.left == 1 })
			if grown := allocated() - before; len(victim.garbled) != 1 || len(victim.notes) != 0 || grown > 50<<20 {
				t.Errorf("%s: reported %v, delivered %d, allocated %d bytes", name, victim.garbled, len(victim.notes), grown)
			}
		}
	})
}

func TestAKindOfALaterVersionIsSkipped(t *testing.T) {
	victim := start(t, Config{})
	unknown := append(append(binary.AppendUvarint(nil, 100_001), 250), make([]byte, 100_000)...)
	intrude(t, Config{}, victim).mustOpen(t, streamProtocols[wire.Control]).Write(append(unknown, frameOf(&note{Number: 9})...))
	victim.await("the note behind it", func() bool { return len(victim.notes) == 1 && victim.notes[0].Number == 9 })
}

func TestAStreamCannotBeOpenedTwice(t *testing.T) {
	victim := start(t, Config{})
	c := intrude(t, Config{}, victim)
	c.mustOpen(t, streamProtocols[wire.Live])
	c.mustOpen(t, streamProtocols[wire.Live])
	victim.await("the end", func() bool { return victim.left == 1 && len(victim.garbled) == 1 })
}

func TestRepliesDoNotPileUpForAPeerThatNeverReads(t *testing.T) {
	overBoth(t, func(t *testing.T, cfg Config) {
		victim, most := start(t, cfg), 0
		reply := &note{stream: wire.Bulk, Data: make([]byte, 64<<10)}
		victim.Call(func() {
			victim.received = func(p *machine.Peer, _ *note) {
				victim.Send(p, reply)
				most = max(most, victim.Queued(p, wire.Bulk))
			}
		})
		intrude(t, cfg, victim).mustOpen(t, streamProtocols[wire.Control]).Write(bytes.Repeat(frameOf(&note{}), 1000))
		victim.await("the end", func() bool { return victim.left == 1 })
		if most > maxQueuedBytes[wire.Bulk] || len(victim.garbled) > 0 {
			t.Fatalf("%d bytes waited, and the peer was blamed for %v", most, victim.garbled)
		}
		victim.await("the session to close", func() bool { return victim.gate.connections.Load() == 0 })
	})
}

func TestAFloodOfTinyMessagesIsReadAtABoundedRateWithoutGoroutines(t *testing.T) {
	overBoth(t, func(t *testing.T, cfg Config) {
		const count = streamMessagesPerSecond / 2
		victim, got, most := start(t, cfg), 0, 0
		s := intrude(t, cfg, victim).mustOpen(t, streamProtocols[wire.Control])
		victim.Call(func() {
			victim.received = func(*machine.Peer, *note) { got, most = got+1, max(most, runtime.NumGoroutine()) }
		})
		before, began := runtime.NumGoroutine(), time.Now()
		s.Write(bytes.Repeat(frameOf(&note{}), count))
		victim.await("the flood", func() bool { return got == count })
		if took := time.Since(began); took < 300*time.Millisecond || most > before+20 {
			t.Fatalf("%d messages took %v, and goroutines went from %d to %d", count, took, before, most)
		}
	})
}

func TestTunnelsThatWaitAreCharged(t *testing.T) {
	const count, each = 100, 10_000
	a, b := start(t, Config{}), start(t, Config{})
	toB, _ := connect(a, b)
	a.Call(func() {
		c := a.conns[toB]
		queue := &sendQueue{conn: c, id: wire.Live} // which no writer drains
		for range count {
			queue.add(&wire.Tunnel{Datagrams: make([]byte, each)}, each)
		}
		if charged := a.memory.used(); charged < count*each {
			t.Errorf("%d bytes are charged", charged)
		}
		queue.drop(func(wire.Message) bool { return true })
		if charged := a.memory.used(); charged > count*each/2 {
			t.Errorf("%d bytes stay charged", charged)
		}
	})
}

func TestPushesDoNotWaitForEverForAPeerThatHardlyReads(t *testing.T) {
	testmark.Slow(t)
	victim := start(t, Config{})
	intrude(t, Config{}, victim)
	victim.await("the peer", func() bool { return len(victim.conns) == 1 })
	pushed := &note{stream: wire.Live, Data: make([]byte, 10_000)}
	var peer *machine.Peer
	victim.Call(func() {
		for peer = range victim.conns {
			for range 500 {
				victim.Push(peer, pushed, 0)
			}
		}
	})
	victim.await("them to be given up", func() bool { return victim.Queued(peer, wire.Live) < 100_000 })
	victim.Call(func() {
		if victim.left > 0 {
			t.Error("they went only with the peer")
		}
	})
}

func TestNothingMoreIsDecodedForAPeerThatHasBeenClosed(t *testing.T) {
	const count = 500
	for name, upgraded := range map[string]bool{"in a stream": false, "in datagrams": true} {
		t.Run(name, func(t *testing.T) {
			a, victim := start(t, Config{}), start(t, Config{})
			toVictim, toA := connect(a, victim)
			victim.Call(func() { victim.received = func(p *machine.Peer, _ *note) { victim.Close(p) } })
			m := &note{stream: wire.Bulk}
			if upgraded {
				victim.Call(func() {
					k, content := victim.conns[toA].carrier, wire.Append(nil, m)
					r := datagram.Run{Class: datagram.History, Shape: datagram.Shape{Bytes: 1, Count: 1}, Pieces: 1, Ends: true, Tunnelled: true}
					var answers []datagram.Delivery
					for r.Number = range uint16(count) {
						r.Seq++
						answers = k.link.Receive(transportTime(), transportTime(), &r, content, answers)
					}
					k.divideDeliveries(answers, nil)
				})
			} else {
				a.Call(func() {
					for range count {
						a.Send(toVictim, m)
					}
				})
			}
			victim.await("the end", func() bool { return victim.gate.connections.Load() == 0 })
			victim.Shutdown()
			if decoded := victim.traffic.received[m.Kind()].messages.Load(); decoded != 1 {
				t.Errorf("%d messages were decoded", decoded)
			}
		})
	}
}

func TestEmptyTunnelsShareTheRateOfControlMessages(t *testing.T) {
	const peers, each = 10, 2*ownMessageBurst + 2500
	cfg := Config{NoUDP: true}
	victim, slowed := start(t, cfg), false
	began := time.Now()
	for range peers {
		flood := append(bytes.Repeat(frameOf(&wire.Tunnel{}), each), frameOf(&note{stream: wire.Live})...)
		intrude(t, cfg, victim).mustOpen(t, streamProtocols[wire.Live]).Write(flood)
	}
	victim.await("the flood", func() bool {
		for p := range victim.conns {
			slowed = slowed || p.Slowed != ""
		}
		return len(victim.notes) == peers
	})
	// On a machine too slow to pass the rate, nobody has to wait.
	if took := time.Since(began); took < 2*time.Second && !slowed {
		t.Fatalf("they took %v, and nobody was slowed", took)
	}
}

func TestAFloodOfStreamsHoldsFewGoroutines(t *testing.T) {
	overBoth(t, func(t *testing.T, cfg Config) {
		victim := start(t, cfg)
		c := intrude(t, cfg, victim)
		before := runtime.NumGoroutine()
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer cancel()
		for range 500 {
			if s, err := c.hosted.NewStream(context.WithValue(ctx, priorityKey{}, wire.Control)); err == nil {
				s.Write([]byte{20}) // the start of a proposal that never ends
			}
		}
		<-ctx.Done()
		if after := runtime.NumGoroutine(); after > before+23 {
			t.Fatalf("goroutines went from %d to %d", before, after)
		}
	})
}

func descriptors(t *testing.T) int {
	open, err := os.ReadDir("/dev/fd")
	if err != nil {
		t.Skip("descriptors cannot be counted here")
	}
	return len(open)
}

func TestOneSourceOfSilentSocketsHoldsFewDescriptorsAndShutsNobodyOut(t *testing.T) {
	const sockets = 4 * openHandshakes
	cfg := Config{NoUDP: true}
	victim, honest := start(t, cfg), start(t, cfg)
	source := net.IPv4(127, 0, 0, 2)
	before := descriptors(t)
	for range sockets {
		c, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: source}}).Dial("tcp", victim.Self().At.String())
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
	}
	connect(honest, victim) // queued behind them all
	if held := descriptors(t) - before - sockets; held > maxSourceHandshakes+4 {
		t.Fatalf("the victim holds %d descriptors", held)
	}
}

// The budget counts a connection's memory as free from the moment that it ends.
func TestNothingKeepsAConnectionThatHasEnded(t *testing.T) {
	overBoth(t, func(t *testing.T, cfg Config) {
		victim, visitor := start(t, cfg), start(t, cfg)
		connect(visitor, victim)
		var frames weak.Pointer[unread] // which the transport's connection points to
		victim.Call(func() {
			for _, c := range victim.conns {
				frames = weak.Make(c.unread)
				c.account.close(errOverBudget)
			}
		})
		victim.await("it to be collected", func() bool { dropStoppedTimers(); runtime.GC(); return frames.Value() == nil })
	})
}

// dropStoppedTimers has Go forget them, and what they point to. It does so only once they are a quarter of a thread's timers.
func dropStoppedTimers() {
	var threads sync.WaitGroup
	for range 4 * runtime.GOMAXPROCS(0) {
		threads.Go(func() {
			for range 200 {
				time.AfterFunc(time.Hour, func() {}).Stop()
				runtime.Gosched()
			}
		})
	}
	threads.Wait()
}

func TestChurnLeavesNothingBehind(t *testing.T) {
	testmark.Slow(t)
	overBoth(t, func(t *testing.T, cfg Config) {
		victim := start(t, cfg)
		goroutines, files := runtime.NumGoroutine(), descriptors(t)
		for range 30 {
			visitor := start(t, cfg)
			p, _ := connect(visitor, victim)
			visitor.Call(func() { visitor.Send(p, &note{stream: wire.Bulk, Data: make([]byte, maxNoteBytes)}) })
			visitor.Shutdown()
		}
		victim.await("all to be released", func() bool {
			return len(victim.conns)+len(victim.byID) == 0 && victim.gate.connections.Load() == 0 &&
				runtime.NumGoroutine() <= goroutines+2 && descriptors(t) <= files
		})
		victim.await("the resource manager to count nothing", func() (empty bool) {
			victim.host.Network().ResourceManager().ViewSystem(func(s network.ResourceScope) error {
				empty = s.Stat() == network.ScopeStat{}
				return nil
			})
			return empty
		})
		victim.gate.mu.Lock()
		defer victim.gate.mu.Unlock()
		if q := victim.quic; q != nil && q.handshakes != (places{}) {
			t.Errorf("QUIC still counts %d handshakes", q.handshakes)
		}
		if tcp := victim.tcp; tcp != nil && tcp.handshakes != (places{}) {
			t.Errorf("TCP still counts %d handshakes", tcp.handshakes)
		}
	})
}
