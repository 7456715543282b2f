package view

import (
	"math"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
)

func TestAHoldEndsWhenItsReaderStopsOrHasHadTheTimeThatTheOperatorGives(t *testing.T) {
	const day = 24 * time.Hour
	for _, c := range []struct{ limit, reading, lasts time.Duration }{{day, 0, 0}, {day, time.Hour, time.Hour}, {day, 2 * day, day + holdTime}, {0, 0, 0}, {0, 30 * day, 30 * day}} {
		start, reading := time.Unix(0, 0), c.reading
		now, released := start, 0
		w := NewWriter(Config{Now: func() time.Time { return now }, ScanTime: c.limit})
		w.view.latest.Store(&Picture{Status: Status{Finalized: new(chain.Header)}})
		h := &chain.Header{Fields: chain.Fields{Height: 7}}
		w.view.holds.add(&hold{h, now, now, now, func() { released++ }})
		for now.Sub(start) < reading {
			now = now.Add(holdTime)
			if w.LowestHeld(); w.view.holds.renew(h.Hash(), now, 8) == nil {
				break
			}
		}
		read := now.Sub(start)
		if read != c.lasts {
			t.Fatalf("a reading of %s ended after %s", reading, read)
		}
		now = now.Add(holdTime + 1)
		if lowest := w.LowestHeld(); released != 1 || (lowest == 7) != (reading > 0) {
			t.Fatalf("after a pause the state was released %d times, and blocks are kept above %d", released, lowest)
		}
		now = now.Add(read)
		if lowest := w.LowestHeld(); released != 1 || lowest != math.MaxUint64 {
			t.Fatalf("blocks are still kept above %d", lowest)
		}
	}
}

func TestAScanHasItsWholeTimeThoughAnotherHeldItsBlockBefore(t *testing.T) {
	now := time.Unix(0, 0)
	w := NewWriter(Config{Now: func() time.Time { return now }, ScanTime: time.Minute})
	w.view.latest.Store(&Picture{Status: Status{Finalized: new(chain.Header)}})
	h := &chain.Header{Fields: chain.Fields{Height: 7}}
	w.view.holds.add(&hold{h, now, now, now, func() {}})
	for i, keptFrom := range []uint64{7, 8, 8} {
		now = now.Add(50 * time.Second)
		if w.LowestHeld(); (w.view.holds.renew(h.Hash(), now, keptFrom) == nil) != (i == 2) {
			t.Fatalf("the hold was wrongly kept or ended at %d s", now.Unix())
		}
	}
}
