package steady_test

import (
	"slices"
	"testing"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/record"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/lab/steady"
)

// shortfall is the most by which a case may miss promise 5. A mark alone would let it miss by any amount.
// Each figure leaves room for a new draw of the run; journal/bounds-on-open-stalls.md has the measurements.
type shortfall struct {
	bug               string
	always            bool    // every draw shows the bug
	meanLag, worstLag float64 // seconds
	refusing          float64 // percent of all nodes' time
}

func (s shortfall) run(t *testing.T, plan *scenario.Plan) {
	t.Helper()
	run := simulate(t, plan)
	s.judge(t, run, steady.End(run))
}

// judge holds a verdict to the shortfall, and under the bug's mark to the promise itself. The zero shortfall allows nothing.
func (s shortfall) judge(t *testing.T, run *record.Run, verdict steady.Verdict) {
	t.Helper()
	t.Log(verdict)
	keepsThePromise := func(t *testing.T) {
		if !verdict.Passed() || len(run.Violations)+len(run.Bans) > 0 {
			t.Errorf("%v; violations %v, bans %v", verdict, run.Violations, run.Bans)
		}
	}
	if s == (shortfall{}) {
		keepsThePromise(t)
		return
	}
	t.Run("within its bound", func(t *testing.T) { s.bound(t, run, verdict) })
	if s.bug == "" {
		return
	}
	t.Run("as promised", func(t *testing.T) {
		if s.always {
			testmark.KnownBug(t, s.bug)
		} else {
			testmark.KnownRace(t, s.bug)
		}
		keepsThePromise(t)
	})
}

func onlyStalls(t *testing.T, run *record.Run) {
	t.Helper()
	if len(run.Bans) > 0 || slices.ContainsFunc(run.Violations, func(v record.Violation) bool { return v.Promise != 5 }) {
		t.Errorf("it does worse than stall: violations %v, bans %v", run.Violations, run.Bans)
	}
}

func (s shortfall) bound(t *testing.T, run *record.Run, verdict steady.Verdict) {
	t.Helper()
	onlyStalls(t, run)
	if !s.allows(verdict) {
		t.Errorf("%v; that is beyond %+v", verdict, s)
	}
}

func (s shortfall) allows(v steady.Verdict) bool {
	return v.MeanLag().Seconds() <= s.meanLag && v[0].Most.Seconds() <= s.worstLag && 100*v.RefusingShare() <= s.refusing
}
