package payloads

import (
	"cmp"

	"github.com/tessel-network/tessel/internal/stages/finality"
	"github.com/tessel-network/tessel/internal/stages/view"
)

// Report adds how far bodies and diffs are saved, in blocks and in bytes.
func (s *Stage) Report(p *view.Picture) {
	if !s.head.Rooted() {
		return
	}
	bodies, diffs := s.saver.Bodies(), s.saver.Diffs()
	if p.HasState {
		// A start finds the whole blocks by replaying them, but a part that is saved alone only near the head.
		found := max(s.saver.WholeHeight(), s.window.Assured())
		p.Saved.Bodies, p.Saved.Diffs = min(bodies.Height, found), min(diffs.Height, found)
	}
	p.FarAhead = !p.Snapshot && s.window.Exhausted()
	p.Bytes.Bodies, p.Bytes.Diffs, p.Bytes.Target = bodies.ChainBytes(), diffs.ChainBytes(), s.chainBytesAt(p.Target.Height)
}

// chainBytesAt is the payload of the best chain up to a height. For blocks whose headers
// are not in memory it is an estimate, from the mean size of those that were evicted to
// disk or, if none has been, of those in memory.
func (s *Stage) chainBytesAt(height uint64) uint64 {
	best, root := s.tree.Best(), s.tree.Root()
	if height < best.Height {
		return cmp.Or(s.tree.BestAt(max(height, root.Height)), best).ChainBytes()
	}
	like := s.finality.Evicted()
	if like.Blocks == 0 {
		like = finality.Extent{Blocks: best.Height - root.Height, Bytes: uint64(best.BytesSince(root))}
	}
	return best.ChainBytes() + (height-best.Height)*(like.Bytes/max(like.Blocks, 1))
}
