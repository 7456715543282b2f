package coding

import (
	"crypto/sha256"
	"fmt"

	"github.com/tessel-network/tessel/chain"
)

// nodeBytes is how much of each hash below the root is kept. Forging a chunk
// takes a second preimage, 2^160 work. A collision could only help the signer
// to encode inconsistently, which it can do anyway and which harms nobody.
const nodeBytes = 20

// ProofBytes is the size of a chunk's start and Merkle path.
const ProofBytes = startBytes + depth*nodeBytes

// Chunk is one immutable piece of a block with its path to a chunk root.
type Chunk struct {
	index int
	data  []byte
	proof []byte // its start, and then the siblings from the leaf upwards
	leaf  chain.Hash
	root  chain.Hash
}

// NewChunk takes ownership of a chunk's parts and follows its proof. The chunk
// is authentic if Root is a signed header's ChunkRoot.
func NewChunk(index int, data, proof []byte) (*Chunk, error) {
	if index < 0 || index >= Total || len(data) == 0 || len(data) > MaxChunkBytes || len(proof) != ProofBytes {
		return nil, fmt.Errorf("malformed chunk: index %d, %d bytes, proof of %d", index, len(data), len(proof))
	}
	leaf := leafHash(index, start(proof), data)
	hash := leaf
	for level := range depth {
		if sibling := proof[startBytes+level*nodeBytes:]; index>>level&1 == 0 {
			hash = innerHash(hash[:], sibling)
		} else {
			hash = innerHash(sibling, hash[:])
		}
	}
	return &Chunk{index, data, proof, leaf, hash}, nil
}

// Index is the chunk's place in its block, and so its stripe.
func (c *Chunk) Index() int { return c.index }

// Data must not be changed.
func (c *Chunk) Data() []byte { return c.data }

// Proof must not be changed.
func (c *Chunk) Proof() []byte { return c.proof }

// Root is where the chunk's proof leads.
func (c *Chunk) Root() chain.Hash { return c.root }

// Commit builds the Merkle tree over shards, whether or not they are a codeword.
func Commit(shards *[Total][]byte) *Encoding {
	var starts [Total]start
	var leaves [Total]chain.Hash
	for i, data := range shards {
		leaves[i] = leafHash(i, starts[i], data)
	}
	return commit(shards, &starts, &leaves)
}

func commit(shards *[Total][]byte, starts *[Total]start, leaves *[Total]chain.Hash) *Encoding {
	var tree [2 * Total]chain.Hash // node i has children 2i and 2i+1
	copy(tree[Total:], leaves[:])
	for i := Total - 1; i > 0; i-- {
		tree[i] = innerHash(tree[2*i][:], tree[2*i+1][:])
	}
	e := new(Encoding)
	for i, data := range shards {
		proof := append(make([]byte, 0, ProofBytes), starts[i][:]...)
		for node := Total + i; node > 1; node /= 2 {
			proof = append(proof, tree[node^1][:nodeBytes]...)
		}
		e[i] = &Chunk{i, data, proof, leaves[i], tree[1]}
	}
	return e
}

func leafHash(index int, s start, data []byte) (sum chain.Hash) {
	h := sha256.New()
	h.Write([]byte{0, byte(index), s[0], s[1]})
	h.Write(data)
	h.Sum(sum[:0])
	return sum
}

func innerHash(left, right []byte) chain.Hash {
	b := [1 + 2*nodeBytes]byte{1}
	copy(b[1:], left[:nodeBytes])
	copy(b[1+nodeBytes:], right[:nodeBytes])
	return sha256.Sum256(b[:])
}
