package stages_test

import (
	"testing"

	"github.com/tessel-network/tessel/internal/stages"
)

func TestDamageThatAStartFindsIsCounted(t *testing.T) {
	for _, lost := range [][2]string{{"state", ".values"}, {"state", ".pages"}, {"state", "manifest"}, {"blocks", "MANIFEST"}} {
		_, n, _ := following(t, 12)
		n.stop()
		for _, path := range n.filesEndingIn(lost[0], lost[1]) {
			n.remove(path)
		}
		n.mustBoot()
		if n.Status().Counters.Damaged == 0 {
			t.Errorf("the loss of %v is not counted", lost)
		}
	}
}

func TestAStartCountsTheInvalidBlocksAboveFinality(t *testing.T) {
	w := newWorld()
	n := start(t, w, stages.Config{})
	n.announce(w.grow(w.grow(w.genesis, 3), 1, wrongRoot))
	n.stop()
	n.mustBoot()
	if c := n.Status().Counters; c.InvalidAtStart != 1 || c.BlocksInvalid != 0 {
		t.Errorf("%+v", c)
	}
}
