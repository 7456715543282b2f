package liveness

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages/stage"
)

// The figures of promise 3. A heavier chain is distant, and makes the node refuse
// queries, if it needs more than distantBlocks applied, or more than TipBlocks
// with a tip signed over distantTime after the earliest block that the node lacks
// or would undo. Blocks alone would not do: on a fast chain, a node across the world is always several behind.
const (
	distantBlocks = 64
	distantTime   = 6 * time.Second
)

func isFar(tip *chain.Header, forkHeight, earliestMs uint64) bool {
	blocks := tip.Height - min(tip.Height, forkHeight)
	span := tip.TimeMs - min(tip.TimeMs, earliestMs)
	return blocks > distantBlocks || (blocks > stage.TipBlocks && span > uint64(distantTime.Milliseconds()))
}

// earliestMs dates the earlier of the two blocks that follow a fork, on a tip's chain and on the head's.
// The fork stands in for one whose header has yet to come, so that withholding that gains nothing.
// A tip that only lacks some headers above the best chain is taken to continue it.
func (m *Monitor) earliestMs(tip *stage.Node, fork *chain.Header) uint64 {
	if !tip.Attached() {
		best := m.tree.Best()
		if !m.tree.OnBest(m.head.Node()) || bottomOf(tip).Height <= best.Height+1 {
			return fork.TimeMs
		}
		tip = best
	}
	earliest := tip.TimeMs
	for _, end := range []*stage.Node{tip, m.head.Node()} {
		if first := m.tree.Ancestor(end, fork.Height+1); first != nil {
			earliest = min(earliest, first.TimeMs)
		} else if end.Height > fork.Height { // it is folded
			earliest = min(earliest, fork.TimeMs)
		}
	}
	return earliest
}

// latestFork is the last block that n's chain shares with the head's. If n is not
// attached yet, it is the highest that they could turn out to share.
func (m *Monitor) latestFork(n *stage.Node) *chain.Header {
	head := m.head.Node()
	var fork *stage.Node
	if n.Attached() {
		fork = m.tree.Fork(head, n)
	} else {
		bottom := bottomOf(n)
		// The parent of the bottom is not held, so it is not on the head's chain either.
		fork = m.tree.Ancestor(head, min(head.Height, bottom.Height-min(bottom.Height, 2)))
	}
	return cmp.Or(fork, m.tree.Root()).Header
}

// bottomOf is the lowest header of a fragment, as far down as matters.
func bottomOf(n *stage.Node) *stage.Node {
	bottom := n
	for bottom.Previous() != nil && n.Height-bottom.Height < distantBlocks {
		bottom = bottom.Previous()
	}
	return bottom
}

// distant reports whether a tip beats the head, and is far enough from it for
// the node to refuse queries.
func (m *Monitor) distant(tip *stage.Node) bool {
	if !tip.Beats(m.head.Node().Header) {
		return false
	}
	fork := m.latestFork(tip)
	return tip.Height > fork.Height+distantBlocks || isFar(tip.Header, fork.Height, m.earliestMs(tip, fork))
}

// bestIsDistant also counts the final headers that continue the best chain beyond the
// window. They are only on disk, so when they were signed is not known.
func (m *Monitor) bestIsDistant() bool {
	best := m.tree.Best()
	return m.distant(best) || m.finality.Runs()[0].Last > max(best.Height, m.head.Height()+stage.TipBlocks)
}

// unlinkedBlocks is how far above the head there is a certificate from which no
// headers lead down to it yet.
func (m *Monitor) unlinkedBlocks() uint64 {
	if len(m.finality.Runs()) == 1 {
		return 0
	}
	top := m.finality.Top().Height
	return top - min(top, m.head.Height())
}

// HeadRuledOut notes that the node is about to unwind because of the highest certificate.
func (m *Monitor) HeadRuledOut() { m.ruledOut = m.finality.Top().Height }

// inDoubt reports whether a certificate has ruled out the head, and may yet rule out
// the block to which the node has unwound.
func (m *Monitor) inDoubt() bool { return m.finality.Runs()[0].Last < m.ruledOut }

// certificateIsFolded reports that the head's chain has no header in memory to compare with the highest certificate.
func (m *Monitor) certificateIsFolded() bool {
	top, head, recent := m.finality.Top(), m.head.Node(), m.head.Recent()
	if top.Height <= m.tree.Root().Height || top.Height >= head.Height {
		return false
	}
	if top.Height+1 >= recent[0].Height {
		return recent[top.Height+1-recent[0].Height].Parent != top.Hash
	}
	return m.tree.Ancestor(head, top.Height) == nil && m.tree.Ancestor(head, top.Height+1) == nil
}

func (m *Monitor) isBehind() bool {
	if m.inDoubt() || m.unlinkedBlocks() > stage.TipBlocks || m.finality.Top().Height > m.head.Height()+distantBlocks {
		return true
	}
	top := m.headers.Heaviest()
	if top != m.tree.Heaviest().Header && isFar(top, m.head.Height(), m.head.Node().TimeMs) {
		return true
	}
	// Every tip counts: the heaviest may be near and withheld, while a lighter one is being fetched.
	return slices.ContainsFunc(m.tree.Tips(), m.distant) || m.bestIsDistant()
}

// awaited reports whether a block is on a chain that is a cause for refusing.
func (m *Monitor) awaited(n *stage.Node) bool {
	if m.tree.OnBest(n) && (m.bestIsDistant() || m.inDoubt()) {
		return true
	}
	return n.Height > m.head.Height()+distantBlocks || slices.ContainsFunc(m.tree.Tips(), func(tip *stage.Node) bool {
		return m.distant(tip) && m.tree.Ancestor(tip, n.Height) == n
	})
}
