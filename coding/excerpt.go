package coding

import (
	"encoding/binary"

	"github.com/tessel-network/tessel/chain"
)

// A write can begin anywhere in a chunk, and nothing in the bytes marks the
// place. So each leaf also signs where the chunk's first write begins, and a node
// can start applying a diff from whichever chunks it has.

const startBytes = 2

// start is one more than the offset of the first write that begins in a chunk,
// or zero if none does.
type start [startBytes]byte

func (c *Chunk) start() start { return start(c.proof) }

func startsOf(diff *chain.Diff, chunkBytes int) (starts [Total]start) {
	at := 0
	for w := range diff.Writes() {
		if s := &starts[at/chunkBytes]; *s == (start{}) {
			binary.BigEndian.PutUint16(s[:], uint16(at%chunkBytes+1))
		}
		at += w.EncodedBytes()
	}
	return starts
}

// Excerpt is the writes that lie wholly in a chunk of a block, if the sequencer
// has encoded it truly. It lies within the diff's length in any case, and no two
// chunks' excerpts overlap.
func (c *Chunk) Excerpt(h *chain.Header) (e chain.Excerpt) {
	size, from := ChunkBytes(h.PayloadBytes()), int(binary.BigEndian.Uint16(c.proof))-1
	to := min(size, int(h.DiffLen)-c.index*size)
	if len(c.data) != size || from < 0 || from >= to {
		return e
	}
	end := from
	for w := range chain.WritesOf(c.data[from:to]) {
		end += w.EncodedBytes()
	}
	return chain.Excerpt{At: c.index*size + from, Bytes: c.data[from:end:end]}
}
