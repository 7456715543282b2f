package liveness

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages/blocktree"
)

// By a clock that is behind, as after a power cut, old blocks seem to be signed since the start.
// That must not pass for proof that a node has made up for a loss. So the start is also dated by
// the headers, as none can have been signed later than it was seen, and by the times of the files.

// chainStart is the earliest that the node can have started, by the sequencer's clock.
type chainStart struct {
	at     time.Time
	last   *chain.Header // the best header, as it was last seen
	lastMs uint64        // the time in the latest header that was better than the one before
}

func signedAt(h *chain.Header) time.Time { return time.UnixMilli(int64(min(h.TimeMs, 1<<53))) }

// saw takes the best header, which has been known since some time after the start.
func (c *chainStart) saw(best *chain.Header, after time.Duration) {
	last := c.last
	c.last = best // also if it is worse: the last may be ruled out, and never be outweighed
	if best.Height == 0 || (last != nil && !best.Beats(last)) {
		return
	}
	at := signedAt(best).Add(-after)
	misdated := best.TimeMs < c.lastMs // the sequencer's own clock was ahead
	if misdated || at.After(c.at) {
		c.at = at
	}
	c.lastMs = best.TimeMs
}

// DateStart is called once the saved headers are in the tree. They were all signed before the start.
func (m *Monitor) DateStart() {
	best := m.headers.Heaviest()
	if former := m.floor.atStart; former != nil && former.Beats(best) {
		best = former
	}
	m.chainStart.saw(best, -time.Millisecond)
	if m.config.SavedBlocksMayBeNew {
		return
	}
	// A checkpoint that is new to this directory is not among the final blocks yet.
	m.before = blocksBefore{final: max(m.finality.Top().Height, m.finality.Checkpoint().Height), others: map[shortHash]struct{}{}}
	for _, n := range m.tree.Tips() {
		m.before.addChain(m.tree, n.Header)
	}
	if m.floor.atStart != nil {
		m.before.addChain(m.tree, m.floor.atStart)
	}
}

// findAncestors adds the blocks that have come since the start, but that one from before it follows or may follow.
func (m *Monitor) findAncestors() {
	orphans := m.before.orphans
	m.before.orphans = nil
	for _, h := range orphans {
		m.before.addAncestors(m.tree, h)
	}
	for _, h := range []*chain.Header{m.head.Node().Header, m.head.Final()} {
		if m.mayFillGap(h) {
			m.before.addChain(m.tree, h)
		}
	}
}

// mayFillGap reports whether a header is dated ahead of the clock, and may be an ancestor of one from before the start.
// With right clocks none is, so a saved header that nobody links holds nothing back.
func (m *Monitor) mayFillGap(h *chain.Header) bool {
	mayFollow := func(orphan *chain.Header) bool { return orphan.Height > h.Height && orphan.Weight > h.Weight }
	return slices.ContainsFunc(m.before.orphans, mayFollow) && signedAt(h).After(m.loop.Now().Add(clockNudge))
}

// blocksBefore is the blocks that the node knew of when it started, and their ancestors.
// None of them is new, whatever time it bears.
type blocksBefore struct {
	final   uint64
	others  map[shortHash]struct{}
	orphans []*chain.Header // those of the others whose parents are yet to come
}

// shortHash saves memory in a long stall of finality. Two that are alike cost a wait for one more block.
type shortHash [8]byte

func shorten(h chain.Hash) shortHash { return shortHash(h[:]) }

func (b *blocksBefore) addChain(tree *blocktree.Tree, tip *chain.Header) {
	if b.add(tip) {
		b.addAncestors(tree, tip)
	}
}

// addAncestors goes down from a header as far as the tree has its chain.
func (b *blocksBefore) addAncestors(tree *blocktree.Tree, h *chain.Header) {
	for h.Height-1 > b.final {
		parent := tree.Get(chain.Ref{Height: h.Height - 1, Hash: h.Parent})
		if parent == nil {
			b.orphans = append(b.orphans, h)
			return
		}
		if !b.add(parent.Header) {
			return
		}
		h = parent.Header
	}
}

// add reports whether the header had yet to be added.
func (b *blocksBefore) add(h *chain.Header) bool {
	had := b.has(h)
	if !had {
		b.others[shorten(h.Hash())] = struct{}{}
	}
	return !had
}

// has takes a header that finality has not ruled out.
func (b *blocksBefore) has(h *chain.Header) bool {
	_, found := b.others[shorten(h.Hash())]
	return found || h.Height <= b.final
}

// earliestStart is the time before which the node cannot have started, whatever its clock says.
func (m *Monitor) earliestStart() time.Time {
	if was := time.UnixMilli(m.floor.clockWasMs); was.After(m.chainStart.at) {
		return was
	}
	return m.chainStart.at
}

// clockIsBehind reports whether a header or a file has come from further in the future than a head may be old.
func (m *Monitor) clockIsBehind() bool {
	return m.earliestStart().After(m.startByClock().Add(m.config.MaxHeadAge))
}

// mayPredateStart reports whether a header may have been signed before the start, by either clock.
func (m *Monitor) mayPredateStart(h *chain.Header) bool {
	signed := signedAt(h)
	return m.before.has(h) || m.clockIsBehind() || signed.Before(m.earliestStart()) || signed.Before(m.startByClock().Truncate(time.Millisecond))
}
