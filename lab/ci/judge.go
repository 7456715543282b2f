//go:build linux

package main

import (
	"bytes"
	"encoding/json"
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

// judge says whether a test and its subtests ended as their marks demand, and notes all that did not simply pass.
func judge(outcomes map[string]*outcome, test string, exit error) (s status, notes []string) {
	top := outcomes[test]
	if top == nil {
		return failed, []string{"it did not start"}
	}
	if top.ended == "skip" {
		s = skipped
	}
	for _, name := range slices.Sorted(maps.Keys(outcomes)) {
		if hasAncestorWithBug(outcomes, name) {
			continue
		}
		verdict, right := outcomes[name].verdict(hasFailedSubtest(outcomes, name))
		if verdict != "" {
			notes = append(notes, strings.TrimSpace(strings.TrimPrefix(name, test)+" "+verdict))
		}
		if !right {
			s = failed
		}
	}
	// TestMain can still fail after a test has passed, as for a leaked goroutine.
	if exit != nil && top.ended != "fail" {
		return failed, append(notes, exit.Error())
	}
	return s, notes
}

func (o *outcome) verdict(subtestFailed bool) (verdict string, right bool) {
	switch {
	case o.ended == "":
		return "did not end", false
	case o.ended == "skip":
		return "skipped", true
	case o.ended == "fail" && o.bug != "":
		return "shows " + o.bug + ", as expected", true
	case o.ended == "fail" && subtestFailed:
		return "", true // its subtests are judged instead
	case o.ended == "fail":
		return "failed", false
	case o.expected == testmark.MustFail:
		return "no longer shows " + o.bug + "; if that is fixed, take its mark off", false
	case o.expected == testmark.MayFail:
		return "did not show " + o.bug + " this time", true
	}
	return "", true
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
