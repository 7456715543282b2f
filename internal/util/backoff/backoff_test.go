package backoff

import (
	"testing"
	"time"
)

func TestAVerdictStandsLongerOnlyIfItSoonRecurs(t *testing.T) {
	rule := Rule{First: 10, Longest: 100, Soon: 20, Growth: 4}
	var v Verdict
	if v.Stands(-1) {
		t.Error("a verdict stands that was never reached")
	}
	for _, step := range []struct{ at, until time.Duration }{{0, 10}, {5, 15}, {16, 56}, {60, 160}, {180, 190}} {
		if v.Reach(step.at, rule); !v.Stands(step.until-1) || v.Stands(step.until) {
			t.Errorf("reached at %d, it stands until %d, and not %d", step.at, v.until, step.until)
		}
	}
	v.End(1000)
	if v.Reach(1001, rule); !v.Stands(1040) {
		t.Error("a verdict that was kept beyond its time does not count as recurring")
	}
}
