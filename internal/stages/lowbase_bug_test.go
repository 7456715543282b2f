package stages_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
)

// The node stopped at block 20, and has a checkpoint at 70. Block 80 is final. It asks for
// the state at 80 or later, and a peer sends the true state at block 30.
func TestBugAPeerCannotPutTheBaseBelowTheCheckpoint(t *testing.T) {
	testmark.KnownBug(t, "B07")
	n, from, tip := returning(t, stages.Config{}, true)
	n.certify(tip.at(80))
	n.pass(31 * time.Second)
	if _, missing := n.MissingState(); len(missing) == 0 {
		t.Fatal("it has not skipped")
	}
	at, chunk := from.chunk(30, proof.Prefix{})
	n.OfferChunk(at, chunk, func(error) {})
	n.serve()
	if base := n.Status().Base.Height; base != 0 && base < 70 {
		t.Errorf("the base is %d, below the checkpoint", base)
	}
}
