package datagram

import (
	"bytes"
	"encoding/binary"
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/tessel-network/tessel/internal/net/congestion"
	"github.com/tessel-network/tessel/internal/util/tokenbucket"
	"github.com/tessel-network/tessel/wire"
)

// forge hands an end the next datagram of its peer, and counts the messages that it completes.
func (e *end) forge(r Run, content []byte) int {
	r.Seq = max(r.Seq, e.in.largest+1)
	return len(e.Receive(e.world.now, e.world.now, &r, content, nil))
}

// deafPair has a b whose peer is only what the test forges.
func deafPair(t testing.TB) (*world, *end) {
	w, _, b := pair(t, true)
	b.fate = lost
	return w, b
}

func TestAPeerCanMakeALinkHoldOnlySoMuch(t *testing.T) {
	shape := Shape{Bytes: fragmentBytes, Count: maxPieces}
	for class, most := range map[Class]int{Tip: 3 << 20, History: 26 << 20} {
		w, b := deafPair(t)
		for number := range uint16(5000) {
			b.forge(Run{Class: class, Number: number, Shape: shape, Pieces: 1}, noise[:shape.pieceBytes()])
			w.run(time.Millisecond)
		}
		if held := b.Buffered(); held > most || held < most/2 {
			t.Errorf("class %d holds %d bytes", class, held)
		}
	}
}

func TestHistoryThatNeverEndsIsHandedOverAsItIs(t *testing.T) {
	_, b := deafPair(t)
	delivered := 0
	for number := range uint16(1000) {
		delivered += b.forge(Run{Class: History, Number: number, Shape: Shape{1, 1}, Pieces: 1}, noise[:1])
	}
	if delivered == 0 {
		t.Error("it is still being put together")
	}
}

func TestAFloodOfMessagesIsReadAtABoundedRate(t *testing.T) {
	w, b := deafPair(t)
	delivered := 0
	for number := range uint16(50_000) {
		delivered += b.forge(Run{Class: Tip, Number: number, Shape: Shape{1, 1}, Pieces: 1}, noise[:1])
		w.run(20 * time.Microsecond)
	}
	if delivered < 5000 || delivered > 6100 {
		t.Errorf("%d messages were delivered in a second", delivered)
	}
}

func TestPollsCannotFillTheUplinkWithReports(t *testing.T) {
	w, b := deafPair(t)
	for range 20_000 {
		b.forge(Run{Class: Signal, Poll: true, Seq: b.in.largest + 2}, nil)
		w.run(200 * time.Microsecond)
	}
	if b.datagrams < 100 || b.datagrams > 700 {
		t.Errorf("%d reports in four seconds", b.datagrams)
	}
}

func TestPiecesWithGapsCauseABoundedRateOfReports(t *testing.T) {
	w, b := deafPair(t)
	for number := range uint16(4000) {
		b.forge(Run{Class: Tip, Number: number, Shape: Shape{1000, 1}, Pieces: 1, Seq: b.in.largest + 2}, noise[:1000])
		w.run(time.Millisecond)
	}
	if b.datagrams < 500 || b.datagrams > 700 {
		t.Errorf("%d reports in four seconds", b.datagrams)
	}
}

func TestReportsTakeFewerBytesThanCausedThem(t *testing.T) {
	const polls, pollBytes = 2000, signalOverhead + UDPBytes
	w, b := deafPair(t)
	for range polls {
		b.forge(Run{Class: Signal, Poll: true, Seq: b.in.largest + 2}, nil)
		w.run(5 * time.Millisecond)
	}
	if b.bytes > polls*pollBytes/2 {
		t.Errorf("%d bytes of polls got %d bytes of reports", polls*pollBytes, b.bytes)
	}
}

func TestAFloodOfReportsIsReadAtABoundedRate(t *testing.T) {
	w, b := deafPair(t)
	read := 0
	for range 20_000 {
		b.forge(Run{Class: Signal, Report: &Report{Largest: uint32(b.out.seq), Grant: tokenbucket.Limit{Rate: 1e6, Burst: 1e4}}}, nil)
		if b.out.heard == b.in.largest {
			read++
		}
		w.run(50 * time.Microsecond)
	}
	if read < 100 || read > 450 {
		t.Errorf("%d reports were read in a second", read)
	}
}

func TestFalseReportsGetAPeerFewCopies(t *testing.T) {
	for class := range Signal {
		w, a, b := pair(t, true)
		b.tamper = func(r *Run) {
			if r.Report != nil {
				r.Report.Covers = 0
			}
		}
		size := min(chunkBytes, 900+chunkBytes*int(class))
		a.send(class, 0, size)
		w.run(20 * time.Second)
		b.hasAll(class, 1)
		if a.bytes < 2*size || a.bytes > (maxCopies+1)*size {
			t.Errorf("class %d: %d bytes were sent for %d", class, a.bytes, size)
		}
	}
}

func TestAReceiverThatClaimsWhatWasNeverSentGetsNoMoreDatagrams(t *testing.T) {
	for _, lies := range []bool{false, true} {
		w, a, b := pair(t, true)
		b.tamper = func(r *Run) {
			if r.Report != nil && lies {
				r.Report.Gaps = nil
			}
		}
		for i := range uint64(8) {
			a.send(History, i, 1<<20)
		}
		w.run(20 * time.Second)
		b.hasAll(History, 8)
		if a.Direct() == lies {
			t.Errorf("lies: %v; direct: %v", lies, a.Direct())
		}
	}
}

func TestAPeerThatTakesNothingPinsNoOldChunks(t *testing.T) {
	w, a, _ := pair(t, false)
	a.stuck = true
	for i := range uint64(5000) {
		a.send(Tip, i, chunkBytes)
	}
	w.run(time.Second)
	if queued := a.Queued(wire.Live); queued > maxBacklogBytes || queued < maxBacklogBytes/2 {
		t.Errorf("%d bytes wait", queued)
	}
	w.run(MaxAge)
	if queued := a.Queued(wire.Live); queued != 0 {
		t.Errorf("%d bytes still wait", queued)
	}
}

// A chunk keeps its whole segment in memory, which is a hundred times its size.
func TestNoPushedMessageIsKeptForLong(t *testing.T) {
	for name, sent := range map[string]bool{"sent and never reported": true, "queued behind newer ones": false} {
		t.Run(name, func(t *testing.T) {
			w, a, b := pair(t, false)
			a.stuck = !sent
			b.tamper = func(r *Run) {
				if r.Report != nil {
					r.Report.Largest = 0
				}
			}
			old := newNote(Tip, 0, chunkBytes)
			a.Push(w.now, old, wire.Size(old), 1)
			held := weak.Make(old)
			for i := range uint64(3 * MaxAge / time.Second) {
				a.send(Tip, 1+i, chunkBytes)
				w.run(time.Second)
			}
			runtime.GC()
			if held.Value() != nil {
				t.Error("it is still held")
			}
			checkInvariants(t, a.Link)
		})
	}
}

func TestOnlyThePeersOwnDatagramsOpen(t *testing.T) {
	secret := [SecretBytes]byte{1, 2, 3, 4, 5}
	packet := new(Encoder).AppendSealed(nil, &Run{Seq: 7, Class: Signal, Poll: true}, NewSealer(secret))
	for i := range packet {
		changed := bytes.Clone(packet)
		changed[i] ^= 0x10
		if _, _, ok := NewOpener(secret).Open(changed); ok {
			t.Errorf("it opened with byte %d changed", i)
		}
	}
	o := NewOpener(secret)
	o.Follow(1 << epochBits)
	if _, _, ok := o.Open(bytes.Clone(packet)); !ok {
		t.Error("the last epoch's key is gone")
	}
	o.Follow(2 << epochBits)
	if _, _, ok := o.Open(packet); ok {
		t.Error("the key of the epoch before it is kept")
	}
}

// recorded is what an honest peer sends, unsealed, for fuzzers to start from.
func recorded(t testing.TB) (plains [][]byte) {
	w, a, b := pair(t, true)
	a.fate = w.chaos(0.1)
	b.tamper = func(r *Run) {
		one := r.Slice(0, 1)
		if r.Class != History {
			plains = append(plains, one.appendPlain(nil, new(Encoder).content(r)))
		}
	}
	for class := range Signal {
		a.send(class, 0, 900+4000*int(class))
		b.send(min(class, Tip), 0, 20)
	}
	w.run(time.Second)
	return append(plains, []byte{byte(History)<<classShift | pieceFlag, 0, 0, 0, 0, 0, 0, 1, 201})
}

func FuzzWhatParsesIsEncodedTheSameWay(f *testing.F) {
	for _, plain := range recorded(f) {
		f.Add(plain)
	}
	f.Fuzz(func(t *testing.T, plain []byte) {
		r, content, ok := Parse(1, plain)
		if ok && r.DatagramBytes() != headerBytes+len(plain)+tagBytes {
			t.Errorf("%x is taken for %d bytes", plain, r.DatagramBytes())
		}
		if !ok || r.Class == Tip || r.Class == History {
			return
		}
		canonical := r.appendPlain(nil, content)
		again, content, ok := Parse(1, canonical)
		if !ok || !bytes.Equal(again.appendPlain(nil, content), canonical) {
			t.Errorf("%x became %x", plain, canonical)
		}
	})
}

// A script is a run of steps: a wait, a jump in numbers, a length, and a datagram.
func FuzzALinkSurvivesAnyPeer(f *testing.F) {
	var script []byte
	for i, plain := range recorded(f) {
		script = append(script, byte(40*i), byte(i%3))
		script = append(binary.BigEndian.AppendUint16(script, uint16(len(plain))), plain...)
	}
	f.Add(script)
	f.Fuzz(func(t *testing.T, script []byte) {
		w, b := deafPair(t)
		b.far.Close()
		b.far.Link = w.newNode().NewLink(w.now, b.far, &b.far.peer, false)
		for step := 0; len(script) >= 4 && step < 200; step++ {
			size := min(int(binary.BigEndian.Uint16(script[2:])), len(script)-4)
			jump := int8(script[1])
			b.send(Class(step%3), uint64(step), step*500%9000)
			w.run(time.Duration(script[0]) * time.Millisecond)
			r, content, ok := Parse(b.in.largest+1+uint64(jump/4)*(1+uint64(jump&2)*9000), script[4:][:size])
			if ok {
				r.Tunnelled = jump&1 != 0
				for _, d := range b.Receive(w.now, w.now, &r, content, nil) {
					_ = d.Decode(func(wire.Message, int) {}) // most are garbled
				}
			}
			script = script[4+size:]
			checkInvariants(t, b.Link)
		}
		b.Close()
		if b.node.backlog != 0 || b.node.tip.len()+b.node.history.len()+b.node.timers.len() != 0 {
			t.Error("the link has left something behind")
		}
	})
}

func checkInvariants(t *testing.T, l *Link) {
	var flying [Signal]int
	for _, f := range l.out.flights.all() {
		flying[f.message.class] += f.pieces.Len() * f.message.datagramBytes()
	}
	waiting := 0
	for _, m := range l.out.tip.all() {
		waiting += m.unsentBytes()
	}
	if flying != l.out.flying || waiting != l.out.tipBytes || l.in.buffered < 0 {
		t.Fatalf("flying %v for %v, waiting %d for %d, buffered %d", l.out.flying, flying, l.out.tipBytes, waiting, l.in.buffered)
	}
	if m := l.node.Measured(0); !(m.Up >= congestion.MinRate && m.Up < 2e9 && m.Down >= congestion.MinRate && m.Down < 2e9) {
		t.Fatalf("measured %+v", m)
	}
}

func TestOneParentThatCreditHoldsBackDoesNotMakeTheDownlinkLookFull(t *testing.T) {
	for share, want := range map[float64]bool{0.1: false, 0.9: true} {
		w := newWorld(t)
		node := w.newNode()
		parent, toParent := w.connect(w.newNode(), node, true)
		_, toSilent := w.connect(w.newNode(), node, true)
		toParent.Allot(share)
		toSilent.Allot(1 - share)
		w.run(time.Second)
		for number := range uint64(200) {
			parent.send(Tip, number, chunkBytes)
		}
		busy := false
		for range 100 {
			w.run(2 * time.Millisecond)
			busy = busy || node.Measured(w.now).DownBusy
		}
		if busy != want {
			t.Errorf("with a backlog at a parent that has %v of the link, it is busy: %v", share, busy)
		}
	}
}
