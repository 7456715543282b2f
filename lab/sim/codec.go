package sim

import (
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/coding"
	"github.com/tessel-network/tessel/lab/signer"
)

// recentBlocks is how many blocks' chunks the codec holds. They take twice the
// memory of the blocks, and nodes relay only the latest.
const recentBlocks = 200

// codec is a relay.Codec that looks up what the signer has already worked out.
// Nodes are charged for the work all the same.
type codec struct {
	byHash map[chain.Hash]signer.Signed
	order  []chain.Hash
}

func newCodec() *codec { return &codec{byHash: make(map[chain.Hash]signer.Signed)} }

func (c *codec) add(b signer.Signed) {
	if b.Garbled {
		return // what it decodes to depends on the chunks, so that is done in earnest
	}
	if len(c.order) == recentBlocks {
		delete(c.byHash, c.order[0])
		c.order = slices.Delete(c.order, 0, 1)
	}
	c.byHash[b.Header.Hash()], c.order = b, append(c.order, b.Header.Hash())
}

func (c *codec) Encode(b *chain.Block, _ *coding.Encoding) *coding.Encoding {
	if known, ok := c.byHash[b.Header.Hash()]; ok {
		chunks := *known.Chunks
		return &chunks
	}
	return coding.Encode(b.Body, b.Diff)
}

func (c *codec) Decode(h *chain.Header, chunks *coding.Encoding) (*chain.Block, error) {
	known, ok := c.byHash[h.Hash()]
	right := 0
	for _, chunk := range chunks {
		if chunk != nil && chunk.Root() == h.ChunkRoot {
			right++
		} else if chunk != nil {
			ok = false
		}
	}
	if ok && right >= coding.Needed {
		return known.Block, nil
	}
	return coding.Decode(h, chunks)
}

func (c *codec) Diff(h *chain.Header, chunks *coding.Encoding) *chain.Diff {
	known, ok := c.byHash[h.Hash()]
	for i := range coding.DiffChunks(h).All() {
		ok = ok && chunks[i] != nil && chunks[i].Root() == h.ChunkRoot
	}
	if ok {
		return known.Block.Diff
	}
	return coding.Diff(h, chunks)
}
