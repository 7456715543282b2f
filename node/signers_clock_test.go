package node

import (
	"testing"
	"time"
)

func TestAHeadsAgeIsFoundWhateverTheSignersClockIsOffBy(t *testing.T) {
	for _, off := range []time.Duration{0, time.Hour, -24 * time.Hour} {
		var c signersClock
		start := time.Now()
		for _, step := range []struct{ signed, asked, age time.Duration }{{-500, 0, 0}, {1, 1, 0}, {3, 4, 1}, {3, 20, 17}, {5, 60, 55}, {61, 61, 0}} {
			date := start.Add(off + step.signed*time.Second)
			if got := c.age(start.Add(step.asked*time.Second), uint64(date.UnixMilli())); got != step.age*time.Second {
				t.Errorf("off by %v: at second %d, the block of second %d is %v old", off, step.asked, step.signed, got)
			}
		}
	}
}
