package stages_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
)

var later = signedAt(time.Second)

func (n *node) applied() uint64 { return n.Status().Counters.BlocksApplied }

func TestANewBranchIsValidatedAsItArrivesAndUnseenUntilItWins(t *testing.T) {
	w, n, old := following(t, 10)
	rival := w.grow(old.at(2), 9, later)
	n.push(rival.at(9).after(2)...)
	n.wantHead(old)
	n.wantMode(stages.Live)
	if n.applied() != 10+7 || n.state.Head() != old.ref() {
		t.Fatalf("%d blocks were applied, and the state is at %s", n.applied(), n.state.Head())
	}
	n.push(rival.after(9)...)
	n.wantHead(rival)
	if n.applied() != 10+9 {
		t.Fatalf("%d blocks were applied", n.applied())
	}
}

func TestABadBlockInANewBranchIsFoundBeforeTheBranchCanCostAnyQueries(t *testing.T) {
	w, n, old := following(t, 10)
	rival := w.grow(w.grow(w.grow(old.at(2), 2, later), 1, later, wrongRoot), 9, later)
	n.push(rival.at(5).after(2)...)
	for _, b := range rival.after(5) {
		n.OfferHeaders(b.Header)
	}
	n.pass(0)
	n.wantHead(old)
	n.wantMode(stages.Live)
}

func TestALighterBranchOlderThanTheHeadCostsNoValidation(t *testing.T) {
	w, n, old := following(t, 10)
	n.push(w.grow(old, 1, later))
	n.push(w.grow(old.at(2), 5).after(2)...)
	if n.applied() != 11 {
		t.Fatalf("%d blocks were applied", n.applied())
	}
}

func TestTheHeadMovesOnBesideAHalfValidatedBranchWhichMayStillWin(t *testing.T) {
	w, n, old := following(t, 10)
	rival, next := w.grow(old.at(4), 9, later), w.grow(old, 1)
	n.push(rival.at(8).after(4)...)
	n.push(next)
	n.wantHead(next)
	n.push(rival.after(8)...)
	n.wantHead(rival)
}
