package stage

import (
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// formerChain is the head's chain as listeners last heard of it, kept while the
// state is built or fetched again. They hear nothing until the node is back, and
// then of one move from there, so that for them the head never goes backwards.
type formerChain struct {
	headers  []*chain.Header // Head.Recent, as it was
	alive    int             // how many of them are not known to be ruled out; at least one
	final    int             // how many of them are known to be final
	unbacked bool            // only a checkpoint that has been replaced made those final
	partial  bool            // the first was not the finalized block
	passed   []*chain.Header // see NotePassed
	cutShort bool            // more were passed than that has
}

// LoseState gives up the state, if there is one, and begins a rebuild.
func (h *Head) LoseState() {
	if h.phase != hasState {
		return
	}
	h.phase = noState
	if h.former == nil {
		h.former = &formerChain{headers: h.recent, alive: len(h.recent), partial: h.recent[0].Height > h.tree.Root().Height}
		if !h.former.partial {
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

// FormerBottom is the lowest height of the chain that listeners last heard of. The head must be Rebuilding.
func (h *Head) FormerBottom() uint64 { return h.former.headers[0].Height }

// NotePassed takes the final headers that lead to a fetched state, from FormerBottom or else from the base, and whether those are all.
// If the node had applied that block before, its base stays, and a reorg to it must list them.
func (h *Head) NotePassed(headers []*chain.Header, all bool) {
	if f := h.former; f != nil {
		f.passed, f.cutShort = headers, !all
	}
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
		last := former.headers[former.alive-1]
		if !h.tree.Need(last.Height) {
			return
		}
		if n = h.tree.Get(last.Ref()); n == nil || !n.Dead() || former.alive == 1 {
			break
		}
		former.alive--
	}
	last := former.headers[former.alive-1]
	forgotten := n == nil && final <= h.head.Height && last.Height <= h.tree.Root().Height
	allDead := n != nil && n.Dead() && former.partial
	stillWorse := last.Beats(h.head.Header) && !forgotten && !allDead
	if h.phase != hasState || stillWorse {
		return
	}
	h.former = nil
	known := h.recent
	if n := len(former.passed); n > 0 && former.passed[n-1].Ref() == known[0].ParentRef() {
		known = slices.Concat(former.passed, known)
	}
	change := former.changeTo(known)
	if len(change.Removed) > 0 && known[0].Height > change.Removed[0].Height && (former.cutShort || known[0].Height > h.tree.Root().Height) {
		change = unlisted(h.head.Header) // the first blocks that it adds are not in memory
	}
	if len(change.Added)+len(change.Removed) > 0 {
		h.notify(change)
	}
}

func unlisted(head *chain.Header) HeadChange {
	return HeadChange{Head: head, Added: []*chain.Header{head}, Unlisted: true}
}

// changeTo is the move to a chain, which is given from its root up.
func (f *formerChain) changeTo(recent []*chain.Header) HeadChange {
	has := func(h *chain.Header) bool {
		return slices.ContainsFunc(recent, func(r *chain.Header) bool { return r.Hash() == h.Hash() })
	}
	root, kept := recent[0].Height, f.alive
	for ; kept > 1 && f.headers[kept-1].Height >= root; kept-- {
		h := f.headers[kept-1]
		if i := h.Height - root; i < uint64(len(recent)) && recent[i].Hash() == h.Hash() {
			break
		}
	}
	if f.partial && kept == 1 && !has(f.headers[0]) {
		return unlisted(recent[len(recent)-1])
	}
	if last := f.headers[kept-1]; last.Height < root && (kept > f.final || f.unbacked) && last.Ref() != recent[0].ParentRef() {
		return unlisted(recent[len(recent)-1]) // nothing shows that the root descends from it
	}
	above := max(f.headers[kept-1].Height+1, root) - root
	return HeadChange{
		Head:    recent[len(recent)-1],
		Removed: slices.Clip(f.headers[kept:]),
		Added:   slices.Clip(recent[min(above, uint64(len(recent))):]),
	}
}
