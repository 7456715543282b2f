package sequencer_test

import (
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/sequencer/journal"
)

// Its state is below the journal's first block, and its node cannot supply the rest, so every try fails at once.
func TestAMemberThatCannotFollowStillForgetsFinalBlocks(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, a, b, _ *fakeMember) {
		b.node.down.Store(true)
		b.journal.Forget(a.seal(3).Height)
		b.journalFS.free.Store(10_000)
		defer b.run(func(*seal.Sealed) {})()
		final := a.seal(3)
		a.node.set(func() { a.node.final = final.Ref() })
		if a.seal(20); b.journal.Header(final.Ref()) != nil {
			g.Error("it keeps block", final.Ref())
		}
	})
}

func TestAMemberWhoseJournalStaysBelowFinalityForgetsWhatTheOthersHave(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, a, b, _ *fakeMember) {
		first := a.seal(1)
		a.seal(4)
		entries, size := a.journal.Export(0)
		disk := &sizedDisk{FS: vfs.NewMem()}
		behind, err := journal.Open(disk, "/", network.Genesis)
		g.check(err)
		g.check(behind.Import(io.LimitReader(entries, size)))
		g.check(b.Close())
		b.cfg.Group = stuckLog{fakeLog{b}, behind}
		b.open()
		final := a.seal(3)
		a.node.set(func() { a.node.final = final.Ref() })
		if a.seal(20); behind.Header(first.Ref()) != nil {
			g.Error("it keeps block", first.Ref())
		}
	})
}

// stuckLog has a journal that gets no more entries.
type stuckLog struct {
	fakeLog
	stuck *journal.Journal
}

func (l stuckLog) Journal() *journal.Journal { return l.stuck }
