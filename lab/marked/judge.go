package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

// An outcome is what a test or subtest expected of itself, and how it ended.
type outcome struct {
	expected string // one of testmark's lines, or empty
	bug      string
	ended    string // pass, fail or skip; empty if the process died first
}

// parse reads the output of `go test -json`.
func parse(events []byte) (outcomes map[string]*outcome, log string) {
	outcomes = map[string]*outcome{}
	var text strings.Builder
	for line := range bytes.Lines(events) {
		var event struct{ Action, Test, Output string }
		if json.Unmarshal(line, &event) != nil {
			text.Write(line)
			continue
		}
		text.WriteString(event.Output)
		if event.Test == "" {
			continue
		}
		if outcomes[event.Test] == nil {
			outcomes[event.Test] = &outcome{}
		}
		o := outcomes[event.Test]
		if slices.Contains([]string{"pass", "fail", "skip"}, event.Action) {
			o.ended = event.Action
		}
		for _, expectation := range []string{testmark.MustFail, testmark.MayFail, testmark.MustPass} {
			if _, bug, found := strings.Cut(event.Output, expectation); found {
				o.expected, o.bug = expectation, strings.TrimSpace(bug)
			}
		}
	}
	return outcomes, text.String()
}

// judge says in a line how each test ended, and whether all ended as they should.
func judge(outcomes map[string]*outcome) (lines []string, ok bool) {
	ok = len(outcomes) > 0
	for _, name := range slices.Sorted(maps.Keys(outcomes)) {
		if hasAncestorWithBug(outcomes, name) {
			continue
		}
		verdict, right := outcomes[name].verdict(hasFailedSubtest(outcomes, name))
		lines = append(lines, fmt.Sprintf("%-26s %s", verdict, name))
		ok = ok && right
	}
	return lines, ok
}

func (o *outcome) verdict(subtestFailed bool) (verdict string, right bool) {
	switch {
	case o.ended == "":
		return "DID NOT END", false
	case o.ended == "skip":
		return "skipped", true
	case o.ended == "fail" && o.bug != "":
		return o.bug + " failed as expected", true
	case o.ended == "fail" && subtestFailed:
		return "see its subtests", true
	case o.ended == "fail":
		return "FAILED", false
	case o.expected == testmark.MustFail:
		return o.bug + " PASSED UNEXPECTEDLY", false
	case o.expected == testmark.MayFail:
		return o.bug + " did not show", true
	}
	return "passed", true
}

func hasAncestorWithBug(outcomes map[string]*outcome, name string) bool {
	for other, o := range outcomes {
		if o.bug != "" && strings.HasPrefix(name, other+"/") {
			return true
		}
	}
	return false
}

func hasFailedSubtest(outcomes map[string]*outcome, name string) bool {
	for other, o := range outcomes {
		if o.ended == "fail" && strings.HasPrefix(other, name+"/") {
			return true
		}
	}
	return false
}
