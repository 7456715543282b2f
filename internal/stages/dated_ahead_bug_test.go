package stages_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// restartAtBlockDated has a node save one block, and start again with no peer. Its clock then reads the epoch.
func restartAtBlockDated(t *testing.T, date time.Duration) *node {
	w := newWorld()
	head := w.grow(w.genesis, 1, signedAt(date))
	n := start(t, w, stages.Config{})
	n.push(head)
	n.wantHead(head)
	n.cutPower()
	n.pass(time.Second)
	n.wantHead(head)
	return n
}

func TestAStartDoesNotTakeItsSavedHeadForANewBlock(t *testing.T) {
	restartAtBlockDated(t, -time.Second).wantMode(stages.Syncing)
}

func TestBugAStartTakesASavedHeadThatIsDatedAheadForANewBlock(t *testing.T) {
	testmark.KnownBug(t, "B940")
	restartAtBlockDated(t, time.Hour).wantMode(stages.Syncing)
}
