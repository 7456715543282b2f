package core

import (
	"cmp"
	"github.com/tessel-network/tessel/internal/machine"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/freshness"
	"github.com/tessel-network/tessel/internal/stages"
)

// newProver gets the stages their proof of freshness.
func (c *Core) newProver(env machine.Env, maxHeadAge time.Duration) *freshness.Prover {
	return freshness.New(env, c.Peers, freshness.Config{
		Genesis:    c.Genesis,
		MaxAge:     cmp.Or(maxHeadAge, time.Minute),
		Certified:  func() chain.Ref { return c.Stages.Status().Certified },
		Final:      func() chain.Ref { return c.Stages.Status().TopFinal },
		Frugal:     func() bool { return c.strained() },
		NeedsProof: c.Stages.NeedsProof,
		Proved: func(h *chain.Header, final chain.Ref, drawn time.Time) {
			c.Stages.Proved(stages.Proof{Header: h, Final: final, Drawn: drawn})
		},
	})
}
