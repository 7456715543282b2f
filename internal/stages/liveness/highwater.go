package liveness

import (
	"fmt"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages/stage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// The high-water mark on disk names every block at which the node has answered: its last head
// is a block of the mark, or an ancestor of one. A commit names the best chain that it makes whole, while
// the roots are still being checked, so at the tip the head waits for no fsync of its own.
//
// Monitor.owed is the part of the mark that the node has, or may have, answered at. That is
// all of the mark that it started with, and from its first answer on, the head of its last.

// Record adds the mark, for a commit that saves all the parts that are held.
func (m *Monitor) Record(p *blockstore.Progress) {
	w := m.owed
	w.Pending = nil
	var candidates []*chain.Header
	if m.head.HasState() {
		if m.isLive { // so the head agrees with the finality that this commit saves
			w.Final = max(w.Final, min(m.finality.Runs()[0].Last, m.tree.BestReady().Height))
		}
		for _, n := range []*stage.Node{m.tree.BestReady(), m.head.Applied(), m.head.Node()} {
			if !n.Dead() {
				candidates = append(candidates, n.Header)
			}
		}
	}
	for _, h := range append(candidates, m.owed.Pending...) {
		switch {
		case m.covers(w, h):
		case len(w.Pending) < blockstore.MaxPending:
			w.Pending = append(w.Pending, h)
		case h.Beats(m.head.Node().Header):
			w.Unknown = true
		}
	}
	p.HighWater, p.FinalSeen = w, m.finalSeen()
}

// covers reports whether a block is in a mark, or is known to be an ancestor of one that is.
func (m *Monitor) covers(w blockstore.HighWater, h *chain.Header) bool {
	follows := func(marked *chain.Header) bool {
		if marked == nil || marked.Height <= h.Height {
			return marked != nil && marked.Ref() == h.Ref()
		}
		n := m.tree.Get(marked.Ref())
		if n != nil {
			n = m.tree.Ancestor(n, h.Height)
		}
		return n != nil && n.Ref() == h.Ref()
	}
	return h.Height == 0 || follows(w.Head) || slices.ContainsFunc(w.Pending, follows)
}

// isRecorded reports whether the mark on disk covers a block, and will after the commit that is under way.
func (m *Monitor) isRecorded(h *chain.Header) bool {
	return (m.wasLive && m.owed.Head == h) || (m.covers(m.saver.Durable().HighWater, h) && m.covers(m.saver.Latest().HighWater, h))
}

// HoldsHeadBack reports whether a live node should go on answering at its head until the
// mark is saved, as it would have to refuse at the block that it has applied.
func (m *Monitor) HoldsHeadBack() bool {
	at, head := m.head.Applied(), m.head.Node()
	return m.isLive && at != head && !head.Dead() && !at.Dead() && at.Notes.Saved().Has(blockstore.Whole) && !m.isRecorded(at.Header)
}

// Step lowers the mark as far as blocks have been ruled out, and has it saved if no other commit will. Blocks that
// were saved before there was a state, or before their headers were in memory, become the head without one.
func (m *Monitor) Step() {
	m.owed.Head = m.survivor(m.owed.Head)
	var pending []*chain.Header
	for _, h := range m.owed.Pending {
		if h = m.survivor(h); h != nil {
			pending = append(pending, h)
		}
	}
	m.owed.Pending = pending

	head, best := m.head.Node(), m.saver.Durable().HighWater.Best()
	outruns := m.head.HasState() && head.Height > 0 && !head.Dead() && (best == nil || head.Beats(best))
	if (outruns || m.HoldsHeadBack()) && !m.saver.Committing() {
		m.saveMark()
	}
	if m.awaitsOnlyFinality() {
		m.saver.HurryQueued()
	}
}

func (m *Monitor) saveMark() {
	m.saver.SaveProgress()
	m.saver.Barrier()
}

// survivor is the highest block of a header's chain that is not known to be ruled out, or nil if finality has passed it.
// If a header on the way down has been lost, the dead one above it stands in, as that is heavier.
func (m *Monitor) survivor(h *chain.Header) *chain.Header {
	if h == nil {
		return nil
	}
	m.tree.Need(h.Height)
	n := m.tree.Get(h.Ref())
	if n == nil {
		if m.head.HasState() && h.Height <= m.head.Final().Height {
			return nil
		}
		return h
	}
	for n.Dead() && n.Previous() != nil {
		if n.Skips() && !n.Previous().Dead() && !m.tree.Need(n.Height) {
			return n.Header
		}
		n = n.Previous()
	}
	if n.Dead() && m.head.HasState() && n.Height-1 <= m.head.Final().Height {
		return nil
	}
	return n.Header
}

// noteAnswering is called whenever the node is live. From then on the head only
// moves to a better block, or to one that finality has chosen.
func (m *Monitor) noteAnswering() {
	if !m.wasLive && (m.owed.MinHeight > 0 || m.belowMark(false) != "") {
		m.loop.After(0, m.saveMark) // or the next start would owe the same; this turn is past its commit
	}
	m.owed = blockstore.HighWater{Head: m.head.Node().Header, Final: m.head.Final().Height}
}

const wayOut = "see `tessel db unwind`"

// belowMark says why the head may be worse than one from before the start. It is empty if it is not.
//
// A proof makes the mark redundant, and a block of the mark may be invalid or ruled out unawares, and never come.
// So with a proof only a head binds that is known to be neither. No correct signer's proof is below that.
func (m *Monitor) belowMark(proved bool) string {
	w, head := m.owed, m.head.Node().Header
	if proved {
		w = blockstore.HighWater{}
		if m.isAllowed(m.owed) {
			w.Head = m.owed.Head
		}
	}
	switch best := w.Best(); {
	case w.Unknown:
		return m.missingProof() + "; it has lost the record of its head, so if the chain has stopped, " + wayOut
	case best != nil && best.Beats(head):
		return fmt.Sprintf("regaining block %d, which it had reached before it lost data; if no peer has it, %s", best.Height, wayOut)
	case head.Height < w.MinHeight && (w.MaxWeight == 0 || head.Weight <= w.MaxWeight):
		return fmt.Sprintf("regaining height %d, to which it was unwound; if no peer has it, %s", w.MinHeight, wayOut)
	}
	return ""
}

// isAllowed reports whether finality is known not to exclude a mark's Head.
func (m *Monitor) isAllowed(w blockstore.HighWater) bool {
	if w.Head == nil {
		return false
	}
	n := m.tree.Get(w.Head.Ref())
	if n != nil && (n.Dead() || n.Attached()) {
		return !n.Dead()
	}
	return m.finality.Top().Height <= w.Final
}

// BestKnown is a header, or a better one at which the node may have answered before it lost data.
func (m *Monitor) BestKnown(h *chain.Header) *chain.Header {
	former := m.owed.Best()
	if m.wasLive || former == nil || !former.Beats(h) {
		return h
	}
	if n := m.tree.Get(former.Ref()); n != nil && n.Dead() {
		return h
	}
	return former
}
