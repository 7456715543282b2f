package relay

import (
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/coding"
)

// source is the state of a node that a sequencer hands its blocks to.
type source struct {
	active  bool // the latest block was published here
	waiting []*chain.Block
	busy    bool
	boost
}

// awaits reports whether a block's turn to be published has yet to come.
func (s *source) awaits(h *chain.Header) bool {
	return slices.ContainsFunc(s.waiting, func(b *chain.Block) bool { return b.Header.Hash() == h.Hash() })
}

// Publish sends a verified block of this node's own sequencer on its way. The
// caller gives it to the ledger. A backlog leaves at a pace that ordinary links
// can follow; what is too much of one is left for the peers to fetch.
func (r *Relay) Publish(whole *chain.Block) {
	s := &r.source
	if len(s.waiting) == maxBacklog {
		s.waiting = slices.Delete(s.waiting, 0, 1)
	}
	s.waiting = append(s.waiting, whole)
	r.publishNext()
}

func (r *Relay) publishNext() {
	s := &r.source
	for !s.busy && len(s.waiting) > 0 {
		whole := s.waiting[0]
		s.waiting = slices.Delete(s.waiting, 0, 1)
		if r.past.has(whole.Header) {
			continue
		}
		s.busy = true
		r.seed(r.begin(whole.Header, nil), whole)
		pause := leastPublishGap + millis(whole.Header.PayloadBytes())/publishRate
		r.env.After(pause.duration(), func() {
			s.busy = false
			r.publishNext()
		})
	}
}

// seed encodes the block, and pushes the stripes that its subscribers leave
// uncovered to peers that this node chose itself. Subscribers alone would do,
// but there are none for a new source, and all of them might be hostile.
func (r *Relay) seed(b *block, whole *chain.Block) {
	if !r.source.active {
		r.uplink.rate = max(r.uplink.rate, assumedSourceUplink)
	}
	r.source.active, r.uplink.rate = true, max(r.uplink.rate, minSourceUplink)
	holds := coding.Set{}
	if b.coded() {
		b.rebuilt, holds = true, coding.Everything()
	}
	r.finish(b, holds)
	if !b.coded() {
		return
	}
	uncovered := coding.Everything()
	var chosen []*exchange
	for x := range b.others {
		if x.link.peer.Outbound {
			chosen, uncovered = append(chosen, x), uncovered.Without(x.push)
		}
	}
	if len(chosen) < leastSeeds {
		chosen = slices.Collect(b.others)
	}
	for stripe := range uncovered.All() {
		var best *exchange
		var least millis
		for _, x := range chosen {
			n := x.push.Len()
			if cost := millis(n+1) * x.link.perChunk(coding.MaxChunkBytes); n < wantedStripes && (best == nil || cost < least) {
				best, least = x, cost
			}
		}
		if best != nil {
			if best.push.Empty() {
				b.children = append(b.children, best)
			}
			best.push.Add(stripe)
		}
	}
	for _, x := range b.children {
		b.pledged += x.push.Len()
	}
	r.encode(b, whole)
}
