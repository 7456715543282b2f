package stages_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

func TestBugASkipDoesNotTellOfTheBlocksThatHaveGone(t *testing.T) {
	testmark.KnownBug(t, "B946")
	for _, peerHasHeaders := range []bool{true, false} { // with them it passes
		t.Run(fmt.Sprint("peer has headers ", peerHasHeaders), func(t *testing.T) {
			w := newWorld()
			tip := w.grow(w.genesis, 90, everyTwoSeconds)
			old := w.grow(tip.at(15), 5)
			n := start(t, w, stages.Config{})
			n.announce(old)
			n.certify(tip.at(10))
			n.stop()
			n.config.Checkpoint, n.firstBlock = tip.at(70).ref(), 70
			if !peerHasHeaders {
				n.firstHeader = 70
			}
			n.mustBoot()
			n.wantHead(old)
			n.changes = nil
			n.certify(tip.at(80))
			n.sync(source(t, w, tip), tip, 80*time.Second)
			n.wantHead(tip)
			isOld := func(h *chain.Header) bool { return h.Ref() == old.ref() }
			if !slices.ContainsFunc(n.changes, func(c stages.HeadChange) bool { return c.Unlisted || slices.ContainsFunc(c.Removed, isOld) }) {
				t.Errorf("no listener has heard that block %s has gone", old.ref())
			}
		})
	}
}
