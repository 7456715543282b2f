package fetch

import (
	"errors"
	"math"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/wire"
)

// planState shares out the missing parts of a snapshot. Paths are hashes, so
// most state is spread evenly, and one chunk tells how finely to cut the rest.
func (r *round) planState() {
	minHeight, missing := r.chain.MissingState()
	for _, prefix := range missing {
		r.missing = true
		for r.available() {
			if _, ok := r.uncovered(prefix, 0); !ok {
				break
			}
			s := r.choose(minRequestBytes, stateFit)
			if s == nil {
				return
			}
			// Aim at under a request's size, or a little bad luck would split it.
			depth := math.Ceil(math.Log2(max(1, r.stateBytes/(0.8*float64(s.requestBytes())))))
			part, _ := r.uncovered(prefix, uint8(min(depth, proof.MaxPrefixBits)))
			q := &request{supplier: s, prefix: &part, bytes: int(math.Ldexp(r.stateBytes, -int(part.Len))) + wantBytes}
			r.assign(q)
			if r.stateAt.IsZero() {
				r.stateAt = r.now
			}
			r.env.Send(s.peer, &wire.GetSnapshot{ID: q.id, MinHeight: minHeight, Path: part.Bits, Len: part.Len})
		}
	}
}

// stateFit needs no claim, as every node at the tip has the final state.
func stateFit(s *supplier) fit {
	switch {
	case !s.following:
		return doubtful
	case s.archive:
		return spare
	}
	return suited
}

// uncovered finds the leftmost subtree of p, at the given depth or deeper, that
// no request touches.
func (r *round) uncovered(p proof.Prefix, depth uint8) (proof.Prefix, bool) {
	touched := false
	for _, q := range r.requests {
		if q.prefix == nil || q.overdue {
			continue
		}
		if q.prefix.Covers(p) {
			return p, false
		}
		touched = touched || p.Covers(*q.prefix)
	}
	if !touched {
		return proof.Prefix{Bits: p.Bits, Len: max(p.Len, depth)}, true
	}
	if part, ok := r.uncovered(p.Child(0), depth); ok {
		return part, true
	}
	return r.uncovered(p.Child(1), depth)
}

func (f *Fetcher) missesState(p proof.Prefix) bool {
	_, missing := f.chain.MissingState()
	return slices.ContainsFunc(missing, func(q proof.Prefix) bool { return p.Covers(q) || q.Covers(p) })
}

func (f *Fetcher) takeSnapshot(s *supplier, m *wire.Snapshot) {
	r := f.replied(s, m.ID)
	if r == nil || r.prefix == nil {
		return
	}
	chunk, err := proof.DecodeChunk(m.Chunk)
	if err != nil || !r.prefix.Covers(chunk.Prefix) || chunk.Prefix.Bits != r.prefix.Bits {
		f.retire(r)
		f.lied(s, "sent state that was not asked for")
		f.wake()
		return
	}
	f.arrived(r, len(m.Chunk))
	// A sliver leaves up to 64 parts to ask for in place of one, each of which can
	// be cut again. But keys can be ground to make a true chunk this small, so some
	// are allowed for, and more are taken when nothing better has come for a long time.
	sliver := chunk.Prefix != *r.prefix && len(chunk.Entries) < minRequestBytes
	if sliver {
		sliver = !f.slivers.allow(int(chunk.Prefix.Len - r.prefix.Len))
	}
	// Defence: true slivers of state do not make a download endless.
	if now := f.env.Now(); sliver && now.Sub(f.stateAt) < stuckAfter {
		f.retire(r)
		s.strike(now)
		f.wake()
		return
	}
	f.chain.OfferChunk(m.Block, chunk, func(err error) {
		f.retire(r)
		f.wake()
		if err == nil {
			f.stateAt = f.env.Now()
		}
		switch {
		case errors.Is(err, chain.ErrMismatch):
			f.lied(s, "sent state that its root does not prove")
		case err != nil:
			s.strike(f.env.Now()) // its final block may be newer than this node's
		case sliver:
			s.strike(f.env.Now())
		default:
			f.credit(s, len(m.Chunk))
			f.stateBytes = judgeState(f.stateBytes, chunk)
			f.slivers.importedBytes += len(chunk.Entries)
		}
	})
}

// judgeState revises the size of the whole state by one of its chunks. A small
// chunk is a poor sample, but it does bound the size. Without that, keys that were
// ground into one corner would have all the rest asked for in crumbs.
func judgeState(before float64, chunk *proof.Chunk) float64 {
	const fairSampleBytes = minRequestBytes / 4
	depth := int(chunk.Prefix.Len)
	if len(chunk.Entries) < fairSampleBytes {
		return min(before, math.Ldexp(fairSampleBytes, depth))
	}
	return math.Ldexp(float64(len(chunk.Entries)), depth)
}

// sliverBudget is how many parts slivers may add to a snapshot's download.
//
// Invariant: they add at most one whole path, and one part for each bytesPerPart
// that was imported. So liars can only add requests in proportion to the state. An
// honest peer cuts a sliver only beside more than a full chunk, which earns a path.
type sliverBudget struct{ addedParts, importedBytes int }

func (a *sliverBudget) allow(parts int) bool {
	const bytesPerPart = proof.MaxChunkBytes / proof.MaxPrefixBits
	if a.addedParts+parts > proof.MaxPrefixBits+a.importedBytes/bytesPerPart {
		return false
	}
	a.addedParts += parts
	return true
}
