package stage

import (
	"math"
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages/forkchoice"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// phase says what is known about the state.
type phase uint8

const (
	noState   phase = iota // recovery has yet to find it, or a snapshot to begin
	importing              // a snapshot is being fetched, from the tree's root up
	hasState               // it is at Head.Applied
)

// Head is the node's place in the tree. Nothing else moves the head or the root.
//
// Invariants:
//   - every block from the root to the head was saved, and its state root checked,
//     before the head moved there;
//   - Applied differs from the head only while it waits for its fsync, or after
//     finality has ruled out one of the two;
//   - recent is consecutive headers that end in the head. Readers share it, so it is never
//     overwritten in place.
type Head struct {
	loop *Loop
	tree *Tree

	applied   *Node
	head      *Node
	goal      *Node // where a job is taking the state, or nil
	recent    []*chain.Header
	seen      []time.Duration // of each in recent, and shared likewise
	phase     phase
	recovered bool
	former    *formerChain // nil unless the state is being built or fetched again

	reorgs, unwound uint64
}

// NewHead starts at the tree's root, with no state.
func NewHead(l *Loop, tree *Tree) *Head {
	h := &Head{loop: l, tree: tree}
	h.Reroot(tree.Root().Header)
	return h
}

// Node is the head.
func (h *Head) Node() *Node { return h.head }

// Height is the head's height.
func (h *Head) Height() uint64 { return h.head.Height }

// Applied is the block that the state is at.
func (h *Head) Applied() *Node { return h.applied }

// Final is the finalized block: the highest on the head's chain that is known to be final.
func (h *Head) Final() *chain.Header { return h.tree.Root().Header }

// Recent lists the headers from the root to the head or, in a long stall of finality, the last of them. It must not be changed.
func (h *Head) Recent() []*chain.Header { return h.recent }

// RecentSeen is Notes.Seen for each of Recent. It must not be changed.
func (h *Head) RecentSeen() []time.Duration { return h.seen }

// HasState reports whether there is a state, at Applied.
func (h *Head) HasState() bool { return h.phase == hasState }

// Importing reports whether a snapshot's first chunk has fixed the root.
func (h *Head) Importing() bool { return h.phase == importing }

// Rooted reports whether the tree's root is the block to build on.
func (h *Head) Rooted() bool { return h.phase != noState }

// Recovered reports whether the head has, since the start, come back as far as the saved blocks allow.
func (h *Head) Recovered() bool { return h.recovered }

// MarkRecovered makes Recovered true.
func (h *Head) MarkRecovered() { h.recovered = true }

// Reorgs counts the reorgs since the start.
func (h *Head) Reorgs() uint64 { return h.reorgs }

// BlocksUnwound counts the blocks that reorgs have removed.
func (h *Head) BlocksUnwound() uint64 { return h.unwound }

// Offered is the tip of the chain that the node offers to peers: the best header in
// memory if that follows the head, and otherwise the head. A heavier branch may be
// withheld, and must not hide the chain that the node does have.
func (h *Head) Offered() *Node {
	if h.head.Dead() || h.tree.OnBest(h.head) {
		return h.tree.Best()
	}
	return h.head
}

// HasApplied reports whether a block is on the state's chain.
func (h *Head) HasApplied(n *Node) bool {
	return h.HasState() && h.tree.Ancestor(h.applied, n.Height) == n
}

// SetGoal notes the block that a job is taking the state to, or with nil, that it has ended.
func (h *Head) SetGoal(n *Node) { h.goal = n }

// RestsOn reports whether a block is on the chain of the head, the state, or its goal. Whatever the disk
// has lost of such a block, it must stay attached and whole.
func (h *Head) RestsOn(n *Node) bool {
	follows := func(tip *Node) bool { return tip != nil && h.tree.Ancestor(tip, n.Height) == n }
	return h.HasState() && (follows(h.applied) || follows(h.head) || follows(h.goal))
}

// NoteSaved takes the parts and marks that have been read from disk with a block's header.
func (h *Head) NoteSaved(n *Node, parts blockstore.Parts) {
	n.Notes.Hold(parts)
	n.Notes.MarkSaved(parts)
	if parts.Has(blockstore.Invalid) {
		h.tree.Kill(n)
	}
	h.tree.SetWhole(n, n.Notes.held.Has(blockstore.Payload) || h.RestsOn(n))
}

// SetApplied notes that the state has moved. Readers do not see that until Follow.
// A block whose payload was lost counts as whole only for as long as it is applied.
func (h *Head) SetApplied(n *Node) {
	fork := h.tree.Fork(h.applied, n)
	for left := h.applied; fork != nil && left != fork; left = left.Previous() {
		if !left.Notes.held.Has(blockstore.Payload) {
			h.tree.SetWhole(left, false)
		}
	}
	h.applied = n
}

// Follow moves the head to Applied if that chain is saved, and reports whether it did.
func (h *Head) Follow() bool {
	from, fork := h.head, h.tree.Fork(h.head, h.applied)
	added := forkchoice.Path(fork, h.applied)
	if slices.ContainsFunc(added, func(n *Node) bool { return !n.Notes.saved.Has(blockstore.Whole) }) {
		return false
	}
	h.head = h.applied
	keep := len(h.recent) - int(from.Height-fork.Height)
	change := unlisted(h.head.Header)
	if keep > 0 {
		change = HeadChange{Head: h.head.Header}
	}
	if fork != from {
		h.reorgs++
		h.unwound += from.Height - fork.Height
		h.loop.Log.Info("reorg", "removed", from.Height-fork.Height, "from", from.Ref(), "to", h.head.Ref())
		if keep > 0 {
			change.Removed = slices.Clip(h.recent[keep:])
			h.recent, h.seen = slices.Clone(h.recent[:keep]), slices.Clone(h.seen[:keep])
		}
	}
	if keep > 0 && !slices.ContainsFunc(added, (*Node).Skips) {
		for _, n := range added {
			h.recent, h.seen = append(h.recent, n.Header), append(h.seen, n.Notes.seen)
		}
		change.Added = slices.Clip(h.recent[keep:])
	} else {
		h.listRecent()
		change.Added = slices.Clip(h.recent[len(h.recent)-1:])
		if fork != from {
			change = unlisted(h.head.Header)
		}
	}
	h.notify(change)
	h.EndRebuild(math.MaxUint64) // now, while the blocks that listeners have missed are above the root
	return true
}

// listRecent begins recent again, with as much of the head's chain as is in memory without a gap.
func (h *Head) listRecent() {
	lowest := h.head
	for lowest.Previous() != nil && !lowest.Skips() {
		lowest = lowest.Previous()
	}
	count := h.head.Height - lowest.Height + 1
	h.recent, h.seen = make([]*chain.Header, count), make([]time.Duration, count)
	for n := h.head; n != lowest.Previous(); n = n.Previous() {
		h.recent[n.Height-lowest.Height], h.seen[n.Height-lowest.Height] = n.Header, n.Notes.seen
	}
}

func (h *Head) notify(change HeadChange) {
	if h.former == nil {
		h.loop.NotifyHead(change)
	}
}

// Finalize moves the root up to the highest applied block at or below a final height, and reports whether it moved.
func (h *Head) Finalize(final uint64) bool {
	to := min(final, h.head.Height, h.applied.Height)
	if to <= h.tree.Root().Height || !h.tree.Need(to) {
		return false
	}
	root := h.tree.Ancestor(h.head, to)
	if root == nil || !root.Ready() {
		return false
	}
	h.tree.Advance(root)
	h.TrimRecent(h.head.Height - to)
	return true
}

// TrimRecent leaves in Recent at most so many of the head's ancestors.
func (h *Head) TrimRecent(depth uint64) {
	if has := uint64(len(h.recent) - 1); has > depth {
		h.recent, h.seen = h.recent[has-depth:], h.seen[has-depth:]
	}
}

// Reroot makes a final block the root and, for now, the head.
func (h *Head) Reroot(final *chain.Header) {
	h.noteFormerFinal()
	if h.tree.Root().Ref() != final.Ref() {
		seen := h.loop.Now().Sub(h.loop.Start)
		if n := h.tree.Get(final.Ref()); n != nil {
			seen = n.Notes.seen
		}
		h.tree.Reroot(final)
		h.tree.Root().Notes.seen = seen
	}
	root := h.tree.Root()
	root.Notes = Notes{seen: root.Notes.seen, held: blockstore.Whole, saved: blockstore.Whole, final: true}
	h.applied, h.head = root, root
	h.listRecent()
}

// ResumeAt takes up a state that recovery has found at a ready block.
func (h *Head) ResumeAt(at *Node) {
	h.applied, h.head = at, at
	h.listRecent()
	h.phase = hasState
	if h.recovered && at.Height > 0 { // the node has started without a state, and shown block 0 as its head
		h.notify(HeadChange{Head: at.Header, Added: []*chain.Header{at.Header}})
	}
}

// BeginImport notes that a snapshot's chunks are of the root or of blocks above it.
func (h *Head) BeginImport() { h.phase = importing }

// PassOver moves the root of a snapshot up to a ready, final block.
func (h *Head) PassOver(final *Node) {
	h.noteFormerFinal()
	h.tree.Advance(final)
	h.Reroot(final.Header)
}

// FinishImport takes up the state of a snapshot that has been checked at its base.
func (h *Head) FinishImport(base *chain.Header) {
	h.Reroot(base)
	h.phase = hasState
	h.notify(HeadChange{Head: base, Added: []*chain.Header{base}})
}

// Unroot notes that the state's place is unknown, until recovery finds it or a snapshot begins.
func (h *Head) Unroot() { h.phase = noState }
