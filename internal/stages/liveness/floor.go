package liveness

import (
	"fmt"
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages/blocktree"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// hearingTime is how long a node that does not know its former head goes on listening after the first
// word from a peer, who may be a liar. That is longer than a node with no peers waits between
// visits to its bootstraps, so they have had a turn too.
const hearingTime = 16 * time.Second

// hearingStep is how often it looks whether there is anyone left to hear. The first step
// gives the peers time to name others.
const hearingStep = 4 * time.Second

// maxLeft bounds the blocks that are remembered as left, as every commit may name them.
// The one that the state is on is never forgotten. The others are for a checkpoint that is being written, or an older copy.
const maxLeft = 64

// floor is how far the node had come before this start. It goes live only once it has
// come as far again, so that a loss on disk never takes answers back.
//
// The head moves after the commit that saves its block, so no commit can name it. Each
// names the best chain that is then whole instead. On a sound disk a start regains that by itself.
//
// After a loss that record is enough if the store has proved it to be the latest, and nothing on disk
// has gone further. The node still hears its peers out, as a directory that is renamed back brings its
// proof along, but a header that nobody supplies does not matter then. Otherwise the former head is unknown, and only
// a final block that was signed since the start will do: every older block is then below it or ruled out. A new head
// alone may be on a lighter branch than the former one. A block may seem so new only because the clock is behind.
// So the node also hears its peers out, and must match what they have shown, and every older header.
// A liar can prolong that wait only with a signed block that nobody supplies, and only until
// the chain outweighs that or finality rules it out.
type floor struct {
	atStart    *chain.Header // the Tip then; may be nil
	tip        *chain.Header // see blockstore.Progress
	refuted    [2]chain.Ref  // of those two; see Refute
	contested  [2]bool       // likewise; see blockstore.Contested
	damaged    bool          // the node has found a loss, and has not answered since
	unproven   bool          // see blockstore.Unproven
	lost       bool          // see blockstore.TipLost
	clockWasMs int64         // see blockstore.Progress
	accepted   uint64        // likewise
	outweigh   uint64        // see blockstore.Progress.AcceptedWeight
	left       []chain.Ref   // the blocks that the Tip has left, oldest first, but the state's last; see blockstore.Progress.Left
	lateState  chain.Ref     // the last for which KeepStateNamed has asked for a commit
	states     []chain.Ref   // see blockstore.Progress.LostStates
	found      []chain.Ref   // given to FoundState while no loss was known
	shown      *chain.Header // the best header that was known when the hearing ended; may be nil
	fresh      *chain.Header // the last head that was seen to be fresh after the loss was found; may be nil

	heard, heardEnough bool // a peer has spoken, and the hearing has ended
}

func newFloor(p blockstore.Progress) floor {
	contested := p.Doubt.Has(blockstore.Contested)
	lost := p.Doubt.Has(blockstore.TipLost) || (p.Doubt.Has(blockstore.Lowered) && p.Accepted == 0)
	return floor{atStart: p.Tip, tip: p.Tip, contested: [2]bool{contested, contested}, clockWasMs: p.ClockWasMs, accepted: p.Accepted, outweigh: p.AcceptedWeight, left: slices.Clone(p.Left),
		damaged: lost || p.Doubt.Has(blockstore.Damaged), unproven: p.Doubt.Has(blockstore.Unproven), lost: lost}
}

// tipIsLost reports whether the node has found a loss, and has no Tip that is sure to bound its answers.
func (m *Monitor) tipIsLost() bool {
	f := &m.floor
	if !f.damaged {
		return false
	}
	ruledOut := f.atStart == nil || (f.atStart.Beats(m.head.Node().Header) && m.isRuledOut(f.atStart))
	return f.lost || f.unproven || (ruledOut && (f.contested[0] || m.lacksWhatSurvives()))
}

// boundIsLost is tipIsLost, and that not even a head which beats the Tip would be sure to beat the former one.
// A Tip that is only ruled out is still such a bound.
func (m *Monitor) boundIsLost() bool {
	f := &m.floor
	return m.tipIsLost() && (f.lost || f.unproven || f.atStart == nil)
}

// lacksWhatSurvives reports whether a Tip that is ruled out has a living ancestor which beats the head,
// and which no certificate obliges the node to regain. A new rule can leave one. A lost header may be one.
func (m *Monitor) lacksWhatSurvives() bool {
	if m.floor.atStart == nil {
		return false
	}
	n, height := m.tree.Get(m.floor.atStart.Ref()), m.floor.atStart.Height
	for n != nil && n.Dead() {
		n, height = n.Previous(), n.Height-1
	}
	return height > m.finality.Top().Height && (n == nil || (!n.Ready() && n.Beats(m.head.Node().Header)))
}

// formerHeadIsUnknown is tipIsLost, or that a header which is yet to come may show the same.
func (m *Monitor) formerHeadIsUnknown() bool { return m.tipIsLost() || len(m.floor.states) > 0 }

// Record fills in the floor for the next start, given that all parts that are held go into this commit.
// The state on disk is at a block, which is zero if there is no state.
func (m *Monitor) Record(p *blockstore.Progress, state chain.Ref) {
	f, best := &m.floor, m.tree.BestReady()
	// A later Tip stands in for a former head that is yet to be regained only until it is ruled out.
	if !m.wasLive && m.isRuledOut(f.tip) && m.outranks(f.atStart, best.Header) {
		f.tip, f.contested[1] = f.atStart, f.contested[0]
	}
	isBound := m.tipIsLost() && !m.boundIsLost()
	switch {
	case isBound && (!m.head.HasState() || f.atStart.Beats(best.Header)):
		f.tip, f.contested[1] = f.atStart, true
	case m.head.HasState() && !m.outranks(f.tip, best.Header):
		m.leaveTipFor(best, state)
		f.tip, f.contested[1] = best.Header, isBound || m.hasRival(best)
	case m.isRuledOut(f.tip):
		f.tip = nil
	}
	p.Tip, p.LostStates, p.ClockWasMs, p.Accepted = f.tip, slices.Clone(f.states), f.clockWasMs, f.accepted
	p.AcceptedWeight = f.outweigh
	// WeighState needs no name for a height that finality has passed.
	p.Left = slices.DeleteFunc(slices.Clone(f.left), func(at chain.Ref) bool {
		return f.tip == nil || at.Height <= min(f.tip.Height, m.head.Final().Height)
	})
	for reason, applies := range map[blockstore.Doubt]bool{
		blockstore.Damaged: f.damaged, blockstore.Unproven: f.unproven, blockstore.TipLost: m.boundIsLost(), blockstore.Contested: f.contested[1],
		blockstore.Lowered: f.accepted > 0 && (f.tip == nil || f.tip.Height < f.accepted),
	} {
		if applies {
			p.Doubt |= reason
		}
	}
}

// leaveTipFor notes the blocks that a new Tip leaves behind, as the state on disk may be on one for a while yet.
// It notes the state's own block even if the Tip follows that: after a loss and a reorg, no peer need have its header.
func (m *Monitor) leaveTipFor(best *blocktree.Node, state chain.Ref) {
	f := &m.floor
	if f.tip == nil {
		return
	}
	var branch []chain.Ref
	for n := m.tree.Get(f.tip.Ref()); n != nil && len(branch) < maxLeft && m.tree.Ancestor(best, n.Height) != n; n = n.Previous() {
		branch = append(branch, n.Ref())
	}
	slices.Reverse(branch)
	f.left = storage.Union(f.left, branch)
	wasTip := f.tip.Ref() == state && best.Beats(f.tip) // a loss may have left no other copy of its header
	if n := m.tree.Get(state); wasTip || slices.Contains(f.left, state) || (n != nil && isBehind(n, best)) {
		f.left = append(slices.DeleteFunc(f.left, func(at chain.Ref) bool { return at == state }), state)
	}
	// A block may have won after all. Of the Tip's own chain only the state's block is worth a name.
	f.left = slices.DeleteFunc(f.left, func(at chain.Ref) bool {
		n := m.tree.Get(at)
		return n != nil && (!isBehind(n, best) || (at != state && m.tree.Ancestor(best, n.Height) == n))
	})
	f.left = f.left[max(0, len(f.left)-maxLeft):]
}

// hasRival reports whether a block that the best one does not follow is the head, or may have been or become that.
func (m *Monitor) hasRival(best *blocktree.Node) bool {
	head, former := m.head.Node(), m.floor.atStart
	isOff := func(n *blocktree.Node) bool { return m.tree.Ancestor(best, n.Height) != n }
	if !m.wasLive && former != nil && former.Beats(head.Header) { // the former head may be yet to come
		if n := m.tree.Get(former.Ref()); m.floor.contested[0] || (!m.isRuledOut(former) && (n == nil || isOff(n))) {
			return true
		}
	}
	if isOff(head) && !head.Dead() {
		return true
	}
	for _, n := range m.tree.Tips() {
		for n != nil && n.Attached() && !n.Ready() {
			n = n.Previous()
		}
		if n != nil && n.Ready() && n.Beats(head.Header) && isOff(n) {
			return true
		}
	}
	return false
}

// HeadOutrunsTip reports whether the head is better than the Tip on disk. Blocks that were saved before
// there was a state, or before their headers were in memory, become the head with no commit of their own.
func (m *Monitor) HeadOutrunsTip() bool { return m.outrunsTip(m.head.Node().Header) }

// HoldsHeadBack reports whether a live node should go on answering at its head until the Tip is saved,
// as it would have to refuse at the block that it has applied.
func (m *Monitor) HoldsHeadBack() bool {
	at, head := m.head.Applied(), m.head.Node()
	mayFollow := at != head && !head.Dead() && at.Notes.Saved().Has(blockstore.Whole)
	return m.isLive && mayFollow && m.outrunsTip(at.Header)
}

func (m *Monitor) outrunsTip(head *chain.Header) bool {
	outruns := func(tip *chain.Header) bool { return tip == nil || head.Beats(tip) }
	recordable := m.head.HasState() && head.Height > 0 && !head.Beats(m.tree.BestReady().Header)
	// A commit that is under way may be replacing a Tip that is ruled out with a lower one.
	return recordable && (outruns(m.saver.Durable().Tip) || (m.saver.Committing() && outruns(m.floor.tip)))
}

// KeepTip has the Tip saved if no other commit will.
func (m *Monitor) KeepTip() {
	if (m.HeadOutrunsTip() || m.HoldsHeadBack()) && !m.saver.Committing() {
		m.saveFloor()
	}
}

// KeepStateNamed has the state's block saved as left, if its checkpoint has ended only after the Tip had moved on.
func (m *Monitor) KeepStateNamed(state chain.Ref) {
	f, saved := &m.floor, m.saver.Durable().Left
	isNamed := len(saved) > 0 && saved[len(saved)-1] == state
	if isNamed || f.lateState == state || state.Height <= m.head.Final().Height || m.saver.Committing() {
		return
	}
	if n := m.tree.Get(state); n != nil && isBehind(n, m.tree.BestReady()) {
		f.lateState = state
		m.saver.SaveProgress()
	}
}

// isBehind reports whether a block is ruled out, or is worse than the best.
func isBehind(n, best *blocktree.Node) bool { return n.Dead() || best.Beats(n.Header) }

// KeepDoubt has the next commit say that the Tip is lost, if it is. A new Tip would otherwise pass for the former head.
func (m *Monitor) KeepDoubt() {
	if m.boundIsLost() && !m.saver.Durable().Doubt.Has(blockstore.TipLost) {
		m.saveFloor()
	}
}

// NoteDamage notes that the node has found a loss on disk. That matters only until it first goes live.
func (m *Monitor) NoteDamage() {
	if m.wasLive || m.floor.damaged {
		return
	}
	m.floor.damaged = true
	m.saveFloor()
	for _, at := range m.floor.found {
		if at.Height > m.head.Final().Height {
			m.FoundState(at)
		}
	}
}

// LoseFloor notes that the node has lost blocks, and with them the record of how far it had come.
func (m *Monitor) LoseFloor() {
	m.floor.damaged, m.floor.lost = true, true
	m.saveFloor()
}

func (m *Monitor) saveFloor() {
	m.saver.SaveProgress()
	m.saver.Barrier()
}

// FoundState takes a block that the state had reached before the start. After a loss, one that is better
// than the Tip is not put down to a crash: it may as well show that the Tip is from an older copy.
func (m *Monitor) FoundState(at chain.Ref) {
	f, n := &m.floor, m.tree.Get(at)
	switch {
	case !f.damaged:
		f.found = append(f.found, at) // the replay may yet find a loss
	case m.boundIsLost() || at.Height <= max(m.finality.Runs()[0].Last, f.accepted):
	case f.atStart != nil && f.atStart.Ref() == at:
	case n != nil && (n.Ready() || n.Dead()):
	case f.atStart != nil && n == nil && slices.Contains(f.left, at):
	case f.atStart == nil || (n == nil && at.Height > f.atStart.Height):
		m.LoseFloor()
	case !slices.Contains(f.states, at):
		f.states = append(f.states, at) // it may be on a shorter branch that is heavier, which its header will show
		m.saveFloor()
	}
	m.WeighState()
}

// WeighState settles each block that FoundState has left open, once its header has come or finality has passed it.
func (m *Monitor) WeighState() {
	f := &m.floor
	f.states = slices.DeleteFunc(f.states, func(at chain.Ref) bool {
		n := m.tree.Get(at)
		if n != nil && !n.Dead() && (f.atStart == nil || n.Beats(f.atStart)) {
			m.LoseFloor()
		}
		return n != nil || at.Height <= m.head.Final().Height
	})
}

// Heard notes that some peer has sent something, whatever it was.
func (m *Monitor) Heard() {
	if f := &m.floor; !f.heard && !m.wasLive && m.mayAskPeers() {
		f.heard = true
		m.listenFor(hearingTime)
	}
}

// listen takes what is known of the chain, until the node first goes live.
func (m *Monitor) listen(a Activity) {
	f, best := &m.floor, m.BestKnown(m.heaviest(a))
	m.findAncestors()
	m.chainStart.saw(best, m.loop.Now().Sub(m.start))
	if f.damaged && m.headIsFresh() {
		f.fresh = m.head.Node().Header
	}
	if f.damaged && m.headIsNew() && m.awaitsPeers() {
		m.Heard() // a node that is handed its blocks may have no peer
	}
	if m.awaitsPeers() || (f.shown != nil && f.shown.Beats(best)) {
		f.shown = best
	}
}

// headIsNew reports whether the head was signed since the start, as far as any clock can show that.
func (m *Monitor) headIsNew() bool {
	return m.headIsFresh() && !m.mayPredateStart(m.head.Node().Header)
}

// finalIsNew reports the same of the finalized block, whatever its age.
func (m *Monitor) finalIsNew() bool {
	final := m.head.Final()
	return final.Height > 0 && !m.mayPredateStart(final)
}

// listenFor ends the hearing after some time, or once every node that is known has been heard.
// It goes on waking the loop while the node refuses, as what peers show is no event of its own.
func (m *Monitor) listenFor(left time.Duration) {
	m.loop.After(min(left, hearingStep), func() {
		f := &m.floor
		f.heardEnough = f.heardEnough || left <= hearingStep || m.heardEveryone()
		if !m.wasLive && (!f.heardEnough || m.formerHeadIsUnknown()) {
			m.listenFor(max(left-hearingStep, hearingStep))
		}
	})
}

func (m *Monitor) heardEveryone() bool {
	return m.config.HeardEveryone != nil && m.config.HeardEveryone()
}

// mayAskPeers reports whether the node waits for its peers, or will if it finds a loss.
func (m *Monitor) mayAskPeers() bool {
	return m.config.KnowsPeers != nil && (m.floor.unproven || m.floor.damaged || m.formerHeadIsUnknown())
}

// awaitsPeers reports whether there may be a peer that has not had its chance to show a better chain.
func (m *Monitor) awaitsPeers() bool {
	return m.mayAskPeers() && !m.floor.heardEnough && (m.floor.heard || m.config.KnowsPeers())
}

// adoptCopy is called when nothing else holds the start back. A copy in which no loss was found is an old disk,
// and its Tip becomes the node's own. It reports whether that has yet to be saved.
func (m *Monitor) adoptCopy() bool {
	f := &m.floor
	if f.unproven && !f.damaged {
		f.unproven = false
		m.loop.After(0, m.saveFloor) // in a turn of its own, as this one is past its commit
	}
	return !f.unproven && m.saver.Durable().Doubt.Has(blockstore.Unproven)
}

// dropFloor is called when the node goes live. From then on the head only moves to a better one.
func (m *Monitor) dropFloor() {
	if f := &m.floor; f.damaged || f.clockWasMs != 0 || f.accepted != 0 {
		f.damaged, f.unproven, f.lost, f.clockWasMs, f.accepted, f.states = false, false, false, 0, 0, nil
		f.outweigh = 0
		m.loop.After(0, m.saveFloor) // in a turn of its own, as this one is past its commit
	}
}

const wayOut = "see `tessel db unwind`"

var listening = fmt.Sprintf("listening to its peers for up to %s, as it has lost data and may have been further; if it can reach none, %s", hearingTime, wayOut)

// belowFloor says why the head may be worse than one from before the start. It is empty if it is not.
func (m *Monitor) belowFloor(a Activity) string {
	f := &m.floor
	switch {
	case m.outranks(f.atStart, m.head.Node().Header):
		return fmt.Sprintf("regaining block %d, which it had reached before it lost data; if no peer has it, %s", f.atStart.Height, wayOut)
	case f.damaged && m.head.Height() < m.finality.Top().Height: // what finality has left of a Tip is no higher
		return fmt.Sprintf("fetching the final block %d, as it has lost data and may have answered at it or an ancestor; if no peer has it, %s", m.finality.Top().Height, wayOut)
	case m.head.Height() < f.accepted && (f.outweigh == 0 || m.head.Node().Header.Weight <= f.outweigh):
		return fmt.Sprintf("regaining height %d, to which it was unwound; if no peer has it, %s", f.accepted, wayOut)
	case !m.formerHeadIsUnknown() && f.damaged && m.awaitsPeers():
		return listening
	case !m.formerHeadIsUnknown():
		return ""
	case !m.tipIsLost() && !m.headIsNew():
		return fmt.Sprintf("waiting for the header of block %s, which its state had reached before it lost data; if no peer has it, %s", f.states[0], wayOut)
	case m.clockIsBehind():
		return "waiting for a block signed since this node started, as it has lost data and the record of its former head; it cannot tell one while this machine's clock is behind, so set that; if that is right, but was ahead when the files were written, " + wayOut
	case m.headIsSinceStart() && !m.headIsFresh():
		return cameLate + ", so it may seem new only by a clock that is behind, and the node has lost data and the record of its former head; if the chain has stopped, " + wayOut
	case !m.headIsNew():
		return "waiting for a block signed since this node started, as it has lost data and the record of its former head; if the chain has stopped, " + wayOut
	case !m.finalIsNew():
		return "waiting for a new block to become final, as it has lost data and the record of its former head; if finality has stalled, " + wayOut
	}
	if old := m.olderBetter(m.heaviest(a)); old != nil {
		return fmt.Sprintf("fetching block %d, which it may have reached before it lost data and the record of its former head; if no peer has it, %s", old.Height, wayOut)
	}
	if m.awaitsPeers() {
		return listening
	}
	return ""
}

// olderBetter is a known header that beats the head and may have been signed before the start, or nil.
func (m *Monitor) olderBetter(best *chain.Header) *chain.Header {
	head, shown := m.head.Node().Header, m.floor.shown
	mayBeOld := func(h *chain.Header) bool { return m.mayPredateStart(h) || (shown != nil && !h.Beats(shown)) }
	if best.Beats(head) && mayBeOld(best) {
		return best
	}
	for _, n := range m.tree.Tips() {
		for ; n != nil && n.Beats(head); n = n.Previous() {
			if mayBeOld(n.Header) {
				return n.Header
			}
		}
	}
	return nil
}

// HeldByLoss reports whether a loss on disk would keep the node from answering even with a stale start.
func (m *Monitor) HeldByLoss(a Activity) bool {
	return !m.wasLive && (m.floor.damaged || m.floor.accepted > 0) && m.belowFloor(a) != ""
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

// isRuledOut reports whether a former block is refuted or dead, or finality has passed its height.
func (m *Monitor) isRuledOut(former *chain.Header) bool {
	if former == nil {
		return false
	}
	if slices.Contains(m.floor.refuted[:], former.Ref()) { // its header may have come into the tree since
		return true
	}
	if n := m.tree.Get(former.Ref()); n != nil {
		return n.Dead()
	}
	return former.Height <= m.head.Final().Height
}

// Former is the Tip from before the start, if the node has yet to go live. It may be nil.
func (m *Monitor) Former() *chain.Header {
	if m.wasLive {
		return nil
	}
	return m.floor.atStart
}

// Refute notes that a block which is not in the tree is ruled out.
func (m *Monitor) Refute(block chain.Ref) {
	for i, former := range []*chain.Header{m.floor.atStart, m.floor.tip} {
		if former != nil && former.Ref() == block {
			m.floor.refuted[i] = block
			m.saver.SaveProgress()
		}
	}
}
