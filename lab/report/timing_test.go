package report

import (
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/lab/record"
)

func TestTheLastNodesWaitIsPutDownToTheStepThatWasLate(t *testing.T) {
	run := tenBlocks()
	for i := range time.Duration(10) {
		save := 5 * ms
		if i == 9 {
			save = 500 * ms
		}
		header := (20 + 10*i) * ms
		n := follower(run, header+50*ms+save+3*ms, 10)
		for h := 1; h <= 10; h++ {
			id, at := record.IDOf(ref(0, h).Hash), signing(h)+header
			n.Passages = append(n.Passages,
				record.Passage{Block: id, Step: "header_seen", At: at},
				record.Passage{Block: id, Step: "complete", At: at + 50*ms},
				record.Passage{Block: id, Step: "saved", At: at + 50*ms + save},
				record.Passage{Block: id, Step: "answerable", At: at + 52*ms + save, Used: record.Usage{Syncing: save, In: 40_000}})
		}
	}
	r := judge(t, run, "")
	if len(r.Timings) != 1 || !near(r.StepsMs["complete"].P50, 110) {
		t.Fatalf("got %+v and %+v", r.Timings, r.StepsMs)
	}
	timing := r.Timings[0]
	if want := []Phase{{"released", 20, 20, 20}, {"header_seen", 60, 100, 110}, {"complete", 110, 150, 160}, {"saved", 115, 155, 660}}; !slices.Equal(timing.Phases[:4], want) {
		t.Errorf("the phases are %v", timing.Phases)
	}
	for name, want := range map[string][2]float64{
		"waited for the signer": {20, 20}, "waited for the header": {40, 90}, "waited for the save": {5, 500}, "waited for the query": {1, 1},
		"meanwhile in fsync": {5, 500}, "meanwhile receiving": {40, 40},
	} {
		for i, tier := range timing.Tiers[:2] {
			if got := tier.Means[slices.IndexFunc(tier.Means, func(m Measure) bool { return m.Name == name })].Value; !near(got, want[i]) {
				t.Errorf("the %s %s %v ms", tier.Name, name, got)
			}
		}
	}
}
