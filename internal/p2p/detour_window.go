package p2p

import (
	"context"
	"errors"
	"sync"
	"time"
)

// A detour's window beyond firstPieces is lent from a budget that all share.
// While nobody is refused, a loan may be kept. Once somebody is, each window is
// cut to what has passed through it in the last second, so keeping the whole
// budget from others takes half a gigabit of traffic.
const (
	reviewWindowEvery = time.Second
	// The peer has recallReviews to hear of a narrower window, and to finish with
	// what was under way. That was a few round trips' worth when it was sent.
	recallReviews = 8
)

var errHoarding = errors.New("the peer holds a detour's window that others need")

// pieceWindow is the pieces that one end of a detour holds.
type pieceWindow struct {
	mu     sync.Mutex // guards the rest of that end too
	first  uint64
	pieces []*piece // nil where one has not arrived
	polled uint64   // the pieces below it have been sent, says the peer

	budget   *budget
	extra    int // room beyond firstPieces, taken from the budget
	recalled int // more that was taken, and is no longer offered
	dueIn    int // reviews until that goes back
	passed   int // bytes since the last review, or since a recall began
}

func (w *pieceWindow) size() int { return firstPieces + w.extra }

func (w *pieceWindow) end() uint64 { return w.first + uint64(len(w.pieces)) }

func (w *pieceWindow) at(number uint64) *piece {
	if number < w.first || number >= w.end() {
		return nil
	}
	return w.pieces[number-w.first]
}

func (w *pieceWindow) dropFirst() {
	w.passed += len(w.pieces[0].content)
	piecePool.Put(w.pieces[0])
	w.pieces[0] = nil
	w.first, w.pieces = w.first+1, w.pieces[1:]
}

func (w *pieceWindow) grow() {
	more := min(w.size()/2, maxPieces-w.size())
	if w.budget != nil && more > 0 && w.budget.take(int64(more)*datagramBytes, detourBudget) {
		w.extra += more
	}
}

func (w *pieceWindow) shrink() {
	if taken := w.extra + w.recalled; taken > 0 {
		w.budget.give(int64(taken) * datagramBytes)
	}
	w.extra, w.recalled = 0, 0
}

// release gives the budget back for good.
func (w *pieceWindow) release() {
	w.shrink()
	w.budget = nil
}

// watch reviews the window until ctx ends or the peer is found to hoard it.
func (w *pieceWindow) watch(ctx context.Context, shared *budget) error {
	tick := time.NewTicker(reviewWindowEvery)
	defer tick.Stop()
	for seen := shared.refusals.Load(); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-tick.C:
		}
		refusals := shared.refusals.Load()
		if !w.review(refusals != seen) {
			return errHoarding
		}
		seen = refusals
	}
}

// review reports whether the peer has given up in time what was recalled.
func (w *pieceWindow) review(wanted bool) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	used := w.passed / maxContentBytes
	if w.recalled == 0 {
		if w.passed = 0; wanted {
			w.recalled, w.dueIn = min(max(w.size()-used, 0), w.extra), recallReviews
			w.extra -= w.recalled
		}
		return true
	}
	// A peer that had only paused earns its window back, at the same price.
	earned := min(max(used/recallReviews-w.size(), 0), w.recalled)
	w.extra, w.recalled = w.extra+earned, w.recalled-earned
	if w.dueIn--; w.dueIn > 0 && w.recalled > 0 {
		return true
	}
	if max(w.end(), w.polled) > w.first+uint64(w.size()) {
		return false
	}
	w.budget.give(int64(w.recalled) * datagramBytes)
	w.recalled, w.passed = 0, 0
	return true
}
