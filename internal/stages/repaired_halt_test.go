package stages_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/ops/offline"
	"github.com/tessel-network/tessel/internal/stages"
)

// Block 11 is final, and breaks the node's rule. The node loses its state, and the chain goes on without it.
func TestARepairDoesNotEndATrueHaltOfANodeThatWillFetchItsState(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 90)
	n := start(t, w, stages.Config{Checkpoint: tip.at(5).ref(), History: 20, Rule: notAtHeight(11), AllowStaleStart: true})
	n.certify(tip.at(5))
	n.OfferChunk(tip.at(5).ref(), wholeChunk(tip.at(5)), func(error) {})
	n.announce(tip.at(15))
	n.certify(tip.at(13))
	n.wantMode(stages.Halted)
	n.stop()
	if err := n.fs.RemoveAll("state"); err != nil {
		t.Fatal(err)
	}

	data, err := offline.Open(offline.Options{FS: n.fs, BlocksDir: "blocks", StateDir: "state", Genesis: network.Genesis})
	if err != nil {
		t.Fatal(err)
	}
	report, err := data.Check(t.Context())
	if err := errors.Join(err, data.Repair(t.Context(), report), data.Close()); err != nil {
		t.Fatal(err)
	}

	n.damaged, n.firstBlock = true, 70
	n.mustBoot()
	n.certify(tip)
	n.OfferChunk(tip.ref(), wholeChunk(tip), func(error) {})
	n.announce(tip)
	n.pass(time.Minute)
	n.wantMode(stages.Halted)
}
