package p2p

import (
	"bytes"
	"context"
	"encoding/binary"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"github.com/quic-go/quic-go/qlog"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/wire"
)

func endedFor(a *account) error { return context.Cause(a.ended) }

func TestAFullBudgetEndsThoseThatHoldLongAndNotOneThatHoldsMuchBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := newMemoryBudget(0)
		download, slowDialled := budget.open(false), budget.open(true)
		download.charge(10 << 20)
		slowDialled.charge(wire.KindPayloads.Spec().MaxBytes)
		var ended atomic.Int32
		for range 300 {
			hoarder := budget.open(false)
			hoarder.charge(1 << 20)
			context.AfterFunc(hoarder.ended, func() { ended.Add(1) })
			download.charge(-5 << 20)
			download.charge(5 << 20)
			time.Sleep(100 * time.Millisecond)
			if budget.used() > budget.limit {
				t.Fatalf("%d bytes are held", budget.used())
			}
		}
		if endedFor(download) != nil || endedFor(slowDialled) != nil || ended.Load() < 200 {
			t.Fatalf("%d hoarders were ended; the download got %v and the slow peer %v", ended.Load(), endedFor(download), endedFor(slowDialled))
		}
	})
}

// Four bytes begin a message of a megabyte, so a crowd can fill the budget in a moment.
func TestASuddenCrowdCannotHaveQuietPeersEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := newMemoryBudget(0)
		quiet := budget.open(false)
		quiet.charge(3000) // the records of its streams
		time.Sleep(20 * time.Second)
		for range 200 {
			budget.open(false).charge(1 << 20)
			time.Sleep(100 * time.Microsecond)
		}
		if endedFor(quiet) != nil || budget.used() > budget.limit {
			t.Errorf("the quiet peer got %v, and %d bytes are held", endedFor(quiet), budget.used())
		}
	})
}

func newTestMeter() *quicMeter {
	transport := &quicPorts{memory: newMemoryBudget(0)}
	return transport.newMeter(context.Background(), false, qlog.ConnectionID{}).(*quicMeter)
}

func streamFrame(offset, length int64) []qlog.Frame {
	return []qlog.Frame{{Frame: &qlog.StreamFrame{Offset: offset, Length: length}}}
}

func TestFramesBehindAGapAreChargedUntilReadAndTheirPlacesForGood(t *testing.T) {
	const count = 1000
	m := newTestMeter()
	for offset := range int64(count) {
		m.received(streamFrame(1+offset, 1), 40)
	}
	if held := m.account.budget.used(); held < count*160 {
		t.Errorf("%d frames of one byte are charged %d bytes", count, held)
	}
	m.received(streamFrame(0, 1), 40)
	m.consumed(0, count+1)
	if held := m.account.budget.used(); held != streamRecordBytes+(count+1)*tablePlaceBytes {
		t.Errorf("once they are read, %d bytes are charged", held)
	}
}

func TestSentDataIsChargedOnceAndUntilItIsAcknowledged(t *testing.T) {
	m := newTestMeter()
	send := func(number qlog.PacketNumber, offset int64) {
		m.RecordEvent(qlog.PacketSent{Header: qlog.PacketHeader{PacketNumber: number}, Frames: streamFrame(offset, 1000)})
	}
	acknowledge := func(first, last qlog.PacketNumber, want int64) {
		t.Helper()
		m.received([]qlog.Frame{{Frame: &qlog.AckFrame{AckRanges: []qlog.AckRange{{Smallest: first, Largest: last}}}}}, 40)
		if held := m.account.budget.used(); held != want {
			t.Fatalf("after packets %d to %d, %d bytes are charged and not %d", first, last, held, want)
		}
	}
	for number := range qlog.PacketNumber(200) {
		send(number, int64(number)*1000)
	}
	acknowledge(199, 199, 199_000) // the others are lost, and wait to be sent again
	acknowledge(190, 199, 190_000) // some were only late
	for number := range qlog.PacketNumber(190) {
		send(200+number, int64(number)*1000)
	}
	acknowledge(199, 199, 190_000)
	acknowledge(190, 389, 0)
}

func TestADownloadLeavesNextToNothingCharged(t *testing.T) {
	testmark.Long(t) // the race detector takes ten times as long over its 300 MB
	testDownloadIsReleased(t, 150)
}

// This is the one that the race detector sees.
func TestAShortDownloadLeavesNextToNothingCharged(t *testing.T) { testDownloadIsReleased(t, 10) }

func testDownloadIsReleased(t *testing.T, megabytes int) {
	overBoth(t, func(t *testing.T, cfg Config) {
		from, to := start(t, cfg), start(t, cfg)
		p, _ := connect(from, to)
		pour(from, to, p, megabytes, maxNoteBytes)
		for _, h := range []*host{from, to} {
			h.await("the account to empty", func() bool { return h.memory.used() < 64<<10 })
			if used := h.memory.used(); used < 0 {
				t.Errorf("%d bytes are charged", used)
			}
		}
	})
}

// begunAnswer is the first bytes of an answer of a megabyte.
func begunAnswer(bytes int) []byte {
	return append(append(binary.AppendUvarint(nil, maxNoteBytes), byte(firstNoteKind+wire.Bulk)), make([]byte, bytes)...)
}

func TestMessagesThatAreBegunAndNeverFinishedStayWithinTheBudget(t *testing.T) {
	testmark.Slow(t)
	const crowd, excess = defaultMemoryBytes/maxNoteBytes + 16, 16
	overBoth(t, func(t *testing.T, cfg Config) {
		victim := start(t, cfg)
		begun := begunAnswer(maxNoteBytes/2 + 128<<10)
		for range crowd {
			intrude(t, cfg, victim).mustOpen(t, streamProtocols[wire.Bulk]).Write(begun)
		}
		victim.await("some to go", func() bool { return victim.left >= excess })
		victim.await("the reason", func() bool { return victim.dropped == errOverBudget.Error() })
	})
}

func TestFloodingPeersShareOneRateOfControlMessages(t *testing.T) {
	const peers, each = 10, ownMessageBurst + 2500
	cfg := Config{NoUDP: true}
	victim, got, slowed := start(t, cfg), 0, false
	victim.Call(func() {
		victim.received = func(p *machine.Peer, _ *note) { got, slowed = got+1, slowed || p.Slowed != "" }
	})
	began := time.Now()
	for range peers {
		intrude(t, cfg, victim).mustOpen(t, streamProtocols[wire.Control]).Write(bytes.Repeat(frameOf(&note{}), each))
	}
	victim.await("the flood", func() bool { return got == peers*each })
	// On a machine too slow to pass the rate, nobody has to wait.
	took := time.Since(began)
	if took < time.Second || (took < 2*time.Second && !slowed) {
		t.Fatalf("%d messages took %v, and the peers were marked as slowed: %v", got, took, slowed)
	}
}

func TestASourceThatWasDroppedForTinyFramesCannotDialStraightBack(t *testing.T) {
	cfg := Config{NoUDP: true}
	victim, flooder := start(t, cfg), start(t, cfg)
	_, p := connect(flooder, victim)
	victim.Call(func() { victim.conns[p].account.chargeFrames(unpaidFrameBurst + 1) })
	began := time.Now()
	victim.await("the end", func() bool { return victim.dropped == errFragmenting.Error() })
	flooder.await("the end", func() bool { return flooder.left == 1 })
	_, err := flooder.dial(victim.Self())
	if err == nil && time.Since(began) < 5*time.Second {
		t.Error("it was let in")
	}
}

// An answer is charged by the size of its encoding, and its parts may be eight times that.
func TestACompressedAnswerThatWaitsDoesNotKeepItsParts(t *testing.T) {
	a, b := start(t, Config{}), start(t, Config{})
	toB, _ := upgrade(a, b)
	var body weak.Pointer[chain.Body]
	a.Call(func() { // nothing leaves before the turn ends
		answer := &wire.Payloads{ID: 1, Bodies: []*chain.Body{chain.BodyOf(make([]byte, wire.MaxAnswerBytes))}}
		answer.Compress()
		body = weak.Make(answer.Bodies[0])
		a.Send(toB, answer)
		runtime.GC()
		if body.Value() != nil {
			t.Error("they are still held")
		}
	})
}
