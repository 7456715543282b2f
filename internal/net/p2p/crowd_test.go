package p2p

import (
	"testing"
	"testing/synctest"
	"time"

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
func TestBugACrowdThatWasAskedDoesNotEndASlowInboundPeer(t *testing.T) {
	testmark.KnownBug(t, "B141")
	synctest.Test(t, func(t *testing.T) {
		budget := newMemoryBudget(0)
		honest := budget.holder(asked, wire.MaxAnswerBytes)
		time.Sleep(time.Minute)
		for range leastMemoryBytes / answerReserveBytes {
			budget.holder(asked, answerReserveBytes)
		}
		if err := endedFor(honest); err != nil {
			t.Errorf("the honest peer was ended: %v", err)
		}
	})
}

// fullServer is a node whose room for answers is full. It has a peer that takes no more of its
// answer than a test says, and one that awaits none.
func fullServer(t *testing.T) (node *host, owed, idle *conn) {
	cfg := Config{NoUDP: true}
	node = start(t, cfg)
	admit := func() (c *conn) {
		id := must(ParseID(intrude(t, cfg, node).LocalPeer().String()))
		node.await("the peer", func() bool { c = node.byID[id]; return c != nil })
		return c
	}
	owed, idle = admit(), admit()
	node.Call(func() {
		node.watchingAnswers = true // the test looks in place of the timer
		node.Send(owed.peer, &note{stream: wire.Bulk, Data: make([]byte, maxNoteBytes)})
	})
	const firstWindowBytes = 256 << 10 // of yamux, less a few bytes for the proposal
	node.await("its window to fill", func() bool { return owed.streams[wire.Bulk].written.Load() >= firstWindowBytes-writePiece })
	idle.account.chargeAnswer(leastMemoryBytes/8*answerEighths - maxNoteBytes)
	return node, owed, idle
}

func TestWhatAPeerTookLongAgoDoesNotMakeTheUplinkSeemBusy(t *testing.T) {
	node, owed, idle := fullServer(t)
	node.Call(func() {
		idle.streams[wire.Bulk].written.Add(1 << 40)
		node.endStalled()
		node.beginAnswer(idle)
		node.endStalled()
		if endedFor(owed.account) != errSlow {
			t.Error("the peer that takes nothing has kept its room")
		}
	})
}

// Each time that it dials again and asks for a full block, the same happens.
func TestBugAVerySlowPeerIsNotEndedWhileOthersFillTheRoomForAnswers(t *testing.T) {
	testmark.KnownBug(t, "B140")
	const bytesPerSecond = 8000
	node, owed, _ := fullServer(t)
	node.Call(func() {
		node.endStalled()
		owed.streams[wire.Bulk].written.Add(bytesPerSecond * int64(stallTime/time.Second))
		node.endStalled()
		if err := endedFor(owed.account); err != nil {
			t.Errorf("a peer that takes 64 kbit/s was ended: %v", err)
		}
	})
}
