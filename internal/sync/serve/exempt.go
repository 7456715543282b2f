package serve

import (
	"maps"
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/wire"
)

// spareCopies is how many peers may fetch a block outside the cap, though the relay carries it.
const spareCopies = 4

// verdictTime is how long a waiting request goes without being judged again. Every turn looks at all of them.
const verdictTime = 500 * time.Millisecond

// exemptions records which of the liveBlocks have been sent outside the operator's cap. They must be new to
// the peer, which is to be above the best header of the time when it joined. For older ones, see stragglers.
//
// Invariant: a peer gets each part of a new block that way at most once. So it gains no more than the
// chain's own rate, and nothing by dialling again.
type exemptions struct {
	joinedAt map[*machine.Peer]uint64 // a height; empty without a cap
	sentTo   map[place][]exemption
}

// place is the body, or the diff, of any block at a height.
type place struct {
	height uint64
	isDiff bool
}

// part is a block's body, or its diff.
type part struct {
	place
	hash chain.Hash
}

// exemption is one copy of a part.
type exemption struct {
	peer  *machine.Peer
	hash  chain.Hash
	spare bool // it is one of the spareCopies
}

func partsOf(wants []wire.Want) (parts []part) {
	for _, w := range wants {
		if w.Body {
			parts = append(parts, part{place{w.Block.Height, false}, w.Block.Hash})
		}
		if w.Diff {
			parts = append(parts, part{place{w.Block.Height, true}, w.Block.Hash})
		}
	}
	return parts
}

func (s *Server) headerOf(p part) *chain.Header {
	return s.chain.Header(chain.Ref{Height: p.height, Hash: p.hash})
}

// mayBeRelayed reports whether a block has segments. One whose header has left memory is taken to have them.
func mayBeRelayed(h *chain.Header) bool { return h == nil || segment.RunOf(h).Count > 0 }

// mayExempt reports whether a request is only for new blocks, of which its peer has had no copy.
func (s *Server) mayExempt(c *client, j *job) bool {
	joinedAt, capped := s.exemptions.joinedAt[c.peer]
	if !capped || j.wants == 0 || j.lowest <= joinedAt {
		return false
	}
	if s.classOf(j) != ofTip {
		return s.mayStraggle(c, j)
	}
	if j.wants > liveBlocks {
		return false
	}
	parts := partsOf(j.request.(*wire.GetPayloads).Wants)
	for i, p := range parts {
		if !s.hasCopyFor(c.peer, p) || slices.ContainsFunc(parts[:i], func(other part) bool { return other.place == p.place }) {
			return false
		}
	}
	return len(parts) > 0
}

// hasCopyFor reports whether a peer may still have a part of a new block outside the cap.
// A block below the finalized one has no header in memory, and is known by its height alone.
func (s *Server) hasCopyFor(peer *machine.Peer, p part) bool {
	h, spares := s.headerOf(p), 0
	if h == nil && p.height > s.chain.Finalized().Height {
		return false
	}
	for _, e := range s.exemptions.sentTo[p.place] {
		switch {
		case h != nil && e.hash != p.hash:
		case e.peer == peer:
			return false
		case e.spare:
			spares++
		}
	}
	return !mayBeRelayed(h) || spares < spareCopies
}

// verdict is what mayExempt last said of a request.
type verdict struct {
	exempt bool
	until  time.Time
}

// judge renews a request's verdict, and returns it.
func (s *Server) judge(c *client, j *job, now time.Time) bool {
	j.verdict = verdict{s.mayExempt(c, j), now.Add(verdictTime)}
	return j.verdict.exempt
}

// nextIsExempt reports whether the peer's next turn is outside the cap. It first moves
// such a request to the front, so that no new block waits behind the same peer's history.
func (s *Server) nextIsExempt(c *client, now time.Time) bool {
	if c.begun != nil {
		return c.begun.exempt
	}
	i := slices.IndexFunc(c.queue, func(j *job) bool {
		if now.Before(j.verdict.until) {
			return j.verdict.exempt
		}
		return s.judge(c, j, now)
	})
	if i > 0 {
		j := c.queue[i]
		c.queue = slices.Insert(slices.Delete(c.queue, i, i+1), 0, j)
	}
	return i >= 0
}

// exempt records a peer's copies, and forgets those of blocks that are no longer new.
func (s *Server) exempt(peer *machine.Peer, wants []wire.Want) {
	e, best := &s.exemptions, s.chain.Best().Height
	maps.DeleteFunc(e.sentTo, func(p place, _ []exemption) bool { return p.height+liveBlocks <= best })
	for _, p := range partsOf(wants) {
		e.sentTo[p.place] = append(e.sentTo[p.place], exemption{peer, p.hash, mayBeRelayed(s.headerOf(p))})
	}
}

// settle accounts for the answer, which may be nil, to a request that passed the cap. It undoes exempt for the blocks that are not in it.
func (s *Server) settle(c *client, j *job, answer wire.Message) {
	asked, met := j.request.(*wire.GetPayloads), 0
	if payloads, ok := answer.(*wire.Payloads); ok {
		met = wantsMet(asked, payloads)
	}
	s.spendCopies(c, j, asked.Wants[:met])
	if !j.straggles {
		s.exemptions.refund(c.peer, asked.Wants[met:])
	}
}

func (e *exemptions) refund(peer *machine.Peer, unmet []wire.Want) {
	for _, p := range partsOf(unmet) {
		e.sentTo[p.place] = slices.DeleteFunc(e.sentTo[p.place], func(sent exemption) bool { return sent.peer == peer && sent.hash == p.hash })
	}
}
