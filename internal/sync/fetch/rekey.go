package fetch

import (
	"bytes"
	"cmp"
	"time"

	"github.com/tessel-network/tessel/chain"
)

// Rekey goes over to the keys of a rules record, and forgets the peers' claims that it voids.
func (f *Fetcher) Rekey(next *chain.Genesis) {
	former := f.config.Genesis
	f.config.Genesis = next
	f.forgetVoid(former)
}

func (f *Fetcher) forgetVoid(former *chain.Genesis) {
	next := f.config.Genesis
	unlessVoid := func(h *chain.Header) *chain.Header {
		if h != nil && !former.SequencerKey(h.Height).Equal(next.SequencerKey(h.Height)) {
			return nil
		}
		return h
	}
	f.follow.Forget(func(h *chain.Header) bool { return unlessVoid(h) == nil })
	newFinalityKey := !bytes.Equal(former.CurrentFinalityKey(), next.CurrentFinalityKey())
	if newFinalityKey {
		f.gossip.finality.brought = nil
	}
	for _, s := range f.suppliers {
		s.best, s.claimed, s.toldBest = unlessVoid(s.best), unlessVoid(s.claimed), unlessVoid(s.toldBest)
		if h := s.lastBest; unlessVoid(h) != h && former.VerifyHeader(h) == nil {
			s.lastBest = nil
		}
		if c := s.lastCertificate; newFinalityKey && c != nil && former.VerifyCertificate(c) == nil {
			s.lastCertificate = nil
		}
		if newFinalityKey {
			s.certified, s.lowerCertified = 0, chain.Ref{}
		}
	}
}

// Reconsider follows Rekey once the local chain takes blocks again. Peers make each claim
// only once, so it checks again those that failed under the former keys, or came too early.
func (f *Fetcher) Reconsider(former *chain.Genesis) {
	f.forgetVoid(former) // stages that had stopped went on showing it
	for _, s := range f.suppliers {
		if s.peer.OtherKeys { // or else the keys are as they were
			s.unverifiedBest = cmp.Or(s.unverifiedBest, s.lastBest)
			s.unverifiedCertificate = cmp.Or(s.unverifiedCertificate, s.lastCertificate)
			s.restUntil, s.misses = time.Time{}, nil // what it sent meanwhile was dropped
		}
		f.gossip.verifyClaims(s)
	}
	f.PollAll()
	f.Changed()
}
