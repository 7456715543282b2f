package liveness

import (
	"fmt"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// floor is how far the node had come before this start. It goes live only once it has
// come as far again, so that a loss on disk never takes answers back.
//
// The head moves after the commit that saves its block, so no commit can name it. Each
// names the best chain that is then whole instead. On a sound disk a start regains that by itself.
type floor struct {
	atStart *chain.Header // the Tip then; may be nil
	tip     *chain.Header // see blockstore.Progress
	unknown bool          // the Tip was lost too, so only a head signed since the start is known to be as good
}

func newFloor(p blockstore.Progress) floor {
	return floor{atStart: p.Tip, tip: p.Tip, unknown: p.Doubt == blockstore.TipLost}
}

// Record fills in the floor for the next start, given that all parts that are held go into this commit.
func (m *Monitor) Record(p *blockstore.Progress) {
	f, best := &m.floor, m.tree.BestReady().Header
	if m.head.HasState() && !m.outranks(f.tip, best) {
		f.tip = best
	} else if m.isRuledOut(f.tip) {
		f.tip = nil
	}
	p.Tip = f.tip
	if f.unknown {
		p.Doubt = blockstore.TipLost
	}
}

// LoseFloor notes that the node has lost blocks, and with them the record of how far it had come.
func (m *Monitor) LoseFloor() {
	m.floor.unknown = true
	m.saver.SaveProgress()
	m.saver.Barrier()
}

// dropFloor is called when the node goes live. From then on the head only moves to a better one.
func (m *Monitor) dropFloor() {
	if m.floor.unknown {
		m.floor.unknown = false
		m.saver.SaveProgress()
	}
}

// belowFloor says why the head may be worse than one from before the start. It is empty if it is not.
func (m *Monitor) belowFloor() string {
	switch f := &m.floor; {
	case m.outranks(f.atStart, m.head.Node().Header):
		return fmt.Sprintf("regaining block %d, which it had reached before it lost data; if no peer has it, see `tessel db unwind`", f.atStart.Height)
	case f.unknown && !m.headIsFresh():
		return "waiting for a block signed since this node started, as it has lost data and the record of its former head; if the chain has stopped, see `tessel db unwind`"
	}
	return ""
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
