package e2e

import (
	"testing"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

// This needs many cores to show B932.
func TestUnreadProofsKeepANodeWithManyCoresWithinItsMemory(t *testing.T) {
	testmark.Long(t)
	if exceedsMemoryBound(t, "hostile-callers", 10) {
		t.Error("the node went over its bound")
	}
}

func TestUploadsKeepANodeWithAStarvedCollectorWithinItsMemory(t *testing.T) {
	testmark.Long(t)
	if exceedsMemoryBound(t, "starved-collector", 2) {
		t.Error("the node went over its bound")
	}
}
