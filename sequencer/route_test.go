package sequencer_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/sequencer"
)

// rebuiltNode began at the block that it reports as finalized, and has no header between that and block 0.
type rebuiltNode struct{ prunedNode }

func (n rebuiltNode) Header(ctx context.Context, at api.BlockID) (*chain.Header, error) {
	if at.Height != nil && 0 < *at.Height && *at.Height < n.final {
		return nil, api.ErrPruned
	}
	return n.prunedNode.Header(ctx, at)
}

// crash ends the sequencer, and leaves on its disk only what was synced.
func (r *rig) crash() {
	r.cfg.FS = r.cfg.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	r.check(r.Close())
}

func (r *rig) wantToCarryOnFrom(last *chain.Header) {
	r.Helper()
	reopened, err := r.tryOpen(r.cfg)
	r.check(err)
	r.Sequencer = reopened
	if next := r.sealBlocks(1); next.ParentRef() != last.Ref() {
		r.Fatalf("it had signed %s, and now builds on %s", last.Ref(), next.ParentRef())
	}
}

func TestASequencerCarriesOnWithANodeThatWasRebuiltFromACheckpoint(t *testing.T) {
	testmark.Slow(t)
	saveAtBlock3 := func(r *rig, final uint64) {
		r.sealBlocks(2)
		r.node.final = final
		r.sealBlocks(1)
		r.Finalize(final)
	}
	for name, story := range map[string]func(*rig){
		"the state is at block 0":           func(r *rig) { r.sealBlocks(3) },
		"the journal has the state's block": func(r *rig) { saveAtBlock3(r, 1) },
		"the journal has forgotten the state's block": func(r *rig) {
			saveAtBlock3(r, 1)
			r.node.final = 3
			r.sealBlocks(1)
			r.Finalize(3)
		},
		"the journal has a branch that was left": func(r *rig) {
			saveAtBlock3(r, 1)
			fork, atFork := r.Head(), r.state
			r.sealBlocks(2)
			r.check(r.Unwind(fork))
			r.state = atFork
		},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, false, func(r *rig) {
				r.journalled()
				story(r)
				last := r.sealBlocks(4)
				r.crash()
				r.cfg.Node, r.node.final = rebuiltNode{prunedNode{r.node}}, last.Height-1
				r.wantToCarryOnFrom(last)
			})
		})
	}
}

func TestAJournalOfAnotherBranchDoesNotStandInForANodesHeaders(t *testing.T) {
	withRig(t, false, func(r *rig) {
		fs := r.journalled()
		fork, atFork := r.sealBlocks(1), r.state
		r.sealBlocks(3)
		old := fs.CrashClone(vfs.CrashCloneCfg{})
		r.check(r.Unwind(fork))
		r.state = atFork
		r.sealBlocks(5)
		r.cfg.FS, r.cfg.Node, r.node.final = old, rebuiltNode{prunedNode{r.node}}, 4
		r.wantStopAndAdopt(r.Head())
		if _, err := r.tryOpen(r.cfg); !errors.Is(err, api.ErrPruned) {
			r.Fatal(err)
		}
	})
}

func TestASequencerOpensAfterItsJournalFailedBelowAHeightThatWasCalledFinal(t *testing.T) {
	withRig(t, false, func(r *rig) {
		full := false
		r.cfg.FS = errorfs.Wrap(r.journalled(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if full && strings.HasPrefix(op.Path, "journal") && op.Kind == errorfs.OpCreate {
				return syscall.ENOSPC
			}
			return nil
		}))
		r.check(r.Close())
		r.open()
		r.Finalize(100)
		first, last := r.sealBlocks(1), r.sealBlocks(1)
		r.finalizeAtNode(last.Height)
		if r.Unwind(first) == nil {
			r.Fatal("it unwound a block that was called final")
		}
		full = true
		if _, err := r.sealEmpty(); !errors.Is(err, syscall.ENOSPC) {
			r.Fatal(err)
		}
		if r.inGroup { // a majority had saved it before the journal failed
			last = r.Head()
			synctest.Wait() // for the node to have it, since this member has no log to get it from again
		}
		r.check(r.Close())
		if full = false; r.inGroup {
			r.wantStopAndAdopt(last)
		}
		r.wantToCarryOnFrom(last)
	})
}

func TestOpenDoesNotUnwindFinalBlocksThatTheNodeHasYetToApply(t *testing.T) {
	withRig(t, false, func(r *rig) {
		r.journalled()
		last := r.sealBlocks(4)
		r.Finalize(last.Height)
		r.check(r.Close())
		r.node.blocks = r.node.blocks[:2]
		r.wantToCarryOnFrom(last)
	})
}

func TestASignerWhoseStateCouldNotBeSavedSaysThatItMustBeOpenedAgain(t *testing.T) {
	withRig(t, false, func(r *rig) {
		var full atomic.Bool
		r.cfg.FS = errorfs.Wrap(r.journalled(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if full.Load() && strings.HasPrefix(op.Path, "state") && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				return syscall.ENOSPC
			}
			return nil
		}))
		r.wantToOpenAt(r.Head())
		last := r.sealBlocks(2)
		full.Store(true)
		if err := r.SaveState(); !errors.Is(err, syscall.ENOSPC) {
			r.Fatal("the save returned", err)
		}
		full.Store(false)
		if sealed, err := r.sealEmpty(); sealed != nil || !errors.Is(err, syscall.ENOSPC) {
			r.Errorf("it returned %v and %v", sealed, err)
		}
		if err := r.Lead(r.Context()); err == nil || !strings.Contains(err.Error(), "must be opened again") {
			r.Error("Lead returned", err)
		}
		_ = r.Close() // which repeats the error
		r.wantToCarryOnFrom(last)
	})
}

func TestALoneSignerThatStaysOpenSaysWhenItsJournalHasFailed(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, m, _, _ *fakeMember) {
		full := true
		m.cfg.StayOpen = true
		m.cfg.FS = errorfs.Wrap(m.cfg.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if full && strings.HasPrefix(op.Path, "journal") && op.Kind == errorfs.OpCreate {
				return syscall.ENOSPC
			}
			return nil
		}))
		m.goAlone()
		if err := m.Lead(g.Context()); !errors.Is(err, sequencer.ErrMustReopen) || !errors.Is(err, syscall.ENOSPC) {
			g.Fatal("Lead returned", err)
		}
		full = false
		m.reopen()
		m.seal(1)
	})
}

func TestALoneSignersUnwindHoldsThoughItsStateFailsToFollow(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, m, _, _ *fakeMember) {
		var full atomic.Bool
		m.cfg.FS = errorfs.Wrap(m.cfg.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if full.Load() && strings.HasPrefix(op.Path, "state") && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				return syscall.ENOSPC
			}
			return nil
		}))
		m.goAlone()
		fork := m.seal(1)
		m.seal(2)
		g.check(m.SaveState())
		full.Store(true)
		g.check(m.Unwind(fork))
		if err := m.Lead(g.Context()); !errors.Is(err, sequencer.ErrMustReopen) {
			g.Fatal("Lead returned", err)
		}
		full.Store(false)
		_ = m.Close() // which repeats the error
		m.open()
		if next := m.seal(1); next.ParentRef() != fork.Ref() {
			g.Error("it has built on block", next.ParentRef())
		}
	})
}
