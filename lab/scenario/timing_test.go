package scenario

import (
	"slices"
	"testing"
	"time"
)

func TestClumpsKeepTheMeanRate(t *testing.T) {
	p := parse(t, "{nodes: [{}], warmup: 6s, blocks: 3, settle: 1s, chain: {clump: {blocks: 3, gap: 300ms}}}").Plan(1)
	var got []int64
	for at := range p.Signings() {
		got = append(got, at.Milliseconds())
	}
	if want := []int64{-6000, -5700, -5400, 0, 300, 600, 6000, 6300, 6600}; !slices.Equal(got, want) {
		t.Errorf("signings at %v ms, want %v", got, want)
	}
}

func TestATimeLeadsBackToItsBlock(t *testing.T) {
	for _, timing := range []string{"", "jitter: 2s", "clump: {blocks: 4, gap: 100ms}"} {
		p := parse(t, "{nodes: [{}], chain: {"+timing+"}}").Plan(1)
		for block := -20; block < 20; block++ {
			at := p.SigningTime(block)
			if p.LastBlockBy(at) != block || p.FirstBlockFrom(at) != block || p.LastBlockBy(at-time.Nanosecond) != block-1 {
				t.Fatalf("%s: block %d, at %v, is not found again", timing, block, at)
			}
		}
	}
}

func TestCrossTrafficTakesFromTheNewestRateOfItsDirection(t *testing.T) {
	step, cross := &Event{Do: SetLink, Rate: 20 * Mbit}, &Event{Do: CrossTraffic, Rate: 5 * Mbit, Direction: Downlink}
	base := Link{Down: 50 * Mbit, Up: 10 * Mbit}
	changes := LinkChanges{}.With(cross).With(step)
	if whole, spare := changes.Apply(base); whole.Down != 20*Mbit || spare.Down != 15*Mbit || spare.Up != 20*Mbit {
		t.Errorf("got %+v, and %+v to spare", whole, spare)
	}
	if _, spare := changes.Without(step).Apply(base); spare.Down != 45*Mbit || spare.Up != 10*Mbit {
		t.Errorf("after the step, got %+v to spare", spare)
	}
}
