package stages_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
)

func (n *node) offerHeaders(blocks []*block) {
	for _, b := range blocks {
		n.OfferHeaders(b.Header)
	}
}

func TestAWithheldChainDoesNotHideADistantOneThatIsBeingFetched(t *testing.T) {
	for name, c := range map[string]struct {
		withheld int
		fork     uint64
	}{
		"one heavy header, and a deep reorg":         {1, 10},
		"one heavy header, and a chain that goes on": {1, 30},
		"a heavy chain, and a chain that goes on":    {5, 30},
	} {
		t.Run(name, func(t *testing.T) {
			w, n, tip := following(t, 30)
			n.offerHeaders(w.grow(tip, c.withheld, muchLater, heavier(1000)).after(30))
			n.pass(11 * time.Second)
			n.wantMode(stages.Live)
			honest := w.grow(tip.at(c.fork), 26, everyTwoSeconds).after(c.fork)
			n.offerHeaders(honest)
			for _, b := range honest[:15] {
				n.push(b)
				n.wantMode(stages.Syncing)
				n.pass(2 * time.Second)
				n.wantMode(stages.Syncing)
			}
			n.push(honest[15:]...)
			n.wantHead(honest[25])
			n.pass(10 * time.Second)
			n.wantMode(stages.Live)
		})
	}
}

func TestManyWithheldChainsShareTenSecondsUntilFinalityHasPassedThem(t *testing.T) {
	w, n, tip := following(t, 5)
	var refused time.Duration
	for range 10 {
		n.offerHeaders(w.grow(tip, 4, muchLater).after(tip.Header.Height))
		for range 4 {
			if n.Status().Mode != stages.Live {
				refused += time.Second
			}
			n.pass(time.Second)
		}
		tip = w.grow(tip, 1, heavier(5))
		n.push(tip)
		n.wantMode(stages.Live)
	}
	if refused != 10*time.Second {
		t.Fatalf("it refused for %v", refused)
	}

	for range 4 {
		tip = w.grow(tip, 1)
		n.push(tip)
	}
	n.OfferCertificate(tip.certificate())
	n.pass(time.Second)
	n.offerHeaders(w.grow(tip, 4, muchLater).after(tip.Header.Height))
	n.pass(9 * time.Second)
	n.wantMode(stages.Syncing)
}

func TestCatchingUpLeavesTheWholeBudgetForTheNextDistantChain(t *testing.T) {
	w, n, tip := following(t, 5)
	for range 3 {
		from := tip.Header.Height
		tip = w.grow(tip, 4, muchLater)
		n.offerHeaders(tip.after(from))
		n.pass(9 * time.Second)
		n.wantMode(stages.Syncing)
		n.push(tip.after(from)...)
		n.wantMode(stages.Live)
	}
}
