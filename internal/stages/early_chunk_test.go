package stages_test

import (
	"errors"
	"testing"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/proof"
)

func TestAChunkWaitsForTheCommitThatSavesItsBlocksFinality(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 30)
	from := source(t, w, tip)
	n := start(t, w, stages.Config{Checkpoint: tip.at(10).ref()})
	n.certify(tip.at(20))
	n.announce(tip)
	for half := range 2 { // the first chunk, and a later one
		final := tip.at(21 + uint64(half))
		at, chunk := from.chunk(final.Header.Height, proof.Prefix{}.Child(half))
		n.stuck[machine.Save] = true
		n.OfferCertificate(final.certificate())
		unanswered := errors.New("no answer")
		outcome := unanswered
		n.OfferChunk(at, chunk, func(err error) { outcome = err })
		n.pass(0)
		if outcome != unanswered {
			t.Fatalf("before the commit: %v", outcome)
		}
		n.stuck[machine.Save] = false
		n.pass(0)
		if outcome != nil {
			t.Fatalf("after the commit: %v", outcome)
		}
	}
	n.serve()
	n.wantHead(tip)
}
