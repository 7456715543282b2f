package sequencer_test

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/sequencer"
)

// answerlessNode takes each block, and its answer is lost.
type answerlessNode struct{ *fakeNode }

func (n answerlessNode) SubmitBlock(ctx context.Context, b *chain.Block) error {
	return errors.Join(n.fakeNode.SubmitBlock(ctx, b), syscall.ECONNRESET)
}

func (n answerlessNode) SubmitHeader(ctx context.Context, h *chain.Header) error {
	return errors.Join(n.fakeNode.SubmitHeader(ctx, h), syscall.ECONNRESET)
}

func TestOpenTellsOfABlockThatAFailedOpenHandedOver(t *testing.T) {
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
		r.cfg.Node = answerlessNode{r.node}
		if s, err := r.tryOpen(r.cfg); err == nil && r.inGroup { // a member asks its node again
			r.check(s.Close())
		} else if !errors.Is(err, syscall.ECONNRESET) {
			r.Fatalf("the first Open returned %v", err)
		}
		r.cfg.Node = r.node
		r.open()
		if r.Head().ParentRef() != head.Ref() || !slices.Equal(heard, []chain.Ref{r.Head().Ref()}) {
			r.Errorf("the head has gone from %s to %s, and the caller has heard of %v", head.Ref(), r.Head().Ref(), heard)
		}
	})
}

func TestLeadTellsOfABlockThatCommitsAfterItsWaitHasEnded(t *testing.T) {
	for waits, want := range []int{0, 1, 0} {
		withGroup(t, false, func(g *fakeGroup, a, _, _ *fakeMember) {
			heard := 0
			a.cfg.Replayed = func(*chain.Block) { heard++ }
			a.reopen()
			p, err := a.build().Propose(g.Context())
			g.check(err)
			for range waits {
				ctx, cancel := context.WithTimeout(g.Context(), commitTime*2/3)
				_, err = p.Wait(ctx)
				cancel()
			}
			if a.seal(3); heard != want {
				g.Errorf("the last of %d waits gave %v, and the caller has heard of %d blocks", waits, err, heard)
			}
		})
	}
}

func TestAMemberThatIsClosedBeforeItsCallerHearsOfABlockTellsOfItWhenOpened(t *testing.T) {
	for _, closesAfter := range []time.Duration{0, time.Second} { // before the commit, and after it
		withGroup(t, false, func(g *fakeGroup, a, _, _ *fakeMember) {
			var heard []chain.Ref
			a.cfg.Replayed = func(b *chain.Block) { heard = append(heard, b.Header.Ref()) }
			a.reopen()
			a.seal(1)
			p, err := a.build().Propose(g.Context())
			g.check(err)
			ctx, cancel := context.WithTimeout(g.Context(), commitTime/2)
			defer cancel()
			_, err = p.Wait(ctx)
			time.Sleep(closesAfter)
			a.reopen()
			time.Sleep(commitTime)
			if a.seal(1); !slices.Equal(heard, []chain.Ref{p.Block()}) {
				g.Errorf("the wait gave %v, and the caller has heard of %v", err, heard)
			}
		})
	}
}

func TestAMemberThatIsKilledBeforeItsCallerHearsOfBlocksTellsOfThemWhenOpened(t *testing.T) {
	for _, count := range []int{1, 8} {
		for _, opensAfter := range []time.Duration{0, time.Second} { // before the commit, and after it
			withGroup(t, false, func(g *fakeGroup, a, _, _ *fakeMember) {
				var heard, undecided []chain.Ref
				disk := vfs.NewCrashableMem()
				a.cfg.FS, a.cfg.Replayed = disk, func(b *chain.Block) { heard = append(heard, b.Header.Ref()) }
				a.reopen()
				a.seal(20)
				ended, cancel := context.WithCancel(g.Context())
				cancel()
				for range count {
					p, err := a.build().Propose(g.Context())
					g.check(err)
					if _, err := p.Wait(ended); !errors.Is(err, sequencer.ErrUndecided) {
						g.Fatal("the wait gave", err)
					}
					undecided = append(undecided, p.Block())
				}
				g.check(a.SaveState())
				a.cfg.FS = disk.CrashClone(vfs.CrashCloneCfg{})
				time.Sleep(opensAfter)
				a.reopen()
				time.Sleep(time.Second)
				if a.seal(1); len(heard) < count || len(heard) >= 20 || !slices.Equal(heard[len(heard)-count:], undecided) {
					g.Errorf("%v were undecided, and the caller has heard of %v", undecided, heard)
				}

				heard = nil
				a.reopen()
				if a.seal(1); len(heard) > 0 {
					g.Errorf("after a clean stop, the caller has heard of %v again", heard)
				}
			})
		}
	}
}
