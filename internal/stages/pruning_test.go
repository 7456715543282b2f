package stages_test

import (
	"testing"

	"github.com/tessel-network/tessel/internal/stages"
)

// A start finds the state on a losing branch, beside final headers whose blocks have not come.
func TestPruningKeepsWhatAStateNeedsThatRecoveryUnwoundOnlyInMemory(t *testing.T) {
	w := newWorld()
	n := start(t, w, stages.Config{History: 1, MemoryBytes: 8 << 10})
	lost := w.grow(w.genesis, 40)
	n.announce(lost)
	flush(n)
	tip := w.grow(lost.at(5), 45)
	n.firstBlock = 100
	n.announce(tip)
	n.certify(tip)
	n.firstBlock = 0
	n.cutPower()
	n.announce(tip)
	for range 30 {
		tip = w.grow(tip, 1)
		n.push(tip)
		n.certify(tip)
	}
	if n.state.Durable() != lost.ref() {
		t.Fatal("the test needs the state on disk to be on the losing branch")
	}
	n.cutPower()
	n.wantHead(tip)
}
