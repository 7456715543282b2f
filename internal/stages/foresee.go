package stages

import "github.com/tessel-network/tessel/chain"

// Foresee is Speculate for excerpts of a signed block's diff.
func (s *Stages) Foresee(h *chain.Header, excerpts []chain.Excerpt) {
	parent, id, index := chain.Ref{Height: h.Height - 1, Hash: h.Parent}, h.Attempt, 0
	if a := s.speculator.on(parent); a != nil && a.id == id {
		index = a.nextIndex
	}
	var writes []byte
	for _, e := range excerpts {
		writes = append(writes, e.Bytes...)
	}
	s.Speculate(parent, id, index, writes)
}
