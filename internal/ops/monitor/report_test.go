package monitor

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/internal/stages"
)

func TestTheHeadCountsAsSavedWhileARivalIsFetched(t *testing.T) {
	c := stages.Status{Head: headerAt(42, time.Now()), Finalized: headerAt(22, time.Now())}
	c.Saved.Headers, c.Saved.Bodies, c.Saved.Diffs = 43, 30, 22
	if got := StatusOf(c, api.PeerCounts{}, nil).Saved; got != (api.Saved{Headers: 43, Bodies: 42, Diffs: 42}) {
		t.Errorf("with the head at 42, it reports %+v", got)
	}
}

func TestANodeWithNoPeersIsNotAdvisedToStartStale(t *testing.T) {
	c := stages.Status{Mode: stages.Syncing, Reason: "waiting for a block; use --allow-stale-start", Head: headerAt(0, epoch), Finalized: headerAt(0, epoch)}
	if got := StatusOf(c, api.PeerCounts{}, nil).Reason; got != "no peer is connected; waiting for a block" {
		t.Errorf("its reason is %q", got)
	}
}
