package signer

import (
	"crypto/ed25519"
	"slices"

	"github.com/tessel-network/tessel/chain"
)

// Cover sets the challenge for the blocks that follow. It is read from the signer's node before each.
func (s *Signer) Cover(challenge chain.Challenge) { s.challenge = challenge }

// release signs a link's header. That covers the challenge only if it outweighs every valid block
// that the signer has released and finality has not ruled out. A signer does not know of a
// defect while it signs, so an invalid block may cover one too.
func (s *Signer) release(l *link, f *chain.Fields, key ed25519.PrivateKey, defective bool) {
	s.rivals = slices.DeleteFunc(s.rivals, func(r *link) bool {
		return !r.Header.Beats(s.tip.Header) || r.ancestor(s.final.Header.Height) != s.final
	})
	isAsHeavy := func(r *link) bool { return r.Header.Weight >= f.Weight }
	if !isAsHeavy(s.tip) && !slices.ContainsFunc(s.rivals, isAsHeavy) {
		f.Challenge = s.challenge
	}
	l.Header, l.invalid = f.Sign(key), defective || l.parent.invalid
	if !l.invalid {
		s.rivals = append(slices.DeleteFunc(s.rivals, func(r *link) bool { return r == l.parent }), l)
	}
}
