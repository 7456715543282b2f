package stages_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

// followsARivalBeside tells a node once of a rival that wins, amid so many heavier tips that no peer will link.
func followsARivalBeside(t *testing.T, fragments uint64) {
	n, tip := onShortTrunk(t)
	rival := n.world.grow(n.world.grow(tip.at(75), 1), 1, heavier(1000))
	n.OfferHeaders(rival.Header)
	var heavy []*block
	for i := range fragments {
		heavy = append(heavy, n.world.grow(n.world.grow(tip.at(65+i%12), 1), 1, heavier(2000)))
		n.OfferHeaders(heavy[i].Header)
		n.pass(100 * time.Millisecond)
	}
	n.pass(2 * time.Second)
	n.pour(n.world.grow(tip, 100, everyTwoSeconds).after(80)) // the lighter chain grows, so their pages are folded
	for _, b := range heavy {
		delete(n.world.blocks, b.ref())
		delete(n.world.blocks, b.parent.ref())
		n.withheld[b.ref()] = true
	}
	for range 40 {
		n.serve()
	}
	n.wantHead(rival)
}

func TestAnAnnouncedRivalIsFollowedBesideAFewHeavierFragments(t *testing.T) {
	followsARivalBeside(t, 12)
}

func TestAnAnnouncedRivalIsFollowedBesideACrowdOfHeavierFragments(t *testing.T) {
	testmark.KnownBug(t, "B1260")
	followsARivalBeside(t, 40)
}
