package sequencer_test

import (
	"strings"
	"testing"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/node"
)

func TestAMemberWithNoSequencerSaysSoAndPassesTheLeadOn(t *testing.T) {
	testmark.Slow(t)
	r := newTwoSites(t)
	cfg := node.Config{Pinned: r.addressesOfNew(home)}
	g := r.startGroup(cfg, cfg)
	g.members[0].stop()
	g.until("the others to go on", func() bool { return max(g.lastOf(1).Height, g.lastOf(2).Height) > g.lastOf(0).Height })
	g.until("the status to name it", func() bool {
		status, _ := g.members[1].Status(t.Context())
		return strings.Contains(status.Problem, "cannot build")
	})
	g.wantNothingLost()
}
