package stages

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/blockstore"
	"github.com/tessel-network/tessel/internal/state"
)

// mending is the final headers that have been found lost, and without which the
// head cannot move. Losses up to the head can wait, and go to the repairer.
type mending struct {
	headers      *Gap // one gap at a time
	lookingAhead bool
	unsaved      int // records of blocks outside the tree that are being saved
}

// busy reports whether reading final headers from disk would fail again.
func (m *mending) busy() bool { return m.headers != nil || m.unsaved > 0 }

// lostHeaders is final headers that should be on disk and are not.
type lostHeaders struct{ gap Gap }

func (e *lostHeaders) Error() string {
	return fmt.Sprintf("headers %d to %d are missing or damaged on disk", e.gap.First, e.gap.Last)
}

// lostPayload is the same for parts of one block.
type lostPayload struct {
	header *chain.Header
	parts  blockstore.Parts
}

func (e *lostPayload) Error() string {
	return fmt.Sprintf("the payload of block %s is missing or damaged on disk", e.header.Ref())
}

// readBlock reads parts of a block, or fails with a *lostPayload. It checks them
// against the header, so no fault of the disk's can pass for the sequencer's.
func readBlock(store Store, h *chain.Header, parts blockstore.Parts) (*chain.Block, error) {
	b, lost := &chain.Block{Header: h}, &lostPayload{header: h}
	var bodyErr, diffErr error
	if parts.Has(blockstore.Body) {
		if b.Body, bodyErr = store.Body(h.Ref()); isGone(bodyErr) || bodyErr == nil && b.Body.Hash() != h.BodyHash {
			lost.parts |= blockstore.Body
		}
	}
	if parts.Has(blockstore.Diff) {
		if b.Diff, diffErr = store.Diff(h.Ref()); isGone(diffErr) || diffErr == nil && b.Diff.Hash() != h.DiffHash {
			lost.parts |= blockstore.Diff
		}
	}
	if lost.parts != 0 {
		return nil, lost
	}
	return b, errors.Join(bodyErr, diffErr)
}

func isGone(err error) bool {
	return errors.Is(err, blockstore.ErrNotFound) || errors.Is(err, blockstore.ErrDamaged)
}

// survive reports whether there was no error. It sets about mending damage, and
// stops the stages for anything else.
func (s *Stages) survive(err error) bool {
	var headers *lostHeaders
	var payload *lostPayload
	switch {
	case err == nil:
		return true
	case errors.As(err, &headers):
		s.loseHeaders(headers)
	case errors.As(err, &payload):
		s.losePayload(*payload)
	case errors.Is(err, state.ErrCorrupt), errors.Is(err, state.ErrNotRetained):
		// The state forgets only what is final, so the second means lost certificates.
		s.damaged(err)
		if s.footing.found {
			s.footing.former = s.formerChain()
		}
		s.footing.found, s.footing.reset = false, true
	default:
		s.fail(err)
	}
	return false
}

func (s *Stages) damaged(err error) {
	s.counters.Damaged++
	s.log.Error("data on disk is damaged and will be fetched or built again; check the disk", "err", err)
}

func (s *Stages) loseHeaders(lost *lostHeaders) {
	gap := lost.gap
	switch {
	case s.footing.found && gap.Last <= s.tree.Root().Height:
		if !s.progress.Gaps.Has(gap.Last) {
			s.damaged(lost)
			s.addGap(gap.First, gap.Last)
		}
	case !s.mending.busy():
		if gap.Tip != s.config.Checkpoint {
			s.damaged(lost)
		}
		s.mending.headers, s.wanting.gapsKnown = &gap, false
	}
}

// losePayload has a payload fetched again: as any missing one if it has yet to be
// applied, and otherwise by the repairer.
func (s *Stages) losePayload(lost lostPayload) {
	h := lost.header
	n := s.tree.Get(h.Ref())
	switch {
	case n == nil && h.Height > s.tree.Root().Height:
		return
	case n != nil && n != s.tree.Root():
		if n.Dead() || !s.noteLoss(lost) {
			return
		}
		if s.tree.Ancestor(s.at, n.Height) != n {
			s.damaged(&lost)
			s.tree.SetWhole(n, false)
			s.lookAhead(n)
			return
		}
	}
	if s.promised(h.Height) && !s.progress.Gaps.Has(h.Height) {
		s.damaged(&lost)
		s.addGap(h.Height, h.Height)
	}
}

// lookAhead checks the saved blocks after a lost one. Losses come in runs, and a
// replay that met them one by one would wait a round trip and an fsync for each.
func (s *Stages) lookAhead(lost *node) {
	if s.mending.lookingAhead || !s.tree.OnBest(lost) {
		return
	}
	in := &inspection{first: lost.Height + 1, last: lost.Height, maxBytes: repairHeights * chain.MaxPayloadBytes, reorgs: s.counters.Reorgs}
	for len(in.recent) < repairHeights {
		n := s.tree.BestAt(in.last + 1)
		if n == nil || !n.Notes.saved.Has(blockstore.Whole) {
			break
		}
		in.recent, in.last = append(in.recent, n.Header), n.Height
	}
	if len(in.recent) == 0 {
		return
	}
	s.mending.lookingAhead = true
	s.inspect(in, func(valid bool) {
		if valid {
			for _, lost := range in.lostPayloads {
				s.losePayload(lost)
			}
		}
		s.mending.lookingAhead = false
	})
}

// noteLoss takes parts out of a block's notes, and reports whether they were there.
func (s *Stages) noteLoss(lost lostPayload) bool {
	n := s.tree.Get(lost.header.Ref())
	if n == nil || n == s.tree.Root() {
		return false
	}
	parts := lost.parts & n.Notes.saved
	n.Notes.held &^= parts
	n.Notes.saved &^= parts
	// Even an applied block is needed again after a reorg or a rebuild.
	s.saver.savedUpTo.bodies, s.saver.savedUpTo.diffs = nil, nil
	return parts != 0
}

// promised reports whether the payload at a height up to the head should be on disk.
func (s *Stages) promised(height uint64) bool {
	return s.footing.found && height > s.progress.Start && s.progress.Kept.Keeps(height)
}

// mendHeaders saves again those of the headers that were lost, and counts them.
func (s *Stages) mendHeaders(headers []*chain.Header) int {
	var urgent, old int
	s.mending.headers, urgent = s.fill(s.mending.headers, headers)
	s.repairer.headers, old = s.fill(s.repairer.headers, headers)
	if old > 0 {
		s.awaitCommit()
		s.awaitPeers()
	}
	return urgent + old
}

// fill saves the headers that belong at the top of a gap in the final chain, and
// returns what is left of it, or nil.
func (s *Stages) fill(gap *Gap, headers []*chain.Header) (_ *Gap, count int) {
	for _, h := range slices.Backward(headers) {
		if gap == nil || h.Ref() != gap.Tip {
			continue
		}
		s.put(nil, blockstore.Put{Header: h, Parts: blockstore.Header | blockstore.Final})
		count++
		gap.Tip, gap.Last = parentOf(h), h.Height-1
		if gap.Last < gap.First {
			gap = nil
		}
	}
	return gap, count
}

// hearOfDamage takes up what the View's readers have found.
func (s *Stages) hearOfDamage() {
	if err := s.view.damage.Swap(nil); err != nil && s.footing.found {
		s.survive(*err)
	}
}
