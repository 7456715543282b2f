package stages_test

import (
	"testing"

	"github.com/tessel-network/tessel/internal/stages"
)

func TestAProofLapsesOnceFinalityRetiresItsKey(t *testing.T) {
	for rotation, mode := range map[uint64]stages.Mode{6: stages.Syncing, 7: stages.Live} {
		w, n := startUnproved(t, stages.Config{})
		n.stop()
		n.rotateAt(rotation)
		n.mustBoot()
		final := w.grow(w.genesis, 5)
		n.prove(w.grow(w.genesis, 1, heavier(1)), nil, 0)
		n.certify(final)
		n.announce(final)
		n.wantHead(final)
		n.wantMode(mode)
	}
}
