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
	c := g.chain.Conflict()
	if c != nil && !g.finality.conflicting && slices.ContainsFunc(g.suppliers, func(s *supplier) bool { return s.lowerCertified == c.Block }) {
		g.finality.conflicting = true
		g.spreadConflict(c, g.chain.Certificate())
	}
}

// spreadConflict sends every peer two certificates in turn, for as long as the node runs.
func (g *gossip) spreadConflict(c, next *chain.Certificate) {
	for _, s := range g.suppliers {
		g.env.Send(s.peer, &wire.Finality{Certificate: c})
	}
	g.env.After(conflictGap, func() { g.spreadConflict(next, c) })
}
