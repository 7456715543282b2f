package stages_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// beforeARotation is a new node whose genesis has another key from block 20 on. The first key signs ten blocks for it, and covers its nonce.
func beforeARotation(t *testing.T, finalHeight uint64) *node {
	w := newWorld()
	n := newNode(t, w, vfs.NewCrashableMem(), stages.Config{})
	n.rotateAt(20)
	n.config.Genesis.FinalHeight = finalHeight
	n.mustBoot()
	tip := w.grow(w.genesis, 10)
	n.announce(tip)
	n.wantHead(tip)
	return n
}

func TestAKeyThatTheGenesisShowsToBeRetiredProvesNothing(t *testing.T) {
	beforeARotation(t, 19).wantWaiting("waiting for a block signed since")
	beforeARotation(t, 18).wantStale(false)
}

// For the node, a thief who hides the rotation is the same as an honest chain that has yet to reach it.
func TestBugARetiredKeyProvesFreshnessToANodeWithAFileFromBeforeTheRotation(t *testing.T) {
	testmark.KnownBug(t, "B1122")
	beforeARotation(t, 0).wantMode(stages.Syncing)
}
