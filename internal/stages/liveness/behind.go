package liveness

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages/blocktree"
)

// The figures of promise 3. A heavier chain is distant, and makes the node refuse
// queries, if it needs more than distantBlocks applied, or more than TipBlocks
// with a tip signed over distantTime after the earliest block that the node lacks
// or would undo. Blocks alone would not do: on a fast chain, a node across the world is always several behind.
const (
	distantBlocks = 64
	distantTime   = 6 * time.Second
	// DataTimeout is how long a node refuses queries for a distant chain that
	// sends no block data. It is the most that a withheld chain can cost.
	DataTimeout = 10 * time.Second
)

func isFar(tip *chain.Header, forkHeight, earliestMs uint64) bool {
	blocks := tip.Height - min(tip.Height, forkHeight)
	span := tip.TimeMs - min(tip.TimeMs, earliestMs)
	return blocks > distantBlocks || (blocks > blocktree.TipBlocks && span > uint64(distantTime.Milliseconds()))
}

// earliestMs dates the earlier of the two blocks that follow a fork, on a tip's chain and on the head's.
// The fork stands in for one whose header has yet to come, so that withholding that gains nothing.
// A tip that only lacks some headers above the best chain is taken to continue it.
func (m *Monitor) earliestMs(tip *blocktree.Node, fork *chain.Header) uint64 {
	if !tip.Attached() {
		best := m.tree.Best()
		if !m.tree.OnBest(m.head.Node()) || bottomOf(tip).Height <= best.Height+1 {
			return fork.TimeMs
		}
		tip = best
	}
	earliest := tip.TimeMs
	for _, end := range []*blocktree.Node{tip, m.head.Node()} {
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
func (m *Monitor) latestFork(n *blocktree.Node) *chain.Header {
	head := m.head.Node()
	var fork *blocktree.Node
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
func bottomOf(n *blocktree.Node) *blocktree.Node {
	bottom := n
	for bottom.Previous() != nil && n.Height-bottom.Height < distantBlocks {
		bottom = bottom.Previous()
	}
	return bottom
}

// distant reports whether a tip beats the head, and is far enough from it for
// the node to refuse queries.
func (m *Monitor) distant(tip *blocktree.Node) bool {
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
	if m.inDoubt() || m.unlinkedBlocks() > blocktree.TipBlocks || m.finality.Top().Height > m.head.Height()+distantBlocks {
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
func (m *Monitor) awaited(n *blocktree.Node) bool {
	if m.tree.OnBest(n) && (m.bestIsDistant() || m.inDoubt()) {
		return true
	}
	return n.Height > m.head.Height()+distantBlocks || slices.ContainsFunc(m.tree.Tips(), func(tip *blocktree.Node) bool {
		return m.distant(tip) && m.tree.Ancestor(tip, n.Height) == n
	})
}

// budget is the time for which the node may still refuse queries for distant chains.
// There is one for all of them, so that no supply of headers adds up to more.
//
// Invariants: it runs down only while the node is behind. It is filled by block data of a
// distant chain, and by finality that has passed every header that it was spent on.
type budget struct {
	behind  bool
	endsAt  time.Time     // while the node is behind
	left    time.Duration // while it is not
	spentOn uint64        // the highest header that the node has been behind since it last caught up
	timer   machine.Timer

	commits  uint64 // see onlyAwaitsDisk for both
	applying bool

	lastBlock *blocktree.Node // whose data last filled it, while the node is behind
	endedAt   time.Time       // what endsAt was before that
	// withheld is the first block that was missing when it last ran out.
	withheld *blocktree.Node
}

// begin has the budget run down from now on, if it does not already.
func (b *budget) begin(now time.Time) {
	if !b.behind {
		b.behind, b.endsAt = true, now.Add(b.left)
	}
}

// DataArrived notes a verified body or diff. It renews a refusal only if it belongs
// to a chain that is the cause of one.
func (m *Monitor) DataArrived(n *blocktree.Node) {
	if !m.awaited(n) {
		return
	}
	b, now := &m.budget, m.loop.Now()
	b.begin(now)
	b.lastBlock, b.endedAt, b.endsAt = n, b.endsAt, now.Add(DataTimeout)
}

// awaitsHeavierChain reports whether queries are refused for a distant chain.
func (m *Monitor) awaitsHeavierChain() bool {
	b, now := &m.budget, m.loop.Now()
	if b.lastBlock != nil && b.lastBlock.Dead() && !m.isApplied(b.lastBlock) {
		b.endsAt, b.lastBlock = b.endedAt, nil // a block that turns out invalid has earned no time
	}
	if !m.isBehind() {
		m.keepBudget(now)
		return false
	}
	b.begin(now)
	b.spentOn = max(b.spentOn, m.headers.Heaviest().Height)
	if m.distant(m.tree.BestReady()) {
		if !m.onlyAwaitsDisk() {
			b.endsAt = now.Add(DataTimeout) // the data is here, and being applied
		}
	} else if m.onlyWithheldIsLeft() {
		b.endsAt = now
	}
	left := b.endsAt.Sub(now)
	if left > 0 && b.timer == nil {
		b.timer = m.loop.After(left, m.timedOut)
	}
	// Defence: a withheld chain costs 10 s of refusals.
	return left > 0
}

// onlyAwaitsDisk reports that the state is idle, and that the same commit is under way as at the last call.
// That can take any time, and is no block data.
func (m *Monitor) onlyAwaitsDisk() bool {
	b, commits := &m.budget, m.saver.Counters().Commits
	same := b.commits == commits && !b.applying
	b.commits, b.applying = commits, m.loop.StateBusy()
	return same && m.saver.Committing() && !b.applying
}

// keepBudget stops the budget of a node that is not behind. A chain that the head
// has merely overtaken gives nothing back, as its next header may be ahead again.
func (m *Monitor) keepBudget(now time.Time) {
	b := &m.budget
	if b.behind {
		b.left = max(b.endsAt.Sub(now), 0)
	}
	caughtUp := b.lastBlock != nil && m.isApplied(b.lastBlock)
	if caughtUp || b.spentOn <= m.tree.Root().Height {
		b.left, b.spentOn = DataTimeout, 0
	}
	b.behind, b.lastBlock = false, nil
}

// isApplied reports whether a block is on the head's chain, also if it is below the root.
func (m *Monitor) isApplied(n *blocktree.Node) bool {
	if n.Height < m.tree.Root().Height {
		return n.Notes.Final()
	}
	return m.tree.Ancestor(m.head.Node(), n.Height) == n
}

func (m *Monitor) timedOut() {
	b := &m.budget
	b.timer = nil
	if b.behind && !m.loop.Now().Before(b.endsAt) {
		b.withheld = m.tree.FirstUnready(m.tree.Heaviest())
	}
}

// stillWithheld reports whether the heaviest chain needs, or may need, the block whose
// data had not come when the budget last ran out.
func (m *Monitor) stillWithheld() bool {
	w, tip := m.budget.withheld, m.tree.Heaviest()
	if w == nil || w.Dead() || w.Ready() {
		m.budget.withheld = nil
		return false
	}
	mayDescend := !tip.Attached() && !w.Attached() && tip.Height > w.Height
	return mayDescend || m.tree.Ancestor(tip, w.Height) == w
}

// onlyWithheldIsLeft reports whether the node is behind only a withheld chain, for which
// it has already refused queries once. The data that renewed the refusal was then for
// another chain, which is no longer distant.
func (m *Monitor) onlyWithheldIsLeft() bool {
	last := m.budget.lastBlock
	if last == nil || m.inDoubt() || !m.stillWithheld() {
		return false
	}
	if last.Height < m.tree.Root().Height {
		return false // it has left the tree, so the chains that had it cannot be told
	}
	return m.isApplied(last) && !m.awaited(last)
}
