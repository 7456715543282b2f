package liveness

import (
	"cmp"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages/blocktree"
)

// The figures of promise 3. A heavier chain is distant, and makes the node refuse
// queries, if it needs more than distantBlocks applied, or more than TipBlocks
// with a tip signed over distantTime after the fork. Blocks alone would not do:
// on a fast chain, a node across the world is always several behind.
const (
	distantBlocks = 64
	distantTime   = 6 * time.Second
	// dataTimeout is how long a node refuses queries for a distant chain that
	// sends no block data. It is the most that a withheld chain can cost.
	dataTimeout = 10 * time.Second
)

// isFar reports whether a header is distant from the last block that its chain
// shares with the head's.
func isFar(tip, fork *chain.Header) bool {
	blocks := tip.Height - min(tip.Height, fork.Height)
	span := tip.TimeMs - min(tip.TimeMs, fork.TimeMs)
	return blocks > distantBlocks || (blocks > blocktree.TipBlocks && span > uint64(distantTime.Milliseconds()))
}

// latestFork is the last block that n's chain shares with the head's. If n is not
// attached yet, it is the highest that they could turn out to share.
func (m *Monitor) latestFork(n *blocktree.Node) *chain.Header {
	head := m.head.Node()
	var fork *blocktree.Node
	if n.Attached() {
		fork = m.tree.Fork(head, n)
	} else {
		bottom := n
		for bottom.Previous() != nil && n.Height-bottom.Height < distantBlocks {
			bottom = bottom.Previous()
		}
		// The parent of the bottom is not held, so it is not on the head's chain either.
		fork = m.tree.Ancestor(head, min(head.Height, bottom.Height-min(bottom.Height, 2)))
	}
	return cmp.Or(fork, m.tree.Root()).Header
}

// distant reports whether a tip beats the head, and is far enough from it for
// the node to refuse queries.
func (m *Monitor) distant(tip *blocktree.Node) bool {
	return tip.Beats(m.head.Node().Header) && isFar(tip.Header, m.latestFork(tip))
}

// bestIsDistant also counts the final headers that continue the best chain beyond the
// window. They are only on disk, so when they were signed is not known.
func (m *Monitor) bestIsDistant() bool {
	best := m.tree.Best()
	return m.distant(best) || m.finality.Runs()[0].Last > max(best.Height, m.head.Height()+blocktree.TipBlocks)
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

// mayContradictFinality reports whether the head is not known to agree with the highest
// certificate.
func (m *Monitor) mayContradictFinality() bool { return m.inDoubt() || m.unlinkedBlocks() > 0 }

func (m *Monitor) isBehind() bool {
	if m.inDoubt() || m.unlinkedBlocks() > blocktree.TipBlocks || m.finality.Top().Height > m.head.Height()+distantBlocks {
		return true
	}
	top, inTree := m.headers.Heaviest(), m.tree.Heaviest()
	if top != inTree.Header && isFar(top, m.head.Node().Header) {
		return true
	}
	return m.distant(inTree) || m.bestIsDistant()
}

// DataArrived notes a verified body or diff. It renews a refusal only if it belongs
// to a chain that is the cause of one.
func (m *Monitor) DataArrived(n *blocktree.Node) {
	onAwaitedChain := m.tree.OnBest(n) && (m.bestIsDistant() || m.inDoubt())
	if !onAwaitedChain && !isFar(n.Header, m.head.Node().Header) {
		return
	}
	now := m.loop.Now()
	m.previousData = m.lastData
	if !m.behind {
		m.previousData = now
	}
	m.lastData = now
	m.lastBlock = n
	m.behind = true
}

// awaitsHeavierChain reports whether queries are refused for a distant chain.
func (m *Monitor) awaitsHeavierChain() bool {
	now := m.loop.Now()
	behind := m.isBehind()
	if behind && !m.behind && !m.stillWithheld() {
		m.lastData = now
	}
	m.behind = behind
	if !behind {
		m.lastBlock = nil
		return false
	}
	if m.lastBlock != nil && m.lastBlock.Dead() {
		m.lastData, m.lastBlock = m.previousData, nil // a block that turns out invalid has earned no time
	}
	if m.distant(m.tree.BestReady()) {
		m.lastData = now // the data is here, and being applied
	} else if m.onlyWithheldIsLeft() {
		m.lastData = time.Time{}
	}
	left := dataTimeout - now.Sub(m.lastData)
	if left > 0 && m.timer == nil {
		m.timer = m.loop.After(left, m.timedOut)
	}
	// Defence: a withheld chain costs 10 s of refusals.
	return left > 0
}

func (m *Monitor) timedOut() {
	m.timer = nil
	if m.behind && m.loop.Now().Sub(m.lastData) >= dataTimeout {
		m.withheld = firstMissing(m.tree.Heaviest())
	}
}

func firstMissing(n *blocktree.Node) *blocktree.Node {
	for p := n.Previous(); p != nil && !p.Ready(); p = p.Previous() {
		n = p
	}
	return n
}

// stillWithheld reports whether the heaviest chain needs, or may need, the block whose
// data never came during the last refusal. Such a chain causes no new refusal.
func (m *Monitor) stillWithheld() bool {
	w, tip := m.withheld, m.tree.Heaviest()
	if w == nil || w.Dead() || w.Ready() {
		m.withheld = nil
		return false
	}
	mayDescend := !tip.Attached() && !w.Attached() && tip.Height > w.Height
	return mayDescend || m.tree.Ancestor(tip, w.Height) == w
}

// onlyWithheldIsLeft reports whether the node is behind only a withheld chain, for which
// it has already refused queries once. The data that renewed the refusal was then for
// another chain, which has now been applied.
func (m *Monitor) onlyWithheldIsLeft() bool {
	last := m.lastBlock
	if last == nil || m.withheld == nil || m.inDoubt() || !m.stillWithheld() {
		return false
	}
	w, best := m.withheld, m.tree.Best()
	applied := m.tree.Ancestor(m.head.Node(), last.Height) == last && m.tree.Ancestor(w, last.Height) != last
	return applied && (!m.distant(best) || m.tree.Ancestor(best, w.Height) == w)
}
