package stages_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
)

// Each story signs six blocks with one date, before its node's last start. The node saves the first of them, learns what
// it learns, and starts again at the epoch. A peer then supplies the rest.
func wantOldBlocksRefused(t *testing.T, date time.Duration, learn func(n *node, tip *block)) {
	w := newWorld()
	tip := w.grow(w.genesis, 6, signedAt(date))
	n := start(t, w, stages.Config{})
	n.push(tip.at(1))
	learn(n, tip)
	n.stop()
	n.mustBoot()
	n.OfferHeaders(tip.Header)
	for _, b := range tip.after(1) {
		n.push(b)
		n.pass(time.Second)
	}
	n.wantHead(tip)
	n.wantMode(stages.Syncing)
}

func tipAsCheckpoint(n *node, tip *block) { n.config.Checkpoint = tip.ref() }
func tipAlone(n *node, tip *block)        { n.push(tip) }
func nothingMore(*node, *block)           {}

func TestRightlyDatedBlocksFromBeforeAStartAreNotNew(t *testing.T) {
	for _, learn := range []func(*node, *block){tipAsCheckpoint, tipAlone, nothingMore} {
		wantOldBlocksRefused(t, -time.Second, learn)
	}
}

func TestBugANewCheckpointThatIsDatedAheadPassesForANewBlock(t *testing.T) {
	wantOldBlocksRefused(t, 30*time.Second, tipAsCheckpoint)
}

func TestBugAncestorsOfASavedBlockThatAreDatedAheadPassForNew(t *testing.T) {
	wantOldBlocksRefused(t, 30*time.Second, tipAlone)
}

func TestBugAnOldBlockThatIsDatedHoursAheadPassesForNew(t *testing.T) {
	wantOldBlocksRefused(t, 2*time.Hour, nothingMore)
}
