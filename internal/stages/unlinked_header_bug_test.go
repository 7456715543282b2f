package stages_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
)

// wantLiveOnANewChain restarts a node, perhaps with a saved header that nobody links. Ten new blocks follow, each dated
// so far ahead of the clock. Then the chain stops until their dates have passed.
func wantLiveOnANewChain(t *testing.T, ahead time.Duration, unlinked bool) {
	w := newWorld()
	head := w.grow(w.genesis, 1, signedAt(-time.Minute))
	n := start(t, w, stages.Config{})
	n.push(head)
	if unlinked {
		n.push(w.grow(head, 500, signedAt(-time.Second)))
	}
	n.stop()
	n.mustBoot()
	for range 10 {
		n.pass(2 * time.Second)
		head = w.grow(head, 1, signedAt(n.now.Sub(epoch)+ahead))
		n.push(head)
	}
	n.pass(ahead + 10*time.Second)
	n.certify(head)
	n.wantHead(head)
	n.wantMode(stages.Live)
}

func TestNeitherAnUnlinkedHeaderNorASkewAloneKeepsANodeSyncing(t *testing.T) {
	wantLiveOnANewChain(t, 0, true)
	wantLiveOnANewChain(t, 3*time.Second, false)
}

func TestBugAnUnlinkedHeaderAndASmallSkewKeepANodeSyncing(t *testing.T) {
	wantLiveOnANewChain(t, 3*time.Second, true)
}
