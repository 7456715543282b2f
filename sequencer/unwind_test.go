package sequencer_test

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/sequencer"
)

// failing has some operations on a member's state fail while the result is set.
func (m *fakeMember) failing(err error, affects func(errorfs.Op) bool) *atomic.Bool {
	var fails atomic.Bool
	m.cfg.FS = errorfs.Wrap(m.cfg.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if fails.Load() && strings.HasPrefix(op.Path, m.cfg.Dir) && affects(op) {
			return err
		}
		return nil
	}))
	m.reopen()
	return &fails
}

func isSync(op errorfs.Op) bool {
	return op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
}
func isRead(op errorfs.Op) bool {
	return op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt
}

func TestAnUnwindOnAFailingDiskTakesEffectJustIfItSucceeds(t *testing.T) {
	for name, affects := range map[string]func(errorfs.Op) bool{"syncs": isSync, "reads": isRead} {
		t.Run(name, func(t *testing.T) {
			withEachSigner(t, false, func(g *fakeGroup, m *fakeMember) {
				fork, tip := m.seal(2), m.seal(3)
				fails := m.failing(syscall.EIO, affects)
				m.build()
				fails.Store(true)
				err := m.Unwind(fork)
				fails.Store(false)
				if !m.leads() {
					m.Close()
					m.open()
					g.elect(m)
				}
				want := map[bool]*chain.Header{true: fork, false: tip}[err == nil]
				if committed := m.journal.State().Tip; committed != nil && committed.Ref() != want.Ref() {
					g.Errorf("Unwind returned %v, and the group is at block %s", err, committed.Ref())
				}
				if next := m.seal(1); next.ParentRef() != want.Ref() {
					g.Errorf("Unwind returned %v, and the next block follows %s", err, next.ParentRef())
				}
			})
		})
	}
}

func TestALoneSignersBlockIsUndecidedIfItsJournalFails(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, a, _, _ *fakeMember) {
		var fails atomic.Bool
		a.cfg.FS = errorfs.Wrap(a.cfg.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if fails.Load() && op.Path == "journal" && isSync(op) {
				return syscall.EIO
			}
			return nil
		}))
		a.goAlone()
		fails.Store(true)
		sealed, err := a.build().Seal(g.Context())
		fails.Store(false)
		a.reopen()
		if sealed != nil || !errors.Is(err, sequencer.ErrUndecided) || a.Head().Height != 1 {
			g.Errorf("it returned %v and %v, and then opened at block %s", sealed, err, a.Head().Ref())
		}
	})
}

func TestALeaderWhoseStateHangsInUnwindLosesTheLead(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, a, b, _ *fakeMember) {
		var hung atomic.Bool
		hangs := a.failing(nil, func(op errorfs.Op) bool {
			if isSync(op) && !hung.Swap(true) && !b.leadsWithin(11*time.Second) {
				g.Error("the leader keeps the lead")
			}
			return false
		})
		fork := a.seal(1)
		a.seal(2)
		synctest.Wait()
		hangs.Store(true)
		g.check(a.Unwind(fork))
		hangs.Store(false)
		if !hung.Load() {
			g.Error("Unwind has saved nothing")
		}
	})
}

func TestALeaderWhoseNodeIsBehindDoesNotUndoAnUnwind(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, a, b, _ *fakeMember) {
		earlier := []*chain.Block{network.Genesis.Block()} // a lone signer's
		for range 4 {
			earlier = append(earlier, g.childOf(last(earlier).Header, network.SequencerKey))
		}
		give := func(m *fakeMember, blocks []*chain.Block) {
			for _, block := range blocks {
				g.check(m.node.SubmitBlock(g.Context(), block))
			}
		}
		give(a, earlier)
		give(b, earlier[:4])
		a.leads()
		g.check(a.Unwind(earlier[1].Header))
		g.elect(b)
		b.leads()
		give(b, earlier)
		g.elect(b)
		if next := b.seal(1); next.ParentRef() != earlier[1].Header.Ref() {
			g.Error("it has built on block", next.ParentRef())
		}
	})
}

func TestNoUnwindGoesBelowABlockThatTheNodeHasJustFinalized(t *testing.T) {
	withEachSigner(t, false, func(g *fakeGroup, m *fakeMember) {
		below, final, tip := m.seal(1), m.seal(1), m.seal(1)
		m.node.set(func() { m.node.final = final.Ref() })
		if err := m.Unwind(below); err == nil || m.Head().Ref() != tip.Ref() {
			g.Fatalf("it has unwound to block %s: %v", m.Head().Ref(), err)
		}
		g.check(m.Unwind(final))
		if next := m.seal(1); next.ParentRef() != final.Ref() {
			g.Error("it has built on block", next.ParentRef())
		}
		if m.node.down.Store(true); m.Unwind(below) == nil {
			g.Error("it has forgotten what its node said")
		}
	})
}

func TestNoRestartTakesBackAnUnwind(t *testing.T) {
	for _, invalidNext := range []bool{false, true} {
		withEitherSigner(t, func(g *fakeGroup, m *fakeMember) {
			fork := m.seal(1)
			g.wantNodesAt(m.seal(3))
			g.check(m.Unwind(fork))
			if invalidNext {
				invalid := m.seal(1)
				for _, m := range g.members {
					m.node.set(func() { m.node.invalid = invalid.Ref() })
				}
				time.Sleep(time.Second)
				g.wantStopAt(m, invalid)
				g.overrule(m, invalid)
			}
			g.check(g.tryAgain(m))
			next := m.seal(1)
			if g.wantNodesAt(next); next.ParentRef() != fork.Ref() {
				g.Error("it has built on block", next.ParentRef())
			}
		})
	}
}
