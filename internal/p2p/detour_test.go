package p2p

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/netip"
	"reflect"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/governor"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// longSocket delays what it sends, and loses every fiftieth packet. What else
// happens to a detour's datagram is up to harm.
type longSocket struct {
	net.PacketConn
	mu              sync.Mutex // guards line
	line            delayed
	sent, datagrams atomic.Int64
	harm            func(datagram []byte, count int64) (copies int)
}

func (s *longSocket) WriteTo(b []byte, to net.Addr) (int, error) {
	packet, copies := bytes.Clone(b), 1
	if s.sent.Add(1)%50 == 0 {
		copies = 0
	} else if b[0] == detourMark {
		copies = s.harm(packet, s.datagrams.Add(1))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for ; copies > 0 && s.line != nil; copies-- {
		s.line.after(30*time.Millisecond, func() { s.PacketConn.WriteTo(packet, to) })
	}
	return len(b), nil
}

func startFar(t *testing.T, harm func([]byte, int64) int) (*host, *longSocket) {
	s := &longSocket{line: make(delayed, 1<<16), harm: harm}
	go s.line.run()
	t.Cleanup(func() { // quic-go may still write after it has been closed
		s.mu.Lock()
		defer s.mu.Unlock()
		close(s.line)
		s.line = nil
	})
	return start(t, Config{NoTCP: true, ListenUDP: func(at netip.AddrPort) (_ net.PacketConn, err error) {
		s.PacketConn, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(at))
		return s, err
	}}), s
}

// pourUntil sends notes, a few at a time, until a condition holds.
func pourUntil(t *testing.T, from, to *host, p *machine.Peer, what string, condition func() bool) {
	for deadline := time.Now().Add(time.Minute); !condition(); pour(from, to, p, 16, 64<<10) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting for " + what)
		}
	}
}

func TestOnALossyPathTheBulkLaneTakesADetourAndKeepsItsOrder(t *testing.T) {
	for name, senderDials := range map[string]bool{"outbound": true, "inbound": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sender, socket := startFar(t, func(datagram []byte, count int64) int {
				if count%400 == 0 {
					datagram[count/400%int64(len(datagram)-1)+1] ^= 1
				}
				return 1 + int(count%7/6)
			})
			var p *machine.Peer
			receiver := start(t, Config{NoTCP: true}) // on the kernel's sockets, which are read in batches
			if senderDials {
				p, _ = connect(sender, receiver)
			} else {
				_, p = connect(receiver, sender)
			}
			pourUntil(t, sender, receiver, p, "datagrams", func() bool { return socket.datagrams.Load() > 3*firstPieces })
			if traffic := receiver.Traffic(); traffic.WireIn < traffic.Received[laneProtocols[wire.Bulk]].Bytes {
				t.Errorf("datagrams were not counted: %+v", traffic)
			}
		})
	}
}

func TestADetourWhoseDatagramsAreAllLostDeliversByItsStream(t *testing.T) {
	t.Parallel()
	sender, socket := startFar(t, func([]byte, int64) int { return 0 })
	receiver := start(t, Config{})
	p, _ := connect(sender, receiver)
	pourUntil(t, sender, receiver, p, "datagrams", func() bool { return socket.datagrams.Load() > 20 })
}

func TestADetourGoesOnWhileLiveMessagesFillTheConnection(t *testing.T) {
	t.Parallel()
	sender, socket := startFar(t, func([]byte, int64) int { return 1 })
	receiver := start(t, Config{})
	p, _ := connect(sender, receiver)
	pourUntil(t, sender, receiver, p, "datagrams", func() bool { return socket.datagrams.Load() > 0 })
	var flood func()
	flood = func() {
		if sender.Queued(p, wire.Live) < 2<<20 {
			sender.Send(p, &note{lane: wire.Live, Data: make([]byte, maxNoteBytes)})
		}
		sender.After(10*time.Millisecond, flood)
	}
	sender.Call(flood)
	pour(sender, receiver, p, 32, 64<<10)
}

// proposeDetour plays a sender by hand.
func proposeDetour(t *testing.T, from *host, p *machine.Peer) (Stream, error) {
	var c *conn
	from.Call(func() { c = from.conns[p] })
	s, err := c.openStream(wire.Bulk, detourProtocol)
	if err != nil {
		t.Fatal(err)
	}
	_, err = io.ReadFull(s, make([]byte, len(proposal(detourProtocol))+len(ticket{})))
	return s, err
}

func TestADetourHoldsNoMoreThanItsWindow(t *testing.T) {
	for name, record := range map[string][]byte{
		"beyond the window": append(appendNumbers(nil, firstPieces, 1), 0),
		"too long":          appendNumbers(nil, 1, maxContentBytes+1),
	} {
		t.Run(name, func(t *testing.T) {
			sender, receiver := start(t, Config{}), start(t, Config{})
			p, _ := connect(sender, receiver)
			s, err := proposeDetour(t, sender, p)
			if err != nil {
				t.Fatal(err)
			}
			if _, err := proposeDetour(t, sender, p); err == nil {
				t.Error("a second detour was accepted")
			}
			s.Write(record)
			receiver.await("the connection to end", func() bool { return receiver.left == 1 })
		})
	}
}

// sendScraps sends pieces that hold only a salt, and then polls.
func sendScraps(t *testing.T, s Stream, reports *bufio.Reader, from, to uint64) (r report) {
	var records []byte
	for number := from; number < to; number++ {
		records = append(appendNumbers(records, number, 1), 0)
	}
	s.Write(appendNumbers(records, to, 0))
	if err := r.read(reports); err != nil {
		t.Fatal(err)
	}
	return r
}

func TestScrapsEarnNoWindowFromTheSharedBudget(t *testing.T) {
	t.Parallel()
	sender, _ := startFar(t, func([]byte, int64) int { return 1 })
	receiver := start(t, Config{})
	p, _ := connect(sender, receiver)
	s, err := proposeDetour(t, sender, p)
	if err != nil {
		t.Fatal(err)
	}
	sender.Call(func() { sender.conns[p].lanes[wire.Bulk].finish() })
	reports := bufio.NewReader(s)
	for r := (report{limit: firstPieces}); r.have < 10*firstPieces; {
		r = sendScraps(t, s, reports, r.have, r.limit)
	}
	if taken := receiver.quic.detourWindows.spent.Load(); taken > 0 {
		t.Fatalf("40 KB on the wire took %d bytes", taken)
	}
}

func TestAFloodOfScrapsIsReadAtABoundedRate(t *testing.T) {
	sender, receiver := start(t, Config{}), start(t, Config{})
	p, _ := connect(sender, receiver)
	s, err := proposeDetour(t, sender, p)
	if err != nil {
		t.Fatal(err)
	}
	began := time.Now()
	s.Write(bytes.Repeat([]byte{0, 1, 0}, laneMessagesPerSecond/2))
	if sendScraps(t, s, bufio.NewReader(s), 0, 1); time.Since(began) < 300*time.Millisecond {
		t.Fatalf("half a second's worth took %v", time.Since(began))
	}
}

// sentDetour has sent some pieces in datagrams, and a poll after them.
func sentDetour(count int) (d *detourOut, salts uint64) {
	d = &detourOut{limit: firstPieces, governor: governor.New(time.Now(), governor.Path{})}
	d.cut(make([]byte, count*(maxContentBytes-1)))
	for range count {
		_, p := d.take()
		p.sentAt, salts = time.Now(), salts+uint64(p.content[0])
	}
	d.polls = []time.Time{time.Now()}
	return d, salts % 256
}

func TestAReceiverCannotClaimPiecesThatItHasNotSeen(t *testing.T) {
	if d, salts := sentDetour(10); !d.takeReport(report{have: 10, salts: salts}) {
		t.Error("a true report was refused")
	} else if d.takeReport(report{have: 10, salts: salts}) {
		t.Error("a report was taken without a poll")
	}
	if d, salts := sentDetour(10); d.takeReport(report{have: 10, salts: salts ^ 1}) {
		t.Error("a wrong guess at the salts was believed")
	}
	if d, salts := sentDetour(10); d.takeReport(report{have: 11, salts: salts}) {
		t.Error("a piece that was never sent was taken as received")
	}
}

func TestFalseReportsGetAPeerFewCopies(t *testing.T) {
	d, _ := sentDetour(1)
	copies := 1
	for range 10 {
		d.polls = []time.Time{time.Now()}
		d.takeReport(report{gaps: []gap{{0, maxPieces}}})
		if _, p := d.take(&d.again); p != nil {
			p.sentAt, copies = time.Now(), copies+1
		} else if _, p := d.take(&d.stubborn); p != nil {
			copies++
		}
	}
	if copies != maxTries+1 {
		t.Fatalf("it got %d", copies)
	}
}

func TestWindowsShareABudgetAndGiveItBack(t *testing.T) {
	var shared budget
	windows, total := make([]pieceWindow, 50), 0
	for i := range windows {
		windows[i].budget = &shared
		for range 20 {
			windows[i].grow()
		}
		total += windows[i].extra * datagramBytes
	}
	if total > detourBudget || windows[0].size() != maxPieces || windows[49].size() < firstPieces {
		t.Errorf("they took %d bytes; the first has %d pieces and the last %d", total, windows[0].size(), windows[49].size())
	}
	for i := range windows {
		windows[i].release()
		windows[i].grow()
	}
	if left := shared.spent.Load(); left != 0 {
		t.Errorf("%d bytes were not given back", left)
	}
}

// FuzzPiecesInAnyOrder has each two bytes name a piece that arrives, and says when to read.
func FuzzPiecesInAnyOrder(f *testing.F) {
	f.Add([]byte{0, 2, 0, 0, 0x80, 0, 4, 0, 0x83, 0xff, 0x80, 1, 4, 0})
	contentOf := func(number uint64) []byte { return bytes.Repeat([]byte{byte(number)}, 1+int(number%5)) }
	f.Fuzz(func(t *testing.T, script []byte) {
		d := &detourIn{lapEnd: 1 << 62}
		var got, want []byte
		for ; len(script) >= 2; script = script[2:] {
			number, p := uint64(script[0]&7)<<8|uint64(script[1]), newPiece()
			p.content = append(p.content, contentOf(number)...)
			if d.add(number, p); script[0]&0x80 != 0 {
				b := make([]byte, 1+script[0]>>3&15)
				got = append(got, b[:d.copyOut(b)]...)
			}
		}
		for number := range d.have {
			want = append(want, contentOf(number)[1:]...)
		}
		var decoded report
		r, rest := d.report(1<<63), make([]byte, len(want))
		err := decoded.read(bufio.NewReader(bytes.NewReader(r.append(nil))))
		if got = append(got, rest[:d.copyOut(rest)]...); !bytes.Equal(got, want) || len(d.pieces) > firstPieces || err != nil || !reflect.DeepEqual(decoded, r) {
			t.Fatalf("read %v, not %v; reported %v as %v: %v", got, want, r, decoded, err)
		}
	})
}

func FuzzReports(f *testing.F) {
	f.Add(report{have: 2, limit: 9, gaps: []gap{{2, 4}, {6, 1 << 40}}}.append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		var r report
		if d, _ := sentDetour(8); r.read(bufio.NewReader(bytes.NewReader(b))) == nil && d.takeReport(r) && len(d.again) > 8 {
			t.Fatalf("%d repairs of 8 pieces", len(d.again))
		}
	})
}
