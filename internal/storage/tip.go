package storage

import (
	"errors"
	"slices"
	"syscall"

	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// tipCheckHeights is how far down LacksWayToTip reads the index.
const tipCheckHeights = 4096

// LacksWayToTip reports whether a block is missing that a start may need to regain the former head, with a
// state at some height. A damaged record is dropped by whoever finds it, and later nothing else shows that loss.
func LacksWayToTip(store Store, stateHeight uint64) (bool, error) {
	p := store.Progress()
	if p.Accepted > 0 { // an operator has settled what was lost until then
		return false, nil
	}
	if n := len(p.Gaps); n > 0 && p.Gaps[n-1].Last > max(p.Base.Height, min(p.Applied, stateHeight)) {
		return true, nil
	}
	// A kill may have come before the gap was saved.
	if p.Tip == nil || len(p.Final) == 0 {
		return false, nil
	}
	want := p.Tip.Ref()
	low := max(p.Applied, p.Base.Height, p.Final[len(p.Final)-1].Last, want.Height-min(want.Height, tipCheckHeights))
	if want.Height <= low {
		return false, nil
	}
	entries, err := store.Entries(low+1, want.Height)
	if err != nil && !errors.Is(err, blockstore.ErrDamaged) && !errors.Is(err, syscall.EIO) {
		return false, err // a lack of descriptors says nothing about the disk
	}
	for _, e := range slices.Backward(entries) {
		if e.Header.Ref() != want {
			continue
		}
		if !e.Parts.Has(blockstore.Whole) && !e.Parts.Has(blockstore.Invalid) {
			return true, nil
		}
		want.Height, want.Hash = want.Height-1, e.Header.Parent
	}
	return err != nil || want.Height > low, nil
}
