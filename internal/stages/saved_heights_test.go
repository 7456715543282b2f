package stages_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// The chain has no fork, so nothing excuses a fall. It is many windows of headers long, and
// bodies or diffs come without the other, so that each stage can be far above the head.
func TestNoSavedHeightFallsInARestartOnAChainWithoutForks(t *testing.T) {
	t.Parallel()
	w := newWorld()
	tip := w.grow(w.genesis, 200)
	for seed := range testmark.Seeds(140) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			rng := seeded(seed)
			config := stages.Config{WindowHeaders: 12 + rng.IntN(40)}
			if seed >= 100 { // so that headers which are not final leave memory too
				config.UnfinalHeaders = 12
			}
			n := start(t, w, config)
			for range 30 {
				switch rng.IntN(6) {
				case 0:
					n.OfferCertificate(tip.at(1 + rng.Uint64N(200)).certificate())
				case 1:
					n.OfferHeaders(tip.at(1 + rng.Uint64N(200)).Header)
				case 2:
					for range rng.IntN(60) {
						if gaps := n.MissingHeaders(); len(gaps) > 0 {
							n.serveHeaders(gaps[rng.IntN(len(gaps))], tip)
						}
					}
				default:
					needs, parts := slices.Collect(n.MissingPayloads()), rng.IntN(3)
					for _, need := range needs[:min(len(needs), rng.IntN(80))] {
						b := *w.blocks[need.Header.Ref()].Block
						if parts == 0 {
							b.Body = nil
						} else if parts == 1 {
							b.Diff = nil
						}
						_, _ = n.OfferBlock(&b) // they match
					}
				}
				n.pass(time.Duration(rng.IntN(1500)) * time.Millisecond)
				if rng.IntN(3) == 0 {
					was := n.Status()
					n.cutPower()
					if is := n.Status(); is.Saved.Headers < was.Saved.Headers || is.Saved.Bodies < was.Saved.Bodies || is.Saved.Diffs < was.Saved.Diffs {
						t.Fatalf("they fell from %+v to %+v, with the head at %d, and %d final", was.Saved, is.Saved, is.Head.Height, is.TopFinal.Height)
					}
				}
			}
		})
	}
}
