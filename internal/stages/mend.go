package stages

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/blockstore"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/state"
)

// maxMends bounds the lost payloads that are being fetched again. Any others are
// found again when they are next read.
const maxMends = 64

// mending is the saved data that has been found damaged, and is wanted again.
type mending struct {
	headers    *Gap // final ones; one gap at a time
	payloads   []lostPayload
	unsaved    int // replacements, for blocks outside the tree, that are being saved
	revisiting bool
}

// busy reports whether reading final headers from disk would fail again.
func (m *mending) busy() bool { return m.headers != nil || m.unsaved > 0 }

func (m *mending) parts(block chain.Ref) blockstore.Parts {
	for _, lost := range m.payloads {
		if lost.header.Ref() == block {
			return lost.parts
		}
	}
	return 0
}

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
	case errors.Is(err, state.ErrCorrupt):
		s.damaged(err)
		s.footing.found, s.footing.reset, s.footing.former = false, true, cmp.Or(s.footing.former, s.head.Header)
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
	if s.mending.busy() {
		return
	}
	if lost.gap.Tip != s.config.Checkpoint {
		s.damaged(lost)
	}
	s.mending.headers, s.wanting.gapsKnown = &lost.gap, false
}

func (s *Stages) losePayload(lost lostPayload) {
	h := lost.header
	if n := s.tree.Get(h.Ref()); n != nil && n != s.tree.Root() {
		if lost.parts &= n.Notes.saved; lost.parts == 0 || n.Dead() {
			return
		}
		n.Notes.held, n.Notes.saved = n.Notes.held&^lost.parts, n.Notes.saved&^lost.parts
		if s.tree.Ancestor(s.at, n.Height) != n {
			s.damaged(&lost)
			s.tree.SetWhole(n, false)
			s.saver.savedUpTo.bodies, s.saver.savedUpTo.diffs = nil, nil
			return
		}
	} else if h.Height > s.tree.Root().Height || !s.promised(h.Height) {
		return
	}
	if s.mending.parts(h.Ref()) == 0 && len(s.mending.payloads) < maxMends {
		s.damaged(&lost)
		s.mending.payloads = append(s.mending.payloads, lost)
	}
}

// forgetLost stops wanting the lost payloads that would not be kept anyway.
func (s *Stages) forgetLost() {
	s.mending.payloads = slices.DeleteFunc(s.mending.payloads, func(lost lostPayload) bool {
		n := s.tree.Get(lost.header.Ref())
		return n != nil && n.Dead() || !s.promised(lost.header.Height)
	})
}

// promised reports whether the payload at a final height should be on disk.
func (s *Stages) promised(height uint64) bool {
	return s.footing.found && height > s.progress.Base.Height && s.progress.Kept.Keeps(height)
}

// mendHeaders saves again those of the headers that were lost, and counts them.
func (s *Stages) mendHeaders(headers []*chain.Header) (count int) {
	for _, h := range slices.Backward(headers) {
		if gap := s.mending.headers; gap != nil && h.Ref() == gap.Tip {
			s.put(nil, blockstore.Put{Header: h, Parts: blockstore.Header})
			s.mending.unsaved++
			count++
			if gap.Tip, gap.Last = parentOf(h), h.Height-1; gap.Last < gap.First {
				s.mending.headers = nil
			}
		}
	}
	return count
}

// mendPayload reports whether a put replaces something lost.
func (s *Stages) mendPayload(put blockstore.Put) bool {
	m := &s.mending
	i := slices.IndexFunc(m.payloads, func(lost lostPayload) bool { return lost.header.Ref() == put.Header.Ref() })
	if i < 0 {
		return false
	}
	if m.payloads[i].parts &^= put.Parts; m.payloads[i].parts == 0 {
		m.payloads = slices.Delete(m.payloads, i, i+1)
	}
	if s.tree.Get(put.Header.Ref()) == nil {
		m.unsaved++
	}
	return true
}

// hearOfDamage takes up what the View's readers have found.
func (s *Stages) hearOfDamage() {
	if err := s.view.damage.Swap(nil); err != nil && s.footing.found {
		s.survive(*err)
	}
}

// revisit reads the blocks that an offline check has found damaged, one at a
// time, so that each is mended as any other.
func (s *Stages) revisit() {
	m := &s.mending
	if len(s.progress.Damaged) == 0 || !s.footing.found || m.revisiting || m.busy() || len(m.payloads) > 0 {
		return
	}
	m.revisiting = true
	run, height := s.durable.Final[0], s.progress.Damaged[0]
	payload := s.promised(height) && height <= s.tree.Root().Height
	var err error
	s.do(machine.Read, machine.Cost{ReadBytes: usualBlockBytes}, func() {
		if height < run.First || height > run.Last {
			return
		}
		var h *chain.Header
		if h, err = s.readFinalHeader(run, height); err == nil && payload {
			_, err = readBlock(s.store, h, blockstore.Payload)
		}
	}, func() {
		if m.revisiting = false; s.survive(err) || !m.busy() && len(m.payloads) == 0 {
			s.progress.Damaged, s.saver.progressed = s.progress.Damaged[1:], true
		}
	})
}
