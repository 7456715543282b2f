package fetch

import (
	"iter"
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
)

const (
	// Only the first spreadBlocks that are missing may be taken out of order. That bounds how
	// long the head waits, should peers lie about what they lack.
	spreadBlocks = 128
	// Peers within nearEnough count as about equally near.
	nearEnough = 5 * time.Millisecond
)

// spread puts the blocks that most peers lack too behind the others, and begins with one
// of them at random. When a whole network is behind, its nodes would otherwise all ask the
// publisher for the same block, and have nothing to give each other.
func (r *round) spread(needs iter.Seq[stages.Need]) iter.Seq[stages.Need] {
	return func(yield func(stages.Need) bool) {
		var scarce []stages.Need
		yieldScarce := func() bool {
			if len(scarce) == 0 {
				return true
			}
			start := r.env.Rand().IntN(len(scarce))
			for _, need := range slices.Concat(scarce[start:], scarce[:start]) {
				if !yield(need) {
					return false
				}
			}
			scarce = nil
			return true
		}
		seen := 0
		for need := range needs {
			seen++
			switch {
			case seen <= spreadBlocks && r.isScarce(need):
				scarce = append(scarce, need)
			case seen > spreadBlocks && !yieldScarce(), !yield(need):
				return
			}
		}
		yieldScarce()
	}
}

// isScarce reports that a recent block has yet to be asked for, and that some peers have it but most do not.
// Near ones count for more, since they may share a bottleneck with this node.
func (r *round) isScarce(need stages.Need) bool {
	h := need.Header
	if _, asked := r.asked[h.Hash()]; asked || h.Height <= r.status.Finalized.Height || r.config.Relay.Deliver(h) {
		return false
	}
	lacking, held := 0.0, false
	for _, s := range r.suppliers {
		if s.peer.Overloaded {
			continue // what it alone has is asked for in order, or no head could move until it had sent everything
		}
		if h.Height <= r.status.TopFinal.Height && len(s.blocks) > 0 && h.Height < s.blocks[0].First {
			continue // it has pruned the block, and will ask nobody for it
		}
		weight := 1 / (s.peer.RTT + nearEnough).Seconds()
		if s.nextBlock(h.Height) == h.Height {
			weight, held = -weight, true
		}
		lacking += weight
	}
	return held && lacking > 0
}

// relieves reports that s is an overloaded publisher, and that another peer has listed a block. Its turn is exempt, as that may be a lie.
func (r *round) relieves(s *supplier, h *chain.Header) bool {
	return s.peer.Overloaded && !r.inTurn && r.expects(func(other *supplier) bool {
		return !other.peer.Overloaded && !other.following && other.holds(h.Height)
	})
}
