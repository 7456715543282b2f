package check

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
)

// Challenged notes the finality that a challenge names, before any block carries it. It need not be called.
func (c *Checker) Challenged(challenge chain.Challenge, final chain.Ref) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.chain.named[challenge] = final.Height
}

// checkProved judges a node's first answer since its start, with its finalized height if that is known.
// The checker cannot see inside a challenge, so any that was signed since the start may cover the node's nonce.
// It makes no allowance for the node's clock.
func (n *Node) checkProved(at time.Duration, head *block, finalized uint64) {
	t := n.c.chain
	n.c.checked["starts"]++
	proofs := slices.DeleteFunc(slices.Clone(t.covering), func(b *block) bool { return b.signedAt < n.startedAt || b.beats(head) })
	switch {
	case head.signedAt < n.startedAt-time.Millisecond:
		n.broke(3, at, "live at %s, which was signed before it started", head.Ref)
	case len(proofs) == 0:
		n.broke(3, at, "live at %s, though no block up to there has covered a nonce since it started", head.Ref)
	case !slices.ContainsFunc(proofs, func(b *block) bool { return t.named[b.challenge] <= finalized }):
		n.broke(3, at, "live with block %d final, which is less than any proof of its freshness names", finalized)
	}
}
