package p2p

import (
	"bytes"
	"context"
	"encoding/binary"
	"net"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// intrude connects to the victim with no machine or lanes behind the session.
func intrude(t *testing.T, cfg Config, victim *host) *conn {
	s, err := start(t, cfg).connect(victim.Self())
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
			"the wrong lane":      frameOf(&note{lane: wire.Bulk}),
			"broken fields":       {2, firstNoteKind, 0x80},
		} {
			victim.Call(func() { victim.garbled, victim.left = nil, 0 })
			before := allocated()
			intrude(t, cfg, victim).mustOpen(t, laneProtocols[wire.Control]).Write(append(garbage, frameOf(&note{})...))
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
	intrude(t, Config{}, victim).mustOpen(t, laneProtocols[wire.Control]).Write(append(unknown, frameOf(&note{Number: 9})...))
	victim.await("the note behind it", func() bool { return len(victim.notes) == 1 && victim.notes[0].Number == 9 })
}

func TestALaneCannotBeOpenedTwice(t *testing.T) {
	victim := start(t, Config{})
	c := intrude(t, Config{}, victim)
	c.mustOpen(t, laneProtocols[wire.Live])
	c.mustOpen(t, laneProtocols[wire.Live])
	victim.await("the end", func() bool { return victim.left == 1 && len(victim.garbled) == 1 })
}

func TestRepliesDoNotPileUpForAPeerThatNeverReads(t *testing.T) {
	overBoth(t, func(t *testing.T, cfg Config) {
		victim, most := start(t, cfg), 0
		reply := &note{lane: wire.Bulk, Data: make([]byte, 64<<10)}
		victim.Call(func() {
			victim.received = func(p *machine.Peer, _ *note) {
				victim.Send(p, reply)
				most = max(most, victim.Queued(p, wire.Bulk))
			}
		})
		intrude(t, cfg, victim).mustOpen(t, laneProtocols[wire.Control]).Write(bytes.Repeat(frameOf(&note{}), 1000))
		victim.await("the end", func() bool { return victim.left == 1 })
		if most > maxQueuedBytes[wire.Bulk] || len(victim.garbled) > 0 {
			t.Fatalf("%d bytes waited, and the peer was blamed for %v", most, victim.garbled)
		}
		victim.await("the session to close", func() bool { return victim.gate.connections.Load() == 0 })
	})
}

func TestAFloodOfTinyMessagesIsReadAtABoundedRateWithoutGoroutines(t *testing.T) {
	overBoth(t, func(t *testing.T, cfg Config) {
		const count = laneMessagesPerSecond / 2
		victim, got, most := start(t, cfg), 0, 0
		s := intrude(t, cfg, victim).mustOpen(t, laneProtocols[wire.Control])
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

func TestAFloodOfStreamsHoldsFewGoroutines(t *testing.T) {
	overBoth(t, func(t *testing.T, cfg Config) {
		victim := start(t, cfg)
		c := intrude(t, cfg, victim)
		before := runtime.NumGoroutine()
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer cancel()
		for range 500 {
			if s, err := c.open(ctx, wire.Control); err == nil {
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

func TestChurnLeavesNothingBehind(t *testing.T) {
	overBoth(t, func(t *testing.T, cfg Config) {
		victim := start(t, cfg)
		goroutines, files := runtime.NumGoroutine(), descriptors(t)
		for range 30 {
			visitor := start(t, cfg)
			p, _ := connect(visitor, victim)
			visitor.Call(func() { visitor.Send(p, &note{lane: wire.Bulk, Data: make([]byte, maxNoteBytes)}) })
			visitor.Shutdown()
		}
		victim.await("all to be released", func() bool {
			return len(victim.conns)+len(victim.byID) == 0 && victim.gate.connections.Load() == 0 &&
				runtime.NumGoroutine() <= goroutines+2 && descriptors(t) <= files
		})
		victim.gate.mu.Lock()
		defer victim.gate.mu.Unlock()
		if q := victim.quic; q != nil && (q.handshakes != places{} || q.windows.spent.Load() != 0) {
			t.Errorf("QUIC still counts %d handshakes and %d bytes", q.handshakes, q.windows.spent.Load())
		}
		if tcp := victim.tcp; tcp != nil && (tcp.handshakes != places{} || tcp.windows.spent.Load() != 0) {
			t.Errorf("TCP still counts %d handshakes and %d bytes", tcp.handshakes, tcp.windows.spent.Load())
		}
	})
}
