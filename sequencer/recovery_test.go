package sequencer_test

import (
	"context"
	"errors"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/sequencer"
)

// prunedNode keeps every header, and no block that it reports as finalized.
type prunedNode struct{ *fakeNode }

func (n prunedNode) Block(ctx context.Context, at api.BlockID) (*chain.Block, error) {
	if at.Height != nil && *at.Height <= n.final {
		return nil, api.ErrPruned
	}
	return n.fakeNode.Block(ctx, at)
}

func (r *rig) sealBlocks(count int) *chain.Header {
	for range count {
		r.seal(r.build())
	}
	return r.Head()
}

func TestASequencerCarriesOnAfterACrashThoughItsNodeHasPruned(t *testing.T) {
	testmark.Slow(t)
	for name, story := range map[string]func(*rig){
		"the journal has forgotten final blocks": func(r *rig) {
			r.sealBlocks(4)
			r.node.final = 3
			r.sealBlocks(1)
			r.Finalize(3)
			r.sealBlocks(2)
		},
		"the saved state is on a branch that was left": func(r *rig) {
			fork, atFork := r.sealBlocks(1), r.state
			r.sealBlocks(5)
			r.check(r.Close())
			r.open()
			r.check(r.Unwind(fork))
			r.state = atFork
			r.sealBlocks(6)
			r.node.final = 4
			r.sealBlocks(1)
			r.Finalize(4)
		},
		"it carried on from blocks that are not in its journal": func(r *rig) {
			r.sealBlocks(3)
			r.check(r.Close())
			r.cfg.FS = vfs.NewCrashableMem()
			r.open()
			r.sealBlocks(1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, false, func(r *rig) {
				r.cfg.Node = prunedNode{r.node}
				r.journalled()
				story(r)
				last := r.Head()
				r.cfg.FS = r.cfg.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
				r.check(r.Close())
				r.node.final = last.Height
				reopened, err := r.tryOpen(r.cfg)
				r.check(err)
				r.Sequencer = reopened
				if next := r.sealBlocks(1); next.ParentRef() != last.Ref() {
					r.Fatalf("it had signed %s, and now builds on %s", last.Ref(), next.ParentRef())
				}
			})
		})
	}
}

func TestAStandbysBlockStopsTheSigningThoughABranchThatWasLeftIsHeavier(t *testing.T) {
	withRig(t, false, func(r *rig) {
		node, _ := r.withMoodyNode()
		fork, atFork := r.sealBlocks(1), r.state
		left := r.sealBlocks(5)
		r.check(r.Unwind(fork))
		r.state = atFork
		node.report = func(s *api.Status) { s.Best = api.TipOf(left) }
		parent := r.sealBlocks(1) // its own heavier branch does not stop it

		diff := chain.NewDiff(nil)
		standby, err := seal.Sequencer{Key: network.SequencerKey}.Seal(seal.Draft{
			Parent: parent, Body: chain.NewBody([][]byte{{1}}, diff), Diff: diff, StateRoot: parent.StateRoot})
		r.check(err)
		r.node.blocks, r.node.final = append(r.node.blocks, standby.Block), parent.Height
		node.report = node.reportHeadAsBest
		if sealed, err := r.sealEmpty(); sealed != nil || !errors.Is(err, sequencer.ErrNodeBehind) {
			r.Errorf("it returned %v and %v", sealed, err)
		}
		r.wantNodeAt(standby.Block)
	})
}

func TestOpenTellsOfABlockThatReachedTheJournalThoughSealFailed(t *testing.T) {
	withRig(t, false, func(r *rig) {
		var failing atomic.Bool
		fs := r.journalled()
		r.check(r.Close())
		r.cfg.FS = errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if failing.Load() && op.Kind == errorfs.OpFileSync && op.Path == r.cfg.Journal {
				return syscall.EIO
			}
			return nil
		}))
		r.open()
		head := r.sealBlocks(1)
		failing.Store(true)
		if sealed, err := r.sealEmpty(); sealed != nil || err == nil {
			r.Fatalf("it returned %v and %v", sealed, err)
		}
		failing.Store(false)
		r.check(r.Close())
		var heard []chain.Ref
		r.cfg.Replayed = func(b *chain.Block) { heard = append(heard, b.Header.Ref()) }
		r.open()
		if r.Head().ParentRef() != head.Ref() || len(heard) != 1 || heard[0] != r.Head().Ref() {
			r.Errorf("the head has gone from %s to %s, and the caller has heard of %v", head.Ref(), r.Head().Ref(), heard)
		}
	})
}
