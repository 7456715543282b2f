package fetch_test

import (
	"testing"
	"time"
)

func TestAPeerThatWasAskedForItsStatusHasToldItOnlyOnceItsHeaderIsKnown(t *testing.T) {
	w := newWorld(t, 2)
	best := tip(w.grow(nil, 3, 100))
	own, pin := w.holder(best), w.holder(best)
	own.dial(pin)
	w.run(2 * time.Second)
	for range 2 {
		blocks := w.grow(best, 1, 100)
		best = tip(blocks)
		pin.publish(blocks)
		own.host.Call(func() { own.fetcher.AskStatus(own.peers[0]) })
		w.run(time.Microsecond)
		for began := w.net.Now(); !own.fetcher.HasStatus(own.peers[0]); w.run(10 * time.Microsecond) {
			if w.net.Now()-began > time.Second {
				t.Fatal("no status has come")
			}
		}
		if own.stages.Header(best.Ref()) == nil {
			t.Fatalf("the status counts, though block %s is unknown", best.Ref())
		}
	}
}
