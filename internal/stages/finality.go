package stages

import (
	"fmt"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/blockstore"
	"github.com/tessel-network/tessel/internal/machine"
)

// A signature does not show that a header is on the final chain: the sequencer
// signed the losing branches too. Only a path of hashes down from a certificate
// does. So each certificate starts a run of final headers, which grows downwards
// until it meets the run below. The first run holds the starting point.
//
// A final header is marked so on disk, where it can then be found by its height
// alone, and need not stay in memory. That is what bounds memory over any history.

const (
	// maxRuns bounds the certificates that wait for their headers. Leaving one
	// out loses nothing for long, as the highest implies it.
	maxRuns = 16
	// finalLead is how far above the highest certificate headers are always
	// kept: several times the usual distance from there to the tip.
	finalLead = 4096
	// maxAudits bounds the disk reads that replayed certificates can cause.
	maxAudits = 2
)

type finality struct {
	leaving []*node // final, and too far from the head to stay in memory
	evicted extent  // what has left memory since the start, and not come back
	loading bool
	audits  int
}

// OfferCertificate takes a certificate whose signature the caller has checked,
// and reports whether it is the highest yet.
func (s *Stages) OfferCertificate(c *chain.Certificate) bool {
	highest := s.progress.Certificate
	if s.stopped() || s.progress.Conflict != nil || highest != nil && highest.Block == c.Block {
		return false
	}
	higher := highest == nil || c.Block.Height > highest.Block.Height
	runs := len(s.progress.Final)
	s.finalize(c.Block, c)
	if higher = higher && s.progress.Conflict == nil; higher {
		s.progress.Certificate = c
	}
	if higher || runs != len(s.progress.Final) || s.progress.Conflict != nil {
		s.saver.progressed = true
		s.saver.urgent = s.saver.urgent || s.head.Dead() || s.halt != "" || c.Block.Height > s.head.Height+tipBlocks
		s.react()
	}
	return higher
}

// finalize takes a block as final, on the word of a certificate or, if that is
// nil, of the operator.
func (s *Stages) finalize(block chain.Ref, c *chain.Certificate) {
	runs := s.progress.Final
	i := slices.IndexFunc(runs, func(r blockstore.Run) bool { return block.Height <= r.Last })
	switch {
	case block.Height == 0:
		s.compare(block, s.genesis.Header.Hash(), c)
		return
	case i == 0 && block.Height < runs[0].First:
		return // below the starting point
	case i >= 0 && block.Height == runs[i].Last:
		s.compare(block, runs[i].Hash, c)
		return
	case i > 0 && block.Height == runs[i].First-1:
		s.compare(block, runs[i].Parent, c)
		return
	case i >= 0 && block.Height >= runs[i].First:
		s.audit(block, c)
		return
	case i >= 0 && len(runs) >= maxRuns/2:
		return
	case i < 0 && len(runs) >= maxRuns && isEmpty(runs[len(runs)-1]):
		runs = runs[:len(runs)-1]
	}
	if i < 0 {
		i = len(runs)
	}
	s.progress.Final = slices.Insert(runs, i, blockstore.Run{First: block.Height + 1, Last: block.Height, Parent: block.Hash, Hash: block.Hash})
	s.saver.progressed = true
	s.tree.Exclude(block)
	s.link()
}

func isEmpty(r blockstore.Run) bool { return r.First > r.Last }

// audit compares a block that is said to be final with the one that is.
func (s *Stages) audit(block chain.Ref, c *chain.Certificate) {
	for n := range s.tree.At(block.Height) {
		if n.Notes.final {
			s.compare(block, n.Hash(), c)
			return
		}
	}
	run, ok := runAt(s.durable.Final, block.Height)
	if !ok || s.finality.audits >= maxAudits {
		return
	}
	s.finality.audits++
	var line []blockstore.Entry
	var err error
	s.do(machine.Read, machine.Cost{ReadBytes: chain.HeaderBytes}, func() {
		line, err = readFinal(s.store, run, block.Height, block.Height)
	}, func() {
		s.finality.audits--
		if s.survive(err) {
			s.compare(block, line[0].Header.Hash(), c)
		}
	})
}

func (s *Stages) compare(claimed chain.Ref, final chain.Hash, c *chain.Certificate) {
	if claimed.Hash == final {
		return
	}
	source := "the checkpoint"
	if c != nil {
		source = "a certificate"
		s.progress.Conflict = c
		s.saver.progressed, s.saver.urgent = true, true
	}
	s.haltWith(fmt.Sprintf("%s makes block %s final, but %s is already final at that height; check --checkpoint and --genesis, and the parent chain",
		source, claimed, final.Short()))
}

func (s *Stages) haltOnInvalid(n *node) {
	if checkpoint := s.config.Checkpoint; checkpoint.Height > s.head.Height {
		s.haltWith(fmt.Sprintf("block %s is final, but is invalid or not on one chain with the checkpoint %s; check --checkpoint", n.Ref(), checkpoint))
		return
	}
	s.haltWith(fmt.Sprintf("block %s is final, but is invalid or follows a block that is ruled out; the chain cannot go on without its operators", n.Ref()))
}

func (s *Stages) haltOnContradiction(below, above blockstore.Run) {
	s.haltWith(fmt.Sprintf("finality contradicts itself at height %d, where both %s and %s are final; check --checkpoint, and the parent chain",
		below.Last, below.Hash.Short(), above.Parent.Short()))
}

func (s *Stages) haltWith(reason string) {
	if s.halt == "" {
		s.halt = reason
		s.log.Error("halted", "reason", reason)
	}
}

// link grows every run downwards over the headers that have arrived.
func (s *Stages) link() {
	s.wanting.gapsKnown = false
	for i := len(s.progress.Final) - 1; i > 0; i-- {
		run, below := &s.progress.Final[i], &s.progress.Final[i-1]
		for run.First-1 > below.Last && s.descend(run) {
		}
		switch {
		case run.First-1 > below.Last:
		case run.Parent != below.Hash:
			s.haltOnContradiction(*below, *run)
		default:
			below.Last, below.Hash = run.Last, run.Hash
			s.progress.Final = slices.Delete(s.progress.Final, i, i+1)
			s.saver.progressed = true
		}
	}
}

// descend adds the header below a run to it, if that has arrived.
func (s *Stages) descend(run *blockstore.Run) bool {
	want := chain.Ref{Height: run.First - 1, Hash: run.Parent}
	s.tree.Exclude(want)
	n := s.tree.Get(want)
	if n == nil {
		return false
	}
	for rival := range s.tree.At(want.Height) {
		if rival != n {
			s.saver.batch.Discards = append(s.saver.batch.Discards, rival.Ref())
			rival.Notes.held, rival.Notes.saved = 0, 0
		}
	}
	if n.Notes.final = true; n.Dead() {
		s.haltOnInvalid(n)
	}
	if !n.Notes.held.Has(blockstore.Final) {
		s.put(n, blockstore.Put{Header: n.Header, Parts: blockstore.Final})
	}
	if n.Height > s.horizon() {
		s.finality.leaving = append(s.finality.leaving, n)
	}
	run.First, run.Parent = n.Height, n.Parent
	s.saver.progressed = true
	return true
}

func runAt(runs []blockstore.Run, height uint64) (blockstore.Run, bool) {
	for _, r := range runs {
		if r.First <= height && height <= r.Last {
			return r, true
		}
	}
	return blockstore.Run{}, false
}

// settled reports whether no new header can be of use at a height.
func (s *Stages) settled(height uint64) bool {
	_, final := runAt(s.progress.Final, height)
	return final || height <= max(s.progress.Final[0].Last, s.tree.Root().Height)
}

// awaited reports whether a block is the next that some run needs.
func (s *Stages) awaited(block chain.Ref) bool {
	return slices.ContainsFunc(s.progress.Final[1:], func(r blockstore.Run) bool {
		return r.First-1 == block.Height && r.Parent == block.Hash
	})
}

// nearFinal reports whether a height is where the tip is expected to be.
func (s *Stages) nearFinal(height uint64) bool {
	top := s.finalTop().Height
	return top < height && height <= top+finalLead
}

// finalTop is the highest block that is known to be final.
func (s *Stages) finalTop() chain.Ref {
	run := s.progress.Final[len(s.progress.Final)-1]
	return chain.Ref{Height: run.Last, Hash: run.Hash}
}

// excluded reports whether a header contradicts the end of a run.
func (s *Stages) excluded(h *chain.Header) bool {
	for i, r := range s.progress.Final {
		if h.Height == r.Last+1 && h.Parent != r.Hash || i > 0 && h.Height == r.First-1 && h.Hash() != r.Parent {
			return true
		}
	}
	return false
}

// evictFinal drops from memory the distant final headers that are now on disk.
func (s *Stages) evictFinal() {
	s.finality.leaving = slices.DeleteFunc(s.finality.leaving, func(n *node) bool {
		if n.Attached() || n.Height <= s.horizon() || s.tree.Get(n.Ref()) != n {
			return true
		}
		if _, ok := runAt(s.durable.Final, n.Height); !ok || n.Notes.held != n.Notes.saved || n.Notes.checking {
			return false
		}
		s.tree.Remove(n)
		s.finality.evicted.add(n.Header)
		return true
	})
	if len(s.finality.leaving) == 0 {
		s.finality.leaving = nil
	}
	s.wanting.gapsKnown = false
}

// loadFinal brings final headers back into memory as the head nears them.
func (s *Stages) loadFinal() {
	run, best := s.durable.Final[0], s.tree.Best()
	first, step := best.Height+1, uint64(s.config.WindowHeaders/4)
	last := min(run.Last, best.Height+step)
	if first > last || last > s.horizon() || s.finality.loading || !s.rooted() || s.mending.busy() {
		return
	}
	for n := range s.tree.At(first) {
		if n.Notes.final {
			s.haltOnInvalid(n) // were it alive, it would be on the best chain
			return
		}
	}
	s.finality.loading = true
	var line []blockstore.Entry
	var err error
	s.do(machine.Read, machine.Cost{ReadBytes: int(last-first+1) * chain.HeaderBytes}, func() {
		line, err = readFinal(s.store, run, first, last)
	}, func() {
		s.finality.loading = false
		if !s.survive(err) {
			return
		}
		for _, e := range line {
			if n := s.tree.Get(e.Header.Ref()); n != nil {
				n.Notes.final = true
			} else if e.Header.Height > s.tree.Root().Height {
				s.add(e).Notes.final = true
				s.finality.evicted.remove(e.Header)
			}
		}
	})
}
