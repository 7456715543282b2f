package core

import (
	"cmp"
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
	first := c.Stages.Finalized().Height + 1
	tip.Keys = []wire.SequencerKey{{FromHeight: first, Key: [32]byte(c.Genesis.SequencerKey(first))}}
	for _, s := range c.Genesis.Sequencers {
		if s.FromHeight > first && len(tip.Keys) < wire.MaxTipKeys {
			tip.Keys = append(tip.Keys, wire.SequencerKey{FromHeight: s.FromHeight, Key: [32]byte(s.PublicKey)})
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

// Refuses compares a peer's keys with this node's for each block that is not final, up to a height.
// A peer that refuses one of those takes none of its descendants either.
func (c tips) Refuses(height uint64, hash chain.Hash, told []wire.SequencerKey) bool {
	next := c.Stages.Heaviest().Height + 1
	height = cmp.Or(height, next)
	if len(told) == 0 {
		return c.refusesByHash(min(next, height), height, hash)
	}
	if len(told) == wire.MaxTipKeys && told[len(told)-1].FromHeight < height {
		return true // it may have left out a rotation
	}
	theirs := new(chain.Genesis)
	for _, k := range told {
		theirs.Sequencers = append(theirs.Sequencers, chain.Sequencer{FromHeight: k.FromHeight, PublicKey: k.Key[:]})
	}
	return keysDiffer(c.Genesis, theirs, told[0].FromHeight, height)
}

// refusesByHash judges a peer that has not told its keys. A list that this node's extends is known
// by its hash. Any other may only have a later rotation, as during a roll-out, so it is doubted
// just if one of this node's rotations is among the blocks that are to be signed.
func (c tips) refusesByHash(first, last uint64, hash chain.Hash) bool {
	own := c.Genesis.Sequencers
	for count := 1; count < len(own); count++ {
		if earlier := (&chain.Genesis{Sequencers: own[:count]}); earlier.KeysHash() == hash {
			return keysDiffer(c.Genesis, earlier, min(c.Stages.Finalized().Height+1, last), last)
		}
	}
	return slices.ContainsFunc(own[1:], func(s chain.Sequencer) bool { return first <= s.FromHeight && s.FromHeight <= last })
}

// keysDiffer reports whether two lists have different keys for any height from first to last.
func keysDiffer(a, b *chain.Genesis, first, last uint64) bool {
	return slices.ContainsFunc(slices.Concat(a.Sequencers, b.Sequencers), func(s chain.Sequencer) bool {
		height := max(s.FromHeight, first)
		return height <= last && !a.SequencerKey(height).Equal(b.SequencerKey(height))
	})
}

func (c tips) AskStatus(p *machine.Peer)      { c.Fetcher.AskStatus(p) }
func (c tips) HasStatus(p *machine.Peer) bool { return c.Fetcher.HasStatus(p) }
