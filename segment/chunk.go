package segment

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"

	"github.com/klauspost/reedsolomon"

	"github.com/tessel-network/tessel/chain"
)

const (
	// Chunks is how many chunks every segment has. Chunk i of successive segments
	// forms stripe i, so a route that suited one segment serves the next.
	Chunks = 1 << depth
	// Needed is how many different chunks rebuild a segment.
	Needed = Chunks / 2
	// ChunkOverheadBytes is what every chunk carries beside its data, however little that is.
	ChunkOverheadBytes = manifestBytes + 1 + proofBytes
	// MaxChunkBytes bounds what Chunk.Encode returns.
	MaxChunkBytes = max(ChunkOverheadBytes+(maxPackedBytes+Needed-1)/Needed, manifestBytes+1+MaxSmallBytes)
	// MaxSmallBytes bounds a segment that may travel whole. It fits in one message of the datagram transport.
	MaxSmallBytes = 16 << 10

	depth = 6
	// nodeBytes is how much of each hash below the root is kept. Forging a chunk
	// takes a second preimage. A collision could only help the sequencer to sign an
	// inconsistent segment, which it can do anyway.
	nodeBytes  = 20
	proofBytes = depth * nodeBytes
)

func (m *Manifest) dataBytes() int { return (m.Bytes() + Needed - 1) / Needed }

// ChunkBytes is the length of each chunk's encoding.
func (m *Manifest) ChunkBytes() int { return ChunkOverheadBytes + m.dataBytes() }

// Chunk is one coded piece of a segment. It is authentic if its manifest's
// signature is, since the manifest's root is computed from the chunk's proof.
type Chunk struct {
	*Manifest
	stripe int
	data   []byte
	leaf   chain.Hash
	proof  []byte // the siblings, from the leaf upwards

	whole *Segment // nil if the chunk was decoded by itself
}

// IsSmall reports whether the segment may travel in one message; see Segment.Whole.
func (m *Manifest) IsSmall() bool { return m.Bytes() <= MaxSmallBytes }

// Whole returns a small segment as one chunk, which needs no proof and rebuilds the segment by itself.
func (s *Segment) Whole() *Chunk {
	return &Chunk{Manifest: s.Manifest, stripe: Chunks, data: s.packed, whole: s}
}

// IsWhole reports whether the chunk is a whole segment. It is then on no stripe.
func (c *Chunk) IsWhole() bool { return c.stripe == Chunks }

// Len is the length of the chunk's encoding.
func (c *Chunk) Len() int { return manifestBytes + 1 + len(c.proof) + len(c.data) }

// Stripe is the chunk's place in its segment.
func (c *Chunk) Stripe() int { return c.stripe }

// Encode returns the manifest without its root, the stripe, the proof and the data.
func (c *Chunk) Encode() []byte { return c.Append(make([]byte, 0, c.Len())) }

// Append appends that encoding.
func (c *Chunk) Append(b []byte) []byte {
	b = append(c.append(b), byte(c.stripe))
	b = append(b, c.proof...)
	return append(b, c.data...)
}

// DecodeChunk takes ownership of what Chunk.Encode wrote, and follows the proof.
// It does not check the signature.
func DecodeChunk(b []byte) (*Chunk, error) {
	m, rest, err := decodeManifest(b)
	if err != nil {
		return nil, err
	}
	if m.IsSmall() && len(rest) == 1+m.Bytes() && rest[0] == Chunks {
		encode(m, rest[1:]) // for the root
		return &Chunk{Manifest: m, stripe: Chunks, data: rest[1:]}, nil
	}
	if len(b) != m.ChunkBytes() || rest[0] >= Chunks {
		return nil, errors.New("a chunk has the wrong length, or names no stripe")
	}
	c := &Chunk{Manifest: m, stripe: int(rest[0]), proof: rest[1:][:proofBytes], data: rest[1+proofBytes:]}
	c.leaf = leafHash(c.stripe, c.data)
	m.root = c.leaf
	for level := range depth {
		sibling := c.proof[level*nodeBytes:]
		if c.stripe>>level&1 == 0 {
			m.root = innerHash(m.root[:], sibling)
		} else {
			m.root = innerHash(sibling, m.root[:])
		}
	}
	return c, nil
}

// code is a systematic Cauchy Reed-Solomon code over GF(2^8).
var code = sync.OnceValue(func() reedsolomon.Encoder {
	return must(reedsolomon.New(Needed, Chunks-Needed,
		reedsolomon.WithCauchyMatrix(), reedsolomon.WithInversionCache(false), reedsolomon.WithMaxGoroutines(1)))
})

// newShards returns one buffer, and the place in it of each chunk's data.
func newShards(m *Manifest) (buffer []byte, shards [][]byte) {
	size := m.dataBytes()
	buffer = make([]byte, Chunks*size)
	shards = make([][]byte, Chunks)
	for i := range shards {
		shards[i] = buffer[i*size:][:size:size]
	}
	return buffer, shards
}

// encode erasure-codes packed content into chunks, and sets the manifest's root.
func encode(m *Manifest, packed []byte) *Segment {
	buffer, shards := newShards(m)
	copy(buffer, packed)
	if err := code().Encode(shards); err != nil {
		panic(err) // only for shards of unequal size
	}
	s := &Segment{Manifest: m, packed: buffer[:len(packed)]}
	m.root = s.commit(shards, new([Chunks]*Chunk))
	return s
}

// Rebuild makes a whole segment from at least Needed chunks with equal manifests.
// They are indexed by stripe, and absent ones are nil.
func Rebuild(m *Manifest, held *[Chunks]*Chunk) (*Segment, error) {
	count := 0
	var whole *Segment
	for _, c := range held {
		if c != nil {
			count++
			whole = c.whole
		}
	}
	if count < Needed {
		return nil, fmt.Errorf("%d chunks are too few to rebuild a segment that needs %d", count, Needed)
	}
	if whole != nil {
		return whole, nil // the chunks never left this process, as in a simulation
	}
	buffer, shards := newShards(m)
	for i, c := range held {
		if c == nil {
			shards[i] = shards[i][:0] // the library fills it in place
		} else {
			copy(shards[i], c.data)
		}
	}
	if err := code().Reconstruct(shards); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInconsistent, err)
	}
	s := &Segment{Manifest: m, packed: buffer[:m.Bytes()]}
	// Defence: chunks that are no codeword are not coded again and passed on.
	if s.commit(shards, held) != m.root {
		return nil, fmt.Errorf("%w: the chunks are not a codeword", ErrInconsistent)
	}
	// A whole segment is sent without its padding, so its receiver would compute another root and blame the sender.
	// Defence: a segment that is not padded with zeros is not passed on whole.
	if padding := buffer[m.Bytes() : Needed*m.dataBytes()]; bytes.Count(padding, []byte{0}) != len(padding) {
		return nil, fmt.Errorf("%w: a segment is not padded with zeros", ErrInconsistent)
	}
	var err error
	s.Content, err = unpack(s.packed)
	if err != nil {
		return nil, err
	}
	return s, nil
}

// Unpack is Rebuild for a chunk that is a whole segment.
func (c *Chunk) Unpack() (*Segment, error) {
	if c.whole != nil {
		return c.whole, nil
	}
	return c.withPacked(c.data)
}

// withPacked makes a manifest's segment of its packed content, unless that gives another root.
func (m *Manifest) withPacked(packed []byte) (s *Segment, err error) {
	s = encode(&Manifest{packedBytes: m.packedBytes}, packed)
	if s.root != m.root {
		return nil, ErrInconsistent
	}
	s.Manifest = m // others may be reading it, so encode was given a copy
	for i := range s.chunks {
		s.chunks[i].Manifest = m
	}
	s.Content, err = unpack(s.packed)
	return s, err
}

// Recode makes a manifest's segment again from its block. It returns nil if that was not cut by Cut, as a streamed one is not.
func Recode(m *Manifest, b *chain.Block) *Segment {
	contents := Cut(ContentOf(b.Body, b.Diff))
	var content Content
	if int(m.Index) < len(contents) {
		content = contents[m.Index]
	}
	packed := pack(content)
	if m.Attempt == EncryptedRun(b.Header).Attempt {
		packed = encryptPacked(b.Header, m.Index, packed)
	}
	if len(packed) != m.Bytes() {
		return nil
	}
	s, _ := m.withPacked(packed)
	return s
}

// commit fills in the chunks with their proofs, and returns their root. It reuses
// the leaves of the held chunks.
func (s *Segment) commit(shards [][]byte, held *[Chunks]*Chunk) chain.Hash {
	var tree [2 * Chunks]chain.Hash // node i has the children 2i and 2i+1
	for i, c := range held {
		if c != nil {
			tree[Chunks+i] = c.leaf
		} else {
			tree[Chunks+i] = leafHash(i, shards[i])
		}
	}
	for i := Chunks - 1; i > 0; i-- {
		tree[i] = innerHash(tree[2*i][:], tree[2*i+1][:])
	}
	proofs := make([]byte, 0, Chunks*proofBytes)
	for i := range s.chunks {
		for node := Chunks + i; node > 1; node /= 2 {
			proofs = append(proofs, tree[node^1][:nodeBytes]...)
		}
		s.chunks[i] = Chunk{Manifest: s.Manifest, stripe: i, data: shards[i], leaf: tree[Chunks+i], proof: proofs[i*proofBytes:], whole: s}
	}
	return tree[1]
}

func leafHash(stripe int, data []byte) (sum chain.Hash) {
	h := sha256.New()
	h.Write([]byte{0, byte(stripe)})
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
