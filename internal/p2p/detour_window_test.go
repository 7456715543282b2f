package p2p

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/governor"
)

// widen grows a window as far as the budget allows, as a fast peer would have.
func widen(w *pieceWindow) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for range 10 {
		w.grow()
	}
}

func pass(w *pieceWindow, pieces int) {
	for range pieces {
		p := newPiece()
		p.content, w.pieces = p.buffer[:], append(w.pieces, p)
		w.dropFirst()
	}
}

func TestPeersThatSitOnWideWindowsLoseThemToOneThatIsInUse(t *testing.T) {
	t.Parallel()
	receiver := start(t, Config{})
	var last Stream
	for range 4 {
		hoarder := start(t, Config{})
		p, back := connect(hoarder, receiver)
		s, err := proposeDetour(t, hoarder, p)
		if last = s; err != nil {
			t.Fatal(err)
		}
		receiver.Call(func() { widen(&receiver.conns[back].detours.in.Load().pieceWindow) })
	}
	// Three have a promise of room, and one also fills some, behind a gap.
	last.Write(append(appendNumbers(nil, 2*firstPieces, 1), 0))
	honest := pieceWindow{budget: &receiver.quic.detourWindows}
	receiver.await("the budget", func() bool { widen(&honest); return honest.size() == maxPieces })
	receiver.await("the one that filled its window to go", func() bool { return receiver.left == 1 })
	receiver.await("all that they held", func() bool { return honest.budget.spent.Load() == int64(honest.extra)*datagramBytes })
}

func TestAWindowIsRecalledOnlyAsFarAsItIsUnusedAndWanted(t *testing.T) {
	w := pieceWindow{budget: &budget{}}
	widen(&w)
	if w.review(false); w.size() != maxPieces {
		t.Fatalf("nobody wanted it, and %d pieces are left", w.size())
	}
	for range 3 * recallReviews {
		pass(&w, 5000)
		if !w.review(true) || w.size() != 5000 {
			t.Fatalf("5,000 pieces a second keep a window of %d", w.size())
		}
	}
	if spent := w.budget.spent.Load(); spent != (5000-firstPieces)*datagramBytes {
		t.Errorf("it still costs %d bytes", spent)
	}
}

func TestAWindowThatOnlyPausedIsEarnedBack(t *testing.T) {
	w := pieceWindow{budget: &budget{}}
	widen(&w)
	w.review(true)
	for range 5 {
		pass(&w, 10*w.size()) // a lap in each 100 ms
		w.review(false)
	}
	if w.size() != maxPieces {
		t.Errorf("it has %d pieces", w.size())
	}
}

func TestPiecesThatWereUnderWayAtARecallAreTaken(t *testing.T) {
	d := &detourIn{pieceWindow: pieceWindow{budget: &budget{}}}
	widen(&d.pieceWindow)
	d.review(true)
	p := newPiece()
	p.content = p.buffer[:]
	if limit := d.report(1).limit; limit != firstPieces || !d.add(maxPieces-1, p) {
		t.Errorf("the limit is %d, and a piece within the old one was refused", limit)
	}
}

func TestADownloaderThatStopsReportingLosesItsConnectionWhenTheBudgetIsWanted(t *testing.T) {
	d := &detourOut{pieceWindow: pieceWindow{budget: &budget{}}, limit: maxPieces, governor: governor.New(time.Now(), governor.Path{})}
	widen(&d.pieceWindow)
	for len(d.pieces) < 2*firstPieces {
		d.cut(make([]byte, maxContentBytes-1))
		d.take()
	}
	for range recallReviews {
		if !d.review(true) {
			t.Fatal("it was given no time")
		}
	}
	if d.cut([]byte{0}) > 0 || d.review(true) {
		t.Error("it keeps its window")
	}
}

func TestADetourGoesOnThroughARecall(t *testing.T) {
	t.Parallel()
	sender, socket := startFar(t, func([]byte, int64) int { return 1 })
	receiver := start(t, Config{})
	p, back := connect(sender, receiver)
	pourUntil(t, sender, receiver, p, "datagrams", func() bool { return socket.datagrams.Load() > 0 })
	receiver.Call(func() { widen(&receiver.conns[back].detours.in.Load().pieceWindow) })
	shared := &receiver.quic.detourWindows
	wide := shared.spent.Load()
	pourUntil(t, sender, receiver, p, "the budget", func() bool {
		time.Sleep(200 * time.Millisecond)
		return !shared.take(detourBudget, detourBudget) && shared.spent.Load() < wide
	})
	pour(sender, receiver, p, 64, 64<<10)
}
