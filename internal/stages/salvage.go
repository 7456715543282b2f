package stages

import (
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/blockstore"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/state"
	"github.com/tessel-network/tessel/proof"
)

// A damaged state is set aside, not deleted. If the node then needs a snapshot,
// those remains are its first supplier of chunks, and are trusted no more than a
// peer. Peers are asked for what is still missing once the remains have had their
// turn. All else is as for any snapshot, so a restart resumes it in the same way.

const (
	// salvageHeights bounds the search for a final block that the remains can be read
	// at. The first will do, unless they are on a branch that has lost.
	salvageHeights = 256
	// salvageChunks are read side by side in each step, so a step holds at most 8 MiB.
	salvageChunks = 8
	// A part that cannot be read is halved until it is at most finestPartBytes, which
	// is about a bucket.
	finestPartBytes = 4 << 10
	// After maxFineLosses, parts are halved only down to coarseDepth. So scattered
	// damage leaves at most about a thousand prefixes to be tracked and asked for.
	maxFineLosses = 256
	coarseDepth   = 10
)

// peersPart is a 65,536th of the state that is always left to peers. Their chunk
// puts the base near the tip, so a node that has also been away for too long finds
// that out, and begins the snapshot again instead of waiting at an old base for ever.
var peersPart = proof.Prefix{Bits: 0xffff << 48, Len: 16}

// salvage is one pass over the remains of a damaged state.
//
// Invariant: every prefix in untried is missing from the snapshot, and no two
// overlap. A step takes the first few, and imports a part of each, halves it or
// gives it up.
type salvage struct {
	at        *chain.Header // final
	liveBytes int64
	untried   []proof.Prefix
	losses    int
}

func newSalvage(at *chain.Header, liveBytes int64, missing []proof.Prefix) *salvage {
	v := &salvage{at: at, liveBytes: liveBytes}
	for _, p := range missing {
		v.untried = append(v.untried, p.Without(peersPart)...)
	}
	return v
}

// expectedBytes is the size of a part, if keys are spread evenly.
func (v *salvage) expectedBytes(p proof.Prefix) int64 { return v.liveBytes >> p.Len }

// next lists the first untried prefixes, having cut them to about a chunk each.
func (v *salvage) next() []proof.Prefix {
	count := 0
	for count < min(len(v.untried), salvageChunks) {
		if v.expectedBytes(v.untried[count]) > proof.MaxChunkBytes {
			v.halve(count)
		} else {
			count++
		}
	}
	return slices.Clone(v.untried[:count])
}

func (v *salvage) halve(i int) {
	p := v.untried[i]
	v.untried = slices.Replace(v.untried, i, i+1, p.Child(0), p.Child(1))
}

// tried notes the chunk that each prefix from next has given, or nil for none.
func (v *salvage) tried(chunks []*proof.Chunk) {
	for i, chunk := range slices.Backward(chunks) {
		p := v.untried[i]
		switch {
		case chunk != nil:
			v.untried = slices.Replace(v.untried, i, i+1, p.Without(chunk.Prefix)...)
		case v.expectedBytes(p) > finestPartBytes && (v.losses < maxFineLosses || p.Len < coarseDepth):
			v.halve(i)
		default:
			v.untried = slices.Delete(v.untried, i, i+1)
			v.losses++
		}
	}
}

// withRemains adds a salvage to a snapshot that can use one, and otherwise deletes
// any remains. It runs in a job.
func (s *Stages) withRemains(g ground, p blockstore.Progress) (ground, error) {
	if !g.snapshot {
		return g, s.state.DropRemains()
	}
	remains := s.state.Remains()
	at := s.salvageBlock(remains, p, g.imported.Lowest)
	if at == nil {
		return g, s.state.DropRemains()
	}
	if g.root == nil {
		g.root = at
		g.imported = state.Progress{Missing: []proof.Prefix{{}}, Lowest: at.Height, Highest: at.Height}
	}
	g.salvage = newSalvage(at, remains.LiveBytes(), g.imported.Missing)
	return g, nil
}

// salvageBlock is the highest final block, from a height up, at which the remains
// can be read and from which the saved blocks go on. It is nil if there is none.
func (s *Stages) salvageBlock(remains *state.Remains, p blockstore.Progress, lowest uint64) *chain.Header {
	if remains == nil {
		return nil
	}
	run := p.Final[0]
	oldest, head := remains.Heights()
	highest := min(head, run.Last)
	lowest = max(lowest, oldest, run.First, 1)
	for height := highest; height >= lowest && highest-height < salvageHeights; height-- {
		h, err := s.readFinalHeader(run, height)
		if err == nil && remains.Has(h.Ref()) && !s.prunedAbove(p, height) {
			return h
		}
	}
	return nil
}

// salvageNext takes the next step of a salvage, if there is one.
func (s *Stages) salvageNext() {
	snap := s.snapshot
	if snap == nil || snap.salvage == nil || s.applier.busy || s.footing.reset || s.halt != "" {
		return
	}
	v := snap.salvage
	if len(v.untried) == 0 {
		s.endSalvage(snap)
		return
	}
	at, prefixes, size := v.at, v.next(), 0
	for _, p := range prefixes {
		size += int(v.expectedBytes(p))
	}
	cost := importCost(size)
	cost.ReadBytes, cost.CodedBytes = size, size
	var chunks, sound []*proof.Chunk
	var progress state.Progress
	var err error
	s.applier.busy = true
	s.do(machine.Apply, cost, func() {
		remains := s.state.Remains()
		if remains == nil {
			return
		}
		chunks = remains.SoundChunks(at, prefixes, s.config.Readers > 0)
		sound = slices.DeleteFunc(slices.Clone(chunks), func(c *proof.Chunk) bool { return c == nil })
		if len(sound) > 0 {
			err = s.state.Import(sound...)
			progress, _ = s.state.Importing()
		}
	}, func() {
		s.applier.busy = false
		if !s.survive(err) {
			return
		}
		if chunks == nil {
			s.log.Warn("the disk has no room to copy more of the damaged state, so the rest will be fetched")
			v.untried = nil
		}
		v.tried(chunks)
		for _, chunk := range sound {
			snap.Progress = progress
			s.counters.StateBytesSalvaged += uint64(len(chunk.Entries))
		}
	})
}

// endSalvage deletes the remains, and lets peers be asked for the rest.
func (s *Stages) endSalvage(snap *snapshot) {
	var err error
	s.applier.busy = true
	s.do(machine.Apply, machine.Cost{}, func() { err = s.state.DropRemains() }, func() {
		s.applier.busy = false
		if s.survive(err) {
			s.log.Info("the sound parts of the damaged state are kept, and the rest will be fetched",
				"at", snap.salvage.at.Ref(), "share", snap.stateShare(), "damaged_parts", snap.salvage.losses)
			snap.salvage = nil
		}
	})
}
