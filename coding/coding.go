// Package coding cuts a block into chunks of which any half rebuild it, each
// of which proves by itself that it belongs under the header's chunk root.
//
// Every block, whatever its size, has the same number of chunks. Chunk i of
// successive blocks forms stripe i, and a route that was learnt for a stripe
// serves the next block too.
//
// The payload is the body followed by the diff, padded with zeros and cut into
// Needed equal chunks. A systematic Cauchy Reed-Solomon code over GF(2^8) adds
// the rest.
package coding

import (
	"errors"
	"sync"

	"github.com/klauspost/reedsolomon"

	"github.com/tessel-network/tessel/chain"
)

const (
	// Needed is how many different chunks rebuild a block.
	Needed = 64
	// Total is how many chunks a block has.
	Total = 1 << depth
	// MaxChunkBytes is the size of a full block's chunks.
	MaxChunkBytes = chain.MaxPayloadBytes / Needed

	depth = 7
)

// ErrInconsistent means that authentic chunks do not give the signed payload.
// The sequencer is at fault. The block may be valid, and is fetched by hash.
var ErrInconsistent = errors.New("the signed chunks do not encode the signed payload")

// ChunkBytes is the size of each chunk of a payload.
func ChunkBytes(payloadBytes int) int { return max(1, (payloadBytes+Needed-1)/Needed) }

var code = sync.OnceValue(func() reedsolomon.Encoder {
	// Every block misses different chunks, so cached inverses would only pile up.
	c, err := reedsolomon.New(Needed, Total-Needed, reedsolomon.WithCauchyMatrix(),
		reedsolomon.WithInversionCache(false), reedsolomon.WithMaxGoroutines(1))
	if err != nil {
		panic(err)
	}
	return c
})

// Encoding is all the chunks of a block, by index.
type Encoding [Total]*Chunk

// Root is what the header signs as its ChunkRoot.
func (e *Encoding) Root() chain.Hash { return e[0].root }

// Encode cuts a payload into chunks.
func Encode(body *chain.Body, diff *chain.Diff) *Encoding {
	size := ChunkBytes(len(body.Bytes()) + len(diff.Bytes()))
	buf := make([]byte, Total*size)
	copy(buf[copy(buf, body.Bytes()):], diff.Bytes())
	var shards [Total][]byte
	for i := range shards {
		shards[i] = buf[i*size : (i+1)*size : (i+1)*size]
	}
	if err := code().Encode(shards[:]); err != nil {
		panic(err) // only for shards of unequal size
	}
	return Commit(&shards)
}

// Decode rebuilds a block from at least Needed chunks under its chunk root;
// absent ones are nil. Body and diff are the signed ones, or else the error is
// ErrInconsistent. The block has not been checked in any other way.
func Decode(h *chain.Header, chunks *Encoding) (*chain.Block, error) {
	if h.CheckLimits() != nil {
		return nil, ErrInconsistent
	}
	size := ChunkBytes(h.PayloadBytes())
	payload := make([]byte, Needed*size)
	shards := make([][]byte, Total)
	for i, c := range chunks {
		if i < Needed {
			shards[i] = payload[i*size : i*size : (i+1)*size] // rebuilt in place
		}
		switch {
		case c == nil:
		case len(c.data) != size:
			return nil, ErrInconsistent
		case i < Needed:
			shards[i] = append(shards[i], c.data...)
		default:
			shards[i] = c.data
		}
	}
	if err := code().ReconstructData(shards); err != nil {
		return nil, err
	}
	end := h.PayloadBytes()
	b := &chain.Block{
		Header: h,
		Body:   chain.BodyOf(payload[:h.BodyLen:h.BodyLen]),
		Diff:   chain.DiffOf(payload[h.BodyLen:end:end]),
	}
	if b.Body.Hash() != h.BodyHash || b.Diff.Hash() != h.DiffHash {
		return nil, ErrInconsistent
	}
	return b, nil
}
