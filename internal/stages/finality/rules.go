package finality

import (
	"bytes"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// fitRules puts the start under the best rules record, and plans for its keys. If the node has had a
// better record than any that it can find, nothing is judged by the keys that it is left with.
func (p *Plan) fitRules() error {
	copies := p.store.Rules()
	p.config.Genesis = storage.UnderSavedRules(p.config.Genesis, copies)
	p.Genesis = p.config.Genesis
	mark := blockstore.MarkOf(p.Genesis)
	if p.LacksRules = p.Rules.Beats(mark); p.LacksRules {
		return nil
	}
	if r := p.Genesis.Record(); r != nil {
		if encoded := r.Encode(); !bytes.Equal(copies[0], encoded) || !bytes.Equal(copies[1], encoded) {
			p.unsavedRules = encoded
		}
	}
	p.urgent = p.urgent || p.Rules != mark
	p.Rules = mark
	if err := p.fitFinalityKey(); err != nil {
		return err
	}
	return p.fitKeys()
}

// changedKey is what Progress.FinalityKey is under a genesis.
func changedKey(g *chain.Genesis) chain.Bytes {
	if key := chain.Bytes(g.CurrentFinalityKey()); !bytes.Equal(key, g.FinalityKey) {
		return key
	}
	return nil
}

// maxFormerKeys bounds the replaced finality keys that each commit lists.
const maxFormerKeys = 16

// withFormer adds a key to those, unless it is nil for the founding one.
func withFormer(keys []chain.Bytes, key chain.Bytes) []chain.Bytes {
	if key == nil {
		return keys
	}
	return append(slices.Clip(keys[max(len(keys)+1-maxFormerKeys, 0):]), key)
}

// FormerKeys lists the last finality keys that the node has seen replaced, but for the founding one. It must not be changed.
func (t *Tracker) FormerKeys() []chain.Bytes { return t.formerKeys }

// fitFinalityKey forgets the certificates of a key that has been replaced, with the halts that they caused. For its runs, see doubt.go.
func (p *Plan) fitFinalityKey() error {
	key := changedKey(p.Genesis)
	if bytes.Equal(p.FinalityKey, key) {
		return p.fitDoubted()
	}
	retired := func(c *chain.Certificate) bool { return c == nil || p.Genesis.VerifyCertificate(c) != nil }
	if first := p.Genesis.Record().FinalityCertificate(); retired(p.Certificate) || (first != nil && first.Block.Height > p.Certificate.Block.Height) {
		p.Certificate = first
	}
	if retired(p.Conflict) {
		p.Conflict = nil
	}
	p.Overtaken = slices.DeleteFunc(slices.Clone(p.Overtaken), retired)
	if !bytes.Equal(p.Finding.Key[:], key) { // or else the head record has outlived the blocks
		p.Finding = blockstore.Finding{}
	}
	p.FormerFinalityKeys = withFormer(p.FormerFinalityKeys, p.FinalityKey)
	p.FinalityKey, p.Doubted, p.urgent = key, true, true
	if p.Certificate == nil || p.Certificate.Block.Height < p.FinalSeen.Height {
		p.FinalSeen.Height = min(p.FinalSeen.Height, p.Applied) // the former key may have named a block far above the chain
	}
	p.Earlier = slices.Clone(p.Earlier)
	for _, runs := range [][]blockstore.Run{p.Earlier, p.Final} {
		for i := range runs {
			if runs[i].Certified = min(runs[i].Certified, p.Applied); runs[i].Certified < runs[i].First {
				runs[i].Certified = 0
			}
		}
	}
	return p.fitDoubted()
}

// counts reports whether a certificate is of the finality key in force. One that was kept under an earlier key may not be.
func counts(c *chain.Certificate, g *chain.Genesis) bool {
	return g.Record() == nil || g.VerifyCertificate(c) == nil
}

// CanRekey reports whether Rekey will do for a genesis that voids no block, so that the stages need not start again.
func (t *Tracker) CanRekey(next *chain.Genesis) bool {
	if t.evidence.Finding.Cause != "" || t.Halted() || t.Doubts() {
		return false
	} else if bytes.Equal(t.finalityKey, changedKey(next)) {
		return true
	} else if next.Record().FinalityCertificate() == nil { // it goes back to the founding key
		return false
	}
	// There is nothing to forget if the node has applied each final block, or the new key vouches for it too.
	certified := next.Record().FinalityCertificate().Block
	stands := func(block chain.Ref) bool {
		n, top := t.tree.Get(block), t.tree.Get(certified)
		return block == certified || (n != nil && (t.head.HasApplied(n) || (top != nil && t.tree.Ancestor(top, n.Height) == n)))
	}
	return len(t.open) == 0 && !slices.ContainsFunc(t.runs, func(r blockstore.Run) bool { return !stands(r.End()) })
}

// Rekey goes over to the keys of a rules record that has been saved.
func (t *Tracker) Rekey(next *chain.Genesis) {
	t.keys, t.terms.Keys, t.rules = next, next.Sequencers, blockstore.MarkOf(next)
	t.saver.SaveProgress()
	t.saver.Hurry()
	if key := changedKey(next); !bytes.Equal(t.finalityKey, key) {
		t.formerKeys = withFormer(t.formerKeys, t.finalityKey)
		t.finalityKey, t.certificate = key, nil
		t.Offer(next.Record().FinalityCertificate())
	}
}
