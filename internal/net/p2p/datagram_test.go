package p2p

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/ipv4"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/net/datagram"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/wire"
)

// notice is a control message of the relay's range of kinds.
type notice struct{ note }

func (*notice) Kind() wire.Kind { return 31 }

func init() {
	wire.Register(wire.Spec{Name: "notice", Stream: wire.Control, MaxBytes: 1024, New: func() wire.Message { return new(notice) }})
}

// upgrade connects two hosts that both speak datagrams, and gives a the whole of b's downlink.
func upgrade(a, b *host) (toB, toA *machine.Peer) {
	a.t.Helper()
	toB, toA = connect(a, b)
	a.Call(func() { a.conns[toB].carrier.offerUpgrade() })
	b.Call(func() { b.conns[toA].carrier.offerUpgrade() })
	a.await("the upgrade", func() bool { return a.conns[toB].carrier.upgraded })
	b.await("the upgrade", func() bool { return b.conns[toA].carrier.upgraded })
	b.Call(func() { b.Allot(toA, 1) })
	return toB, toA
}

// goDirect sends notices until the path has been found to carry datagrams.
func goDirect(a, b *host, toB *machine.Peer) {
	a.t.Helper()
	sent := 0
	a.await("datagrams", func() bool {
		a.Link()
		a.Send(toB, new(notice))
		sent++
		return a.conns[toB].carrier.link.Direct()
	})
	b.await("the notices", func() bool { return len(b.notes) == sent })
	b.Call(func() { b.notes = nil })
}

// sendEverything sends messages of all three streams, and checks that each comes once and
// unchanged, those of the bulk stream in order.
func sendEverything(a, b *host, toB *machine.Peer) {
	a.t.Helper()
	const count = 40
	sizes := [wire.Streams]int{100, 8000, 100_000}
	data := func(stream wire.Stream, i uint64) []byte { return bytes.Repeat([]byte{byte(i), 1, 2}, sizes[stream]/3) }
	for i := range uint64(count) {
		a.Call(func() {
			a.Push(toB, &note{wire.Live, i, data(wire.Live, i)}, i)
			a.Send(toB, &notice{note{wire.Control, i, data(wire.Control, i)}})
			a.Send(toB, &note{wire.Bulk, i, data(wire.Bulk, i)})
		})
	}
	b.await("every message", func() bool { return len(b.notes) >= 3*count })
	var got [wire.Streams][]uint64
	b.Call(func() {
		for _, m := range b.notes {
			got[m.stream] = append(got[m.stream], m.Number)
			if !bytes.Equal(m.Data, data(m.stream, m.Number)) {
				a.t.Errorf("message %d of stream %d was changed", m.Number, m.stream)
			}
		}
	})
	slices.Sort(got[wire.Control])
	slices.Sort(got[wire.Live])
	for stream, numbers := range got {
		if len(slices.Compact(numbers)) != count || !slices.IsSorted(numbers) {
			a.t.Errorf("stream %d brought %v", stream, numbers)
		}
	}
}

func TestAllStreamsGoInDatagramsAndAreCounted(t *testing.T) {
	a, b := start(t, Config{NoTCP: true}), start(t, Config{NoTCP: true})
	toB, toA := upgrade(a, b)
	goDirect(a, b, toB)
	sendEverything(a, b, toB)
	sent, received := a.Traffic(), b.Traffic()
	history := received.Received[streamProtocols[wire.Bulk]]
	if history.Messages != 40 || sent.Sent[streamProtocols[wire.Bulk]] != history || min(sent.WireOut, received.WireIn) < history.Bytes {
		t.Errorf("sent %+v, received %+v", sent, received)
	}
	b.Call(func() {
		if arrived, direct := b.Arrived(toA, wire.Bulk), b.conns[toA].carrier.received; uint64(arrived) < history.Bytes || direct < history.Bytes {
			t.Errorf("of %d bytes, %d are said to have arrived, and %d came in datagrams", history.Bytes, arrived, direct)
		}
	})
	for _, h := range []*host{a, b} {
		h.await("the account to empty", func() bool { return h.memory.used() < 64<<10 })
	}
}

func TestAllStreamsWorkWithoutDatagrams(t *testing.T) {
	for name, configs := range map[string][2]Config{
		"over TCP":                     {{NoUDP: true}, {NoUDP: true}},
		"switched off at the sender":   {{NoDatagrams: true}, {}},
		"switched off at the receiver": {{}, {NoDatagrams: true}},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := start(t, configs[0]), start(t, configs[1])
			toB, toA := upgrade(a, b)
			sendEverything(a, b, toB)
			b.Call(func() {
				if direct := b.conns[toA].carrier.received; direct != 0 {
					t.Errorf("%d bytes came in datagrams", direct)
				}
			})
		})
	}
}

func TestAPeerThatNeverUpgradesGetsPlainStreams(t *testing.T) {
	a, b := start(t, Config{}), start(t, Config{})
	toB, toA := connect(a, b)
	sendEverything(a, b, toB)
	b.Call(func() {
		if direct, tunnels := b.conns[toA].carrier.received, b.traffic.received[wire.KindTunnel].messages.Load(); direct+tunnels != 0 {
			t.Errorf("it got %d bytes of datagrams, and %d tunnels", direct, tunnels)
		}
	})
}

// sieve is a socket that loses one in so many of the transport's datagrams.
type sieve struct {
	net.PacketConn
	seen, oneIn atomic.Int64
}

func (s *sieve) WriteTo(b []byte, to net.Addr) (int, error) {
	if n := s.oneIn.Load(); b[0] == datagram.Mark && n > 0 && s.seen.Add(1)%n == 0 {
		return len(b), nil
	}
	return s.PacketConn.WriteTo(b, to)
}

func TestEverythingArrivesWhateverThePathDoesToDatagrams(t *testing.T) {
	testmark.Slow(t)
	for name, oneIn := range map[string]int64{"loses some": 29, "loses all": 1} {
		t.Run(name, func(t *testing.T) {
			s := new(sieve)
			a := start(t, Config{NoTCP: true, ListenUDP: func(at netip.AddrPort) (_ net.PacketConn, err error) {
				s.PacketConn, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(at))
				return s, err
			}})
			b := start(t, Config{})
			toB, _ := upgrade(a, b)
			goDirect(a, b, toB)
			s.oneIn.Store(oneIn)
			sendEverything(a, b, toB)
		})
	}
}

// forge sends a message as a piece of the tip, whatever its stream.
func forge(from *host, p *machine.Peer, number uint16, m wire.Message) {
	from.Call(func() {
		size := wire.Size(m)
		from.conns[p].carrier.Transmit(&datagram.Run{
			Seq: 1000 + uint64(number), Class: datagram.Tip, Number: number, Pieces: 1,
			Shape: datagram.Shape{Bytes: uint16(size), Count: 1}, Body: &datagram.Body{Message: m, Size: size},
		})
	})
}

func TestAStrangersDatagramsAreIgnoredAndAPeersNonsenseIsGarbled(t *testing.T) {
	a, b := start(t, Config{NoTCP: true}), start(t, Config{NoTCP: true})
	b.Call(func() { b.wary = true })
	toB, toA := connect(a, b)
	forge(a, toB, 0, &note{stream: wire.Bulk})
	b.await("the datagram", func() bool { return b.conns[toA] == nil || b.conns[toA].carrier.received > 0 })
	b.Call(func() {
		if len(b.garbled)+len(b.notes) > 0 || b.Arrived(toA, wire.Live) > 0 {
			t.Error("a stranger's datagram was read")
		}
		toA.Stranger = false
	})
	forge(a, toB, 1, &note{stream: wire.Bulk})
	b.await("the verdict", func() bool { return len(b.garbled) == 1 && len(b.notes) == 0 })
}

func TestAFloodOfShortDatagramsEndsTheConnection(t *testing.T) {
	a, b := start(t, Config{NoTCP: true}), start(t, Config{NoTCP: true})
	toB, toA := connect(a, b)
	var c *conn
	b.Call(func() { c = b.conns[toA] })
	for _, packet := range signals(a, toB, 10*unpaidFrameBurst) {
		b.arrive(packet)
	}
	if cause := context.Cause(c.account.ended); cause != errFragmenting {
		t.Errorf("the connection has ended with: %v", cause)
	}
}

// arrive stands for the listening socket's reader.
func (h *host) arrive(packet []byte) {
	h.quic.sorter(h.quic.listening)([]ipv4.Message{{Buffers: [][]byte{packet}, N: len(packet)}})
}

// signals seals the shortest datagrams, numbered from 1.
func signals(from *host, to *machine.Peer, count uint64) (packets [][]byte) {
	from.Call(func() {
		for i := range count {
			run := &datagram.Run{Seq: i + 1, Class: datagram.Signal}
			packets = append(packets, new(datagram.Encoder).AppendSealed(nil, run, from.conns[to].carrier.sealer))
		}
	})
	return packets
}

// Anyone who has overheard a datagram can send it again, from any address.
func TestReplayingAPeersDatagramCostsThatPeerNothing(t *testing.T) {
	a, b := start(t, Config{NoTCP: true}), start(t, Config{NoTCP: true})
	toB, toA := connect(a, b)
	overheard := signals(a, toB, 1)[0]
	var c *conn
	b.Call(func() { c = b.conns[toA] })
	for range 10 * unpaidFrameBurst {
		b.arrive(bytes.Clone(overheard))
	}
	b.Call(func() {
		if cause := context.Cause(c.account.ended); cause != nil || c.carrier.received > 10_000 { // the link sends a few of its own
			t.Errorf("%d bytes were counted, and the connection has ended with: %v", c.carrier.received, cause)
		}
	})
}

// BenchmarkDatagrams moves data between two hosts, and reports the CPU time of both.
func BenchmarkDatagrams(b *testing.B) {
	for name, m := range map[string]*note{
		"tip":     {stream: wire.Live, Data: make([]byte, 8300)},
		"history": {stream: wire.Bulk, Data: make([]byte, 256<<10)},
	} {
		b.Run(name, func(b *testing.B) {
			from, to := start(b, Config{NoTCP: true}), start(b, Config{NoTCP: true})
			p, _ := upgrade(from, to)
			goDirect(from, to, p)
			const bytes = 4 << 20
			count := bytes / len(m.Data)
			arrived := make(chan struct{}, count)
			to.Call(func() { to.received = func(*machine.Peer, *note) { arrived <- struct{}{} } })
			b.SetBytes(bytes)
			before := cpuTime()
			for b.Loop() {
				from.Call(func() {
					for range count {
						if m.stream == wire.Live {
							from.Push(p, m, 0)
						} else {
							from.Send(p, m)
						}
					}
				})
				for range count {
					<-arrived
				}
			}
			b.ReportMetric((cpuTime()-before).Seconds()*1e3/float64(b.N*bytes>>20), "CPU-ms/MiB")
		})
	}
}

// TestALinkFallsBackWhenOnlyTheWayBackLosesDatagrams of package datagram, on real sockets.
// It depends on timing, so it tries many links at once.
func TestHistoryArrivesWhenOnlyTheWayBackLosesDatagrams(t *testing.T) {
	testmark.Long(t)
	const links, answers, patience = 20, 4, 30 * time.Second
	var wedged atomic.Int32
	var running sync.WaitGroup
	for range links {
		s := new(sieve)
		a := start(t, Config{NoTCP: true})
		b := start(t, Config{NoTCP: true, ListenUDP: func(at netip.AddrPort) (_ net.PacketConn, err error) {
			s.PacketConn, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(at))
			return s, err
		}})
		toB, toA := upgrade(a, b)
		goDirect(a, b, toB)
		running.Go(func() {
			s.oneIn.Store(1)
			for range answers {
				a.Call(func() { a.Send(toB, &note{stream: wire.Bulk, Data: make([]byte, 500_000)}) })
			}
			got := 0
			for began := time.Now(); got < answers && time.Since(began) < patience; time.Sleep(rand.N(20 * time.Millisecond)) {
				a.Call(func() { a.Send(toB, new(notice)) })
				b.Call(func() {
					for _, m := range b.notes {
						if m.stream == wire.Bulk {
							got++
						}
					}
					b.notes = nil
				})
			}
			b.Call(func() {
				if got < answers && b.open(toA) != nil {
					wedged.Add(1)
				}
			})
		})
	}
	running.Wait()
	if wedged.Load() > 0 {
		t.Errorf("%d of %d connections are open, and have not delivered their history in %v", wedged.Load(), links, patience)
	}
}
