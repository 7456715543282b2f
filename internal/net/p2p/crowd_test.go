package p2p

import (
	"encoding/binary"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quic-go/quic-go/qlog"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/wire"
)

// Ending a quiet peer frees next to nothing, so all of them would go at once.
func TestACrowdOfPeersWithinTheirReservesCannotHaveQuietOnesEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := newMemoryBudget(0)
		var quiet []*account
		for range 40 {
			quiet = append(quiet, budget.holder(unasked, 3000)) // the records of its streams
		}
		time.Sleep(time.Minute)
		for range 50 {
			budget.holder(unasked, peerReserveBytes)
		}
		time.Sleep(100 * time.Millisecond)
		for range 4 {
			budget.holder(asked, 22<<20)
		}
		ended := 0
		for _, a := range quiet {
			if endedFor(a) != nil {
				ended++
			}
		}
		if ended > 0 || budget.used() > budget.limit {
			t.Errorf("%d of %d quiet peers were ended, and %d bytes are held", ended, len(quiet), budget.used())
		}
	})
}

// Their reserves do not fit the budget, and of all their answers the honest one is the oldest.
func TestACrowdThatWasAskedDoesNotEndASlowInboundPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := newMemoryBudget(0)
		honest := budget.holder(asked, wire.MaxAnswerBytes)
		time.Sleep(time.Minute)
		for range defaultMemoryBytes / answerReserveBytes {
			budget.holder(asked, answerReserveBytes)
		}
		if err := endedFor(honest); err != nil {
			t.Errorf("the honest peer was ended: %v", err)
		}
	})
}

// The peer takes only its first window, and so is slower than any that is honest.
func TestAVerySlowPeerIsNotEndedWhileOthersFillTheRoomForAnswers(t *testing.T) {
	testmark.Long(t)
	cfg := Config{NoUDP: true}
	node := start(t, cfg)
	admit := func() (c *conn) {
		id := must(ParseID(intrude(t, cfg, node).LocalPeer().String()))
		node.await("the peer", func() bool { c = node.byID[id]; return c != nil })
		return c
	}
	owed, others := admit(), admit()
	others.account.chargeAnswer(defaultMemoryBytes/8*answerEighths - maxNoteBytes)
	node.Call(func() { node.Send(owed.peer, &note{stream: wire.Bulk, Data: make([]byte, maxNoteBytes)}) })
	select {
	case <-owed.account.ended.Done():
		t.Errorf("it was ended: %v", endedFor(owed.account))
	case <-time.After(16 * time.Second):
	}
}

// squeeze fills a budget, and has a crowd that was not asked pass its share with bytes that are new.
func squeeze(b *memoryBudget) {
	b.holder(unasked, 0).chargeAnswer(defaultMemoryBytes / 8 * answerEighths)
	for range defaultMemoryBytes / 8 * askedEighths / answerReserveBytes {
		b.holder(asked, answerReserveBytes)
	}
	for range 2 * defaultMemoryBytes / 8 * unaskedEighths / peerReserveBytes {
		b.holder(unasked, peerReserveBytes)
	}
}

// The peer has a wide window, but its path is too slow to empty the socket's buffer.
func TestACrowdDoesNotEndASlowClientForItsCopiesInYamux(t *testing.T) {
	node, a := stallInYamux(t)
	time.Sleep(time.Second)
	a.setStanding(unasked)
	squeeze(node.memory)
	if err := endedFor(a); err != nil {
		t.Errorf("it was ended: %v", err)
	}
}

// The peer takes its answer in a stream, at 64 kbit/s through a queue of ten seconds.
func TestACrowdDoesNotEndASlowClientForItsCopiesInQUIC(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newTestMeter()
		m.sendsAnswersIn(0)
		m.account.setStanding(unasked)
		for number := range qlog.PacketNumber(80) {
			m.RecordEvent(qlog.PacketSent{Header: qlog.PacketHeader{PacketNumber: number}, Frames: streamFrame(int64(number)*1000, 1000)})
			time.Sleep(time.Second / 8)
		}
		squeeze(m.account.budget)
		if err := endedFor(m.account); err != nil {
			t.Errorf("it was ended: %v", err)
		}
	})
}

// The same on a real connection, whose client stops acknowledging in the middle of a quick download.
func TestWhatQUICKeepsOfAnAnswerIsChargedOnceAndEndsNobody(t *testing.T) {
	client, node := start(t, Config{}), start(t, Config{})
	_, toClient := upgrade(client, node)
	var c *conn
	var answers []wire.Message
	send := func(count int) {
		node.Call(func() {
			c = node.conns[toClient]
			c.carrier.streamsHistory = true
			for range count {
				answers = append(answers, fullAnswer(uint64(1+len(answers))))
				node.Send(toClient, answers[len(answers)-1])
			}
		})
	}
	send(2)
	client.awaitReplies(answers...)
	node.await("all to be acknowledged", func() bool { return node.BulkHeld(toClient) == 0 })

	client.memory.mu.Lock()
	resume := sync.OnceFunc(client.memory.mu.Unlock)
	defer resume()
	_, sentBefore := c.wireBytes()
	send(1)
	node.await("some of it to be under way", func() bool {
		_, sent := c.wireBytes()
		return sent-sentBefore > fullFrameBytes
	})
	if held := c.account.answerBytes(); held < wire.MaxAnswerBytes-handedBytes || held > wire.MaxAnswerBytes+2*handedBytes {
		t.Errorf("one answer is charged %d bytes", held)
	}
	c.account.setStanding(unasked)
	time.Sleep(100 * time.Millisecond) // so that its window is full, and its bytes are the oldest
	squeeze(node.memory)
	if err := endedFor(c.account); err != nil {
		t.Fatalf("it was ended: %v", err)
	}
	resume()
	client.awaitReplies(answers...)
	node.await("all to be released", func() bool { return node.BulkHeld(toClient) == 0 })
}

// The header of a yamux frame is charged for the whole body that it announces, though yamux
// keeps nothing of a frame that is for no stream. So two strangers fill the budget of all
// connections with twelve bytes each. They are the youngest in it, so honest peers that are
// in the middle of an answer are ended first.
func TestTwelveBytesFromStrangersDoNotEndAnHonestPeer(t *testing.T) {
	testmark.Slow(t)
	overBoth(t, func(t *testing.T, honestCfg Config) {
		victim := start(t, Config{})
		honest := intrude(t, honestCfg, victim)
		victim.await("the honest peer", func() bool { return len(victim.peers) == 1 })
		victim.Call(func() { victim.wary = true }) // nobody else is admitted
		strangers := []*conn{intrude(t, Config{NoUDP: true}, victim), intrude(t, Config{NoUDP: true}, victim)}

		phantomAmidAnAnswer(t, victim, honest, "24 bytes from two strangers", func() {
			header := make([]byte, yamuxHeaderBytes) // of version 0 and of data
			binary.BigEndian.PutUint32(header[4:], 99)
			binary.BigEndian.PutUint32(header[8:], 64<<20-1)
			for _, c := range strangers {
				c.yamux.Conn.Write(header)
			}
		})
	})
}

// The same with peers that have been admitted, as the threat model concedes. Each begins an
// answer that nobody has asked for.
func TestACrowdThatBeginsAnswersDoesNotEndAnHonestPeer(t *testing.T) {
	testmark.Slow(t)
	cfg := Config{NoUDP: true}
	victim := start(t, cfg)
	honest := intrude(t, cfg, victim)
	var crowd []Stream
	for range defaultMemoryBytes / maxNoteBytes {
		crowd = append(crowd, intrude(t, cfg, victim).mustOpen(t, streamProtocols[wire.Bulk]))
	}
	phantomAmidAnAnswer(t, victim, honest, "four bytes from each of a crowd", func() {
		for _, s := range crowd {
			s.Write(append(binary.AppendUvarint(nil, maxNoteBytes), byte(firstNoteKind+wire.Bulk)))
		}
	})
}

// phantomAmidAnAnswer has an honest peer send a full block in two seconds, which is the chain's
// own rate, and calls attack halfway.
func phantomAmidAnAnswer(t *testing.T, victim *host, honest *conn, what string, attack func()) {
	answer, s := frameOf(&note{stream: wire.Bulk, Data: make([]byte, maxNoteBytes)}), honest.mustOpen(t, streamProtocols[wire.Bulk])
	sent := make(chan struct{})
	go func() {
		defer close(sent)
		for piece := range slices.Chunk(answer, len(answer)/100) {
			s.Write(piece)
			time.Sleep(20 * time.Millisecond)
		}
	}()
	time.Sleep(time.Second)
	attack()
	<-sent

	id := must(ParseID(honest.LocalPeer().String()))
	victim.await("the answer, or the end of its sender", func() bool { return len(victim.notes) > 0 || victim.peers[id] == nil })
	victim.Call(func() {
		if len(victim.notes) == 0 {
			t.Errorf("%s ended an honest peer in the middle of its answer: %s", what, victim.dropped)
		}
	})
}
