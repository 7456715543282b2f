package stages_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
)

func TestABlockThatWasLostAsTheHeadIsMissedWhenItsBranchWinsAgain(t *testing.T) {
	w := newWorld()
	lost := w.grow(w.genesis, 11, signedAt(time.Second))
	n := start(t, w, stages.Config{})
	n.announce(lost)
	n.withheld[lost.ref()], n.damaged = true, true
	n.spoil("blocks", lost.Diff.Bytes())
	if n.readAll(lost) {
		t.Fatal("the damage was not found")
	}
	rival := w.grow(lost.parent, 1, signedAt(time.Second), heavier(2))
	n.announce(rival)
	n.pass(time.Minute)
	best := w.grow(lost, 6, signedAt(n.now.Sub(epoch)), heavier(1000))
	n.push(best.after(11)...)
	n.pass(time.Minute)
	rival = w.grow(rival, 2, signedAt(n.now.Sub(epoch)))
	n.push(rival.after(11)...)
	n.wantHead(rival)
	n.wantMode(stages.Live)
	clear(n.withheld)
	n.serve()
	n.wantHead(best)
	n.wantMode(stages.Live)
}
