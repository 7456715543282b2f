package stages_test

import (
	"testing"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

func TestEveryRemovedBlockIsServedHoweverDeepTheReorg(t *testing.T) {
	for name, c := range map[string]struct {
		depth  int
		config stages.Config
	}{
		"more than are kept as headers": {4400, stages.Config{}},
		"below the headers in memory":   {400, stages.Config{WindowHeaders: 16, UnfinalHeaders: 100}},
	} {
		t.Run(name, func(t *testing.T) {
			if c.depth > 1000 {
				testmark.Long(t)
			}
			w := newWorld()
			w.transactionBytes = 32
			fork := w.grow(w.genesis, 2)
			old, rival := w.grow(fork, c.depth), w.grow(fork, 3, heavier(10_000))
			n := start(t, w, c.config)
			for _, tip := range []*block{old, rival} {
				n.announce(tip)
				n.wantHead(tip)
			}
			served := func() (count int) {
				for _, b := range old.after(2) {
					if got, err := n.View().Block(stages.Selector{Hash: new(b.ref().Hash)}); err == nil && got.Header.Ref() == b.ref() {
						count++
					}
				}
				return count
			}
			if count := served(); count != c.depth {
				t.Errorf("%d of %d removed blocks are served", count, c.depth)
			}
			n.certify(rival)
			if count := served(); count > c.depth-3 {
				t.Errorf("%d blocks are served, though finality has passed three", count)
			}
		})
	}
}
