package stages_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// Only the state is left, and on disk that is still at block 0.
func TestBugAYoungNodeThatLosesAllButItsStateTakesItselfForANewOne(t *testing.T) {
	testmark.KnownBug(t, "B924")
	w := newWorld()
	former := w.grow(w.genesis, 8, signedAt(-time.Second))
	n := start(t, w, stages.Config{AllowStaleStart: true})
	n.push(former.after(0)...)
	n.wantHead(former)
	n.wantMode(stages.Live)
	stamps := blockstore.StampPaths("blocks")
	n.cutPowerAndLose("blocks", tailFile, stamps[0], stamps[1])
	n.mustBoot()
	n.mustNotAnswerBelow(former)
	n.announce(former.at(4))
	n.pass(time.Minute)
}
