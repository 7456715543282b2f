package liveness

import (
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// floor is how far the node had come before this start. It goes live only once it has
// come as far again, so that a loss on disk never takes answers back.
//
// The head moves after the commit that saves its block, so no commit can name it. Each
// names the best chain that is then whole instead. On a sound disk a start regains that by itself.
type floor struct {
	atStart    *chain.Header // the Tip then; may be nil
	tip        *chain.Header // see blockstore.Progress for both
	lostHeight uint64
}

func newFloor(p blockstore.Progress) floor {
	return floor{atStart: p.Tip, tip: p.Tip, lostHeight: p.LostHeight}
}

// Record fills in the floor for the next start, given that all parts that are held go into this commit.
func (m *Monitor) Record(p *blockstore.Progress) {
	f, best := &m.floor, m.tree.BestReady().Header
	if m.head.HasState() && !m.outranks(f.tip, best) {
		f.tip = best
	} else if m.isRuledOut(f.tip) {
		f.tip = nil
	}
	p.Tip, p.LostHeight = f.tip, f.lostHeight
}

// StateOutlivedBlocks notes that the state was found at a height of which the saved blocks know nothing.
func (m *Monitor) StateOutlivedBlocks(height uint64) {
	if height > m.floor.lostHeight {
		m.floor.lostHeight = height
		m.saver.SaveProgress()
		m.saver.Hurry()
	}
}

// dropFloor is called when the node goes live. From then on the head only moves to a better one.
func (m *Monitor) dropFloor() {
	if m.floor.lostHeight > 0 {
		m.floor.lostHeight = 0
		m.saver.SaveProgress()
	}
}

// formerHeight is the height of a former head that the node has yet to regain, or zero.
func (m *Monitor) formerHeight() uint64 {
	f, head := &m.floor, m.head.Node().Header
	switch {
	case m.outranks(f.atStart, head):
		return f.atStart.Height
	case head.Height < f.lostHeight && !m.headIsFresh(): // its weight is lost, and a heavier chain may be shorter
		return f.lostHeight
	}
	return 0
}

// BestKnown is a header, or the former head if that has been lost and could still beat it.
func (m *Monitor) BestKnown(h *chain.Header) *chain.Header {
	if m.outranks(m.floor.atStart, h) {
		return m.floor.atStart
	}
	return h
}

// outranks reports whether a former block, which may be nil, could still take the head from another.
func (m *Monitor) outranks(former, other *chain.Header) bool {
	return former != nil && former.Beats(other) && !m.isRuledOut(former)
}

// isRuledOut reports whether a former block is dead, or finality has passed its height.
func (m *Monitor) isRuledOut(former *chain.Header) bool {
	if former == nil {
		return false
	}
	if n := m.tree.Get(former.Ref()); n != nil {
		return n.Dead()
	}
	return former.Height <= m.tree.Root().Height
}
