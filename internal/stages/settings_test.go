package stages_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
)

func TestAChangedStateHistoryIsSavedForTheToolsThoughNoBlockComes(t *testing.T) {
	n := start(t, newWorld(), stages.Config{})
	for _, blocks := range []uint64{50, 70, 0} {
		n.stop()
		n.config.StateHistory = blocks
		n.mustBoot()
		n.pass(time.Second)
		if saved := n.store.Progress().StateHistory; saved == nil || *saved != blocks {
			t.Fatalf("a setting of %d has not been saved", blocks)
		}
	}
}
