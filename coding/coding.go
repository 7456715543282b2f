// Package coding cuts a block into chunks of which any half rebuild it, each
// of which proves by itself that it belongs under the header's chunk root.
//
// Every block, whatever its size, has the same number of chunks. Chunk i of
// successive blocks forms stripe i, and a route that was learnt for a stripe
// serves the next block too.
//
// The payload is the diff followed by the body, padded with zeros and cut into
// Needed equal chunks. A systematic Cauchy Reed-Solomon code over GF(2^8) adds
// the rest. So the first few chunks give the diff without any decoding.
package coding

import (
	"errors"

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

// dataChunks are the payload itself.
var dataChunks = First(Needed)

var errTooFew = errors.New("too few chunks to rebuild a block")

// ErrInconsistent means that authentic chunks do not give the signed payload.
// The sequencer is at fault. The block may be valid, and is fetched by hash.
var ErrInconsistent = errors.New("the signed chunks do not encode the signed payload")

// ChunkBytes is the size of each chunk of a payload.
func ChunkBytes(payloadBytes int) int { return max(1, (payloadBytes+Needed-1)/Needed) }

// Encoding is all the chunks of a block, by index.
type Encoding [Total]*Chunk

// Root is what the header signs as its ChunkRoot.
func (e *Encoding) Root() chain.Hash { return e[0].root }

// Encode cuts a payload into chunks.
func Encode(body *chain.Body, diff *chain.Diff) *Encoding { return Complete(body, diff, new(Encoding)) }

// Complete is Encode for one who holds some of the chunks, and works out only
// the others. If Root is then that of the held chunks, all are the signed ones.
func Complete(body *chain.Body, diff *chain.Diff, held *Encoding) *Encoding {
	front, back := diff.Bytes(), body.Bytes()
	size := ChunkBytes(len(front) + len(back))
	var shards [Total][]byte
	var leaves [Total]chain.Hash
	missing := Everything()
	for i, c := range held {
		if c != nil && len(c.data) == size {
			shards[i], leaves[i] = c.data, c.leaf
			missing.Remove(i)
		}
	}
	room := make([]byte, missing.Len()*size)
	for i := range missing.All() {
		if shards[i], room = room[:size:size], room[size:]; i < Needed {
			n := copy(shards[i], front[min(i*size, len(front)):])
			copy(shards[i][n:], back[min(max(i*size-len(front), 0), len(back)):])
		}
	}
	// Every node waits for the source, which holds none. The others are also
	// applying the block, and that should have the cores.
	cores := 1
	if missing == Everything() {
		cores = coresFor(size)
	}
	derive(&shards, dataChunks, missing.Without(dataChunks), cores)
	inParallel(cores, func(core int) {
		for i := core; i < Total; i += cores {
			if missing.Has(i) {
				leaves[i] = leafHash(i, shards[i])
			}
		}
	})
	return commit(&shards, &leaves)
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
	var shards [Total][]byte
	var known Set
	for i, c := range chunks {
		if i < Needed {
			shards[i] = payload[i*size:][:size] // rebuilt in place
		}
		switch {
		case c == nil || known.Len() == Needed:
			continue
		case len(c.data) != size:
			return nil, ErrInconsistent
		case i < Needed:
			copy(shards[i], c.data)
		default:
			shards[i] = c.data
		}
		known.Add(i)
	}
	if known.Len() < Needed {
		return nil, errTooFew
	}
	derive(&shards, known, dataChunks.Without(known), coresFor(size))

	b, end := &chain.Block{Header: h}, h.PayloadBytes()
	b.Body, b.Diff = chain.PayloadOf(payload[h.DiffLen:end:end], payload[:h.DiffLen:h.DiffLen])
	if b.Body.Hash() != h.BodyHash || b.Diff.Hash() != h.DiffHash {
		return nil, ErrInconsistent
	}
	return b, nil
}

// DiffChunks are those that hold a block's diff in clear.
func DiffChunks(h *chain.Header) Set {
	size := ChunkBytes(h.PayloadBytes())
	return First((int(h.DiffLen) + size - 1) / size)
}

// Diff takes a block's diff from DiffChunks, without the others. It is nil unless
// they are all there and give the signed one.
func Diff(h *chain.Header, chunks *Encoding) *chain.Diff {
	if h.CheckLimits() != nil {
		return nil
	}
	size, wanted := ChunkBytes(h.PayloadBytes()), DiffChunks(h)
	raw := make([]byte, 0, wanted.Len()*size)
	for i := range wanted.All() {
		if chunks[i] == nil || len(chunks[i].data) != size {
			return nil
		}
		raw = append(raw, chunks[i].data...)
	}
	if diff := chain.DiffOf(raw[:h.DiffLen]); diff.Hash() == h.DiffHash {
		return diff
	}
	return nil
}
