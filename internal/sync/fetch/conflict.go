package fetch

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/wire"
)

// conflictGap leaves a peer time to check one certificate before the next takes its place.
const conflictGap = 2 * time.Second

// noteConflict begins to spread a conflict that a peer has brought. Others may be answering on either
// certificate, and only the highest spreads by itself. One that an operator has forced on this node
// alone has been final for nobody, so it stays here.
func (g *gossip) noteConflict() {
	if c := g.publicConflict(); c != nil && !g.finality.conflicting {
		g.finality.conflicting = true
		g.spreadConflict(c, g.chain.Certificate())
	}
}

// publicConflict is the lower of the certificates that have halted the node, if a peer has brought it.
func (g *gossip) publicConflict() *chain.Certificate {
	if c := g.chain.Conflict(); c != nil && slices.ContainsFunc(g.suppliers, func(s *supplier) bool { return s.lowerCertified == c.Block }) {
		return c
	}
	for _, c := range g.finality.brought {
		if g.chain.PassedBy(c.Block) {
			return c
		}
	}
	return nil
}

// noteBrought keeps a peer's certificate until a higher one has been linked down to it. Only then does a conflict between them show.
func (g *gossip) noteBrought(c *chain.Certificate) {
	f := &g.finality
	f.brought = append(slices.DeleteFunc(f.brought, func(old *chain.Certificate) bool {
		return old.Block == c.Block || !g.chain.EndsRun(old.Block)
	}), c)
}

// spreadConflict sends every peer two certificates in turn, for as long as the node runs. Two for one height would
// halt even a node that has recovered from a checkpoint above them, so they go only to peers whose headers begin no higher.
func (g *gossip) spreadConflict(c, next *chain.Certificate) {
	height := c.Block.Height
	for _, s := range g.suppliers {
		if height != next.Block.Height || s.reachesDownTo(height) {
			g.env.Send(s.peer, &wire.Finality{Certificate: c})
		}
	}
	g.env.After(conflictGap, func() { g.spreadConflict(next, c) })
}

// reachesDownTo reports that the peer's headers begin at or below a height. One that follows the tip and named none began at block 0.
func (s *supplier) reachesDownTo(height uint64) bool {
	return s.headers.First <= height && (s.headers.Last > 0 || s.following)
}
