package serve

import (
	"cmp"
	"slices"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// mostSaved bounds the unused spare copies that can be spent at once.
const mostSaved = spareCopies * liveBlocks

// stragglers gives the spare copies that nobody has used to peers that have fallen more than liveBlocks behind,
// for blocks that were signed since they joined. Only what a peer had missed by then is left to the cap, and
// that has an end. Under a cap below the chain's rate it would otherwise never catch up.
//
// Invariant: over time, spare copies and these together come to no more than spareCopies for each new block.
type stragglers struct {
	saved  int           // copies; one answer may overdraw it
	height uint64        // up to which new blocks have added to that
	latest *machine.Peer // to have spent any
}

// allow keeps half of the copies for the peer that is spending them. If many shared them equally, none would gain on the chain.
func (s *stragglers) allow(p *machine.Peer, best uint64) bool {
	s.accrue(best)
	return s.saved > mostSaved/2 || (s.saved > 0 && p == s.latest)
}

func (s *stragglers) accrue(best uint64) {
	if best > s.height {
		s.saved = min(s.saved+spareCopies*int(min(best-s.height, wire.MaxWants)), mostSaved)
		s.height = best
	}
}

// spanOf is the heights that some wants cover. It is zero unless they rise.
func spanOf(wants []wire.Want) wire.Span {
	var last uint64
	for _, w := range wants {
		if w.Block.Height <= last {
			return wire.Span{}
		}
		last = w.Block.Height
	}
	return wire.Span{First: lowestOf(wants), Last: last}
}

// mayStraggle reports whether a request for blocks that are new to its peer, but no longer live, may pass the cap.
func (s *Server) mayStraggle(c *client, j *job) bool {
	overlaps := func(had wire.Span) bool { return had.First <= j.heights.Last && j.heights.First <= had.Last }
	unsettled := slices.ContainsFunc(c.reading, func(other *job) bool { return other.straggles })
	return j.heights.Last > 0 && !unsettled && s.stragglers.allow(c.peer, s.chain.Best().Height) && !slices.ContainsFunc(c.straggled, overlaps)
}

// spendCopies accounts for the blocks of an answer that has passed the cap.
func (s *Server) spendCopies(c *client, j *job, met []wire.Want) {
	s.stragglers.accrue(s.chain.Best().Height)
	for _, w := range met {
		if j.straggles || mayBeRelayed(s.chain.Header(w.Block)) {
			s.stragglers.saved = max(s.stragglers.saved-1, -wire.MaxWants)
		}
	}
	if !j.straggles || len(met) == 0 {
		return
	}
	s.stragglers.latest = c.peer
	c.straggled = append(c.straggled, spanOf(met))
	slices.SortFunc(c.straggled, func(a, b wire.Span) int { return cmp.Compare(a.First, b.First) })
	if len(c.straggled) > maxQueued {
		c.straggled[1].First = c.straggled[0].First
		c.straggled = slices.Delete(c.straggled, 0, 1)
	}
}
