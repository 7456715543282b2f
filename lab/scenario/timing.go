package scenario

import (
	"iter"
	"math/rand/v2"
	"time"
)

// SigningTime is when a block is due. Block 0 is the first that is measured, and
// those of the warm-up have negative numbers. A later block is never due sooner.
func (p *Plan) SigningTime(block int) time.Duration {
	c := &p.Chain
	inClump := modulo(block, max(c.Clump.Blocks, 1))
	at := time.Duration(block-inClump)*c.Interval + time.Duration(inClump)*c.Clump.Gap
	if c.Jitter > 0 {
		at += time.Duration(rand.New(rand.NewPCG(p.Seed, uint64(block))).Int64N(int64(c.Jitter)))
	}
	return at
}

// LastBlockBy is the number of the last block that is due at or before a time.
func (p *Plan) LastBlockBy(at time.Duration) int {
	block := int(at/p.Chain.Interval) + p.Chain.Clump.Blocks
	for p.SigningTime(block) > at {
		block--
	}
	return block
}

// FirstBlockFrom is the number of the first block that is due at or after a time.
func (p *Plan) FirstBlockFrom(at time.Duration) int { return p.LastBlockBy(at-1) + 1 }

// Signings yields the time of every block of the run, from the warm-up to the end.
func (p *Plan) Signings() iter.Seq[time.Duration] {
	return func(yield func(time.Duration) bool) {
		end := p.FirstBlockFrom(p.Duration() + p.Settle)
		for block := p.FirstBlockFrom(-p.Warmup); block < end; block++ {
			if !yield(p.SigningTime(block)) {
				return
			}
		}
	}
}

// BlockSize is the size of a block, numbered as for SigningTime. Pick, in [0, 1),
// chooses from a mix.
func (c *Chain) BlockSize(block int, pick float64) Size {
	if c.ErasInWarmup {
		block = modulo(block, c.CycleBlocks())
	}
	return SizeOf(c.Eras, block, pick)
}

// CycleBlocks is the number of blocks after which the eras repeat.
func (c *Chain) CycleBlocks() (n int) {
	for _, era := range c.Eras {
		n += era.Blocks
	}
	return n
}

// modulo is never negative.
func modulo(a, b int) int { return (a%b + b) % b }
