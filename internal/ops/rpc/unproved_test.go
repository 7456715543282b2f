package rpc_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/node"
	"github.com/tessel-network/tessel/seal"
)

func TestNodesWhoseSignerLeavesOutTheChallengeSaySoUntilItStops(t *testing.T) {
	testmark.Slow(t)
	waiting := start(t)
	stale := start(t, func(c *node.Config) { c.Pinned, c.AllowStaleStart = waiting.node.Addresses()[:1], true })
	tip, diff := network.Genesis.Block().Header, chain.NewDiff(nil)
	extend := func(challenge chain.Challenge) {
		b, err := seal.Sequencer{Key: network.SequencerKey}.Seal(seal.Draft{Parent: tip, Body: chain.NewBody(nil, diff), Diff: diff, Challenge: challenge})
		waiting.check(err)
		waiting.check(b.SubmitTo(t.Context(), waiting.node))
		tip = b.Header
		time.Sleep(200 * time.Millisecond)
	}

	for r, unready := range map[*rig]string{waiting: "syncing: waiting for a block signed since", stale: "stale: no block has proved"} {
		r.await("the finding", func(api.Status) bool {
			extend(chain.Challenge{})
			return slices.ContainsFunc(r.node.Report().Findings, func(f api.Finding) bool {
				return f.Code == "no-proof" && strings.Contains(f.Advice, "carries no challenge")
			})
		})
		if ready := r.get("/readyz"); !strings.HasPrefix(ready, "503 not ready: "+unready) {
			t.Error("/readyz says", ready)
		}
		if s := r.node.Status(); !s.Unproved || !s.Stale || !strings.Contains(r.get("/metrics"), "tessel_unproved 1") {
			t.Errorf("its status or its metrics hide that it is unproved: %+v", s)
		}
	}

	for _, r := range []*rig{waiting, stale} {
		r.await("a proof", func(s api.Status) bool {
			extend(waiting.node.Status().Challenge)
			found := slices.ContainsFunc(r.node.Report().Findings, func(f api.Finding) bool { return f.Code == "no-proof" })
			return !s.Unproved && !s.Stale && !found && strings.HasPrefix(r.get("/readyz"), "200")
		})
	}
}
