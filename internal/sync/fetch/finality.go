package fetch

import (
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// finality spreads certificates lazily. Each one makes those before it moot, so
// a node that misses one seldom loses anything, and asks if it would. Flooding
// one with every block would cost more than all other control traffic together.
type finality struct {
	alarm  alarm
	latest *chain.Certificate
	burst  int  // peers that the next round goes to
	lacked bool // when askForCertificate last looked

	brought     []*chain.Certificate // by peers, for blocks that end a run of final headers
	conflicting bool                 // spreadConflict has begun
}

func (g *gossip) takeCertificate(s *supplier, c *chain.Certificate) {
	s.certified = max(s.certified, c.Block.Height)
	// A lower certificate is checked too unless the block that it names is
	// known: it may be the proof that the finality key has contradicted itself.
	if have := g.chain.Certificate(); have != nil && (c.Block == have.Block ||
		(c.Block.Height < have.Block.Height && c.Block.Height < g.chain.Status().Finalized.Height && g.chain.Header(c.Block) != nil)) {
		return
	}
	s.unverifiedCertificate = c
	g.verifyClaims(s)
}

func (g *gossip) noteCertificate() {
	if c := g.chain.Certificate(); c != g.finality.latest {
		g.finality.latest, g.finality.burst = c, certificateFanout
		g.finality.alarm.within(time.Duration(g.env.Rand().Int64N(int64(certificateGap / 4))))
	}
}

// spreadCertificate sends the certificate to peers that are not known to have
// it, drawn at random. It goes on until there are none.
func (g *gossip) spreadCertificate() {
	c := g.finality.latest
	if c == nil { // a rules record has gone back to the founding key
		return
	}
	for range max(g.finality.burst, 1) {
		var drawn *supplier
		behind := 0
		for _, s := range g.suppliers {
			if s.certified < c.Block.Height && !g.mayHaveRecovered(s) {
				behind++
				if g.env.Rand().IntN(behind) == 0 {
					drawn = s
				}
			}
		}
		if drawn == nil {
			return
		}
		g.sendCertificate(drawn, c)
	}
	g.finality.burst = 0
	g.finality.alarm.within(certificateGap)
}

// askForCertificate polls every peer while a proof of freshness waits for a certificate that has had its time to
// come unasked. A peer with a crowd of others may not draw this node for minutes, and any peer may be the only one that has it.
func (g *gossip) askForCertificate() {
	lacks := g.chain.LacksCertificate()
	// Defence: a crowd round its only honest peer does not keep a node from the certificate that it needs.
	if lacks && g.finality.lacked {
		gap := g.roundTime()
		for _, s := range g.suppliers {
			if g.env.Now().Sub(s.polledAt) >= gap {
				g.poll(s)
			}
		}
	}
	g.finality.lacked = lacks
}

func (g *gossip) sendCertificate(s *supplier, c *chain.Certificate) {
	s.certified = c.Block.Height
	g.env.Send(s.peer, &wire.Finality{Certificate: c})
}

// ShowFinal sends the certificate out of turn to a peer that is about to need a block as final, and may not know that it is.
func (f *Fetcher) ShowFinal(p *machine.Peer, height uint64) {
	if s, c := f.supplier(p), f.chain.Certificate(); s != nil && c != nil && s.certified < min(height, c.Block.Height) && !f.gossip.mayHaveRecovered(s) {
		f.gossip.sendCertificate(s, c)
	}
}
