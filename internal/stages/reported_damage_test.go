package stages_test

import (
	"strings"
	"testing"
)

const stateIsMissing = "the state on disk is missing"

func TestTheLossOfACopyOfTheRecordOrOfTheWholeStateIsReported(t *testing.T) {
	for _, lost := range expand(headRecord, "state") {
		_, n, _ := following(t, 12)
		n.stop()
		n.damaged = true
		if err := n.fs.RemoveAll(lost); err != nil {
			t.Fatal(err)
		}
		n.mustBoot()
		if n.Status().Counters.Damaged == 0 {
			t.Errorf("the loss of %s is not counted", lost)
		}
		if strings.Contains(n.log.String(), stateIsMissing) != (lost == "state") {
			t.Errorf("after the loss of %s it logs:\n%s", lost, &n.log)
		}
	}
}

func TestAStateThatAPowerCutLeavesEmptyIsNotReportedAsMissing(t *testing.T) {
	_, n, _ := following(t, 12)
	if at := n.state.Durable(); at.Height > 0 {
		t.Fatal("the state was saved, at", at)
	}
	for range 2 {
		n.cutPower()
		if n.Status().Counters.Damaged > 0 || strings.Contains(n.log.String(), stateIsMissing) {
			t.Fatalf("it reports damage:\n%s", &n.log)
		}
	}
}
