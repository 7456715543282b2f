package main

import (
	"slices"
	"strings"
	"syscall"
	"testing"
)

// restartBeforeTarget splits the spared node's life in three, just before its last answer. The
// first ends in a clean stop, and the second gives no status.
func restartBeforeTarget(r *record) (second, third *life) {
	at := target(r, false).Before.Sent - 1
	first := r.Lives[slices.IndexFunc(r.Lives, func(l *life) bool { return l.Node == 2 })]
	next, last := *first, *first
	next.Start, next.End, last.Start = at, at, at
	next.Disk, last.Disk = "damaged", "kept"
	first.End, first.Signal = at, syscall.SIGTERM
	r.Lives = append(r.Lives, &next, &last)
	return &next, &last
}

func says(r *record, rule, words string) bool {
	return slices.ContainsFunc(check(r).broken[rule], func(m string) bool { return strings.Contains(m, words) })
}

func TestANodeThatHasReportedDamageIsHeldToItsFormerHeadInLaterLives(t *testing.T) {
	for _, alarms := range [][]string{nil, {"the block store is damaged"}} {
		r := sample(t)
		second, _ := restartBeforeTarget(r)
		second.Alarms = alarms
		reported(func(r *record, s *status) { s.Head = back(r, s.Head, 2) })(r)
		if caught := says(r, "saved", "below its former head"); caught != (alarms != nil) {
			t.Errorf("after the alarms %q, caught is %t", alarms, caught)
		}
	}
}

func TestACopiedCheckpointExcusesABaseOnlyIfTheNodeMayHaveLostItsOwnState(t *testing.T) {
	for _, harmed := range []bool{false, true} {
		r := sample(t)
		_, third := restartBeforeTarget(r)
		third.CopiedCheckpoint, third.StateHarmed = &ref{Height: 1}, harmed
		reported(func(_ *record, s *status) { s.Base = s.Finalized })(r)
		if caught := says(r, "base", "without a checkpoint"); caught == harmed {
			t.Errorf("with the state harmed %t, caught is %t", harmed, caught)
		}
	}
}
