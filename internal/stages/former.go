package stages

import (
	"slices"

	"github.com/tessel-network/tessel/chain"
)

// formerChain is the head's chain as listeners last heard of it, kept while the
// state is built or fetched again. They hear nothing until the node is back, and
// then of one move from there, so that for them the head never goes backwards.
type formerChain struct {
	headers []*chain.Header // from the finalized block to the head
	alive   int             // how many of them are not known to be ruled out; at least one
}

// formerChain is the one in hand, or else the head's.
func (s *Stages) formerChain() *formerChain {
	if s.footing.former != nil {
		return s.footing.former
	}
	return &formerChain{s.recent, len(s.recent)}
}

// regainHead ends a rebuild once the head is as good as it was.
func (s *Stages) regainHead() {
	former := s.footing.former
	if former == nil {
		return
	}
	var n *node
	for {
		n = s.tree.Get(former.headers[former.alive-1].Ref())
		if n == nil || !n.Dead() || former.alive == 1 {
			break
		}
		former.alive--
	}
	forgotten := n == nil && s.finalTop().Height <= s.head.Height
	if !s.footing.found || former.headers[former.alive-1].Beats(s.head.Header) && !forgotten {
		return
	}
	s.footing.former = nil
	if change := former.changeTo(s.recent); len(change.Added)+len(change.Removed) > 0 {
		s.tellHead(change)
	}
}

// changeTo is the move to a chain, which is given from its finalized block up.
func (f *formerChain) changeTo(recent []*chain.Header) HeadChange {
	root, kept := recent[0].Height, f.alive
	for ; kept > 1 && f.headers[kept-1].Height >= root; kept-- {
		h := f.headers[kept-1]
		if i := h.Height - root; i < uint64(len(recent)) && recent[i].Hash() == h.Hash() {
			break
		}
	}
	above := max(f.headers[kept-1].Height+1, root) - root
	return HeadChange{
		Head:    recent[len(recent)-1],
		Removed: slices.Clip(f.headers[kept:]),
		Added:   slices.Clip(recent[min(above, uint64(len(recent))):]),
	}
}
