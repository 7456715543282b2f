package p2p

import (
	"bytes"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/coding"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/spray"
	"github.com/tessel-network/tessel/wire"
)

var fullEncoding = coding.Encode(chain.NewBody([][]byte{bytes.Repeat([]byte("a body "), 149_000)}, chain.NewDiff(nil)), chain.NewDiff(nil))

// sendChunk sends the i-th chunk, and waits for it.
func sendChunk(from, to *host, p *machine.Peer, i int) {
	from.t.Helper()
	want := fullEncoding[i%coding.Total]
	from.Call(func() { from.Send(p, &wire.Chunk{Chunk: want}) })
	to.await("a chunk", func() bool {
		if len(to.chunks) == 0 {
			return false
		}
		if got := to.chunks[0]; len(to.chunks) > 1 || got.Root() != want.Root() || !bytes.Equal(got.Data(), want.Data()) {
			from.t.Errorf("chunk %d came twice, or changed", i)
		}
		to.chunks = nil
		return true
	})
}

// startSpraying sends chunks until one has gone in datagrams.
func startSpraying(from, to *host, p *machine.Peer) {
	from.t.Helper()
	for i, sprayed := 0, false; !sprayed; i++ {
		if i == 10_000 {
			from.t.Fatal("nothing was sprayed")
		}
		sendChunk(from, to, p, i)
		from.Call(func() { sprayed = from.spray.Sent > 0 })
	}
}

func TestChunksGoInDatagramsBothWaysAndAreCounted(t *testing.T) {
	a, b := start(t, Config{NoTCP: true}), start(t, Config{NoTCP: true})
	toB, toA := connect(a, b)
	startSpraying(a, b, toB)
	startSpraying(b, a, toA)
	for i := range 20 {
		sendChunk(a, b, toB, i)
	}
	sent, received, arrived := a.Traffic(), b.Traffic(), int64(0)
	b.Call(func() { arrived = b.Arrived(toA, wire.Live) })
	if chunks := received.Received["chunk"]; chunks.Messages < 21 || min(received.WireIn, sent.WireOut, sent.Sent["chunk"].Bytes, uint64(arrived)) < chunks.Bytes {
		t.Errorf("sent %+v, received %+v, arrived %d", sent, received, arrived)
	}
}

// sieve is a socket that loses some of the spray's datagrams.
type sieve struct {
	net.PacketConn
	seen  atomic.Int64
	loses func(count int64) bool
}

func (s *sieve) WriteTo(b []byte, to net.Addr) (int, error) {
	if b[0] == spray.Mark && s.loses(s.seen.Add(1)) {
		return len(b), nil
	}
	return s.PacketConn.WriteTo(b, to)
}

func TestChunksArriveWhateverThePathDoesToDatagrams(t *testing.T) {
	for name, loses := range map[string]func(int64) bool{
		"loses some": func(n int64) bool { return n%17 == 0 },
		"loses all":  func(int64) bool { return true },
	} {
		t.Run(name, func(t *testing.T) {
			s := &sieve{loses: loses}
			a := start(t, Config{NoTCP: true, ListenUDP: func(at netip.AddrPort) (_ net.PacketConn, err error) {
				s.PacketConn, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(at))
				return s, err
			}})
			b := start(t, Config{})
			p, _ := connect(a, b)
			if !loses(1) {
				startSpraying(a, b, p)
			}
			for i := range 30 {
				sendChunk(a, b, p, i)
			}
		})
	}
}

// forge sprays any bytes as a message, without the path having been tried.
func forge(from *host, p *machine.Peer, number uint32, message []byte) {
	from.Call(func() {
		s := from.conns[p].spray
		b := spray.Batch{Serial: 1000 + number, Number: number, Shape: spray.Shape{Bytes: uint16(len(message)), Count: 1}, Pieces: 1}
		s.write(s.out.AppendPieces(nil, b, message), b.DatagramBytes())
	})
}

func TestAStrangersDatagramsAreIgnoredAndAPeersNonsenseIsGarbled(t *testing.T) {
	a, b := start(t, Config{NoTCP: true}), start(t, Config{NoTCP: true})
	b.Call(func() { b.wary = true })
	toB, toA := connect(a, b)
	nonsense := wire.Append(nil, &note{lane: wire.Bulk})
	forge(a, toB, 0, nonsense)
	b.await("the datagram", func() bool { return b.conns[toA] == nil || b.conns[toA].spray.received > 0 })
	b.Call(func() {
		if len(b.garbled)+len(b.notes) > 0 || b.Arrived(toA, wire.Live) > 0 {
			t.Error("a stranger's datagram was read")
		}
		toA.Stranger = false
	})
	forge(a, toB, 1, nonsense)
	b.await("the verdict", func() bool { return len(b.garbled) == 1 && len(b.notes) == 0 })
}
