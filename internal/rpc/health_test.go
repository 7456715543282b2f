package rpc

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
)

func TestReadinessReturnsAtOnceUnlessItFlaps(t *testing.T) {
	// One probe a second: + is well, and - is not.
	const (
		node   = "--+++-++-+-++++++++++++++"
		probes = "--+++-++-------------++++"
	)
	var r readiness
	now, got := time.Now(), ""
	for _, state := range node {
		reason := map[rune]string{'-': "syncing"}[state]
		now = now.Add(time.Second)
		got += map[bool]string{true: "+", false: "-"}[r.observe(now, reason) == ""]
	}
	if got != probes {
		t.Errorf("got  %s\nwant %s", got, probes)
	}
	later := now.Add(flapWindow)
	if r.observe(later, "syncing") == "" || r.observe(later.Add(time.Second), "") != "" {
		t.Error("a lone drop, long after the flapping, was held against the node")
	}
}

type liveChain struct{ Chain }

func (liveChain) Status() stages.Status { return stages.Status{Mode: stages.Live} }

func TestTheSteadyTimeRunsFromRecoveryAndNotFromTheNextProbe(t *testing.T) {
	s := &Server{cfg: Config{Chain: liveChain{}}}
	for _, reason := range []string{"", "syncing", "", "syncing"} {
		s.readiness.observe(time.Now(), reason)
	}
	s.StatusChanged()
	if reason := s.readiness.observe(time.Now().Add(steadyFor), ""); reason != "" {
		t.Error(reason)
	}
}
