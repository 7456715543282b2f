package node

import (
	"errors"
	"testing"

	"github.com/tessel-network/tessel/api"
)

func TestANodeWithStateHistoryAnswersBelowFinalityAlsoAfterARestart(t *testing.T) {
	cfg := outsideConfig(t)
	cfg.StateHistory = 5
	c := newOutsideChain(t, run(t, cfg))
	c.growTo(12)
	c.finalize(10)
	c.growTo(13)
	for range 2 {
		_, values, err := c.source.Get(api.AtHeight(5), []byte("key5"), []byte("key6"))
		if err != nil || string(values[0]) != string(c.state["key5"]) || values[1] != nil {
			t.Fatalf("at block 5 it gives %d values: %v", len(values), err)
		}
		if _, _, err := c.source.Get(api.AtHeight(4), []byte("key1")); !errors.Is(err, api.ErrPruned) {
			t.Fatal("at block 4 it says:", err)
		}
		c.source.Close()
		c.source = run(t, cfg)
		c.await(c.source)
	}
}
