package fetch

import (
	"cmp"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/wire"
)

// planHeaders shares out the gaps. Each header is signed, so stretches can come
// from different peers in any order and be checked before they attach.
func (r *round) planHeaders() {
	gaps := r.chain.MissingHeaders()
	if !slices.ContainsFunc(gaps, func(g stages.Gap) bool { return g.Forked }) {
		r.probeDepth = firstProbeDepth
	}
	for _, s := range r.suppliers {
		s.misses = slices.DeleteFunc(s.misses, func(m miss) bool {
			return !slices.ContainsFunc(gaps, func(g stages.Gap) bool { return g.Tip == m.tip })
		})
	}
	for _, gap := range gaps {
		r.missing = true
		r.shareOut(gap)
		// Defence: strangers cannot pass the most urgent headers among themselves.
		if r.strangersFailed >= strangersDoubted {
			r.backUp(gap)
		}
		if gap == gaps[0] && !slices.ContainsFunc(r.suppliers, func(s *supplier) bool { return s.best != nil && s.best.Height >= gap.Last }) {
			r.unreached = gap.Last
		}
		urgent := urgentIn(gap)
		if r.unheld.height == 0 && !r.expects(func(s *supplier) bool { return s.claimsHeader(urgent) }) {
			r.unheld = lack{"headers", urgent}
		}
	}
}

// backUp asks an idle peer that has answered before for what only strangers have been asked for. Otherwise
// it would wait for its turn behind all of them, since headers alone never prove a peer.
func (r *round) backUp(gap stages.Gap) {
	known := round{Fetcher: r.Fetcher, now: r.now, status: r.status, listed: true, inTurn: true, backsUp: true}
	for _, s := range r.suppliers {
		if s.hasAnswered() && s.strikes == 0 && !s.worksOn(headerWork) && s.ready(r.now) {
			known.ready = append(known.ready, s)
		}
	}
	known.shareOut(gap)
}

func (r *round) shareOut(gap stages.Gap) {
	if gap.Forked {
		// The fork is somewhere below: walk down to it in growing steps.
		gap.First, gap.Rising = max(gap.First, gap.Last-min(gap.Last, r.probeDepth)+1), false
	}
	for {
		span, ok := r.unasked(gap)
		if !ok || !r.available() || !r.askHeaders(gap, span) {
			return
		}
		for ; r.copies > 0 && r.askHeaders(gap, span); r.copies-- {
		}
		if gap.Forked {
			r.probeDepth = min(2*r.probeDepth, wire.MaxHeaders)
		}
	}
}

// askHeaders asks one peer for the most urgent end of a stretch of a gap.
func (r *round) askHeaders(gap stages.Gap, span wire.Span) bool {
	urgent := span.Last
	if gap.Rising {
		urgent = span.First
	}
	count := min(span.Last-span.First+1, wire.MaxHeaders)
	s := r.choose(min(int(count)*chain.HeaderBytes, minRequestBytes), func(s *supplier) fit {
		switch {
		case s.missed(gap.Tip, r.now), len(s.requests) > 0 && !r.inTurn && r.roomAt(s) <= 0:
			return unfit
		case s.mayLack(gap, urgent) && r.now.Before(s.looseUntil) && (!r.inTurn || r.backsUp):
			return unfit
		case !s.claimsHeader(urgent) || slices.ContainsFunc(s.requests, func(q *request) bool { return !q.overdue && q.headers.Has(urgent) }):
			return unfit
		case s.best == nil || s.best.Height < urgent:
			return doubtful
		case gap.Tip.Height-urgent < wire.MaxHeaders && s.best.Height <= gap.Tip.Height && s.best.Ref() != gap.Tip:
			return doubtful // this near the tip it may be on another branch
		case s.archive:
			return spare
		}
		return suited
	})
	if s == nil {
		return false
	}
	count = min(count, uint64(max(firstProbeDepth, r.mostToAsk(s)/chain.HeaderBytes)), cmp.Or(s.mostHeaders, count))
	if gap.Rising {
		span.Last = span.First + count - 1
	} else {
		span.First = max(span.Last-count+1, min(s.headers.First, span.Last))
	}
	count = span.Last - span.First + 1
	q := &request{supplier: s, tip: gap.Tip, loose: s.mayLack(gap, urgent), headers: span, bytes: int(count) * chain.HeaderBytes}
	r.assign(q)
	r.env.Send(s.peer, &wire.GetHeaders{ID: q.id, Tip: gap.Tip, First: span.First, Count: uint32(count), Probe: gap.Forked})
	return true
}

// unasked finds the most urgent stretch of a gap that no request covers.
func (r *round) unasked(gap stages.Gap) (wire.Span, bool) {
	var open []wire.Span
	for _, q := range r.requests {
		if r.backsUp && !q.supplier.hasAnswered() {
			continue
		}
		if !q.overdue && (!gap.Forked || q.tip == gap.Tip) && q.headers.Last >= gap.First && q.headers.First <= gap.Last {
			open = append(open, q.headers)
		}
	}
	if gap.Forked && len(open) > 0 {
		return wire.Span{}, false // one probe at a time
	}
	slices.SortFunc(open, func(a, b wire.Span) int { return cmp.Compare(a.First, b.First) })
	var found wire.Span
	next := gap.First
	for _, span := range append(open, wire.Span{First: gap.Last + 1, Last: gap.Last + 1}) {
		if span.First > next {
			found = (wire.Span{First: next, Last: span.First - 1})
			if gap.Rising {
				break
			}
		}
		next = max(next, span.Last+1)
	}
	return found, found.Last > 0
}

func (f *Fetcher) missesHeaders(span wire.Span) bool {
	return slices.ContainsFunc(f.chain.MissingHeaders(), func(g stages.Gap) bool {
		return span.Last >= g.First && span.First <= g.Last
	})
}

func (f *Fetcher) takeHeaders(s *supplier, m *wire.Headers) {
	r := f.replied(s, m.ID)
	if r == nil || r.headers.Last == 0 {
		return
	}
	if !answers(m.Headers, r.headers) {
		f.retire(r)
		f.lied(s, "sent headers that were not asked for")
		f.wake()
		return
	}
	f.arrived(r, len(m.Headers)*chain.HeaderBytes)
	s.noteHeaders(uint64(len(m.Headers)), r.headers.Last-r.headers.First+1)
	f.verifyHeaders(m.Headers, func(signed bool) {
		f.retire(r)
		f.wake()
		if !signed {
			f.badSignature(s, "sent a header with a bad signature")
		} else if kept := f.chain.OfferHeaders(m.Headers...); kept > 0 {
			f.credit(s, kept*chain.HeaderBytes)
			f.earn(s, headerWork, worthOfBytes(kept*chain.HeaderBytes))
		}
		// Another branch, or a few headers at a time, must not earn more work.
		if f.missesHeaders(r.headers) {
			s.miss(r, f.env.Now())
			s.restsForLack = signed
		}
	})
}

// answers reports whether headers are a chain that begins a span.
func answers(headers []*chain.Header, span wire.Span) bool {
	if len(headers) == 0 || uint64(len(headers)) > span.Last-span.First+1 {
		return false
	}
	for i, h := range headers {
		if h.Height != span.First+uint64(i) || (i > 0 && h.Parent != headers[i-1].Hash()) {
			return false
		}
	}
	return true
}

// verifyHeaders checks every signature, on all cores.
func (f *Fetcher) verifyHeaders(headers []*chain.Header, done func(signed bool)) {
	genesis := f.config.Genesis
	jobs, signed := 0, true
	for batch := range slices.Chunk(headers, verifyBatch) {
		jobs++
		var forged bool
		f.env.Do(machine.Job{Queue: machine.Compute, Cost: machine.Cost{Signatures: len(batch)}, Run: func() {
			// Defence: every fetched header's signature is checked.
			forged = slices.ContainsFunc(batch, func(h *chain.Header) bool { return genesis.VerifyHeader(h) != nil })
		}}, func() {
			signed = signed && !forged
			jobs--
			if jobs == 0 {
				done(signed)
			}
		})
	}
}
