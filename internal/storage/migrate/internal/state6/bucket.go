package state6

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

// A bucket's record has a header, and then for each of up to eight groups a hash, a length and the
// entries. If it names an older record it is a patch, and has only what changed.
const (
	depthOffset       = 1 // after a zero, with which no page begins
	olderOffset       = 6
	groupsOffset      = 20 // of a bit for each group that is present
	bucketHeaderBytes = 22
)

// entry has a nil value if its key is absent.
type entry struct {
	chain.Write
	path chain.Hash
}

func entriesIn(b []byte) iter.Seq[entry] {
	return func(yield func(entry) bool) {
		for len(b) > 0 {
			valueBytes, n := binary.Uvarint(b[1:])
			var e entry
			e.Key, b = b[1+n:][:int(b[0])+1], b[1+n+int(b[0])+1:]
			if valueBytes > 0 {
				e.Value, b = b[:valueBytes], b[valueBytes:]
			}
			if e.path = proof.PathOf(e.Key); !yield(e) {
				return
			}
		}
	}
}

// bucket is a few dozen entries, by path.
type bucket []entry

func (b bucket) find(path *chain.Hash) (int, bool) {
	return slices.BinarySearchFunc(b, path, func(e entry, path *chain.Hash) int { return bytes.Compare(e.path[:], path[:]) })
}

func (b bucket) withoutAbsent() bucket {
	return slices.DeleteFunc(b, func(e entry) bool { return e.Value == nil })
}

// bucket returns the entries at the head, once they have their recorded hash.
func (s *State) bucket(l leaf) (b bucket, _ error) {
	if b, ok := s.mended[l.position]; ok {
		return slices.Clone(b), nil
	}
	if l.err != nil {
		return nil, l.err
	}
	for at := l.at; at != 0; {
		record, err := s.tree.read(at.offset(), at.sizeHint())
		if err != nil {
			return nil, err
		}
		at = address(le.Uint64(record[olderOffset:]))
		for _, e := range entriesOf(record) {
			if i, newer := b.find(&e.path); !newer {
				b = slices.Insert(b, i, e)
			}
		}
	}
	if b = b.withoutAbsent(); !l.has(b) {
		return nil, corrupt("the keys under %s do not have their recorded hash", l.position.prefix())
	}
	return b, nil
}

// isBucket reports whether any bytes have the shape of a bucket's record, or a patch's.
func isBucket(record []byte) bool {
	if len(record) < bucketHeaderBytes || record[0] != 0 {
		return false
	}
	rest := record[bucketHeaderBytes:]
	for range bits.OnesCount8(record[groupsOffset]) {
		size, n := binary.Uvarint(rest[min(len(rest), 32):])
		if n <= 0 || size > uint64(len(rest)-32-n) {
			return false
		}
		rest = rest[32+n+int(size):]
	}
	return len(rest) == 0
}

// entriesOf takes the record of a bucket or a patch.
func entriesOf(record []byte) (all []entry) {
	rest := record[bucketHeaderBytes:]
	for range bits.OnesCount8(record[groupsOffset]) {
		size, n := binary.Uvarint(rest[32:])
		all, rest = slices.AppendSeq(all, entriesIn(rest[32+n:][:size])), rest[32+n+int(size):]
	}
	return all
}

// has reports whether some entries give a leaf's hash.
func (l *leaf) has(b bucket) bool {
	hashed := make([]proof.Leaf, len(b))
	for i, e := range b {
		hashed[i] = proof.Leaf{Path: e.path, Hash: proof.LeafHash(e.path, e.Value)}
	}
	return !slices.ContainsFunc(b, func(e entry) bool { return !l.position.holds(&e.path) }) && proof.SubtreeHash(hashed, l.depth) == l.hash
}
