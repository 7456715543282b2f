package stage

import (
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages/forkchoice"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// This file is what the stages know, in memory, about the newest
// blocks: the tree of their headers, how far each has come (Notes), and
// which of them is the head (Head).

const (
	// TipBlocks is the most that a node may be behind and still be at the tip.
	TipBlocks = 3
	// UsualBlockBytes stands in for the size of a block whose header is on disk.
	UsualBlockBytes = 76 << 10
)

type (
	// Tree is the headers above the finalized block, on every branch.
	Tree = forkchoice.Tree[Notes]
	// Node is one of them.
	Node = forkchoice.Node[Notes]
)

// NewTree makes a tree of block 0 alone, which is folded in pages of so many heights.
func NewTree(genesis *chain.Header, pageHeights uint64) *Tree {
	return forkchoice.New[Notes](genesis, pageHeights)
}

// Notes say how far one block has come.
//
// Invariant: every part that is saved is also held.
type Notes struct {
	seen     time.Duration
	writes   uint32
	held     blockstore.Parts
	saved    blockstore.Parts
	checking bool
	checked  bool
	final    bool
}

// Seen is how long after the node's start the header came into memory.
func (n *Notes) Seen() time.Duration { return n.seen }

// SetSeen sets Seen.
func (n *Notes) SetSeen(afterStart time.Duration) { n.seen = afterStart }

// Held is the parts that are saved or being saved.
func (n *Notes) Held() blockstore.Parts { return n.held }

// Saved is the parts that are durable.
func (n *Notes) Saved() blockstore.Parts { return n.saved }

// Hold notes that parts have been queued to be saved.
func (n *Notes) Hold(parts blockstore.Parts) { n.held |= parts }

// MarkSaved notes that parts are durable, except those that have been discarded meanwhile.
func (n *Notes) MarkSaved(parts blockstore.Parts) { n.saved |= parts & n.held }

// Lose notes that saved parts are no longer on disk, and reports whether any was saved.
func (n *Notes) Lose(parts blockstore.Parts) bool {
	parts &= n.saved
	n.held &^= parts
	n.saved &^= parts
	return parts != 0
}

// Discard notes that the whole block is to be deleted.
func (n *Notes) Discard() { n.held, n.saved = 0, 0 }

// Final reports whether hashes link the block to a certificate or the checkpoint above it.
func (n *Notes) Final() bool { return n.final }

// MarkFinal makes Final true.
func (n *Notes) MarkFinal() { n.final = true }

// Writes is the number that the body declares, or zero if that has not been seen.
func (n *Notes) Writes() int { return int(n.writes) }

// SetWrites sets Writes.
func (n *Notes) SetWrites(count uint32) { n.writes = count }

// Checking reports whether a job is checking the rules that need no state.
func (n *Notes) Checking() bool { return n.checking }

// Checked reports whether the block has passed those rules.
func (n *Notes) Checked() bool { return n.checked }

// BeginCheck makes Checking true.
func (n *Notes) BeginCheck() { n.checking = true }

// EndCheck notes the result of that job.
func (n *Notes) EndCheck(passed bool) { n.checking, n.checked = false, passed }

// MarkChecked notes that the block has passed the rules while it was applied.
func (n *Notes) MarkChecked() { n.checked = true }
