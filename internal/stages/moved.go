package stages

import (
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

// To the stages, a chain that has moved here is an ordinary one of which nobody has the blocks below a
// checkpoint. That is its first block, which the node gives itself. Height 0 is chain.Genesis.Origin.

// supplyFirstBlock offers what the node would otherwise ask its peers for.
func (s *Stages) supplyFirstBlock() {
	b := s.first
	if b == nil {
		return
	}
	if lost := s.finality.Lost(); lost != nil && lost.Tip == b.Header.Ref() {
		s.headers.Offer(b.Header)
	}
	if s.repairer.WantedParts(b.Header.Ref()) != 0 {
		_, _, _ = s.payloads.Offer(b.Header, b.Body, b.Diff) // they match
	}
}

// MissingOfSeed is MissingState for Config.Seed, whose block has a header. It lists nothing until that block is
// known to be final. Once it fails with ErrSeedUnwanted, call EndSeed: until then no peer is asked for the state.
func (s *Stages) MissingOfSeed(h *chain.Header) ([]proof.Prefix, error) {
	if lost := s.finality.Lost(); lost != nil && lost.Tip == h.Ref() {
		s.OfferHeaders(h)
	}
	return s.snapshot.MissingOfSeed()
}

// EndSeed leaves the rest of the state to the peers.
func (s *Stages) EndSeed() {
	s.snapshot.EndSeed()
	s.loop.React()
}
