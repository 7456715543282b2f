package recovery

import (
	"errors"
	"slices"
	"sort"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages/applier"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/statedb"
)

// readyAt lists the blocks of whole chains at the last height of a page of the tree.
type readyAt struct {
	height uint64
	blocks []chain.Ref
}

func (n *node) readyBelow(height uint64) (pages []readyAt) {
	for _, last := n.Tree.Page(n.Tree.Root().Height + 1); last < height && n.Tree.HasFolds(); _, last = n.Tree.Page(last + 1) {
		if n.Tree.Joined(last) {
			continue
		}
		page := readyAt{height: last}
		for b := range n.Tree.At(last) {
			if b.Ready() {
				page.blocks = append(page.blocks, b.Ref())
			}
		}
		pages = append(pages, page)
	}
	return pages
}

// undoUnvouched is the step for a state whose block the store cannot vouch for. One that has left the final chain goes back to the fork, and any
// other by whole pages or else by one block. A search reads all the final headers that are yet to be applied, so one for each block could take an hour.
func undoUnvouched(ready []readyAt) step {
	return func(s *search) (outcome, error) {
		if found, err := replaceIfUnchecked(s); found != nil || err != nil {
			return found, err
		}
		at, run := s.state.Head(), s.final()
		if at.Height > run.First {
			// The steps of one block will meet any error that is in their way.
			if fork, err := s.lastFinalAncestor(at); err == nil && fork < min(at.Height, run.Last) {
				if err := s.state.Unwind(fork); !errors.Is(err, statedb.ErrNotRetained) {
					return nil, err
				}
			}
		}
		page := sort.Search(len(ready), func(i int) bool {
			own, err := s.state.Ancestor(at, ready[i].height)
			return err == nil && !slices.Contains(ready[i].blocks, own)
		})
		if page < len(ready) && ready[page].height > s.settled() {
			return nil, s.state.Unwind(ready[page].height)
		}
		return s.undoLastBlock(at)
	}
}

// settled is a height up to which the head's blocks were once saved and final, if the state keeps history. It could
// undo those, but is kept as one without history would be: peers may have pruned the blocks that lead back.
func (s *search) settled() uint64 {
	if w := s.progress.HighWater; s.keepsHistory && w.Head != nil {
		return min(w.Final, w.Head.Height)
	}
	return 0
}

// undoLastBlock leaves a state that cannot go back to wait for finality, or replaces it if that has ruled it out.
func (s *search) undoLastBlock(at chain.Ref) (outcome, error) {
	unfinal := at.Height > s.final().Last
	if !unfinal || at.Height > s.settled() {
		if err := s.state.Unwind(at.Height - 1); !errors.Is(err, statedb.ErrNotRetained) {
			return nil, err
		}
	}
	if unfinal {
		return &ahead{at: at}, nil
	}
	invalid, err := storage.FirstInvalid(s.store, s.final().First, at.Height)
	if err != nil {
		return nil, err
	}
	if invalid.Height == 0 {
		final, err := s.finalHeader(at.Height)
		if err != nil || final.Ref() == at { // finality may have reached it since the last search
			return nil, err
		}
	}
	return s.replace(storage.RuledOut(at))
}

// undoUnsaved takes the state back below any final block whose payload is not saved. A block
// is applied while it is being saved, so the state's last batch can reach the disk without it.
// If the state cannot go back that far, the block had been saved, and its loss is damage.
func (s *search) undoUnsaved() error {
	at := s.state.Head().Height
	first, last := max(s.progress.Applied, s.settled(), at-min(at, applier.MaxBatch))+1, min(at, s.final().Last)
	if first > last {
		return nil
	}
	entries, err := s.store.Entries(first, last)
	for _, e := range entries {
		if e.Parts.Has(blockstore.Final) && !e.Parts.Has(blockstore.Payload) {
			if err := s.state.Unwind(e.Header.Height - 1); !errors.Is(err, statedb.ErrNotRetained) {
				return err
			}
		}
	}
	return err
}
