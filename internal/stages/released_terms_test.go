package stages_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/ops/offline"
	"github.com/tessel-network/tessel/internal/stages"
)

// See testdata/write/terms_test.go for how the release left each directory. All had been at block 20, with 15 final.
func TestAReleasedDirectoryKeepsItsSkipsHaltsAndVerdicts(t *testing.T) {
	wantLiveWithoutRule := func(n *node, tip *block) {
		n.config.Rule = anyBlock{}
		n.cutPower()
		n.fillGap(tip)
		n.wantMode(stages.Live)
		n.wantBlocks(tip, 1, 90)
	}
	wantSkipResumed := func(n *node, tip *block) {
		n.firstBlock, n.firstHeader = 80, 70
		for range 15 {
			n.announce(tip)
		}
		if share := n.Status().SnapshotShare; share != 0.5 {
			n.t.Fatal("its snapshot has a share of", share)
		}
		n.sync(source(n.t, n.world, tip), tip, time.Minute)
		n.wantHead(tip)
		n.wantBlocks(tip, 3, 15)
	}
	for name, c := range map[string]struct {
		checkpoint func(w *world, tip *block) *block
		check      func(n *node, tip *block)
	}{
		"skipping": {at70, func(n *node, tip *block) {
			n.wantHead(tip.at(20))
			wantSkipResumed(n, tip)
		}},
		"skipping-stateless": {at70, wantSkipResumed},
		"wrong-checkpoint": {func(w *world, tip *block) *block { return w.grow(tip.at(50), 2) }, func(n *node, tip *block) {
			n.wantMode(stages.Halted)
			n.restartWith(chain.Ref{})
			n.announce(tip)
			n.pass(stages.GatherTime)
			n.wantHead(tip.at(74))
		}},
		"former-checkpoint": {nil, func(n *node, tip *block) {
			n.skipTo80(tip)
			n.wantBlocks(tip, 1, 15)
			n.wantNotServed(16)
			n.wantNotServed(25)
		}},
		"invalid-block": {nil, func(n *node, tip *block) {
			n.wantMode(stages.Halted)
			n.stop()
			data, err := offline.Open(offline.Options{FS: n.fs, BlocksDir: "blocks", StateDir: "state", Genesis: network.Genesis})
			if err != nil {
				n.t.Fatal(err)
			}
			report, err := data.Check(n.t.Context())
			if err := errors.Join(err, data.Repair(n.t.Context(), report), data.Close()); err != nil {
				n.t.Fatal(err)
			}
			wantLiveWithoutRule(n, tip) // under the same name, as if damage had caused the verdict
		}},
		"invalid-in-gap": {at70, func(n *node, tip *block) {
			n.wantMode(stages.Halted)
			n.restartWith(tip.at(71).ref())
			n.wantMode(stages.Halted)
			n.config.RuleName = "lax"
			wantLiveWithoutRule(n, tip)
		}},
		"unruled": {nil, func(n *node, tip *block) { n.wantHead(tip.at(74)) }},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld()
			tip := w.grow(w.genesis, 90, everyTwoSeconds)
			w.grow(tip.at(17), 8, heavier(1)) // the former checkpoint
			n := newNode(t, w, releasedDisk(t, "terms", name), stages.Config{Rule: notAtHeight(75), RuleName: "strict", AllowStaleStart: true})
			if c.checkpoint != nil {
				n.config.Checkpoint = c.checkpoint(w, tip).ref()
			}
			n.damaged = name == "skipping-stateless" || name == "wrong-checkpoint"
			n.mustBoot()
			n.cutPower()
			n.pass(time.Second)
			c.check(n, tip)
		})
	}
}

func at70(_ *world, tip *block) *block { return tip.at(70) }
