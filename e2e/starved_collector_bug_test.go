package e2e

import (
	"testing"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

// Only the subtest may fail, so that a scenario which does not run is not taken for the bug.
func TestBugUploadsOutrunAStarvedCollector(t *testing.T) {
	testmark.Long(t)
	exceeded := exceedsMemoryBound(t, "starved-collector", 2)
	t.Run("the peak is within the bound", func(t *testing.T) {
		testmark.KnownRace(t, "B976")
		if exceeded {
			t.Error("the node went over its bound")
		}
	})
}
