package stages

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/blockstore"
	"github.com/tessel-network/tessel/internal/machine"
)

const (
	// repairHeights and repairBytes bound one step: the blocks that are asked for
	// at once, and the sound ones that are read before the next job may run.
	repairHeights = 256
	repairBytes   = 16 << 20
	// repairPatience is how long a step waits for peers that send nothing, before
	// another part of the gaps has its turn.
	repairPatience = 30 * time.Second
)

// repairer fills Progress.Gaps: blocks up to the head that were damaged, or that
// the node skipped. Each step inspects a stretch, takes out of the gaps what is
// sound, and wants the rest. A height leaves the gaps only once it has been read
// back, so nothing that is on disk is asked for, and nothing is claimed too soon.
type repairer struct {
	next     uint64 // where the next step begins, if that is still in the gaps
	reading  bool
	resumeAt uint64 // the count of commits at which what has arrived is saved

	headers  *Gap // wanted now
	payloads []lostPayload
	patience machine.Timer // runs while anything is wanted
}

// parts is what is wanted of a block.
func (r *repairer) parts(block chain.Ref) blockstore.Parts {
	for _, lost := range r.payloads {
		if lost.header.Ref() == block {
			return lost.parts
		}
	}
	return 0
}

func (r *repairer) waiting() bool { return r.headers != nil || len(r.payloads) > 0 }

func (r *repairer) stopWaiting() {
	if r.patience != nil {
		r.patience.Stop()
	}
	r.headers, r.payloads, r.patience = nil, nil, nil
}

// caughtUp reports whether the node has the leisure to look after old blocks.
func (s *Stages) caughtUp() bool {
	reached := s.head.Height >= s.progress.Applied && s.head.Height+tipBlocks >= s.finalTop().Height
	return s.footing.found && s.footing.recovered && s.halt == "" && reached
}

// addGap notes heights at which something is lost.
func (s *Stages) addGap(first, last uint64) {
	s.progress.Gaps = s.progress.Gaps.With(first, last)
	s.repairer.next = last
	s.saver.progressed = true
}

func (s *Stages) removeGap(first, last uint64) {
	s.progress.Gaps = s.progress.Gaps.Without(first, last)
	s.saver.progressed = true
	if len(s.progress.Gaps) == 0 {
		s.log.Info("no saved block is missing any more")
	}
}

// repair takes the next step, once the last has ended.
func (s *Stages) repair() {
	r := &s.repairer
	s.forgetUnwanted()
	if len(s.progress.Gaps) == 0 || r.reading || r.waiting() || s.counters.Commits < r.resumeAt || !s.caughtUp() {
		return
	}
	r.stopWaiting()
	if top := s.progress.Gaps[len(s.progress.Gaps)-1].Last; top > s.head.Height {
		s.removeGap(s.head.Height+1, top) // those are fetched as any new block is
	}
	in := s.nextRepair()
	if in == nil {
		return
	}
	r.reading = true
	s.inspect(in, func(valid bool) {
		r.reading = false
		if valid {
			s.repairFrom(in)
			return
		}
		r.reading = true
		s.after(time.Second, func() { r.reading = false })
	})
}

// forgetUnwanted stops wanting the payloads that would not be kept anyway.
func (s *Stages) forgetUnwanted() {
	s.repairer.payloads = slices.DeleteFunc(s.repairer.payloads, func(lost lostPayload) bool {
		n := s.tree.Get(lost.header.Ref())
		return n != nil && n.Dead() || !s.promised(lost.header.Height)
	})
}

// nextRepair plans a step, or returns nil if the gaps turn out to be empty.
func (s *Stages) nextRepair() *inspection {
	for len(s.progress.Gaps) > 0 {
		gaps := s.progress.Gaps
		span := gaps[len(gaps)-1]
		for _, lower := range gaps {
			if lower.First <= s.repairer.next {
				span = blockstore.Span{First: lower.First, Last: min(lower.Last, s.repairer.next)}
			}
		}
		s.repairer.next = span.Last
		if in := s.newInspection(span.Last, min(span.Last-span.First+1, repairHeights), repairBytes); in != nil {
			return in
		}
		earlier, run := s.durable.Earlier, s.durable.Final[0]
		if len(earlier) == 0 || span.Last < earlier[0].First {
			s.removeGap(span.First, span.Last) // below the node's first header
			continue
		}
		// The headers between two runs can only be linked from the top down.
		below := blockstore.Run{Last: run.First - 1, Hash: run.Parent}
		below.First = max(earlier[len(earlier)-1].Last+1, run.First-min(run.First, repairHeights))
		return &inspection{first: below.First, last: below.Last, final: below, linking: true, maxBytes: repairBytes, reorgs: s.counters.Reorgs}
	}
	return nil
}

// repairFrom acts on what a step has found.
func (s *Stages) repairFrom(in *inspection) {
	r := &s.repairer
	switch {
	case in.lostHeaders != nil:
		gap := *in.lostHeaders
		gap.First = max(gap.First, gap.Last+1-min(gap.Last, repairHeights))
		r.headers, s.wanting.gapsKnown = &gap, false
	case in.linking:
		s.linkDown(in)
	default:
		s.rewrite(in)
		sound := in.first
		for _, lost := range slices.Backward(in.lostPayloads) {
			s.noteLoss(lost)
			r.payloads = append(r.payloads, lost)
			s.clearGap(sound, lost.header.Height-1)
			sound = lost.header.Height + 1
		}
		s.clearGap(sound, in.last)
	}
	if r.waiting() {
		s.awaitPeers()
	}
}

func (s *Stages) clearGap(first, last uint64) {
	if first <= last && len(s.progress.Gaps) > 0 {
		s.removeGap(first, last)
	}
}

// awaitPeers gives them the whole of their time again. If that runs out, the next
// step is drawn, so that what nobody has cannot hold up the rest.
func (s *Stages) awaitPeers() {
	r := &s.repairer
	if r.patience != nil {
		r.patience.Stop()
	}
	r.patience = s.after(repairPatience, func() {
		r.stopWaiting()
		s.wanting.gapsKnown = false
		gaps, random := s.progress.Gaps, s.env.Rand()
		if len(gaps) > 0 {
			span := gaps[random.IntN(len(gaps))]
			r.next = span.Last - uint64(random.IntN(2))*random.Uint64N(span.Last-span.First+1)
		}
	})
}

// awaitCommit holds the next step until all that has been put is saved.
func (s *Stages) awaitCommit() {
	s.saver.urgent = true
	s.repairer.resumeAt = s.counters.Commits + 1
	if s.saver.committing {
		s.repairer.resumeAt++
	}
}

// rewrite saves again what an inspection has missed, but knows.
func (s *Stages) rewrite(in *inspection) {
	for _, put := range in.rewrites {
		s.put(nil, put)
		s.awaitCommit()
	}
}

// linkDown adds the headers that an inspection has linked to the first run, and
// joins that to the run below if they meet.
func (s *Stages) linkDown(in *inspection) {
	p := &s.progress
	if len(p.Earlier) == 0 || p.Final[0].First != in.last+1 {
		return
	}
	run, below := p.Final[0], p.Earlier[len(p.Earlier)-1]
	run.First, run.Parent = in.first, in.lowest.Parent
	if run.First-1 == below.Last {
		if run.Parent != below.Hash {
			s.haltOnContradiction(below, run)
			return
		}
		run.First, run.Parent = below.First, below.Parent
		p.Earlier = p.Earlier[:len(p.Earlier)-1]
	}
	p.Final[0], s.repairer.next = run, in.first-1 // headers first: they may show a contradiction
	s.rewrite(in)
	s.saver.batch.Discards = append(s.saver.batch.Discards, in.rivals...)
	s.saver.progressed = true
	s.awaitCommit()
}

// repairPayload reports whether a put is one that the repairer wants.
func (s *Stages) repairPayload(put blockstore.Put) bool {
	r := &s.repairer
	i := slices.IndexFunc(r.payloads, func(lost lostPayload) bool { return lost.header.Ref() == put.Header.Ref() })
	if i < 0 {
		return false
	}
	r.payloads[i].parts &^= put.Parts
	if r.payloads[i].parts == 0 {
		r.payloads = slices.Delete(r.payloads, i, i+1)
	}
	s.awaitCommit()
	s.awaitPeers()
	return true
}
