package core

import (
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// tips implements peerset.Tips.
type tips struct{ *Core }

// Own is what this node tells a peer whose signer is about to sign.
func (c tips) Own() wire.Tip {
	tip := wire.Tip{Certificate: c.Stages.Certificate()}
	for _, h := range [wire.MaxTipHeaders]*chain.Header{c.Stages.Heaviest(), c.Stages.Best(), c.Stages.Head()} {
		same := func(other *chain.Header) bool { return other.Hash() == h.Hash() }
		if h.Height > 0 && !slices.ContainsFunc(tip.Headers, same) {
			tip.Headers = append(tip.Headers, h)
		}
	}
	return tip
}

// Take gives the stages whatever is news in a peer's tip. The signatures are checked within
// the turn, so the peer never counts before its headers do. A peer is asked about once a second.
func (c tips) Take(p *machine.Peer, tip *wire.Tip) error {
	own, theirs := c.Stages.Certificate(), tip.Certificate
	if theirs != nil && (own == nil || theirs.Block.Height > own.Block.Height) {
		if err := c.Genesis.VerifyCertificate(theirs); err != nil {
			return err
		}
		c.Stages.OfferCertificate(theirs)
	}
	for _, h := range tip.Headers {
		if !h.Beats(c.Stages.Head()) || c.Stages.Header(h.Ref()) != nil {
			continue
		}
		// Defence: a header in a tip has its signature checked.
		if err := c.Genesis.VerifyHeader(h); err != nil {
			return err
		}
		c.Fetcher.Announced(p, h)
	}
	return nil
}

// RefusesNext judges a peer's list of sequencer keys by its hash. A list that this node's extends is
// known, and with it the key of the next block. Any other may only have a later rotation, as during
// a roll-out, so it is doubted just for the first block of one of this node's rotations.
func (c tips) RefusesNext(keys chain.Hash) bool {
	next, own := c.Stages.Heaviest().Height+1, c.Genesis.Sequencers
	for count := 1; count < len(own); count++ {
		earlier := chain.Genesis{Sequencers: own[:count]}
		if earlier.KeysHash() == keys {
			return !earlier.SequencerKey(next).Equal(c.Genesis.SequencerKey(next))
		}
	}
	return slices.ContainsFunc(own[1:], func(s chain.Sequencer) bool { return s.FromHeight == next })
}

func (c tips) AskStatus(p *machine.Peer)      { c.Fetcher.AskStatus(p) }
func (c tips) HasStatus(p *machine.Peer) bool { return c.Fetcher.HasStatus(p) }
