package stages_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
)

// wantSyncingInAGap restarts a node that has saved blocks 1 and 4, and gives it block 2.
// The first three are dated 30 s ahead, and the fourth as given.
func wantSyncingInAGap(t *testing.T, last time.Duration) {
	w := newWorld()
	ahead := w.grow(w.genesis, 3, signedAt(30*time.Second))
	n := restartWithGap(t, w, ahead.at(1), w.grow(ahead, 1, signedAt(last)))
	n.push(ahead.at(2))
	n.pass(20 * time.Second) // the refusal for a heavier chain lapses
	n.wantHead(ahead.at(2))
	n.wantMode(stages.Syncing)
}

func TestABlockInAGapIsOldIfTheSavedHeaderIsDatedLater(t *testing.T) {
	wantSyncingInAGap(t, 31*time.Second)
}

func TestBugABlockInAGapPassesForNewIfTheSequencersClockWasPutBack(t *testing.T) {
	wantSyncingInAGap(t, -time.Second)
}
