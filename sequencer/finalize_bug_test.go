package sequencer_test

import (
	"testing"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

// signOnUnawares tells the signer that height 2 is final, which is a standby's block, before its node knows of the standby.
func (r *rig) signOnUnawares() {
	fork := r.sealBlocks(1)
	r.sealBlocks(1)
	r.Finalize(2)
	r.sealBlocks(1)
	tip := r.overtake(fork, 6)
	r.node.final = 2
	r.wantToOpenAt(tip)
}

func TestASignerWithAJournalThatSignedOnUnawaresCanBeOpened(t *testing.T) {
	withRig(t, false, func(r *rig) {
		r.journalled()
		r.signOnUnawares()
	})
}

func TestBugASignerWithNoJournalThatSignedOnUnawaresCannotBeOpened(t *testing.T) {
	testmark.KnownBug(t, "B945")
	withRig(t, false, (*rig).signOnUnawares)
}
