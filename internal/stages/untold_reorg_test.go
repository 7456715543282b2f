package stages_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/ops/feed"
	"github.com/tessel-network/tessel/internal/stages"
)

// The node is at block 20, with 10 final, when it skips to a checkpoint at 70.
func TestASkipTellsOfTheBlocksThatHaveGone(t *testing.T) {
	for _, c := range []struct {
		name        string
		gone        int
		firstHeader uint64 // that the peer has
		listed      bool
	}{
		{"the headers show the reorg", 5, 0, true},
		{"the headers show that there was none", 0, 0, true},
		{"nothing shows the reorg", 5, 70, false},
		{"nothing shows that there was none", 0, 70, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := newWorld()
			tip := w.grow(w.genesis, 90, everyTwoSeconds)
			old := w.grow(tip.at(uint64(20-c.gone)), c.gone)
			n := start(t, w, stages.Config{})
			n.announce(old)
			n.certify(tip.at(10))
			n.stop()
			n.config.Checkpoint, n.firstBlock, n.firstHeader = tip.at(70).ref(), 70, c.firstHeader
			n.mustBoot()
			n.wantHead(old)
			n.changes, n.announced = nil, old.Header
			events := feed.New(stages.Applied{View: n.View()})
			changes, err := events.Changes(t.Context(), api.Filter{}, tip.at(10).ref(), nil)
			if err != nil {
				t.Fatal(err)
			}
			n.certify(tip.at(80))
			n.sync(source(t, w, tip), tip, 80*time.Second)
			n.wantHead(tip)
			if first := n.changes[0]; first.Unlisted == c.listed || (!first.Unlisted && len(first.Removed) != c.gone) {
				t.Errorf("listeners heard %+v", first)
			}
			if slices.ContainsFunc(n.changes[1:], func(c stages.HeadChange) bool { return c.Unlisted }) {
				t.Error("a later move was not listed")
			}
			n.wantMode(stages.Live)
			wantEnded(t, changes, old.ref())
		})
	}
}

// wantEnded fails unless a subscriber to changes is told that the node cannot take it on from a block.
func wantEnded(t *testing.T, changes *feed.Changes, at chain.Ref) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if event, err := changes.Next(ctx); !errors.Is(err, api.ErrPruned) {
		t.Errorf("a subscriber to changes at %s was sent %+v: %v", at, event, err)
	}
}
