package stages_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
)

// B921. A block that is saved while there is no state is not recorded by its own commit.
func TestANodeThatHasRebuiltItsStateDoesNotRefuseAgainForTheNextBlock(t *testing.T) {
	w, n, tip := following(t, 10)
	n.certify(tip.at(8))
	n.spoilState(tip)
	next := w.grow(tip, 1, everyTwoSeconds)
	var modes []stages.Mode
	n.Listen(stages.Listener{Changed: func() { modes = append(modes, n.Status().Mode) }})
	n.OfferHeaders(next.Header)
	n.push(next)
	n.pass(time.Second)
	n.wantHead(next)
	if modes = slices.Compact(modes); !slices.Equal(modes, []stages.Mode{stages.Syncing, stages.Live}) {
		t.Fatal("it was", modes)
	}
}

// B922.
func TestANodeWhoseFirstLifeSavedNothingHasItsProof(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 5, signedAt(-time.Second))
	n := start(t, w, stages.Config{AllowStaleStart: true})
	n.cutPowerAndLose("blocks/FORMAT")
	n.wantBackWithoutANewBlock(w.genesis, tip)
}

// B923. The node cannot tell its former head, but that was no better than the pending block.
func TestATipThatIsRuledOutStillBoundsTheFormerHeadAfterARestart(t *testing.T) {
	n, head, _ := stopped(t, 3, 8)
	rival := n.world.grow(head.at(4), 1, signedAt(-time.Second), heavier(100), wrongRoot)
	if _, err := n.OfferBlock(rival.Block); err != nil {
		t.Fatal(err)
	}
	for n.store.Progress().HighWater.Best().Ref() != rival.ref() {
		if !n.step() {
			t.Fatal("the rival was never the Tip")
		}
	}
	n.cutPowerAndLose(n.newestLog())
	n.withheld[head.ref()] = true
	for range 3 {
		n.mustBoot()
		n.mustNotAnswerBelow(head)
		n.certify(head.at(6))
		n.announce(head.parent)
		n.pass(time.Minute)
		n.wantHead(head.parent)
		n.fs = n.snapshotOfDisk()
	}
	clear(n.withheld)
	n.wantBackWithoutANewBlock(head, n.world.grow(head, 1, signedAt(-time.Second), heavier(100)))
}
