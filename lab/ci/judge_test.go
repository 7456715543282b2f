//go:build linux

package main

import (
	"fmt"
	"strings"
	"testing"
)

func TestEachMarkAllowsOnlyItsOwnEndings(t *testing.T) {
	const bug, race, long = "testmark: expected to fail: B1", "testmark: expected to fail in some runs: B1", "testmark: expected to pass"
	type run struct{ name, mark, ended string }
	for _, c := range []struct {
		runs []run
		ok   bool
	}{
		{nil, false},
		{[]run{{"T", bug, "fail"}}, true},
		{[]run{{"T", bug, "pass"}}, false},
		{[]run{{"T", bug, "run"}}, false},
		{[]run{{"T", race, "fail"}}, true},
		{[]run{{"T", race, "pass"}}, true},
		{[]run{{"T", long, "pass"}}, true},
		{[]run{{"T", long, "fail"}}, false},
		{[]run{{"T", bug, "fail"}, {"T/a", "", "fail"}}, true},
		{[]run{{"T", long, "fail"}, {"T/a", bug, "fail"}, {"T/b", "", "pass"}}, true},
		{[]run{{"T", long, "fail"}, {"T/a", bug, "fail"}, {"T/b", "", "fail"}}, false},
	} {
		var events strings.Builder
		for _, r := range c.runs {
			fmt.Fprintf(&events, `{"Action":"output","Test":%q,"Output":%q}`+"\n", r.name, "x_test.go:1: "+r.mark+"\n")
			fmt.Fprintf(&events, `{"Action":%q,"Test":%q}`+"\n", r.ended, r.name)
		}
		outcomes, _ := parse([]byte(events.String()))
		if status, notes := judge(outcomes, "T", nil); (status == passed) != c.ok {
			t.Errorf("%v: accepted is %v, with %q", c.runs, !c.ok, notes)
		}
	}
}
