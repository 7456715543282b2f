package liveness

import (
	"time"

	"github.com/tessel-network/tessel/internal/stages/stage"
)

const (
	// DataTimeout is how long a node refuses queries for a distant chain that sends no
	// block data, while it could take some.
	DataTimeout = 10 * time.Second
	// A block cannot be verified until it is whole, and on a thin link that takes longer than DataTimeout. So the time in which the
	// downlink may be why none is whole is given back, up to maxInTransit between one verified block and the next.
	// That lets two full blocks share a link of 100 kbit/s.
	maxInTransit = 3 * time.Minute
	// slowJob is the wait for a commit from which the fetcher holds downloads back. Any job that takes as long may be why no data comes.
	slowJob = 500 * time.Millisecond
	// lookEvery is the most that one hold-up of the node's own can take from the budget before it is noticed.
	lookEvery = 250 * time.Millisecond
)

// budget is the time for which the node may still refuse queries for distant chains.
// There is one for all of them, so that no supply of headers adds up to more.
//
// Invariants: it runs down only while the node is behind and waits for nothing but its peers. It is filled
// by block data of a distant chain, and by finality that has passed every header that it was spent on.
// A thin downlink only gives back time that has passed, and never begins a refusal.
type budget struct {
	left    time.Duration
	spentOn uint64 // the highest header that the node has been behind since it last caught up

	// While the node is behind, it looks every so often whether the budget may run. That has been charged up to chargedTo, and runs until
	// runsUntil. The time by which a look comes late is the node's own, as its process was paused or had no processor.
	behind               bool
	chargedTo, runsUntil time.Time
	nextLook             time.Time // zero if none is due

	inTransit time.Duration // given back since it was last filled
	transitTo time.Time     // no earlier moment is given back again

	lastBlock             *stage.Node   // whose data last filled it, while the node is behind
	earned, earnedTransit time.Duration // what that added to left, and took off inTransit
	// withheld is the first block that was missing when it last ran out.
	withheld *stage.Node
}

// charge takes off the time for which the budget has run, and stops it.
func (m *Monitor) charge() {
	b, now := &m.budget, m.loop.Now()
	ran := min(now.Sub(b.chargedTo), b.runsUntil.Sub(b.chargedTo))
	if ran > 0 && ran >= b.left {
		b.withheld = m.tree.FirstUnready(m.tree.Heaviest())
	}
	b.left, b.chargedTo, b.runsUntil = max(b.left-ran, 0), now, now
}

// run has a budget that has just been charged run until the next look, unless the node's own work may be why no data comes.
func (m *Monitor) run() {
	b, now := &m.budget, m.loop.Now()
	if !b.behind || b.left == 0 {
		return
	}
	if b.nextLook.IsZero() {
		wait := min(b.left, lookEvery)
		b.nextLook = now.Add(wait)
		m.loop.Later(wait, m.look)
	}
	if m.working() <= slowJob && !m.saver.Busy() && b.nextLook.After(now) {
		b.runsUntil = b.nextLook
	}
}

func (m *Monitor) look() {
	b := &m.budget
	b.nextLook = time.Time{}
	m.charge()
	m.run()
	if b.behind && b.left == 0 {
		m.loop.Handle(func() {}) // to publish that
	}
}

// working is for how long the node has been waiting for a job of its own.
func (m *Monitor) working() time.Duration { return m.loop.Underway().Longest(m.loop.Now()) }

// DataArrived notes a verified body or diff. It renews a refusal only if it belongs
// to a chain that is the cause of one.
func (m *Monitor) DataArrived(n *stage.Node) {
	if !m.awaited(n) {
		return
	}
	m.charge()
	b := &m.budget
	b.behind, b.lastBlock, b.earned, b.left = true, n, DataTimeout-b.left, DataTimeout
	b.earnedTransit, b.inTransit = b.inTransit, 0
	m.run()
}

// HeldUp gives back at most so much of the time since a moment, for which the node's downlink may have been why no data came.
func (m *Monitor) HeldUp(since time.Time, most time.Duration) {
	b := &m.budget
	if !b.behind {
		return
	} else if m.charge(); b.left == 0 {
		return
	}
	if since.Before(b.transitTo) {
		since = b.transitTo
	}
	// Defence: an answer that never ends prolongs a refusal only for a bounded time.
	took := min(m.loop.Now().Sub(since), most, maxInTransit-b.inTransit, DataTimeout-b.left)
	if took > 0 {
		b.left, b.inTransit, b.transitTo = b.left+took, b.inTransit+took, since.Add(took)
	}
	m.run()
}

// awaitsHeavierChain reports whether queries are refused for a distant chain.
func (m *Monitor) awaitsHeavierChain() bool {
	m.charge()
	b := &m.budget
	if b.lastBlock != nil && b.lastBlock.Dead() && !m.isApplied(b.lastBlock) {
		// A block that turns out invalid has earned no time.
		b.left, b.inTransit, b.lastBlock = max(b.left-b.earned, 0), b.inTransit+b.earnedTransit, nil
	}
	if !m.isBehind() {
		m.keepBudget()
		return false
	}
	b.behind, b.spentOn = true, max(b.spentOn, m.headers.Heaviest().Height)
	if m.distant(m.tree.BestReady()) {
		b.left = DataTimeout // the data is here, and only the node's own work is left
	} else if m.onlyWithheldIsLeft() {
		b.left = 0
	}
	m.run()
	// What peers once withheld says nothing of a node that could now take no data.
	hung := m.working() > distantTime
	// Defence: a withheld chain costs 10 s of refusals.
	return b.left > 0 || hung
}

// keepBudget is for a node that is not behind. A chain that the head
// has merely overtaken gives nothing back, as its next header may be ahead again.
func (m *Monitor) keepBudget() {
	b := &m.budget
	caughtUp := b.lastBlock != nil && m.isApplied(b.lastBlock)
	if caughtUp || b.spentOn <= m.tree.Root().Height {
		b.left, b.inTransit, b.spentOn = DataTimeout, 0, 0
	}
	b.behind, b.lastBlock = false, nil
}

// isApplied reports whether a block is on the head's chain, also if it is below the root.
func (m *Monitor) isApplied(n *stage.Node) bool {
	if n.Height < m.tree.Root().Height {
		return n.Notes.Final()
	}
	return m.tree.Ancestor(m.head.Node(), n.Height) == n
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
