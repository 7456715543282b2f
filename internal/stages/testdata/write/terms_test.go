// This writes ../d759740e-terms.zip. Copy it to internal/stages in a checkout of that commit, and run there:
//
//	OUT=$(mktemp -d) && OUT=$OUT go test -run TestWriteDirectories . && cd $OUT && python3 -m zipfile -c d759740e-terms.zip *
package stages_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/proof"
)

func TestWriteDirectories(t *testing.T) {
	halfSkip := func(n *node, tip *block) {
		n.firstBlock, n.firstHeader = 80, 70
		n.restartWith(tip.at(70).ref())
		n.certify(tip.at(80))
		_, half := source(t, n.world, tip.at(80)).chunk(80, proof.Prefix{Len: 1})
		for n.Status().SnapshotShare == 0 {
			n.announce(tip)
			n.OfferChunk(tip.at(80).ref(), half, func(error) {})
			n.pass(time.Second)
		}
	}
	for name, story := range map[string]func(n *node, tip, rival *block){
		"skipping": func(n *node, tip, _ *block) { halfSkip(n, tip) },
		"skipping-stateless": func(n *node, tip, _ *block) {
			n.stop()
			n.loseState()
			n.loseBlock(tip.at(1), false)
			n.mustBoot()
			halfSkip(n, tip)
		},
		"wrong-checkpoint": func(n *node, tip, _ *block) {
			n.firstBlock = 100
			n.restartWith(n.world.grow(tip.at(50), 2).ref())
			n.certify(tip.at(80))
			n.wantMode(stages.Halted)
		},
		"former-checkpoint": func(n *node, tip, rival *block) {
			n.damaged = true // it rules out saved blocks
			n.restartWith(rival.ref())
			n.announce(rival)
			n.restartWith(chain.Ref{})
		},
		"invalid-block": func(n *node, tip, _ *block) {
			n.certify(tip.at(80))
			n.pass(stages.GatherTime)
			n.wantMode(stages.Halted)
		},
		"invalid-in-gap": func(n *node, tip, _ *block) {
			n.skipTo80(tip)
			n.fillGap(tip)
			n.wantMode(stages.Halted)
		},
		"unruled": func(n *node, tip, _ *block) {
			n.config.Rule = nil
			n.restartWith(chain.Ref{})
			n.announce(tip)
			n.wantHead(tip)
		},
	} {
		w := newWorld()
		tip := w.grow(w.genesis, 90, everyTwoSeconds)
		rival := w.grow(tip.at(17), 8, heavier(1))
		n := start(t, w, stages.Config{Rule: notAtHeight(75), RuleName: "strict"})
		n.announce(tip.at(19))
		n.certify(tip.at(15))
		n.announce(tip.at(20))
		story(n, tip, rival)
		n.stop()
		if _, err := vfs.Clone(n.fs, vfs.Default, "", filepath.Join(os.Getenv("OUT"), name)); err != nil {
			t.Fatal(err)
		}
	}
}
