package seal

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/segment"
)

// maxSealingMs is the longest that Segments allows between the times of a block's segments and of its header.
const maxSealingMs = 2000

// Segments signs again the very segments that Seal made for a block, so that another signer can finish
// publishing it. It returns none for a block that was streamed, uncoded, or given a time.
func (s Sequencer) Segments(b *chain.Block) ([]*segment.Segment, error) {
	h := b.Header
	for earlier := range uint64(maxSealingMs) {
		if first := firstSegment(h.Fields, h.TimeMs-earlier, h.Attempt%draws); first.Attempt == h.Attempt {
			return SignSegments(h.Network, s.Key, first, segment.Cut(segment.ContentOf(b.Body, b.Diff)))
		}
	}
	return nil, nil
}

// draws is the range of an attempt's random part, which tells apart blocks that are otherwise the same.
const draws = 1 << 24

// firstSegment makes the rest of the attempt a hash, from which the segments' time can be found again.
func firstSegment(f chain.Fields, timeMs, draw uint64) segment.Fields {
	f.TimeMs, f.Attempt, f.Segments = timeMs, draw, 0
	sum := sha256.Sum256(f.Raw())
	return segment.Fields{
		ID:     segment.ID{Attempt: binary.BigEndian.Uint64(sum[:])*draws + draw},
		Parent: chain.Ref{Height: f.Height - 1, Hash: f.Parent}, TimeMs: timeMs,
	}
}
