package core

import (
	"errors"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
)

// earlierKeys are the hashes that a genesis's keys had before each rotation.
func earlierKeys(g *chain.Genesis) (hashes []chain.Hash) {
	for count := 1; count <= len(g.Sequencers); count++ {
		if earlier := (&chain.Genesis{Sequencers: g.Sequencers[:count]}).KeysHash(); earlier != g.KeysHash() {
			hashes = append(hashes, earlier)
		}
	}
	return hashes
}

// Latest is the genesis under the best rules record that the node has verified. That may not be in force yet.
func (c *Core) Latest() *chain.Genesis { return c.latest }

// checkRules verifies a peer's record, and takes it if it is the best yet. Done is told why it is bad, if it is.
func (c *Core) checkRules(r *chain.Record, done func(bad error)) {
	var next *chain.Genesis
	var err error
	latest := c.latest
	c.Env.Do(machine.Job{Queue: machine.Compute, Cost: machine.Cost{Signatures: len(r.Signatures)}, Run: func() { next, err = latest.With(r) }}, func() {
		switch {
		case errors.Is(err, chain.ErrOldRecord):
			done(nil)
		case latest != c.latest:
			c.checkRules(r, done)
		case err != nil:
			done(err)
		default:
			c.TakeRules(next)
			done(nil)
		}
	})
}

// TakeRules spreads, saves and goes over to a genesis that has been made by With from Latest.
func (c *Core) TakeRules(next *chain.Genesis) {
	c.Stages.Expect(next)
	if c.latest = next; c.takingRules {
		return
	}
	c.takingRules = true
	former := c.Genesis
	c.Peers.AnnounceRules(next.Record(), next.KeysHash(), earlierKeys(next), func() {
		c.Stages.TakeRules(next, func() {
			c.Genesis = next
			c.rekeyRelay(next)
			c.Fetcher.Rekey(next)
			c.Prover.Rekey(next)
		}, func() {
			c.Peers.RulesTaken(c.Stages.LacksRules())
			c.rekeyRelay(next)
			c.Fetcher.Reconsider(former)
			if c.takingRules = false; c.latest != next {
				c.TakeRules(c.latest)
			}
		})
	})
}
