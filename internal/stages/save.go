package stages

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/blockstore"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

const (
	// lingerTime is how long a lone header or certificate waits to share the
	// fsync of a payload. Saved at once, it would often make that payload wait.
	lingerTime = 750 * time.Millisecond
	// maxUnsavedAge is when a slow disk pauses downloads. With the commit that is
	// under way, it keeps unsaved work within two seconds' worth.
	maxUnsavedAge = time.Second
	// inFlightBytes is more than can have been asked for when downloads pause.
	// Only what arrives beyond that is dropped.
	inFlightBytes = 256 << 20
	// tidyBytes is how much is saved between two rounds of upkeep. It is a small
	// part of a store's segment, so that segments end near their intended size.
	tidyBytes = 4 << 20

	// A slice is one part in sliceEvery of old history: 3 GB of 9 million blocks,
	// and 15 holders of each block among 4,000 nodes. Stretches of sliceBlocks
	// keep that many blocks within the spans that one status can list.
	sliceEvery  = 256
	sliceBlocks = 2048
)

// SliceFor chooses a node's share of old history from its id.
func SliceFor(id wire.PeerID) blockstore.Slice {
	sum := sha256.Sum256(id[:])
	return blockstore.Slice{Blocks: sliceBlocks, Every: sliceEvery, Index: binary.BigEndian.Uint64(sum[:]) % sliceEvery}
}

// saver gathers whatever arrives during one commit into the next.
type saver struct {
	batch      blockstore.Batch
	nodes      []*node // of each Put; nil for a block that is not in the tree
	bytes      int
	progressed bool // progress differs from durable
	urgent     bool
	linger     machine.Timer

	committing      bool
	committingBytes int
	committingSince time.Time

	tidying    bool
	untidy     int // bytes saved since the last upkeep
	looked     int // what untidy was when upkeep was last considered
	savedUpTo  struct{ headers, bodies, diffs *node }
	savedAhead uint64 // see findSavedAhead
}

func sizeOf(p blockstore.Put) (bytes int) {
	if p.Parts.Has(blockstore.Header) {
		bytes += chain.HeaderBytes
	}
	if p.Body != nil {
		bytes += len(p.Body.Bytes())
	}
	if p.Diff != nil {
		bytes += len(p.Diff.Bytes())
	}
	return bytes
}

// put queues parts of a block to be saved.
func (s *Stages) put(n *node, p blockstore.Put) {
	w := &s.saver
	w.batch.Puts, w.nodes = append(w.batch.Puts, p), append(w.nodes, n)
	w.bytes += sizeOf(p)
	w.urgent = w.urgent || n == nil || p.Parts&blockstore.Payload != 0
	if n != nil {
		n.Notes.held |= p.Parts
	} else {
		s.mending.unsaved++
	}
}

func (s *Stages) bytesInMemory() int {
	return s.saver.bytes + s.saver.committingBytes + s.applier.checkingBytes
}

// Busy reports that saving has fallen behind, so that no more should be asked
// for. What is offered is still taken.
func (s *Stages) Busy() bool {
	slow := s.saver.committing && s.env.Now().Sub(s.saver.committingSince) > maxUnsavedAge
	return slow || s.bytesInMemory() >= s.config.MemoryBytes
}

func (s *Stages) overfull() bool { return s.bytesInMemory() >= s.config.MemoryBytes+inFlightBytes }

// save starts the next commit, if one is due.
func (s *Stages) save() {
	w := &s.saver
	switch {
	case w.committing:
	case w.urgent:
		s.commit()
	case (len(w.batch.Puts) > 0 || w.progressed) && w.linger == nil:
		w.linger = s.after(lingerTime, func() { w.linger, w.urgent = nil, len(w.batch.Puts) > 0 || w.progressed })
	}
}

func (s *Stages) commit() {
	w := &s.saver
	if w.linger != nil {
		w.linger.Stop()
	}
	batch, nodes, bytes := w.batch, w.nodes, w.bytes
	if w.progressed || s.progress.Kept != s.durable.Kept {
		progress := s.progress
		progress.Final = slices.Clone(progress.Final)
		batch.Progress = &progress
	}
	w.batch, w.nodes, w.bytes, w.progressed, w.urgent, w.linger = blockstore.Batch{}, nil, 0, false, false, nil
	w.committing, w.committingBytes, w.committingSince = true, bytes, s.env.Now()
	s.startChecks()
	var err error
	s.do(machine.Save, machine.Cost{SavedBytes: bytes, Fsyncs: 1}, func() { err = s.store.Commit(&batch) }, func() {
		w.committing, w.committingBytes = false, 0
		if err != nil {
			s.fail(fmt.Errorf("saving blocks: %w", err))
			return
		}
		s.counters.Commits++
		for i, p := range batch.Puts {
			s.saved(nodes[i], p)
		}
		if batch.Progress != nil {
			s.progressSaved(*batch.Progress)
		}
		s.evictFinal()
		s.findSavedAhead()
		w.untidy += bytes
	})
}

func (s *Stages) saved(n *node, p blockstore.Put) {
	if p.Parts.Has(blockstore.Header) {
		s.counters.HeadersSaved++
	} else {
		s.counters.PayloadBytesSaved += uint64(sizeOf(p))
	}
	if n == nil {
		s.mending.unsaved--
		return
	}
	n.Notes.saved |= p.Parts & n.Notes.held // less if it was discarded meanwhile
	if p.Parts&blockstore.Payload != 0 && n.Notes.saved.Has(blockstore.Whole) {
		s.tell(func(l Listener) {
			if l.Saved != nil {
				l.Saved(p.Header)
			}
		})
	}
}

func (s *Stages) progressSaved(p blockstore.Progress) {
	if c := p.Certificate; c != s.durable.Certificate {
		s.tell(func(l Listener) {
			if l.Certified != nil {
				l.Certified(c)
			}
		})
	}
	s.durable = p
}

// retain narrows what is promised to peers to Config.History.
func (s *Stages) retain() {
	if history := s.config.History; history > 0 && s.head.Height > history {
		p := &s.progress
		p.Kept.From = max(p.Kept.From, min(s.head.Height-history, s.tree.Root().Height)+1)
		if first := p.Final[0].First; len(p.Earlier) > 0 && p.Kept.From >= first {
			// No skipped block would be kept, so the node starts where it skipped to.
			p.Earlier, p.Start, p.Gaps = nil, max(p.Start, first-1), p.Gaps.Without(0, first-1)
			s.repairer.stopWaiting()
			s.saver.progressed, s.wanting.gapsKnown = true, false
		}
	}
}

// tidy lets the store do its upkeep. At the tip that falls just after a block,
// as far from the next as can be.
func (s *Stages) tidy() {
	w := &s.saver
	if w.tidying || w.untidy == w.looked {
		return
	}
	keep := s.durable.Kept
	keep.From = min(keep.From, s.replayFloor()+1)
	// Catch-up ends with whole windows to prune, and then little more is saved.
	if w.looked = w.untidy; w.untidy < min(tidyBytes, s.config.MemoryBytes/4) && !s.store.Overdue(keep) {
		return
	}
	w.tidying, w.untidy, w.looked = true, 0, 0
	var err error
	s.do(machine.Chore, machine.Cost{}, func() { err = s.store.Tidy(keep) }, func() {
		if w.tidying = false; err != nil {
			s.fail(fmt.Errorf("tidying the block store: %w", err))
		}
	})
}

// savedHeight moves a cursor to the highest block of the best chain up to which
// a part is saved throughout.
func (s *Stages) savedHeight(cursor **node, part blockstore.Parts) uint64 {
	n := *cursor
	for n != nil && !s.tree.OnBest(n) {
		n = n.Previous()
	}
	if n == nil {
		n = s.tree.Root()
	}
	for next := s.tree.BestAt(n.Height + 1); next != nil && next.Notes.saved.Has(part); next = s.tree.BestAt(n.Height + 1) {
		n = next
	}
	*cursor = n
	return n.Height
}

// wholeHeight is the height up to which the best chain's blocks are saved.
func (s *Stages) wholeHeight() uint64 {
	to := &s.saver.savedUpTo
	return min(s.savedHeight(&to.bodies, blockstore.Body), s.savedHeight(&to.diffs, blockstore.Diff))
}

// findSavedAhead finds how far saved headers go on above the final ones, while
// those are on disk and so leave the rest a fragment.
func (s *Stages) findSavedAhead() {
	final := s.durable.Final[0]
	var best *node
	if s.saver.savedAhead = 0; s.tree.Best().Height > final.Last {
		return
	}
	for _, tip := range s.tree.Tips() {
		n, top := tip, tip.Height
		for ; n != nil && n.Height > final.Last+1; n = n.Previous() {
			if !n.Notes.saved.Has(blockstore.Header) {
				top = n.Height - 1
			}
		}
		if n != nil && n.Parent == final.Hash && n.Notes.saved.Has(blockstore.Header) && (best == nil || tip.Beats(best.Header)) {
			best, s.saver.savedAhead = tip, top
		}
	}
}
