package peerset

import (
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/wire"
)

// refusingTips takes every peer with other keys to refuse the next block.
type refusingTips struct{ scriptedTips }

func (*refusingTips) Refuses(uint64, chain.Hash, []wire.SequencerKey) bool { return true }

func TestOnlyASignerAmongPeersThatMissedARotationGivesASlotToANodeWithItsKeys(t *testing.T) {
	own, earlier, unknown := chain.Hash{1}, chain.Hash{2}, chain.Hash{3}
	for name, c := range map[string]struct {
		crowd, newcomers chain.Hash
		calls, pinned    bool
		kept             int
	}{
		"its peers missed a rotation": {earlier, own, true, false, 1},
		"it makes no roll call":       {earlier, own, false, false, 0},
		"it has a pin":                {earlier, own, true, true, 0},
		"its peers have its keys":     {own, own, true, false, 0},
		"it may have missed one":      {unknown, own, true, false, 0},
		"the newcomers missed it too": {earlier, earlier, true, false, 0},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			crowd := r.crowd(100, 100, far)
			for _, x := range crowd {
				x.keys = c.crowd
			}
			cfg := Config{Keys: own, EarlierKeys: []chain.Hash{earlier}, Tips: new(refusingTips)}
			if c.pinned {
				cfg.Pins = []wire.Address{crowd[1].Address}
			}
			r.halted = true
			r.boot(cfg, crowd[0])
			r.run(30 * time.Second)
			before := r.inSlot(wire.ForRandom)

			newcomers := r.crowd(10, 10, near)
			for _, x := range newcomers {
				x.keys = c.newcomers
				if c.calls {
					r.CallRoll(r.BeginRollCall(), 0)
				}
				r.dialer.start(r.now, &dial{to: x.Address, purpose: wire.ForFeeler, configured: true})
				r.run(time.Second)
			}
			after := r.inSlot(wire.ForRandom)
			if got := among(after, newcomers); got != c.kept || len(after) != RandomSlots {
				t.Fatalf("%d of %d random peers are newcomers", got, len(after))
			}
			if !slices.Equal(after[:RandomSlots-1], before[:RandomSlots-1]) {
				t.Error("a peer other than the newest has lost its slot")
			}
		})
	}
}
