package proof

import (
	"encoding/binary"
	"fmt"
	"math/bits"

	"github.com/tessel-network/tessel/chain"
)

// MaxPrefixBits is deep enough for any chunk: to overfill one, an attacker would have
// to find more than a dozen keys whose hashes share 64 bits.
const MaxPrefixBits = 64

// Prefix names a subtree: the paths that start with the Len highest of Bits.
// The other bits are zero. The zero Prefix is the whole tree.
type Prefix struct {
	Bits uint64
	Len  uint8
}

// Valid says whether the prefix is well formed.
func (p Prefix) Valid() bool { return p.Len <= MaxPrefixBits && p == p.Truncate(p.Len) }

// Truncate returns the ancestor at a depth of at most Len.
func (p Prefix) Truncate(depth uint8) Prefix { return Prefix{p.Bits &^ (^uint64(0) >> depth), depth} }

// Child returns the left (0) or right (1) half.
func (p Prefix) Child(side int) Prefix { return Prefix{p.Bits | uint64(side)<<(63-p.Len), p.Len + 1} }

// Covers says whether q is p or lies inside it.
func (p Prefix) Covers(q Prefix) bool { return p.Len <= q.Len && q.Truncate(p.Len) == p }

// Holds says whether a path lies in the subtree.
func (p Prefix) Holds(path *chain.Hash) bool {
	return p.Covers(Prefix{binary.BigEndian.Uint64(path[:]), MaxPrefixBits})
}

// First is the lowest path in the subtree.
func (p Prefix) First() (path chain.Hash) {
	binary.BigEndian.PutUint64(path[:], p.Bits)
	return path
}

// Next is the largest subtree that begins where p ends. There is none after the last.
func (p Prefix) Next() (_ Prefix, exists bool) {
	first := p.Bits + 1<<(MaxPrefixBits-p.Len)
	return Prefix{first, uint8(MaxPrefixBits - bits.TrailingZeros64(first))}, first != 0
}

// Without returns, in path order, the subtrees that make up the rest of p when
// q is taken away.
func (p Prefix) Without(q Prefix) []Prefix {
	switch {
	case q.Covers(p):
		return nil
	case !p.Covers(q):
		return []Prefix{p}
	}
	return append(p.Child(0).Without(q), p.Child(1).Without(q)...)
}

func (p Prefix) String() string { return fmt.Sprintf("%016x/%d", p.Bits, p.Len) }
