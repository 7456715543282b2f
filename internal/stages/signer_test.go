package stages_test

import (
	"maps"
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
)

// signer proves freshness as a real one would. A story may make its blocks beforehand, so
// a block counts as signed when it, a descendant or a certificate for one first reaches the
// node. One that is dated before the epoch was signed before the story, and covers no nonce.
type signer struct {
	released  map[*block]bool
	tips      map[*block]bool   // those with no released child
	certified *block            // the highest
	covering  map[*block]*block // signed in the node's present run, with the block that each names as certified
	// dropsNonces stands for a signer that has not been upgraded, or for peers that pass no nonce on.
	dropsNonces bool
}

// beginRun is called at each start, which draws a new nonce. A node may start on the disk of another.
func (n *node) beginRun() {
	if n.signer.released == nil {
		n.signer.released, n.signer.tips = map[*block]bool{}, map[*block]bool{}
	}
	p := n.store.Progress()
	known := append(slices.Collect(maps.Keys(n.saved)), n.config.Checkpoint, n.state.Head())
	for _, h := range append([]*chain.Header{p.HighWater.Head}, p.HighWater.Pending...) {
		if h != nil {
			known = append(known, h.Ref())
		}
	}
	if p.Certificate != nil {
		known = append(known, p.Certificate.Block)
	}
	for _, ref := range known {
		n.release(n.world.blocks[ref], false)
	}
	n.signer.covering = map[*block]*block{}
}

// release signs a block, which may be nil, and its ancestors, unless they have been signed.
func (n *node) release(tip *block, cover bool) {
	s := &n.signer
	var line []*block
	for b := tip; b != nil && !s.released[b]; b = b.parent {
		line = append(line, b)
	}
	cover = cover && !s.dropsNonces && len(line) > 0 && s.allows(tip)
	for _, b := range slices.Backward(line) {
		if cover && b.Header.TimeMs >= uint64(min(epoch.UnixMilli(), n.now.UnixMilli())) && s.isBest(b) {
			s.covering[b] = s.certified
		}
		s.released[b], s.tips[b] = true, true
		delete(s.tips, b.parent)
	}
}

func (s *signer) allows(b *block) bool {
	if s.certified == nil {
		return true
	}
	height := min(b.Header.Height, s.certified.Header.Height)
	return b.at(height) == s.certified.at(height)
}

// isBest reports whether a block beats all that have been released, except invalid or ruled-out ones.
func (s *signer) isBest(b *block) bool {
	for other := range s.tips {
		for other != nil && other.invalid {
			other = other.parent
		}
		if other != nil && other.Header.Beats(b.Header) && s.allows(other) {
			return false
		}
	}
	return true
}

// deliver has some headers signed and offered, and then hands over a proof if any of them covers the node's nonce.
func (n *node) deliver(offer func(), headers ...*chain.Header) {
	for _, h := range headers {
		n.release(n.world.blocks[h.Ref()], n.NeedsProof() && n.Header(h.Ref()) == nil)
	}
	offer()
	for _, h := range headers {
		if certified, covers := n.signer.covering[n.world.blocks[h.Ref()]]; covers && n.NeedsProof() {
			n.prove(n.world.blocks[h.Ref()], certified, 0)
			return
		}
	}
}

// prove hands over a proof for a nonce that was drawn some time ago. The certified block may be nil.
func (n *node) prove(b, certified *block, delay time.Duration) {
	p := stages.Proof{Header: b.Header, Drawn: n.now.Add(-delay)}
	if certified != nil {
		p.Final = certified.ref()
	}
	n.Proved(p)
}

func (n *node) OfferHeaders(headers ...*chain.Header) (kept int) {
	n.deliver(func() { kept = n.Stages.OfferHeaders(headers...) }, headers...)
	return kept
}

func (n *node) OfferPayload(h *chain.Header, body *chain.Body, diff *chain.Diff) (kept int, err error) {
	n.deliver(func() { kept, err = n.Stages.OfferPayload(h, body, diff) }, h)
	return kept, err
}

func (n *node) OfferBlock(b *chain.Block) (int, error) {
	return n.OfferPayload(b.Header, b.Body, b.Diff)
}

func (n *node) OfferCertificate(c *chain.Certificate) bool {
	b, s := n.world.blocks[c.Block], &n.signer
	n.release(b, n.NeedsProof())
	if b != nil && (s.certified == nil || b.Header.Height > s.certified.Header.Height) {
		s.certified = b
	}
	return n.Stages.OfferCertificate(c)
}
