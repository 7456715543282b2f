package datagram

import (
	"testing"
	"time"
)

func TestReportsFitAThinUplinkAndAreNotPolledFor(t *testing.T) {
	const rate, count, gap = 300e3 / 8, 100, 100 * time.Millisecond
	w := newWorld(t)
	node := w.newNode()
	node.up.Lower(rate)
	var parents []*end
	for range 18 {
		parent, toParent := w.connect(w.newNode(), node, true)
		toParent.Allot(1.0 / 18)
		parents = append(parents, parent)
	}
	w.run(2 * time.Second)
	polls, reported := 0, 0
	for _, e := range parents {
		e.far.tamper = func(r *Run) { reported += r.wireBytes() }
		e.tamper = func(r *Run) {
			if r.Poll {
				polls++
			}
		}
	}
	for number := range uint64(count) {
		for _, e := range parents {
			e.send(Tip, number, 300)
		}
		w.run(gap)
	}
	for _, e := range parents {
		e.far.hasAll(Tip, count)
	}
	if share := float64(reported) / (count * gap).Seconds() / rate; share > 1.3*reportShare || polls > 0 {
		t.Errorf("reports took %.2f of the uplink, and %d were polled for", share, polls)
	}
}
