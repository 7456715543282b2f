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

func TestASignersClockThatHasFallenBehindIsLearntAnew(t *testing.T) {
	var c signersClock
	start := time.Now()
	c.age(start, uint64(start.UnixMilli()))
	for at := 2 * time.Second; at < time.Minute; at += 2 * time.Second {
		got := c.age(start.Add(at), uint64(start.Add(at-15*time.Second).UnixMilli()))
		if learnt := at > relearnAfter; (got == 0) != learnt || (!learnt && got != 15*time.Second) {
			t.Errorf("after %v a new block is %v old", at, got)
		}
	}
}

func TestABlockThatWaitedDuringAPauseIsNotNewThoughTheSignersClockIsUnknown(t *testing.T) {
	var n Node
	start := time.Now()
	for _, step := range []struct{ signed, asked, age time.Duration }{
		{-30, 0, 0}, {-30, 1, 0}, // the head on its disk, and then a pause of 20 s
		{-30, 21, 21}, {2, 22, 21}, {2, 24, 23}, {2, 26, 25}, {2, 28, 27}, {29, 29, 0},
	} {
		got := n.headAge(start.Add(step.asked*time.Second), uint64(start.Add(step.signed*time.Second).UnixMilli()))
		if got < step.age*time.Second || got > (step.age+1)*time.Second {
			t.Errorf("at second %d, the block of second %d is %v old", step.asked, step.signed, got)
		}
	}
}
