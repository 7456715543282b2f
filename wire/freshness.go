package wire

import (
	"errors"

	"github.com/tessel-network/tessel/chain"
)

// Kinds of the messages with which a starting node proves that a block is new.
const (
	KindNonces Kind = KindSnapshot + 4 + iota // earlier versions used the three between
	KindNoncePath
)

// MaxNoncePath is the most hashes in a NoncePath.
const MaxNoncePath = 256

func init() {
	Register(Spec{"nonces", Control, 128, func() Message { return new(Nonces) }})
	Register(Spec{"nonce-path", Control, 10 << 10, func() Message { return new(NoncePath) }})
}

// Nonces asks for a digest to be covered by a signed header. It replaces the sender's last.
type Nonces struct {
	Digest chain.Hash // a nonce, or the root of a Merkle tree of digests
	Hops   uint8      // how many more times it is to be passed on
}

func (*Nonces) Kind() Kind { return KindNonces }

func (m *Nonces) Fields(c *Codec) {
	c.Fixed(1, m.Digest[:])
	Uint(c, 2, &m.Hops)
}

// NoncePath answers Nonces with a Merkle path from its digest to the root in a header's challenge.
type NoncePath struct {
	Digest chain.Hash
	Header *chain.Header
	Final  chain.Ref    // the block that the challenge names as final
	Path   []chain.Hash // siblings, lowest first
}

func (*NoncePath) Kind() Kind { return KindNoncePath }

func (m *NoncePath) Fields(c *Codec) {
	c.Fixed(1, m.Digest[:])
	Required(c, 2, &m.Header, HeaderFormat)
	Optional(c, 3, &m.Final, blockRefFormat)
	Repeated(c, 4, &m.Path, MaxNoncePath, siblingFormat)
}

var siblingFormat = Format[chain.Hash]{
	Size:   func(h chain.Hash) int { return len(h) },
	Encode: func(h chain.Hash) []byte { return h[:] },
	Decode: func(b []byte) (h chain.Hash, err error) {
		if len(b) != len(h) {
			return h, errors.New("malformed hash")
		}
		return chain.Hash(b), nil
	},
}
