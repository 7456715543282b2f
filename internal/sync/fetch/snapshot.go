package fetch

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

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
			part, _ := r.uncovered(prefix, r.stateSize.depthFor(s.requestBytes()))
			q := &request{supplier: s, prefix: &part, bytes: r.stateSize.under(part) + wantBytes}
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

// decodeChunkFor fails unless an answer is for a prefix, or a leftmost part of it.
func decodeChunkFor(asked proof.Prefix, m *wire.Snapshot) (*proof.Chunk, error) {
	chunk, err := proof.DecodeChunk(m.Chunk)
	if err == nil && (!asked.Covers(chunk.Prefix) || chunk.Prefix.Bits != asked.Bits) {
		err = errors.New("a chunk of another prefix")
	}
	return chunk, err
}

func (f *Fetcher) takeSnapshot(s *supplier, m *wire.Snapshot) {
	r := f.replied(s, m.ID)
	if r == nil || r.prefix == nil {
		return
	}
	chunk, err := decodeChunkFor(*r.prefix, m)
	if err != nil {
		f.retire(r)
		f.lied(s, "sent state that was not asked for")
		f.wake()
		return
	}
	f.arrived(r, len(m.Chunk))
	widenLoneEntry(chunk)
	// A sliver leaves up to 64 parts to ask for in place of one, each of which can
	// be cut again. But keys can be ground to make a true chunk this small, so some
	// are allowed for, and more are taken when nothing better has come for a long time.
	addedParts := int(chunk.Prefix.Len) - int(r.prefix.Len)
	sliver := addedParts > 0 && len(chunk.Entries) < max(minRequestBytes, addedParts*bytesPerPart)
	overBudget := sliver && !f.slivers.allow(addedParts)
	// Defence: true slivers of state do not make a download endless.
	if now := f.env.Now(); overBudget && now.Sub(f.stateAt) < stuckAfter {
		f.retire(r)
		s.strike(now)
		f.wake()
		return
	}
	judged := func(err error) {
		f.retire(r)
		f.wake()
		if err == nil {
			f.stateAt = f.env.Now()
		}
		switch {
		case errors.Is(err, chain.ErrMismatch):
			f.lied(s, "sent state that its root does not prove")
		case err != nil && !f.missesState(chunk.Prefix): // another answer has covered it
		case err != nil:
			s.strike(f.env.Now()) // its final block may be newer than this node's
		case overBudget:
			s.strike(f.env.Now())
		default:
			f.credit(s, len(m.Chunk))
			f.earn(s, stateWork, worthOfBytes(len(m.Chunk)))
			f.slivers.importedBytes += len(chunk.Entries)
			if !sliver { // its sender may have picked it to mislead
				f.stateSize.revise(chunk)
			}
		}
	}
	offer := func() { f.chain.OfferChunk(m.Block, chunk, judged) }
	if c := f.chain.Certificate(); (c != nil && c.Block.Height < m.Block.Height) || (c == nil && s.certified > 0) {
		// The certificate has been sent ahead, and waits to be checked. If not, a status brings it.
		if s.certified < m.Block.Height {
			f.gossip.poll(s)
		}
		f.env.After(2*verifyGap+min(s.peer.RTT, time.Second), offer)
		return
	}
	offer()
}

// widenLoneEntry gives a chunk of one entry the prefix of all that it proves. Where the
// tree ends above the prefix, every part of that subtree has the same chunk, so its
// entry would otherwise be sent again for each of them.
func widenLoneEntry(c *proof.Chunk) {
	if len(c.Siblings) < int(c.Prefix.Len) && len(c.Entries) > 0 && largestEntryBytes(c) == len(c.Entries) {
		c.Prefix = c.Prefix.Truncate(uint8(len(c.Siblings)))
	}
}

func largestEntryBytes(c *proof.Chunk) (largest int) {
	for w := range c.Writes() {
		largest = max(largest, w.EncodedBytes())
	}
	return largest
}

// stateSize is a guess at the size of the whole state, from its latest chunks.
type stateSize struct {
	bytes      float64
	entryBytes int // of the largest entry in the last chunk that had any
}

// revise takes a chunk as a sample. A small chunk is a poor one, but it does bound the
// size. Without that, keys that were ground into one corner would have all the rest
// asked for in crumbs. The largest entry is left out, as it is as large in any prefix.
func (z *stateSize) revise(chunk *proof.Chunk) {
	const fairSampleBytes = minRequestBytes / 4
	if expected := z.under(chunk.Prefix); expected > 4*minRequestBytes && math.Abs(float64(len(chunk.Entries)-expected)) < float64(expected)/8 {
		return // which spares a walk of most chunks
	}
	depth, largest := int(chunk.Prefix.Len), largestEntryBytes(chunk)
	z.entryBytes = cmp.Or(largest, z.entryBytes)
	if sample := len(chunk.Entries) - largest; sample >= fairSampleBytes {
		z.bytes = math.Ldexp(float64(sample), depth)
	} else {
		z.bytes = min(z.bytes, math.Ldexp(float64(max(len(chunk.Entries), fairSampleBytes)), depth))
	}
}

// depthFor is the depth of the parts that suit a request of a size. It aims lower, or a little
// bad luck would split them, but at several entries, or neighbours would bring the same one.
func (z *stateSize) depthFor(requestBytes int) uint8 {
	const minEntries = 8
	partBytes := max(0.8*float64(requestBytes), float64(minEntries*z.entryBytes))
	return uint8(min(math.Ceil(math.Log2(max(1, z.bytes/partBytes))), proof.MaxPrefixBits))
}

// under is the bytes to expect in the answer for a prefix.
func (z *stateSize) under(p proof.Prefix) int { return int(math.Ldexp(z.bytes, -int(p.Len))) }

// bytesPerPart of entries pay for one more part to ask for, so that a full chunk pays for a whole path.
const bytesPerPart = proof.MaxChunkBytes / proof.MaxPrefixBits

// sliverBudget is how many parts slivers may add to a snapshot's download.
//
// Invariant: they add at most one whole path, and one part for each bytesPerPart
// that was imported. So liars can only add requests in proportion to the state. An
// honest peer cuts a sliver only beside more than a full chunk, which earns a path. One in a crowd
// cuts smaller chunks, which earn less, but still more than they add where the state is spread evenly.
type sliverBudget struct{ addedParts, importedBytes int }

func (a *sliverBudget) allow(parts int) bool {
	if a.addedParts+parts > proof.MaxPrefixBits+a.importedBytes/bytesPerPart {
		return false
	}
	a.addedParts += parts
	return true
}
