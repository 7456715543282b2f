package stages_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
)

func TestAFetchedBaseAgesFromItsHeaderAndNotFromTheStart(t *testing.T) {
	w := newWorld()
	base := w.grow(w.genesis, 20, signedAt(2*time.Hour))
	n := start(t, w, stages.Config{Checkpoint: base.at(5).ref()})
	n.pass(5 * time.Minute)
	before := n.now
	n.certify(base)
	n.announce(base)
	after := n.now
	n.pass(10 * time.Second)
	for from := source(t, w, base); n.Status().Head.Height == 0; {
		n.serveChunk(from)
		n.serve()
	}
	if answer, err := n.View().State(stages.Selector{}, allKeys, false); err != nil || answer.Age < n.now.Sub(after) || answer.Age > n.now.Sub(before) || answer.Stale {
		t.Errorf("the base is %v old, and stale: %t; %v", answer.Age, answer.Stale, err)
	}
}
