// Package history looks after the saved blocks up to the head.
//
//   - History says which of them the node promises to peers, and prunes the rest.
//   - The Repairer fetches again those that were damaged or skipped.
//   - The Scrubber reads them in the background, to find damage early.
package history

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages/finality"
	"github.com/tessel-network/tessel/internal/stages/stage"
	"github.com/tessel-network/tessel/internal/stages/view"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/wire"
)

// A slice is one part in sliceEvery of old history: 3 GB of 9 million blocks,
// and 15 holders of each block among 4,000 nodes. Stretches of SliceBlocks
// keep that many blocks within the spans that one status can list.
const (
	sliceEvery  = 256
	SliceBlocks = 2048
)

// SliceFor chooses a node's share of old history from its id.
func SliceFor(id wire.PeerID) blockstore.Slice {
	sum := sha256.Sum256(id[:])
	return blockstore.Slice{Blocks: SliceBlocks, Every: sliceEvery, Index: binary.BigEndian.Uint64(sum[:]) % sliceEvery}
}

// Config is what an operator decides.
type Config struct {
	Blocks              uint64  // recent ones that are kept whole; zero keeps all
	Extra               bool    // so are older ones, by their bytes; see extra.go
	Given               *uint64 // is recorded as Progress.History
	ScrubBytesPerSecond int     // zero checks none
}

// deps is what the types of this package work with.
type deps struct {
	loop     *stage.Loop
	store    storage.Store
	state    storage.State
	tree     *stage.Tree
	head     *stage.Head
	saver    *stage.Saver
	finality *finality.Tracker
}

// History owns the bounds of the saved blocks; blockstore.Progress explains each.
//
// Invariants: the saved start, applied and kept.From never fall, and nothing from the
// finalized block up is pruned. A peer that fetches the state there needs that payload.
type History struct {
	deps
	config   Config
	extra    extra
	first    uint64 // the height of the chain's first block
	repairer *Repairer
	scrubber *Scrubber
	held     func() uint64 // the height above which readers need the blocks

	base    chain.Ref
	under   chain.Ref // the checkpoint when the base was set
	start   uint64
	applied uint64
	checked chain.Ref
	kept    blockstore.Retention
}

// New starts from the saver's durable progress.
func New(s *stage.Shared, f *finality.Tracker, config Config) *History {
	d, p := deps{s.Loop, s.Store, s.State, s.Tree, s.Head, s.Saver, f}, s.Saver.Durable()
	h := &History{deps: d, config: config, first: s.Genesis.Block0.Height, base: p.Base, under: p.FetchedUnder, start: p.Start, applied: p.Applied, checked: p.Checked, kept: p.Kept, held: s.View.LowestScannable}
	h.repairer = &Repairer{deps: d, history: h, gaps: p.Gaps, lost: p.Lost, check: s.Check}
	h.scrubber = &Scrubber{deps: d, history: h, repairer: h.repairer, bytesPerSecond: config.ScrubBytesPerSecond, position: p.Scrubbed}
	return h
}

// Scrubber looks for damage.
func (h *History) Scrubber() *Scrubber { return h.scrubber }

// Repairer takes reports of damage, and says what to fetch again.
func (h *History) Repairer() *Repairer { return h.repairer }

// Record fills in the history's part of the progress, and its gaps.
func (h *History) Record(p *blockstore.Progress) {
	p.Scrubbed = h.scrubber.position
	p.Base = h.base
	p.FetchedUnder = h.under
	p.Start = h.start
	p.Applied = h.applied
	p.Checked = h.checked
	p.Kept = h.kept
	p.History = h.config.Given
	p.Gaps = h.repairer.gaps
	p.Lost = h.repairer.lost
}

// Base is the block from which every state root has been checked, or zero for block 0.
func (h *History) Base() chain.Ref { return h.base }

// Start is the height above which the node has ever had payloads.
func (h *History) Start() uint64 { return h.start }

// SavedAbove is the height above which the node has neither pruned nor skipped any block.
func (h *History) SavedAbove() uint64 {
	return view.FirstKept(h.start, h.kept, h.repairer.gaps, h.base.Height) - 1
}

// IsArchive reports that the node wants every block.
func (h *History) IsArchive() bool { return h.config.Blocks == 0 }

// Kept names the heights that have not been pruned.
func (h *History) Kept() blockstore.Retention { return h.kept }

// Applied is the highest block that has ever been both final and applied.
func (h *History) Applied() uint64 { return h.applied }

// NoteApplied raises Applied to a height.
func (h *History) NoteApplied(height uint64) { h.applied = max(h.applied, height) }

// NoteHead records that the head's root has been checked.
func (h *History) NoteHead() {
	if h.head.Height() > h.applied {
		h.checked = h.head.Node().Ref()
	}
}

// RecallChecked is NoteHead for the head of a state that is ahead of the store's record.
func (h *History) RecallChecked(head chain.Ref) {
	if head.Height > h.CheckedHeight() {
		h.checked = head
	}
}

// MayMoveBase reports whether the node may take the state at a block whose ancestors'
// roots it has not checked. Only a checkpoint allows that, now or at an earlier start.
func (h *History) MayMoveBase() bool {
	return h.finality.Checkpoint().Height > 0 || h.base.Height > 0 || h.finality.Runs()[0].First > 0
}

// CheckedHeight is the height above which HasChecked is false.
func (h *History) CheckedHeight() uint64 { return max(h.applied, h.checked.Height) }

// HasChecked reports whether every root from the base up to a final block has been checked.
func (h *History) HasChecked(final *stage.Node) bool {
	if final.Height <= h.applied {
		return true
	}
	head := h.tree.Get(h.checked)
	return head != nil && head.Attached() && head.Height >= final.Height && h.tree.Ancestor(head, final.Height) == final
}

// HasCheckedFromBase is HasChecked for a block from the base up, in a node that has skipped no header since.
func (h *History) HasCheckedFromBase(final *stage.Node) bool {
	return h.finality.Runs()[0].First <= h.base.Height && h.base.Height <= final.Height && h.HasChecked(final)
}

// ForgetChecked lowers CheckedHeight to Applied.
func (h *History) ForgetChecked() {
	h.checked = chain.Ref{}
	h.saver.SaveProgress()
}

// SetBase records where a snapshot's state is. A node that has had a state before keeps
// its blocks. Those that it never applied count as a gap until it has read them back.
func (h *History) SetBase(base chain.Ref, skipped bool) {
	if h.applied == 0 && !skipped {
		h.finality.ForgetEarlier()
		h.beginAt(base.Height)
	} else {
		h.beginAt(h.first)
		h.repairer.addSkipped(max(h.applied, h.start)+1, base.Height)
	}
	if h.base.Height < base.Height && base.Height <= h.applied { // it was judged then
		h.repairer.base.passed = base
	}
	h.base, h.under = base, base
	// A checkpoint that was raised in mid-snapshot may be above the base, and the state does not rest on it.
	if checkpoint := h.finality.Confirmed(); checkpoint.Height > 0 && checkpoint.Height <= base.Height {
		h.under = checkpoint
	}
	h.NoteApplied(base.Height)
	h.saver.SaveProgress()
	h.saver.Hurry()
}

// beginAt notes that the node wants no payload up to a height.
func (h *History) beginAt(height uint64) {
	if height > 0 {
		h.start, h.kept.From = max(h.start, height), max(h.kept.From, height+1)
	}
}

// RecallStart takes the base of a state that has outlived its store, and is below the new store's first header. The
// node has had the blocks above that. So the next SetBase makes a gap of them, as if it had skipped from there.
func (h *History) RecallStart(former chain.Ref) {
	h.finality.AddEarlier(former)
	h.beginAt(former.Height)
	h.repairer.AddGap(former.Height, former.Height) // for its header
}

// SeekBelowBase makes a gap of the base's parent, whose payload a snapshot has waited for in vain.
// So the node goes on asking for it, and halts if it is invalid.
func (h *History) SeekBelowBase() {
	parent := h.base.Height - 1
	if h.start == h.base.Height { // nothing has been pruned yet
		h.start, h.kept.From = parent-1, parent
	}
	h.repairer.addSkipped(parent, parent)
}

// MayEndAt has a block's payload fetched and judged, and reports whether a snapshot may make it the base.
func (h *History) MayEndAt(end *chain.Header) bool { return h.repairer.judgeComingBase(end) }

// Prune narrows what is promised to peers to what Config keeps. The saver deletes it later.
// The gap of a skip stays, since the node keeps every header from its start, and its slice.
func (h *History) Prune() {
	from := h.countedFrom()
	if h.config.Extra && from > h.kept.From {
		from = h.extraFrom(from)
	}
	h.kept.From = max(h.kept.From, from)
}

// countedFrom is the lowest height that the node must keep, or zero for all.
func (h *History) countedFrom() uint64 {
	head, final := h.head.Height(), h.head.Final().Height
	final = min(final, h.held())
	if unjudged := h.finality.Unjudged(); len(unjudged) > 0 {
		final = min(final, unjudged[0].First)
	}
	if h.config.Blocks == 0 || head <= h.config.Blocks {
		return 0
	}
	return min(head-h.config.Blocks+1, final)
}

// keeps reports whether the payload at a height up to the head should be on disk.
func (h *History) keeps(height uint64) bool {
	return h.head.HasState() && height > h.start && h.kept.Keeps(height)
}

// caughtUp reports whether the node is at the tip, and so has time for old blocks.
func (h *History) caughtUp() bool {
	return h.restored() && h.head.Height()+stage.TipBlocks >= h.finality.Top().Height
}

// restored reports whether the node is running, and its head is back at the final blocks that it had applied.
func (h *History) restored() bool {
	return h.head.HasState() && h.head.Recovered() && !h.finality.Halted() && h.head.Height() >= h.applied
}

// HeldBase is the block at Start if the node serves that too, and otherwise zero. It does while that
// is the finalized block, since a peer that takes this node's state has no other way to answer.
func (h *History) HeldBase() chain.Ref {
	if base := h.repairer.base.held; base.Height == h.start && base == h.head.Final().Ref() {
		return base
	}
	return chain.Ref{}
}

// Promised lists the whole blocks up to a height: all of the node's slice, and its recent blocks, or the
// highest of those if they are in so many spans that a status would have none left for the download.
func (h *History) Promised(top uint64) blockstore.Spans {
	const most = wire.MaxSpans * 3 / 4
	var spans blockstore.Spans
	if sl := h.kept.Slice; sl.Blocks > 0 && sl.Every > 0 {
		period := sl.Every * sl.Blocks
		for at := h.start - h.start%period + sl.Index*sl.Blocks; at < h.kept.From; at += period {
			spans = spans.With(max(at, h.start+1), min(at+sl.Blocks-1, top))
		}
	}
	spans = spans.With(max(h.kept.From, h.start+1), top)
	if base := h.HeldBase(); base.Height > 0 {
		spans = spans.With(base.Height, min(base.Height, top))
	}
	for _, gap := range slices.Concat(h.repairer.gaps, storage.Unconfirmed(h.saver.Durable().Earlier)) {
		spans = spans.Without(gap.First, gap.Last)
	}
	old := 0
	for old < len(spans) && spans[old].Last < h.kept.From {
		old++
	}
	return slices.Delete(spans, old, max(old, len(spans)-most))
}
