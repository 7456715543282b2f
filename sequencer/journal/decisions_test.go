package journal_test

import (
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/sequencer/journal"
)

func (r *rig) settling(block *chain.Header) journal.Entry {
	return journal.Entry{After: r.State().End, Decisions: &journal.Decisions{Settled: block.Ref()}}
}

func TestDecisionsOutlastACrashForgettingAndAnExportFromAnyPosition(t *testing.T) {
	for later := range 3 {
		r := newRig(t)
		first := r.commit(r.next(block0, 1))
		r.commit(r.settling(first))
		tip := r.commit(r.next(first, 1))
		want := r.settling(tip)
		r.commit(want)
		for range later {
			tip = r.commit(r.next(tip, 1))
		}
		end := r.State().End
		for _, forgotten := range []uint64{0, tip.Height} {
			r.Forget(forgotten)
			r.crash()
			other := newRig(t)
			entries, size := r.Export(0)
			r.check(other.Import(io.LimitReader(entries, size)))
			other.crash()
			for _, now := range []journal.State{r.State(), other.State()} {
				if now.End != end || now.Tip.Ref() != tip.Ref() || now.Decisions != *want.Decisions {
					t.Fatalf("with %d later blocks, and %d forgotten: %+v", later, forgotten, now)
				}
			}
		}
	}
}

func TestAnEntryIsRejectedIfItFollowsOtherDecisionsOrTheSameOnAnotherBlock(t *testing.T) {
	r := newRig(t)
	first := r.commit(r.next(block0, 1))
	rival := r.next(first, 1)
	tip := r.commit(r.next(first, 1))
	onRival := r.settling(first)
	onRival.After = rival.End()
	other := r.settling(tip)
	r.commit(r.settling(first))
	for _, missed := range []journal.Entry{onRival, other} {
		if err := r.Commit(journal.Entry{After: missed.End(), MoveTo: first}); !errors.Is(err, journal.ErrRejected) {
			t.Error("it has taken the move:", err)
		}
	}
}

var decisionsFiles = []string{"/18446744073709551615-0.moved", "/18446744073709551614-0.moved"}

func (r *rig) flipByteOf(name string) {
	f, err := r.fs.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
	r.check(err)
	_, err = f.WriteAt([]byte{0xff}, 45)
	r.check(errors.Join(err, f.Sync(), f.Close()))
}

func TestDecisionsOutlastTheLossOfEachOfTheirFilesInTurn(t *testing.T) {
	for harm, do := range map[string]func(r *rig, name string){
		"deleted": func(r *rig, name string) { r.check(r.fs.Remove(name)) },
		"damaged": (*rig).flipByteOf,
		"stale":   func(r *rig, name string) { r.check(vfs.Copy(r.fs, "/old", name)) },
	} {
		r := newRig(t)
		first := r.commit(r.next(block0, 1))
		r.commit(r.settling(first))
		r.check(vfs.Copy(r.fs, decisionsFiles[0], "/old"))
		settled := r.commit(r.next(first, 1))
		r.commit(r.settling(settled))
		r.commit(r.next(settled, 1))
		for _, name := range decisionsFiles {
			do(r, name)
			j, err := journal.Open(r.fs, "/", network.Genesis)
			if r.check(err); j.State().Settled != settled.Ref() {
				t.Fatalf("with %s %s, block %s is settled", name, harm, j.State().Settled)
			}
			r.crash()
		}
	}
}

func TestAJournalWithNoSoundCopyOfItsDecisionsIsRefused(t *testing.T) {
	for _, deleted := range []bool{false, true} {
		r := newRig(t)
		r.commit(r.settling(r.commit(r.next(block0, 1))))
		r.flipByteOf(decisionsFiles[0])
		if r.flipByteOf(decisionsFiles[1]); deleted {
			r.check(r.fs.Remove(decisionsFiles[0]))
		}
		if _, err := journal.Open(r.fs, "/", network.Genesis); err == nil || !strings.Contains(err.Error(), "damaged") {
			t.Fatal("it has answered", err)
		}
	}
}
