package rpc_test

import (
	"testing"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/node"
)

func TestAScanOfTheOldestStateResumesChangesWhateverTheHistory(t *testing.T) {
	testmark.Slow(t)
	r := start(t, func(c *node.Config) { c.History, c.StateHistory = 8, 200 })
	r.step(300)
	oldest := r.node.Status().Finalized.Height - 200
	var page api.ScanPage
	r.check(r.Call(t.Context(), "tessel_scanState", map[string]any{"block": api.AtHeight(oldest)}, &page))
	changes, err := r.Changes(t.Context(), api.Filter{}, page.Hash)
	r.check(err)
	defer changes.Close()
	if event, err := changes.Next(t.Context()); err != nil || event.Height != oldest+1 {
		t.Errorf("after block %d came %d: %v", oldest, event.Height, err)
	}
}
