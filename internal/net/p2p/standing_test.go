package p2p

import (
	"crypto/rand"
	"encoding/binary"
	"io"
	"net"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/wire"
)

func (b *memoryBudget) holder(s standing, bytes int) *account {
	a := b.open(false)
	a.setStanding(s)
	a.charge(bytes)
	return a
}

func TestStrangersAndUnaskedPeersGiveWayBeforeOneThatWasAsked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := newMemoryBudget(0)
		honest := budget.holder(asked, 10<<20)
		time.Sleep(time.Minute)
		for i := range 600 {
			budget.holder(standing(i%2), 1<<20)
		}
		if endedFor(honest) != nil || budget.used() > budget.limit {
			t.Errorf("the honest peer got %v, and %d bytes are held", endedFor(honest), budget.used())
		}
	})
}

func TestAPeerThatWasAskedKeepsRoomForAnAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := newMemoryBudget(0)
		honest := budget.holder(asked, wire.KindPayloads.Spec().MaxBytes)
		time.Sleep(time.Minute)
		for range 20 {
			budget.holder(asked, 20<<20)
		}
		if endedFor(honest) != nil || budget.used() > budget.limit {
			t.Errorf("the honest peer got %v, and %d bytes are held", endedFor(honest), budget.used())
		}
	})
}

// It is easy to be asked, and each of these hoarders stays within its reserve.
func TestHoardersThatWereAskedDoNotEndOtherPeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := newMemoryBudget(0)
		parent, served := budget.holder(unasked, 1<<20), budget.holder(unasked, 0)
		served.chargeAnswer(defaultMemoryBytes / 8 * answerEighths)
		for range 300 {
			budget.holder(asked, answerReserveBytes)
			time.Sleep(100 * time.Millisecond)
		}
		download := budget.holder(asked, 4<<20)
		for name, a := range map[string]*account{"parent": parent, "peer that is served": served, "download": download} {
			if endedFor(a) != nil {
				t.Errorf("the %s was ended", name)
			}
		}
		if budget.used() > budget.limit {
			t.Errorf("%d bytes are held", budget.used())
		}
	})
}

func TestAnAccountHasTheStandingThatTheMachineGivesItsPeer(t *testing.T) {
	node, other := startWary(t, Config{}), start(t, Config{})
	toNode, p := connect(other, node)
	var a *account
	is := func(want standing) bool {
		node.memory.mu.Lock()
		defer node.memory.mu.Unlock()
		return a.standing == want
	}
	node.await("a stranger", func() bool {
		a = node.conns[p].account
		node.received = func(p *machine.Peer, _ *note) { p.Stranger, p.Unasked = false, true }
		return is(stranger)
	})
	other.Call(func() { other.Send(toNode, &note{}) })
	node.await("a peer", func() bool { return is(unasked) })
	node.Call(func() {
		p.Unasked = false
		node.Send(p, &note{})
		if !is(asked) {
			t.Error("a request has not raised it")
		}
		node.Close(p)
		if !is(stranger) {
			t.Error("closing has not lowered it")
		}
	})
}

// The crowd really sends most of each answer, and is younger than the honest peer's.
func TestACrowdThatSendsUnaskedAnswersDoesNotEndAPeerThatWasAsked(t *testing.T) {
	testmark.Slow(t)
	cfg := Config{NoUDP: true}
	victim := start(t, cfg)
	answer := frameOf(&note{stream: wire.Bulk, Data: make([]byte, maxNoteBytes)})
	honest := intrude(t, cfg, victim).mustOpen(t, streamProtocols[wire.Bulk])
	honest.Write(answer[:len(answer)-1])
	victim.await("most of the answer", func() bool { victim.unasked = true; return victim.memory.used() > maxNoteBytes })
	for range defaultMemoryBytes / maxNoteBytes {
		intrude(t, cfg, victim).mustOpen(t, streamProtocols[wire.Bulk]).Write(begunAnswer(maxNoteBytes - 2))
	}
	victim.await("one to go", func() bool { return victim.left > 0 })
	honest.Write(answer[len(answer)-1:])
	victim.await("the answer", func() bool { return len(victim.notes) == 1 })
}

func TestTheLengthOfAMessageTakesLittleMemory(t *testing.T) {
	overBoth(t, func(t *testing.T, cfg Config) {
		victim := start(t, cfg)
		intrude(t, cfg, victim).mustOpen(t, streamProtocols[wire.Bulk]).Write(begunAnswer(0))
		victim.await("room to be made", func() bool { return victim.memory.used() >= firstFrameBytes })
		if used := victim.memory.used(); used > strangerReserveBytes {
			t.Errorf("%d bytes are held", used)
		}
	})
}

func TestALongFrameOfYamuxEndsItsSender(t *testing.T) {
	cfg := Config{NoUDP: true}
	victim := start(t, cfg)
	header := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(make([]byte, 4), 99), yamuxMaxWindow+1)
	c := intrude(t, cfg, victim)
	victim.await("the peer", func() bool { return len(victim.peers) == 1 }) // or the machine never hears of it
	c.yamux.Conn.Write(header)
	victim.await("the end", func() bool { return victim.dropped == errLongFrame.Error() })
}

func TestTheHeaderOfALongFrameOfYamuxTakesLittleMemory(t *testing.T) {
	cfg := Config{NoUDP: true}
	victim := start(t, cfg)
	intrude(t, cfg, victim).yamux.Conn.Write(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(make([]byte, 4), 99), yamuxMaxWindow))
	victim.await("room to be made", func() bool { return victim.memory.used() >= maxYamuxPartBytes })
	if used := victim.memory.used(); used >= 2*maxYamuxPartBytes {
		t.Errorf("%d bytes are held", used)
	}
}

// js-libp2p sends as much in one frame as its window allows.
func TestALongFrameOfYamuxIsReadInPartsThatMeanTheSame(t *testing.T) {
	const syn, fin, ping = 1, 4, 2
	frame := func(kind, flags byte, body []byte) []byte {
		return append(binary.BigEndian.AppendUint32([]byte{0, kind, 0, flags, 0, 0, 0, 7}, uint32(len(body))), body...)
	}
	body := make([]byte, 2*maxYamuxPartBytes+5)
	rand.Read(body)
	after := slices.Concat(frame(ping, syn, nil), frame(yamuxTypeData, syn|fin, body[:maxYamuxPartBytes]))
	peer, socket := net.Pipe()
	go func() {
		peer.Write(slices.Concat(frame(yamuxTypeData, syn|fin, body), after))
		peer.Close()
	}()
	got, err := io.ReadAll(&yamuxMeter{Conn: socket, unread: newUnread(newMemoryBudget(0).open(false))})
	socket.Close()
	parts := slices.Collect(slices.Chunk(body, maxYamuxPartBytes))
	want := slices.Concat(frame(yamuxTypeData, syn, parts[0]), frame(yamuxTypeData, 0, parts[1]), frame(yamuxTypeData, fin, parts[2]), after)
	if err != nil || !slices.Equal(got, want) {
		t.Errorf("yamux read %d bytes, which should be %d and the same: %v", len(got), len(want), err)
	}
}

// stallInYamux makes a node that has far more to send to a peer than their sockets hold, and returns that peer's account.
func stallInYamux(t *testing.T) (*host, *account) {
	cfg := Config{NoUDP: true}
	node := start(t, cfg)
	c := intrude(t, cfg, node)
	var bulk *sendQueue
	node.await("the peer", func() bool {
		for p, c := range node.conns {
			bulk = &c.streams[wire.Bulk]
			node.Send(p, &note{stream: wire.Bulk, Data: make([]byte, maxNoteBytes)})
		}
		return bulk != nil
	})
	node.await("some to leave", func() bool { _, out := bulk.conn.wireBytes(); return out > writePiece })
	// The peer reads its socket no more, and yet gives each stream plenty of credit.
	c.account.budget.mu.Lock()
	t.Cleanup(c.account.budget.mu.Unlock)
	const windowUpdate = 1
	for _, id := range []uint32{2, 4, 6} {
		c.yamux.Conn.Write(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32([]byte{0, windowUpdate, 0, 0}, id), 32<<20))
	}
	node.Call(func() {
		for range 14 {
			node.Send(bulk.conn.peer, &note{stream: wire.Bulk, Data: make([]byte, maxNoteBytes)})
		}
	})
	return node, bulk.conn.account
}

func TestLittleWaitsInYamuxForAPeerThatDoesNotRead(t *testing.T) {
	node, _ := stallInYamux(t)
	for range 50 {
		time.Sleep(10 * time.Millisecond)
		node.memory.mu.Lock()
		copies := node.memory.total - node.memory.answers
		node.memory.mu.Unlock()
		if copies > peerReserveBytes {
			t.Fatalf("%d bytes wait", copies)
		}
	}
}

func TestAnAnswerThatIsLeavingIsHeldAndChargedOnce(t *testing.T) {
	a, b := start(t, Config{}), start(t, Config{})
	toB, _ := upgrade(a, b)
	b.Call(func() { // so that b takes nothing
		var body weak.Pointer[chain.Body]
		var size int
		a.Call(func() {
			answer := &wire.Payloads{ID: 1, Bodies: []*chain.Body{chain.BodyOf(make([]byte, wire.MaxAnswerBytes))}}
			body, size = weak.Make(answer.Bodies[0]), wire.Size(answer)
			a.Send(toB, answer)
		})
		a.await("only its encoding to be held", func() bool { runtime.GC(); return body.Value() == nil })
		a.Call(func() {
			a.conns[toB].carrier.charge()
			if held := a.Link().BulkHeld; held < size || a.memory.used() > int64(size+peerReserveBytes) {
				t.Errorf("an answer of %d bytes is charged %d, and %d in all", size, held, a.memory.used())
			}
		})
	})
}
