package journal_test

import (
	"crypto/rand"
	"errors"
	mathrand "math/rand/v2"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/sequencer/journal"
)

var (
	network = refchain.NewNetwork(1)
	block0  = network.Genesis.Block().Header
)

type rig struct {
	*testing.T
	*journal.Journal
	fs *vfs.MemFS
}

func newRig(t *testing.T) *rig {
	r := &rig{T: t, fs: vfs.NewCrashableMem()}
	r.crash()
	return r
}

func (r *rig) check(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

// crash opens the journal again with only what was synced.
func (r *rig) crash() {
	var err error
	r.fs = r.fs.CrashClone(vfs.CrashCloneCfg{})
	r.Journal, err = journal.Open(r.fs, "/", network.Genesis)
	r.check(err)
}

// next is an entry with a new child of a block.
func (r *rig) next(parent *chain.Header, weight uint64) journal.Entry {
	diff := chain.NewDiff(nil)
	sealed, err := seal.Sequencer{Key: network.SequencerKey}.Seal(seal.Draft{
		Parent: parent, Body: chain.NewBody([][]byte{[]byte(rand.Text())}, diff), Diff: diff, AddWeight: weight, Uncoded: true})
	r.check(err)
	return journal.Entry{After: r.State().End, Blocks: []*chain.Block{sealed.Block}}
}

func (r *rig) commit(e journal.Entry) *chain.Header {
	decoded, err := journal.DecodeEntry(e.Encode())
	r.check(err)
	r.check(r.Commit(decoded))
	return e.Tip()
}

func TestAnEntryIsRejectedUnlessItFollowsTheLast(t *testing.T) {
	r := newRig(t)
	first := r.commit(r.next(block0, 1))
	stale := r.next(first, 1)
	onStale := r.next(stale.Tip(), 1)
	onStale.After = stale.End()
	r.commit(r.next(first, 1))
	afterARival := r.Commit(onStale)
	r.commit(journal.Entry{After: r.State().End, MoveTo: first})
	for _, err := range []error{afterARival, r.Commit(stale), r.Append(journal.Entry{After: r.State().End})} {
		if !errors.Is(err, journal.ErrRejected) {
			t.Error("it ended with", err)
		}
	}
	r.crash()
	if end := r.State().End; end != (journal.Position{Count: 3, Tip: first.Hash()}) {
		t.Error("the journal ends at", end)
	}
}

func TestTheHighWaterMarkFallsOnlyToTheNextBranchThatCanStillWin(t *testing.T) {
	r := newRig(t)
	heaviest, trunk := r.commit(r.next(block0, 90)), r.commit(r.next(block0, 1))
	valid := r.commit(r.next(trunk, 50))
	invalid := r.commit(r.next(valid, 100))
	r.commit(r.next(invalid, 1))
	r.commit(journal.Entry{After: r.State().End, MoveTo: trunk, Invalid: invalid})
	head := r.commit(r.next(trunk, 1))
	for range 2 {
		for final, want := range map[*chain.Header]*chain.Header{block0: heaviest, trunk: valid, head: head} {
			if got := r.HighWater(head, final.Ref()); got.Ref() != want.Ref() {
				t.Errorf("with block %s final, the mark is at weight %d, and not %d", final.Ref(), got.Weight, want.Weight)
			}
		}
		r.crash()
	}
}

func TestADamagedEntryIsAnError(t *testing.T) {
	r := newRig(t)
	e := r.next(block0, 1)
	encoded := e.Encode()
	for length := range encoded {
		if _, err := journal.DecodeEntry(encoded[:length]); err == nil {
			t.Errorf("%d of its %d bytes were taken for an entry", length, len(encoded))
		}
	}
	r.commit(r.next(r.commit(e), 1))
	file, err := r.fs.OpenReadWrite("/00000000000000000000-1.signed", vfs.WriteCategoryUnspecified)
	r.check(err)
	_, err = file.WriteAt([]byte("damage"), int64(chain.HeaderBytes))
	r.check(errors.Join(err, file.Close()))
	if block, err := r.Block(e.Tip().Ref()); block != nil || err == nil {
		t.Errorf("it returned %v and %v", block, err)
	}
}

func TestForgettingDuringACommitLeavesADurableEntry(t *testing.T) {
	r := newRig(t)
	first := r.commit(r.next(block0, 1))
	var err error
	r.Journal, err = journal.Open(errorfs.Wrap(r.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpCreate {
			return nil
		}
		r.Forget(first.Height)
		return errorfs.ErrInjected
	})), "/", network.Genesis)
	r.check(err)
	err = r.Commit(r.next(first, 1))
	if names, _ := r.fs.List("/"); err == nil || len(names) != 1 {
		t.Errorf("the commit ended with %v, and left %v", err, names)
	}
}

func TestAPowerCutAmidUnsyncedCommitsLeavesNoGapAndLosesAtMostTheLast(t *testing.T) {
	r, chance := newRig(t), mathrand.New(mathrand.NewPCG(1, 1))
	var mu sync.Mutex
	var committed uint64
	cuts := map[*vfs.MemFS]uint64{}
	tip := r.commit(r.next(block0, 1))
	var err error
	r.Journal, err = journal.Open(errorfs.Wrap(r.fs, errorfs.InjectorFunc(func(errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		cuts[r.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * chance.IntN(2), RNG: chance})] = committed
		return nil
	})), "/", network.Genesis)
	r.check(err)
	const final = 10
	for range 2 * final {
		e := r.next(tip, 1)
		r.check(r.CommitUnsynced(e))
		mu.Lock()
		tip, committed = e.Tip(), e.Tip().Height
		mu.Unlock()
		r.Forget(min(tip.Height, final))
	}
	r.check(r.Sync())
	if r.crash(); r.State().End.Tip != tip.Hash() {
		t.Error("after Sync it ends at", r.State().End)
	}
	for disk, committed := range cuts {
		j, err := journal.Open(disk, "/", network.Genesis)
		r.check(err)
		at := j.State().Tip
		if at == nil || at.Height+1 < committed {
			t.Fatalf("with block %d committed, it ends at %v", committed, at)
		}
		for ; at.Height > final+1; at = j.Header(at.ParentRef()) {
			if j.Header(at.ParentRef()) == nil {
				t.Fatal("it lacks the parent of block", at.Ref())
			}
		}
	}
}

func TestExclusionIsFoundAtEveryDistanceAlsoAfterForgetting(t *testing.T) {
	r := newRig(t)
	trunk := []*chain.Header{block0}
	for range 70 {
		trunk = append(trunk, r.commit(r.next(trunk[len(trunk)-1], 1)))
	}
	const fork = 37
	branch := trunk[fork]
	for range 40 {
		branch = r.commit(r.next(branch, 2))
	}
	for _, forgotten := range []uint64{0, 21} {
		r.Forget(forgotten)
		for _, final := range trunk[forgotten:] {
			if r.Excludes(trunk[70].Ref(), final.Ref()) || r.Excludes(branch.Ref(), final.Ref()) != (final.Height > fork) {
				t.Errorf("with %d forgotten, it is wrong about final block %d", forgotten, final.Height)
			}
		}
	}
}
