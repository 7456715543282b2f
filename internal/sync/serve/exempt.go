package serve

import (
	"maps"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// spareCopies is how many peers may fetch a block outside the cap, though the relay carries it.
const spareCopies = 4

// exemptions records which new blocks have been sent outside the operator's cap. A block is new to a
// peer if it is among the liveBlocks, and above the best header of the time when that peer joined.
//
// Invariant: a peer gets each part of a new block that way at most once. So it gains no more than the
// chain's own rate, and nothing by dialling again.
type exemptions struct {
	joinedAt map[*machine.Peer]uint64 // a height; empty without a cap
	sentTo   map[part][]*machine.Peer
}

// part is a block's body, or its diff.
type part struct {
	block  chain.Ref
	isDiff bool
}

func partsOf(wants []wire.Want) (parts []part) {
	for _, w := range wants {
		if w.Body {
			parts = append(parts, part{w.Block, false})
		}
		if w.Diff {
			parts = append(parts, part{w.Block, true})
		}
	}
	return parts
}

// mayExempt reports whether a request is only for new blocks, of which its peer has had no copy.
func (s *Server) mayExempt(c *client, j *job) bool {
	joinedAt, capped := s.exemptions.joinedAt[c.peer]
	if !capped || j.wants == 0 || j.wants > liveBlocks || j.lowest <= joinedAt || s.classOf(j) != ofTip {
		return false
	}
	parts := partsOf(j.request.(*wire.GetPayloads).Wants)
	for i, p := range parts {
		h, sentTo := s.chain.Header(p.block), s.exemptions.sentTo[p]
		if h == nil || slices.Contains(sentTo, c.peer) || slices.Contains(parts[:i], p) || (h.Segments > 0 && len(sentTo) >= spareCopies) {
			return false
		}
	}
	return len(parts) > 0
}

// nextIsExempt reports whether the peer's next turn is outside the cap. It first moves
// such a request to the front, so that no new block waits behind the same peer's history.
func (s *Server) nextIsExempt(c *client) bool {
	if c.begun != nil {
		return c.begun.exempt
	}
	i := slices.IndexFunc(c.queue, func(j *job) bool { return s.mayExempt(c, j) })
	if i > 0 {
		j := c.queue[i]
		c.queue = slices.Insert(slices.Delete(c.queue, i, i+1), 0, j)
	}
	return i >= 0
}

// use records a peer's copies, and forgets those of blocks that are no longer new.
func (e *exemptions) use(peer *machine.Peer, wants []wire.Want, best uint64) {
	maps.DeleteFunc(e.sentTo, func(p part, _ []*machine.Peer) bool { return p.block.Height+liveBlocks <= best })
	for _, p := range partsOf(wants) {
		e.sentTo[p] = append(e.sentTo[p], peer)
	}
}

// refund undoes use for the blocks that an answer, which may be nil, does not have.
func (e *exemptions) refund(peer *machine.Peer, asked *wire.GetPayloads, answer wire.Message) {
	unmet := asked.Wants
	if payloads, ok := answer.(*wire.Payloads); ok {
		unmet = unmet[wantsMet(asked, payloads):]
	}
	for _, p := range partsOf(unmet) {
		e.sentTo[p] = slices.DeleteFunc(e.sentTo[p], func(other *machine.Peer) bool { return other == peer })
	}
}
