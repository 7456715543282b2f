package stages_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
)

// restartWithGap has a node save the first block of a chain and its tip, and start again at the epoch.
func restartWithGap(t *testing.T, w *world, first, tip *block) *node {
	n := start(t, w, stages.Config{})
	n.push(first, tip)
	n.stop()
	n.mustBoot()
	return n
}

func TestABlockInAGapThatCameBeforeItsDateStaysOld(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 4, signedAt(30*time.Second))
	n := restartWithGap(t, w, tip.at(1), tip)
	n.push(tip.at(2))
	n.pass(70 * time.Second)
	n.wantHead(tip.at(2))
	n.wantMode(stages.Syncing)
}

func TestAKnownAncestorOfASavedBlockIsOldEvenIfItComesAtItsDate(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 4, signedAt(30*time.Second))
	n := restartWithGap(t, w, tip.at(1), tip)
	n.pass(30 * time.Second)
	n.OfferHeaders(tip.at(2).Header, tip.at(3).Header)
	n.push(tip.at(2), tip.at(3))
	n.wantHead(tip)
	n.wantMode(stages.Syncing)
	n.push(w.grow(tip, 1, signedAt(31*time.Second)))
	n.wantMode(stages.Live)
}

func TestASavedHeaderThatNobodyLinksHoldsNoRightlyDatedBlockBack(t *testing.T) {
	w := newWorld()
	first := w.grow(w.genesis, 1, signedAt(-time.Second))
	n := restartWithGap(t, w, first, w.grow(first, 50, signedAt(time.Hour)))
	n.pass(20 * time.Second) // the refusal for a heavier chain lapses
	n.push(w.grow(first, 1, signedAt(20*time.Second)))
	n.wantMode(stages.Live)
}
