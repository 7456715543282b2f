package relay

import (
	"cmp"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/coding"
	"github.com/tessel-network/tessel/segment"
)

// source is the state of a node that a sequencer hands its blocks to.
type source struct {
	active  bool // the latest block was published here
	waiting []*chain.Block
	busy    bool
	long    bool                // the backlog has been over longestSecret since it began
	roots   [coding.Total]*link // who gets each stripe first, unasked
	boost
}

// awaits reports whether a block's turn to be published has yet to come.
func (s *source) awaits(h *chain.Header) bool {
	return slices.ContainsFunc(s.waiting, func(b *chain.Block) bool { return b.Header.Hash() == h.Hash() })
}

// Unpublished reports whether a block of this node's own sequencer waits its turn,
// and should not be shown before it. A long backlog is no secret: peers must know
// that they are far behind, and those on fast links can then fetch ahead.
func (r *Relay) Unpublished(h *chain.Header) bool { return !r.source.long && r.source.awaits(h) }

// Publish sends a verified block of this node's own sequencer on its way. The
// caller gives it to the ledger. A backlog leaves at a pace that ordinary links
// can follow; what is too much of one is left for the peers to fetch.
func (r *Relay) Publish(whole *chain.Block) {
	s, h := &r.source, whole.Header
	// The sequencer has left those blocks, and they would hold up its new branch.
	s.waiting = slices.DeleteFunc(s.waiting, func(b *chain.Block) bool { return b.Header.Height >= h.Height && b.Header.TimeMs < h.TimeMs })
	if len(s.waiting) == maxBacklog {
		s.waiting = slices.Delete(s.waiting, 0, 1)
	}
	s.waiting = append(s.waiting, whole)
	var wait millis
	for _, b := range s.waiting {
		wait += publishPause(b)
	}
	s.long = wait > longestSecret || s.long && len(s.waiting) > 1
	r.publishNext()
}

func publishPause(b *chain.Block) millis {
	return leastPublishGap + millis(b.Header.PayloadBytes())/publishRate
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
		pause := publishPause(whole)
		r.publishAfter(pause, pause*publishPatience)
	}
}

// seed encodes the block and pushes each stripe to its root and its subscribers.
// On a thin uplink the whole block leaves before any of it leaves twice.
func (r *Relay) seed(b *block, whole *chain.Block) {
	if !r.source.active {
		r.uplink.rate, r.uplink.coped = max(r.uplink.rate, assumedSourceUplink), false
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
	r.deal()
	for stripe, l := range r.source.roots {
		if l != nil {
			b.pushUnasked(l, stripe)
			b.with(l).roots.Add(stripe)
		}
	}
	r.scatter(b)
	for _, x := range b.children {
		b.pledged += x.push.Len()
	}
	r.encode(b, whole)
}

func (b *block) pushUnasked(l *link, stripe int) {
	x := b.with(l)
	if x.push.Empty() {
		b.children = append(b.children, x)
	}
	x.push.Add(stripe)
}

// chosen lists the peers that this node dialled, or all if those are too few.
func (r *Relay) chosen() []*link {
	chosen := slices.DeleteFunc(slices.Collect(r.neighbours), func(l *link) bool { return !l.peer.Outbound })
	if len(chosen) < leastRoots {
		return slices.Collect(r.neighbours)
	}
	return chosen
}

// rootsTime is how long a source's subscribers wait for its roots to be served.
// They do only on a thin uplink. On a wide one it matters more that the first
// chunks reach many neighbours than that they are all different.
func (r *Relay) rootsTime(b *block) millis {
	if wait := millis(float32(coding.Total*b.chunkBytes) / r.uplink.rate); b.own && wait > rootsFirstAfter {
		return wait
	}
	return 0
}

// deal gives each stripe a root among the peers that this node chose itself.
// Subscribers alone would do, but a new source has none, and all of them might be
// hostile. A tree has grown from each root, so only a few move at a time.
func (r *Relay) deal() {
	chosen := r.chosen()
	roots, held := &r.source.roots, make([]int, len(r.links))
	for stripe, l := range roots {
		if l == nil || l.gone {
			roots[stripe] = nil
		} else {
			held[l.slot]++
		}
	}
	oneMore := func(l *link) millis {
		if held[l.slot] >= wantedStripes {
			return never
		}
		return l.rootCost(held[l.slot] + 1)
	}
	moves := rootMovesPerBlock
	for stripe, old := range roots {
		if len(chosen) == 0 || old != nil && moves == 0 {
			continue
		}
		best := slices.MinFunc(chosen, func(a, b *link) int { return cmp.Compare(oneMore(a), oneMore(b)) })
		// A caller that was made a root for want of others is not kept for being quick.
		stays := slices.Contains(chosen, old) && old.rootCost(held[old.slot])-oneMore(best) < rootGain
		if stays || oneMore(best) == never {
			continue
		}
		if old != nil {
			held[old.slot]--
			moves--
		}
		roots[stripe] = best
		held[best.slot]++
	}
}

// rootCost is when a neighbour would have passed on the n-th stripe that it is
// the root of. A claim of a thin uplink is believed, and of a wide one is not.
func (l *link) rootCost(n int) millis {
	passOn := rootFanOut * coding.MaxChunkBytes / millis(min(l.parent.rate(), believedRootUplink))
	return millisOf(l.peer.RTT)/2 + millis(n)*(l.perChunk(coding.MaxChunkBytes)+passOn)
}

// PublishSegment does nothing, as this relay carries only whole blocks.
func (r *Relay) PublishSegment(*segment.Segment) {}
