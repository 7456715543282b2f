package main

import (
	"slices"
	"strings"
	"testing"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

// A call is judged only if it ends within its process's life. One that hangs ends with the process, or
// with its timeout after the run, and so is never judged.
func TestBugANodeThatHangsUntilTheEndOfTheRunIsCaught(t *testing.T) {
	testmark.KnownBug(t, "B67")
	const node, hungMs = 2, 50_000 // the node that is spared all faults
	r := sample(t)
	l := r.Lives[slices.IndexFunc(r.Lives, func(l *life) bool { return l.Node == node })]
	from := l.End - hungMs
	r.Probes = slices.DeleteFunc(r.Probes, func(p probe) bool { return p.Node == node && p.After.Got > from })
	r.Streams = slices.DeleteFunc(r.Streams, func(s *stream) bool { return s.Node == node })
	hung := func(method string, sent int64) call {
		return call{Method: method, Sent: sent, Got: sent + 60_000, Failure: "context deadline exceeded (Client.Timeout exceeded while awaiting headers)"}
	}
	r.Probes = append(r.Probes, probe{Node: node, Before: hung("tessel_status", from), Ask: hung("tessel_getState", from+60_000), After: hung("tessel_status", from+120_000)})
	var out strings.Builder
	if check(r).report(&out) == nil {
		t.Errorf("a node answered nothing for the last %d s of a life of %d, and no rule is broken", hungMs/1000, (l.End-l.Start)/1000)
	}
}
