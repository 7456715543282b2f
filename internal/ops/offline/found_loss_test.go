package offline

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/seal"
)

// reopened closes the data, and opens it again after a change to its files.
func reopened(t *testing.T, d *Data, change func()) *Data {
	must(t, d.Close())
	change()
	return open(t, d.FS)
}

// backedUp also returns a function that puts some paths back as they are now.
func backedUp(t *testing.T, d *Data, paths ...string) (_ *Data, putBack func()) {
	older := vfs.NewMem()
	clone := func(from, to vfs.FS) {
		for _, path := range paths {
			must(t, to.RemoveAll(path))
			_, err := vfs.Clone(from, to, path, path)
			must(t, err)
		}
	}
	return reopened(t, d, func() { clone(d.FS, older) }), func() { clone(older, d.FS) }
}

func unwind(t *testing.T, d *Data, height uint64) {
	t.Helper()
	_, err := d.Unwind(t.Context(), height)
	must(t, err)
}

func TestDamageStaysALossOnceItsRecordHasBeenDropped(t *testing.T) {
	for name, find := range map[string]func(*testing.T, *Data, chain.Ref){
		"a repair": func(t *testing.T, d *Data, _ chain.Ref) {
			r, err := d.Check(t.Context())
			must(t, errors.Join(err, d.Repair(t.Context(), r)))
		},
		"a saved gap": func(t *testing.T, d *Data, block chain.Ref) {
			_, _ = d.store.Diff(block) // which drops it
			p := d.progress()
			p.Gaps = p.Gaps.With(block.Height, block.Height)
			must(t, d.store.Commit(&blockstore.Batch{Progress: &p}))
		},
		"a read": func(_ *testing.T, d *Data, block chain.Ref) { _, _ = d.store.Diff(block) },
	} {
		t.Run(name, func(t *testing.T) {
			d, _, _ := synced(t)
			d = reopened(t, d, func() {})
			entries, err := d.store.Entries(47, 47)
			must(t, err)
			names, err := d.FS.List("blocks")
			must(t, err)
			for _, name := range names {
				data, _ := d.FS.(*vfs.MemFS).UnsafeGetFileDataBuffer("blocks/" + name)
				copy(data, bytes.ReplaceAll(data, []byte("value46."), []byte("spoilt..")))
			}
			find(t, d, entries[0].Header.Ref())
			d = reopened(t, d, func() {})
			certifyRival(t, d, 50) // which rules the tip out
			heldAtStart(t, d, true)
		})
	}
}

func TestAnUnwindOfOlderBlocksHoldsANodeToTheHeightThatWasGiven(t *testing.T) {
	from, _, file := synced(t)
	d := open(t, vfs.NewMem())
	wantImport(t, d, export(t, from, 1, 42), 42, "")
	d, putBack := backedUp(t, d, "blocks")
	wantImport(t, d, file, 50, "")
	d = reopened(t, d, putBack)
	unwind(t, d, 45)
	heldAtStart(t, reopened(t, d, func() {}), true)
}

func TestAnUnwindWithNoRecordTakesTheOperatorsHeightEvenAboveTheBlocks(t *testing.T) {
	d, _, _ := synced(t)
	d = reopened(t, d, func() { must(t, errors.Join(d.FS.Remove("blocks.record0"), d.FS.Remove("blocks.record1"))) })
	unwind(t, d, 60)
	d = reopened(t, d, func() {})
	heldAtStart(t, d, true)
	unwind(t, d, 50)
	heldAtStart(t, d, false)
}

func TestTheHeightOfAnEarlierUnwindDoesNotPassForTheLatest(t *testing.T) {
	from, _, file := synced(t)
	d := open(t, vfs.NewMem())
	wantImport(t, d, export(t, from, 1, 44), 44, "")
	unwind(t, d, 42)
	d, putBack := backedUp(t, d, "blocks")
	wantImport(t, d, file, 50, "")
	unwind(t, d, 48)
	d = reopened(t, d, func() {
		putBack()
		must(t, d.FS.RemoveAll("state"))
	})
	heldAtStart(t, d, true)
}

func TestAfterAnUnwindAHeadThatIsHeavierThanAnyBeforeNeedNotBeAsHigh(t *testing.T) {
	d, genesis := open(t, vfs.NewMem()), network.Genesis.Block().Header
	grow := func(parent *chain.Header, weight uint64, wantHeld bool) *chain.Header {
		t.Helper()
		r, err := d.run(t.Context())
		must(t, err)
		diff := chain.NewDiff(nil)
		draft := seal.Draft{Parent: parent, Body: chain.NewBody(nil, diff), Diff: diff, StateRoot: parent.StateRoot, Uncoded: true, AddWeight: weight}
		b, err := (&seal.Sequencer{Key: network.SequencerKey}).Seal(draft)
		must(t, err)
		_, err = r.OfferBlock(b.Block)
		must(t, errors.Join(err, r.settle(t.Context())))
		if s := r.Status(); s.Head.Ref() != b.Header.Ref() || s.HeldByLoss != wantHeld {
			t.Fatalf("at %s, held: %t (%s)", s.Head.Ref(), s.HeldByLoss, s.Reason)
		}
		return b.Header
	}
	second := grow(grow(genesis, 1, false), 1, false)
	grow(second, 10, false)
	unwind(t, d, 2)
	must(t, d.state.Unwind(1)) // or the node would go live at once, at block 2
	must(t, d.store.Commit(&blockstore.Batch{Discards: []chain.Ref{second.Ref()}}))
	grow(genesis, 11, true)
	grow(genesis, 13, false)
}
