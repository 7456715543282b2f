package blocktree

import (
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages/loop"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// formerChain is the head's chain as listeners last heard of it, kept while the
// state is built or fetched again. They hear nothing until the node is back, and
// then of one move from there, so that for them the head never goes backwards.
type formerChain struct {
	headers  []*chain.Header // from the root to the head
	alive    int             // how many of them are not known to be ruled out; at least one
	final    int             // how many of them are known to be final
	unbacked bool            // only a checkpoint that has been replaced made those final
	onTrunk  bool            // the first was not final
	left     bool            // the state has gone to a chain that forks below the root
	ruledOut bool            // and the head need not be as good again
}

// LoseState gives up the state, if there is one, and begins a rebuild.
func (h *Head) LoseState() {
	if h.phase != hasState {
		return
	}
	h.phase = noState
	if h.former == nil {
		h.former = &formerChain{headers: h.recent, alive: len(h.recent), onTrunk: h.HasTrunk()}
		if !h.HasTrunk() {
			h.former.final = 1
		}
	}
	h.noteFormerFinal()
}

// DoubtFormer takes the heights that only a replaced checkpoint has made final. A skip may leave their blocks for another chain.
func (h *Head) DoubtFormer(unbacked blockstore.Spans) {
	if f := h.former; f != nil && f.final > 0 && unbacked.Has(f.headers[f.final-1].Height) {
		f.unbacked = true
	}
}

// noteFormerFinal keeps what the tree knows to be final of the former chain. The root
// may be about to jump, and nothing need link the blocks that it leaves behind to the new one.
func (h *Head) noteFormerFinal() {
	f := h.former
	if f == nil {
		return
	}
	for count := f.alive; count > f.final; count-- {
		if n := h.tree.Get(f.headers[count-1].Ref()); n != nil && n.Notes.Final() {
			f.final = count
		}
	}
}

// LeaveTrunk is LoseState for a sound state that is going to a chain which the tree
// cannot reach. Recovery places the head there, or lower if it finds blocks lost. So unless
// finality has ruled the trunk out, the head must be as good as before.
func (h *Head) LeaveTrunk(ruledOut bool) {
	ruledOut = ruledOut && h.former == nil // amid a rebuild, the former chain may be another
	h.LoseState()
	h.former.left, h.former.ruledOut = true, h.former.ruledOut || ruledOut
	h.reorgs++
}

// Former is the block that a rebuild must regain, or nil.
func (h *Head) Former() *chain.Header {
	if h.former == nil || h.former.ruledOut {
		return nil
	}
	return h.former.headers[h.former.alive-1]
}

// Refute notes that a block which is not in the tree is ruled out.
func (h *Head) Refute(block chain.Ref) {
	if former := h.Former(); former != nil && former.Ref() == block {
		h.former.left, h.former.ruledOut = true, true
	}
}

// passOver notes that the root is sliding up a chain, after which the two can no longer be compared there.
func (f *formerChain) passOver(passed []*chain.Header) {
	first := f.headers[0].Height
	f.left = f.left || slices.ContainsFunc(passed, func(h *chain.Header) bool {
		i := h.Height - first
		return i < uint64(len(f.headers)) && f.headers[i].Hash() != h.Hash()
	})
}

// Rebuilding reports whether the head has yet to get back to where LoseState left it.
func (h *Head) Rebuilding() bool { return h.former != nil }

// EndRebuild ends a rebuild once the head is at least as good as the best block of the
// former chain that is still alive. Final is the highest height known to be final.
func (h *Head) EndRebuild(final uint64) {
	former := h.former
	if former == nil {
		return
	}
	var n *Node
	for {
		n = h.tree.Get(former.headers[former.alive-1].Ref())
		if n == nil || !n.Dead() || former.alive == 1 {
			break
		}
		former.alive--
	}
	// A block that is not in the tree may only have been left behind by a root that is not final.
	forgotten := n == nil && final <= h.head.Height && former.headers[former.alive-1].Height <= h.final.Height
	allDead := former.ruledOut || (n != nil && n.Dead() && former.onTrunk)
	stillWorse := former.headers[former.alive-1].Beats(h.head.Header) && !forgotten && !allDead
	if h.phase != hasState || stillWorse {
		return
	}
	h.former = nil
	change := former.changeTo(h.recent)
	if len(change.Added)+len(change.Removed) > 0 {
		h.notify(change)
	}
}

func unlisted(head *chain.Header) loop.HeadChange {
	return loop.HeadChange{Head: head, Added: []*chain.Header{head}, Unlisted: true}
}

// changeTo is the move to a chain, which is given from its root up.
func (f *formerChain) changeTo(recent []*chain.Header) loop.HeadChange {
	has := func(h *chain.Header) bool {
		return slices.ContainsFunc(recent, func(r *chain.Header) bool { return r.Hash() == h.Hash() })
	}
	if f.left && !has(f.headers[len(f.headers)-1]) {
		return unlisted(recent[len(recent)-1])
	}
	root, kept := recent[0].Height, f.alive
	for ; kept > 1 && f.headers[kept-1].Height >= root; kept-- {
		h := f.headers[kept-1]
		if i := h.Height - root; i < uint64(len(recent)) && recent[i].Hash() == h.Hash() {
			break
		}
	}
	if f.onTrunk && kept == 1 && !has(f.headers[0]) {
		return unlisted(recent[len(recent)-1])
	}
	if last := f.headers[kept-1]; last.Height < root && (kept > f.final || f.unbacked) && last.Ref() != recent[0].ParentRef() {
		return unlisted(recent[len(recent)-1]) // nothing shows that the root descends from it
	}
	above := max(f.headers[kept-1].Height+1, root) - root
	return loop.HeadChange{
		Head:    recent[len(recent)-1],
		Removed: slices.Clip(f.headers[kept:]),
		Added:   slices.Clip(recent[min(above, uint64(len(recent))):]),
	}
}
