package spray

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/wire"
)

// losing drops the pieces that are sent n-th.
func losing(nth ...int) func([]byte) []time.Duration {
	n := -1
	return dropping(func(d []byte) bool {
		if !isPiece(d) {
			return false
		}
		n++
		return slices.Contains(nth, n)
	})
}

func TestAChunkTakesOneFlightAndItsBurstOneReport(t *testing.T) {
	r := openRig(t)
	began, sent := r.now, r.send(1, fullBytes)
	r.run(oneWay)
	r.wantOnce(sent)
	r.run(time.Second)
	if r.to.gotAt != began+oneWay || r.from.datagrams != 12 || r.to.datagrams != 1 {
		t.Errorf("it took %v, %d datagrams and %d reports", r.to.gotAt-began, r.from.datagrams, r.to.datagrams)
	}
}

func TestLossesAreRepairedInARoundTripOrTwo(t *testing.T) {
	for name, c := range map[string]struct {
		lost   []int
		within time.Duration
	}{
		"a piece in the middle": {[]int{4}, 3 * oneWay},
		"the last piece":        {[]int{11}, 3*oneWay + reportDelay + tick},
		"a piece twice":         {[]int{4, 12}, 7*oneWay + reportDelay + pollSlack + tick},
		"all of them":           {[]int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}, 5*oneWay + reportDelay + pollSlack + 3*tick},
	} {
		t.Run(name, func(t *testing.T) {
			r := openRig(t)
			r.from.delays = losing(c.lost...)
			sent := r.send(1, fullBytes)
			r.run(c.within)
			if r.wantOnce(sent); len(r.to.got) != 1 || int(r.from.Repeated) != len(c.lost) {
				t.Errorf("%d pieces were repeated", r.from.Repeated)
			}
		})
	}
}

func TestALostPieceHoldsUpNoOtherChunk(t *testing.T) {
	r := openRig(t)
	r.from.delays = losing(4)
	sent := r.send(3, fullBytes)
	r.run(2 * oneWay)
	r.wantOnce(sent[1:])
}

func TestEveryMessageComesOnceOverAnUnrulyPath(t *testing.T) {
	for seed := range uint64(20) {
		r := openRig(t)
		r.rand = rand.New(rand.NewPCG(seed, 0))
		unruly := func(d []byte) (delays []time.Duration) {
			if r.rand.IntN(100) == 0 {
				d[r.rand.IntN(len(d))] ^= 1
			}
			for r.rand.IntN(100) < 97-90*len(delays) {
				delays = append(delays, time.Duration(r.rand.IntN(100)/97)*10*time.Millisecond)
			}
			return delays
		}
		r.from.delays, r.to.delays = unruly, unruly
		var sent [][]byte
		for range 20 {
			sent = slices.Concat(sent, r.notify(), r.send(1+r.rand.IntN(8), 1+r.rand.IntN(fullBytes)), r.notify())
			r.run(time.Duration(r.rand.IntN(1000)) * time.Millisecond)
		}
		r.run(time.Minute)
		r.wantOnce(sent)
	}
}

func TestNoticesPassWaitingChunksAndShareOneReport(t *testing.T) {
	r := openRig(t)
	var sent [][]byte
	for range 3 {
		sent = append(sent, r.notify()...)
		r.run(250 * time.Millisecond)
	}
	if r.run(time.Minute); r.from.datagrams != 3 || r.to.datagrams != 1 {
		t.Errorf("%d datagrams and %d reports", r.from.datagrams, r.to.datagrams)
	}
	sent = slices.Concat(sent, r.send(4, fullBytes)[:1], r.notify())
	r.run(oneWay)
	r.wantOnce(sent)
}

func TestALostNoticeComesAfterAll(t *testing.T) {
	r := openRig(t)
	r.from.delays = losing(0)
	sent := append(r.notify(), r.send(1, fullBytes)...)
	r.run(3 * oneWay) // the chunk shows the gap
	r.wantOnce(sent)
	r.run(time.Minute)

	r.from.delays = losing(0)
	sent = append(sent, r.notify()...)
	r.run(1500 * time.Millisecond) // a poll does
	r.wantOnce(sent)
	r.run(time.Minute)

	r.from.delays = dropping(func([]byte) bool { return true })
	sent = append(sent, r.notify()...)
	r.run(2500 * time.Millisecond)
	later := r.notify()
	if len(r.from.streamed) != 1 {
		t.Error("a path that is in doubt was trusted with more")
	}
	r.run(4 * time.Second) // and the stream takes over
	r.wantOnce(append(sent, later...))
}

func TestMoreThanAWindowWaitsForReports(t *testing.T) {
	r := openRig(t)
	r.from.delays = losing(0)
	sent := r.send(maxWaiting+1, leastBytes)
	r.run(5 * time.Second)
	if r.wantOnce(sent); len(r.from.streamed) != 1 {
		t.Errorf("%d went by the stream", len(r.from.streamed))
	}
}

func TestParityComesWithFrequentLossesAndMendsAnyPiece(t *testing.T) {
	r := openRig(t)
	chunks := func(count int, delays func(i int) func([]byte) []time.Duration) (repeated uint64) {
		before := r.from.Repeated
		for i := range count {
			r.from.delays, r.to.got = delays(i), nil
			sent := r.send(1, fullBytes)
			r.run(time.Second)
			r.wantOnce(sent)
		}
		return r.from.Repeated - before
	}
	oneEach := func(i int) func([]byte) []time.Duration { return losing(i % 13) }
	if first, then := chunks(10, oneEach), chunks(13, oneEach); first == 0 || then != 0 {
		t.Errorf("%d pieces were repeated at first, and %d later", first, then)
	}
	chunks(1000, func(int) func([]byte) []time.Duration { return onTime })
	if r.from.link.out.parity {
		t.Error("parity outlasted the losses")
	}
}

func TestThePaceGrowsWhileItIsInTheWayAndFallsAtAFullQueue(t *testing.T) {
	r := openRig(t)
	burst := func() time.Duration {
		began := r.now
		r.send(4, fullBytes)
		r.run(time.Second)
		return r.to.gotAt - began - oneWay
	}
	first := burst()
	for range 5 {
		burst()
	}
	grown := burst()
	r.from.delays = losing(3, 20)
	burst()
	afterChance := burst()
	for range 3 {
		r.from.delays = losing(9, 10, 11)
		burst()
	}
	if cut := burst(); first < 35*time.Millisecond || grown > 0 || afterChance > 0 || cut < first {
		t.Errorf("four chunks took %v, then %v, %v after chance losses and %v after overflows", first, grown, afterChance, cut)
	}
}

func TestAPathThatKeepsOverflowingIsLeftToTheStreamAndLosesNothing(t *testing.T) {
	r := openRig(t)
	r.from.delays = dropping(func(d []byte) bool { return isPiece(d) && r.rand.IntN(3) == 0 })
	var sent [][]byte
	for range 30 {
		sent = append(sent, r.send(12, fullBytes)...)
		r.run(2 * time.Second)
	}
	if r.wantOnce(sent); len(r.from.streamed) < 180 {
		t.Errorf("only %d of 360 went by the stream", len(r.from.streamed))
	}
}

func TestThePathDecidesBetweenLargeDatagramsSmallOnesAndTheStream(t *testing.T) {
	for limit, want := range map[int]int{1472: largeDatagram, 1252: smallDatagram, 0: 0} {
		for _, shrinks := range []bool{false, true} {
			r := newRig(t)
			if shrinks {
				r = openRig(t)
			}
			r.from.delays = dropping(func(d []byte) bool { return len(d) > limit })
			for range 20 {
				r.send(1, fullBytes)
				r.run(2 * time.Second)
			}
			r.to.got, r.from.streamed = nil, nil
			sent := r.send(1, fullBytes)
			r.run(2 * oneWay)
			if r.wantOnce(sent); r.from.link.out.datagram != want {
				t.Errorf("a path for %d bytes got %d (it shrank: %v)", limit, r.from.link.out.datagram, shrinks)
			}
		}
	}
}

func TestAPeerThatNeverAnswersIsSeldomAsked(t *testing.T) {
	r := newRig(t)
	r.to.delays = dropping(func([]byte) bool { return true })
	for range 1800 {
		r.send(1, fullBytes)
		r.run(2 * time.Second)
	}
	if r.from.datagrams > 20 || len(r.from.streamed) != 1800 {
		t.Errorf("%d datagrams in an hour, and %d messages by the stream", r.from.datagrams, len(r.from.streamed))
	}
}

func TestARecalledChunkIsNeitherSentNorRepaired(t *testing.T) {
	r := openRig(t)
	r.from.delays = losing(4)
	r.send(3, fullBytes)
	r.from.link.Recall(func(wire.Message) bool { return true })
	sent := r.send(1, fullBytes)
	r.run(time.Second)
	if r.wantOnce(sent); r.from.datagrams != 24 {
		t.Errorf("%d datagrams", r.from.datagrams)
	}
}

func TestABacklogKeepsToTheStream(t *testing.T) {
	if r := openRig(t); r.from.link.Send(r.now, &wire.Chunk{Backlog: true}, fullBytes) {
		t.Error("it was sprayed")
	}
}

func TestAFullSocketDelaysAndLosesNothing(t *testing.T) {
	r := openRig(t)
	r.from.full = true
	sent := r.send(2, fullBytes)
	r.run(10 * time.Millisecond)
	r.from.full = false
	r.run(2 * oneWay)
	r.wantOnce(sent)
}

func TestFalseReportsEarnLittle(t *testing.T) {
	r := openRig(t)
	r.to.delays = dropping(func([]byte) bool { return true })
	out, serial := &r.from.link.out, uint32(100)
	for range 200 {
		r.send(1, fullBytes)
		for range 100 {
			serial++
			r.from.link.Reported(r.now, Report{Serial: serial, Through: out.serial})
			r.run(10 * time.Millisecond)
		}
	}
	if total := r.from.bytes + len(r.from.streamed)*fullBytes; total > 200*fullBytes*5/4 {
		t.Errorf("%d bytes were sent for %d", total, 200*fullBytes)
	}
}

func TestAFloodIsReadAndAnsweredAtABoundedRate(t *testing.T) {
	r := openRig(t)
	for i := range uint32(20_000) {
		r.from.SendPieces(Batch{2*i + 9, i, Shape{1, 1}, 1, false}, &blob{bytes: []byte{1}})
		r.run(50 * time.Microsecond)
	}
	r.run(oneWay)
	if len(r.to.got) > messagesPerSecond+messageBurst || r.to.datagrams > int(time.Second/leastReportGap)+1 {
		t.Errorf("a second's flood gave %d messages and %d reports", len(r.to.got), r.to.datagrams)
	}
}

// The example in docs/protocol/spray.md.
func TestTheDatagramsAreAsDocumented(t *testing.T) {
	var secret [SecretBytes]byte
	for i := range secret {
		secret[i] = byte(i)
	}
	got := hex.EncodeToString(NewKey(secret).AppendPieces(nil, Batch{7, 5, Shape{3, 2}, 0b100, false}, []byte("abc")))
	if want := "01000102030000000712c7a9d4dd0833e4013de1a2d468a3f6e18d90c1d3465ebf4537"; got != want {
		t.Errorf("got %s", got)
	}
}

// FuzzPeer gives a link any datagrams that its peer can seal, while it sends.
func FuzzPeer(f *testing.F) {
	f.Add([]byte{1, 2, lastOfBatch, 9, 0, 0, 0, 0, 0, 3, 2, 'a', 'b', 1, 3, 2, 9, 0, 0, 0, 0, 0, 3, 2, 'c', 'd'})
	f.Add(append([]byte{200, 9, reportType, 20, 0, 0, 0, 3, 0, 0, 0, 2}, make([]byte, 12)...))
	f.Fuzz(func(t *testing.T, script []byte) {
		r := openRig(t)
		r.to.delays = dropping(func([]byte) bool { return true })
		l := r.from.link
		for steps := 0; len(script) >= 4 && steps < 300; steps++ {
			size := min(int(script[3]), len(script)-4)
			r.send(int(script[0]&3), fullBytes)
			r.sendKind(wire.KindOffer, int(script[0]>>2&1), 200)
			r.run(time.Duration(script[0]) * time.Millisecond)
			content := bytes.Clone(script[4 : 4+size])
			m := l.Receive(r.now, Datagram{uint32(script[1]), script[2], content})
			if m != nil && len(m) != int(binary.BigEndian.Uint16(content[4:])) {
				t.Fatalf("a message of %d bytes", len(m))
			}
			if len(l.in.parts) > window || len(l.out.messages) > maxWaiting {
				t.Fatalf("it holds %d parts and %d messages", len(l.in.parts), len(l.out.messages))
			}
			script = script[4+size:]
		}
		if r.run(time.Minute); len(l.out.messages) > 0 || len(r.events) > 0 {
			t.Fatalf("a minute later %d messages wait, and %d timers", len(l.out.messages), len(r.events))
		}
	})
}
