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

// spreadConflict sends the peers two certificates in turn, for as long as they are the finality key's.
func (g *gossip) spreadConflict(c, next *chain.Certificate) {
	if genesis := g.config.Genesis; genesis.Record() != nil && genesis.VerifyCertificate(c) != nil {
		g.finality.conflicting = false
		return
	}
	for _, s := range g.suppliers {
		if !g.mayHaveRecovered(s) {
			g.env.Send(s.peer, &wire.Finality{Certificate: c})
		}
	}
	g.env.After(conflictGap, func() { g.spreadConflict(next, c) })
}

// mayHaveRecovered reports that two certificates for one height have halted the node, and that a peer may have started
// from a checkpoint there or above. It gets neither: with another peer's, or against that checkpoint, one would halt it again.
func (g *gossip) mayHaveRecovered(s *supplier) bool {
	c, own := g.chain.Conflict(), g.chain.Certificate()
	if c == nil || own == nil || c.Block.Height != own.Block.Height || c.Block == own.Block {
		return false
	}
	if s.headers.Last == 0 {
		return !s.following // one that follows the tip and has named no headers began at block 0
	}
	return s.headers.First >= max(c.Block.Height, 2)
}
