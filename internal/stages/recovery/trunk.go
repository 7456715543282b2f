package recovery

import (
	"errors"
	"slices"
	"sort"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/statedb"
)

// The tree vouches for the state's block by holding its whole chain above finality. After a
// long stall of finality it cannot, so the search reads that chain from disk, a page at a time.

// checkTrunk takes the state back, in one step, to the last block of its chain that is saved and
// not known to be ruled out. If the tree may lack them, it returns the headers that lead there
// from the finalized block, or as many as stay in memory and one more, which is to be the root.
func (s *search) checkTrunk() ([]blockstore.Entry, error) {
	at, run := s.state.Head(), s.progress.Final[0]
	if at.Height <= run.First || (!s.unread && at.Height <= s.progress.Applied+s.depth) {
		return nil, nil
	}
	// Nor has the tree those of a run that was being linked through the trunk.
	unread := s.unread || slices.ContainsFunc(s.progress.Final[1:], func(r blockstore.Run) bool { return !r.Empty() && r.First <= at.Height })
	sound, err := s.lastFinalAncestor(at)
	if err == nil && sound == run.Last && unread {
		sound, err = s.lastSavedAncestor(at, sound)
	} else if sound == run.Last {
		sound = at.Height
	}
	if err == nil && sound < at.Height {
		if err = s.state.Unwind(sound); err == nil {
			err = s.state.Flush() // found up there after a crash, it would seem to have outlived a loss
		}
	}
	switch {
	case errors.Is(err, statedb.ErrNotRetained): // the state is ahead of the saved certificates
		return nil, nil
	case err != nil || !unread || sound <= run.Last:
		return nil, err
	}
	return storage.ReadLine(s.store, s.state.Head(), max(sound-min(sound, s.depth), run.Last+1))
}

// lastFinalAncestor is the highest height at which the state's chain is the final one.
func (s *search) lastFinalAncestor(at chain.Ref) (_ uint64, err error) {
	run := s.progress.Final[0]
	differs := func(height uint64) bool {
		own, stateErr := s.state.Ancestor(at, height)
		if errors.Is(stateErr, statedb.ErrNotRetained) { // it forgets only what is final
			return false
		}
		final, storeErr := s.finalHeader(height)
		if err == nil {
			err = errors.Join(stateErr, storeErr)
		}
		return err == nil && own != final.Ref()
	}
	top := min(at.Height, run.Last)
	if !differs(top) {
		return top, err
	}
	agreeing := sort.Search(int(top-run.First), func(i int) bool { return differs(run.First + 1 + uint64(i)) })
	return run.First + uint64(agreeing), err
}

// lastSavedAncestor is how far the state's chain goes on from a height through blocks that are whole and not ruled out.
func (s *search) lastSavedAncestor(at chain.Ref, height uint64) (uint64, error) {
	unsound := func(e blockstore.Entry) bool {
		_, inRun := storage.RunAt(s.progress.Final, e.Header.Height)
		return !e.Parts.Has(blockstore.Whole) || e.Parts.Has(blockstore.Invalid) || (inRun && !e.Parts.Has(blockstore.Final))
	}
	for top := at.Height; height < top; {
		last := min(height+scanHeights, top)
		line, err := storage.ReadApplied(s.store, s.state, at, height+1, last)
		if lost, ok := errors.AsType[*storage.LostHeaders](err); ok {
			top = lost.First - 1
			continue
		}
		if err != nil {
			return 0, err
		}
		if i := slices.IndexFunc(line, unsound); i >= 0 {
			return height + uint64(i), nil
		}
		height = last
	}
	return height, nil
}

// overtaken reports that a run of final headers has come to hold the height of some of the recent
// ones, since the search began, and may not be of their chain. The tree would take them for final.
func (r *Recovery) overtaken(recent []blockstore.Entry) bool {
	if len(recent) == 0 {
		return false
	}
	first, last := recent[0].Header.Height, recent[len(recent)-1].Header.Height
	return slices.ContainsFunc(r.finality.Runs(), func(run blockstore.Run) bool {
		if run.Empty() || run.Last < first || run.First > last {
			return false
		}
		highest := recent[min(run.Last, last)-first]
		return !highest.Parts.Has(blockstore.Final) && highest.Header.Hash() != run.Hash
	})
}

// reroot has the tree begin at a final block, or at the first of the recent headers if they do not reach down to that.
func (r *Recovery) reroot(final *chain.Header, recent []blockstore.Entry) {
	if len(recent) > 0 && recent[0].Header.Height > final.Height+1 {
		r.head.RerootAbove(final, recent[0].Header)
		recent = recent[1:]
	} else {
		r.head.Reroot(final)
	}
	for _, e := range recent {
		r.headers.TakeSaved(e)
	}
}
