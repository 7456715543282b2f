package core

import (
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/relay"
	"github.com/tessel-network/tessel/internal/stages"
)

// Relay is the Propagation that a node runs. A nil codec is the real one.
func Relay(codec relay.Codec) func(*Core) Propagation {
	return func(c *Core) Propagation {
		r := relay.New(c.Env, c.Peers, relayLedger{c.Stages, c}, c.Log, relay.Config{Genesis: c.Genesis, Announced: c.Announced, Codec: codec})
		c.Stages.Listen(stages.Listener{Saved: r.Saved})
		c.unpublished = r.Unpublished
		c.uplink = r.Uplink
		return r
	}
}

// relayLedger is the stages, with blocks passing through the core.
type relayLedger struct {
	*stages.Stages
	core *Core
}

func (l relayLedger) OfferBlock(b *chain.Block) (int, error) { return l.core.OfferBlock(b) }

// Needs declines new blocks while the node is behind with only a peer or two.
// Their chunks go ahead of everything else on a connection, and at Reno's pace,
// which on one long path is below the chain's. Fetched blocks can take a detour.
func (l relayLedger) Needs(h *chain.Header) (body, diff bool) {
	if h.Height > l.Head().Height+1 && l.core.Peers.Starved() {
		return false, false
	}
	return l.Stages.Needs(h)
}
