package stages_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// A mixedDisk leaves a node down, with both copies of its record from an older backup and a state
// that is newer. It returns the head in that backup, and the one at which the node last answered.
type mixedDisk func(t *testing.T) (n *node, recorded, former *block)

var mixedDisks = map[string]mixedDisk{
	"the state is on a shorter branch that is heavier": onAShorterBranch(func(n *node, _ vfs.FS) { n.lose(n.newestLog()) }),
	"and the blocks and the spare manifest are older": onAShorterBranch(func(n *node, older vfs.FS) {
		n.lose("blocks")
		n.putBack(older, "blocks")
		n.putBack(older, "state/manifest.spare")
	}),
	"and it must be emptied": onAShorterBranch(func(n *node, older vfs.FS) {
		n.lose(append(n.logsOfState(), "blocks")...)
		n.putBack(older, "state/manifest.spare")
	}),
	"the state is final": func(t *testing.T) (*node, *block, *block) {
		n, tip, older := stopped(t, 20, 24)
		n.certify(tip.at(20))
		flush(n)
		n.returnBlocksTo(older)
		return n, tip.at(2), tip
	},
	"the state must wait for finality": func(t *testing.T) (*node, *block, *block) {
		n, recorded, _ := stopped(t, 380, 388)
		n.certify(recorded.at(380))
		older, tip := n.snapshotOfDisk(), n.world.grow(recorded, 32, signedAt(-time.Second))
		n.push(tip.at(415).after(388)...)
		n.certify(tip.at(390))
		flush(n)
		n.push(tip.after(415)...)
		n.cutPowerAndLose(headRecord, "blocks")
		n.putBackRecord(older)
		return n, recorded, tip
	},
	"the state is above a gap": func(t *testing.T) (*node, *block, *block) {
		n, recorded, _ := stopped(t, 2, 5)
		tip := n.world.grow(recorded, 395, signedAt(-time.Second))
		n.firstBlock = 1000
		n.announce(tip.at(390))
		n.certify(tip.at(390))
		older := n.snapshotOfDisk()
		n.firstBlock = 0
		n.sync(source(t, n.world, tip.at(390)), tip.at(390), time.Minute)
		flush(n)
		n.push(tip.after(390)...)
		n.wantHead(tip)
		n.returnBlocksTo(older)
		return n, recorded, tip
	},
	"the state has left the final chain": func(t *testing.T) (*node, *block, *block) {
		n, left, older := stopped(t, 5, 5)
		state, tip := n.snapshotOfDisk(), n.world.grow(left.at(2), 6, signedAt(-2*time.Second))
		n.certify(tip.at(6))
		n.announce(tip)
		n.cutPowerAndLose(headRecord, "state", n.newestLog())
		n.putBack(state, "state")
		n.putBackRecord(older)
		return n, tip.at(2), tip
	},
	"the state is below a tip that was left": func(t *testing.T) (*node, *block, *block) {
		n, left, _ := stopped(t, 18, 18)
		tip := n.world.grow(left.at(10), 6, signedAt(-2*time.Second), heavier(100))
		n.announce(tip.at(12))
		n.pass(time.Second)
		older := n.snapshotOfDisk()
		n.announce(tip)
		flush(n)
		n.returnBlocksTo(older)
		n.lose("blocks/FORMAT")
		return n, tip.at(12), tip
	},
	"only the replay finds a loss": func(t *testing.T) (*node, *block, *block) {
		n, recorded, _ := stopped(t, 3, 6)
		older, tip := n.snapshotOfDisk(), n.world.grow(recorded.at(4), 4, signedAt(-time.Second))
		n.announce(tip)
		flush(n)
		n.returnBlocksTo(older)
		n.spoil("blocks", recorded.at(5).Diff.Bytes())
		return n, recorded, tip
	},
}

func onAShorterBranch(harm func(n *node, older vfs.FS)) mixedDisk {
	return func(t *testing.T) (*node, *block, *block) {
		n, long, _ := stopped(t, 7, 8)
		older := n.snapshotOfDisk()
		tip := n.world.grow(long.at(4), 2, signedAt(-time.Second), heavier(100))
		n.announce(tip.parent)
		flush(n)
		n.push(tip)
		n.cutPowerAndLose(headRecord)
		harm(n, older)
		n.putBackRecord(older)
		return n, long, tip
	}
}

// returnBlocksTo leaves the node down, with its blocks and its record from a backup.
func (n *node) returnBlocksTo(older vfs.FS) {
	n.cutPowerAndLose(headRecord, "blocks")
	n.putBack(older, "blocks")
	n.putBackRecord(older)
}

func TestAnOlderRecordBesideANewerStateGivesNoFreshAnswerWithoutAProof(t *testing.T) {
	testmark.Slow(t)
	for name, mixed := range mixedDisks {
		for _, staleStart := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", stale start ", staleStart), func(t *testing.T) {
				t.Parallel()
				n, recorded, former := mixed(t)
				n.config.AllowStaleStart = staleStart
				check := func() {
					s := n.Status()
					if s.Mode == stages.Live && !s.Head.Beats(former.Header) && (!staleStart || !s.Stale || recorded.Header.Beats(s.Head)) {
						t.Fatalf("it is live at %s, stale: %t, and its record names %s", s.Head.Ref(), s.Stale, recorded.ref())
					}
				}
				for _, shown := range []*block{recorded, former.parent, former} { // only the first start finds the damage
					n.mustBoot()
					check()
					n.Listen(stages.Listener{Changed: check})
					n.announce(shown)
					n.pass(time.Minute)
					n.fs = n.snapshotOfDisk()
				}
				if final := n.signer.certified; final != nil {
					n.certify(final)
				}
				n.wantHead(n.announceNewBlock(former))
				n.wantStale(false)
			})
		}
	}
}
