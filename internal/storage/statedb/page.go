package statedb

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/bits"
	"unsafe"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

// recordsIn views bytes as records. The records that reach the disk consist of bytes
// alone, so they have no padding, alignment or byte order.
func recordsIn[T any](b []byte) []T {
	n := len(b) / int(unsafe.Sizeof(*new(T)))
	if n == 0 {
		return nil
	}
	return unsafe.Slice((*T)(unsafe.Pointer(&b[0])), n)
}

func bytesOf[T any](records []T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(records))), len(records)*int(unsafe.Sizeof(*new(T))))
}

// path is the first 192 bits of a key's hash. Finding two keys that share them takes 2^96 hashes.
type path [24]byte

func pathOf(key []byte) *path {
	hash := proof.PathOf(key)
	return (*path)(hash[:])
}

func pathAt(bits uint64) (p path) {
	binary.BigEndian.PutUint64(p[:], bits)
	return p
}

func (p *path) bits() uint64 { return binary.BigEndian.Uint64(p[:]) }

func (p *path) side(depth int) int { return int(p[depth>>3] >> (7 - depth&7) & 1) }

func (p *path) compare(q *path) int {
	if a, b := p.bits(), q.bits(); a != b {
		return cmp.Compare(a, b)
	}
	return bytes.Compare(p[8:], q[8:])
}

func (p *path) equals(q *path) bool { return p.bits() == q.bits() && *p == *q }

// lastOf is the highest 64 bits of a path in the subtree that starts at first.
func lastOf(first uint64, depth uint8) uint64 { return first | ^uint64(0)>>depth }

// leaf is a key's value without its bytes, which are in the value log. One of size zero says that the key is absent.
type leaf struct {
	path  path
	hash  chain.Hash
	place [8]byte // the low bits of the entry's address, and its size
}

const (
	leafBytes = int(unsafe.Sizeof(leaf{}))
	sizeBits  = 17
)

func (l *leaf) size() int { return int(binary.BigEndian.Uint64(l.place[:]) & (1<<sizeBits - 1)) }

func (l *leaf) keys() count { return count(min(l.size(), 1)) }

// address takes the high bits from the log's end, which is never 128 TiB further on.
func (l *leaf) address(logEnd uint64) uint64 {
	low := binary.BigEndian.Uint64(l.place[:]) >> sizeBits
	return logEnd - (logEnd-low)&(1<<(64-sizeBits)-1)
}

func (l *leaf) setPlace(address uint64, size int) {
	binary.BigEndian.PutUint64(l.place[:], address<<sizeBits|uint64(size))
}

// cutLeaves splits sorted leaves after those whose paths begin with at most last.
func cutLeaves(leaves []leaf, last uint64) (upTo, rest []leaf) {
	n := 0
	for n < len(leaves) && leaves[n].path.bits() <= last {
		n++
	}
	return leaves[:n], leaves[n:]
}

// findLeaf is a binary search.
func findLeaf(leaves []leaf, p *path) (i int, found bool) {
	i = leavesBelow(leaves, p.bits())
	for i < len(leaves) && leaves[i].path.bits() == p.bits() {
		if order := leaves[i].path.compare(p); order >= 0 {
			return i, order == 0
		}
		i++
	}
	return i, false
}

// leavesBelow counts the sorted leaves whose paths begin with less than first. It has no branch to mispredict.
func leavesBelow(leaves []leaf, first uint64) (below int) {
	for n := len(leaves); n > 0; n /= 2 {
		_, less := bits.Sub64(leaves[below+n/2].path.bits(), first, 0)
		below += (n - n/2) & -int(less)
	}
	return below
}

// overlay appends the union of two sorted lists. Where both have a path, over wins.
func overlay(out, under, over []leaf) []leaf {
	for i := range over {
		n, bits := 0, over[i].path.bits()
		for n < len(under) && (under[n].path.bits() < bits || under[n].path.compare(&over[i].path) < 0) {
			n++
		}
		out = append(append(out, under[:n]...), over[i])
		if under = under[n:]; len(under) > 0 && under[0].path == over[i].path {
			under = under[1:]
		}
	}
	return append(out, under...)
}

// count is how many keys a subtree has, as far as hashing cares.
type count uint8

const (
	none count = iota
	one
	many
)

// tile describes a subtree. A list of tiles covers a larger subtree from left to right,
// so their depths say where each is.
type tile struct {
	hash  chain.Hash
	depth uint8
	keys  count
	end   [4]byte // of its bytes, which follow those of the tile before
}

const tileBytes = int(unsafe.Sizeof(tile{}))

// bounds says where a tile's bytes are.
func bounds(tiles []tile, i int) (start, end int) {
	if i > 0 {
		start = int(binary.BigEndian.Uint32(tiles[i-1].end[:]))
	}
	return start, int(binary.BigEndian.Uint32(tiles[i].end[:]))
}

// page is the index of about a thousand keys. It is never changed once it is in a version.
//
//	8 bytes   the address of its extent: its buckets, one after another
//	8 bytes   a height; every later write to the page is among the waiting leaves
//	4 bytes   the number of buckets
//	a tile for each bucket, whose hash includes the waiting leaves
//	4 bytes of checksum for each bucket
//	the waiting leaves, in path order
type page []byte

const pageHeaderBytes = 20

func newPage(space []byte, height uint64, buckets int) page {
	p := page(append(space[:0], make([]byte, pageHeaderBytes+buckets*indexedBytes)...))
	p.setHeight(height)
	binary.BigEndian.PutUint32(p[16:], uint32(buckets))
	return p
}

func (p page) extent() uint64      { return binary.BigEndian.Uint64(p) }
func (p page) setExtent(at uint64) { binary.BigEndian.PutUint64(p, at) }
func (p page) setHeight(h uint64)  { binary.BigEndian.PutUint64(p[8:], h) }
func (p page) height() uint64      { return binary.BigEndian.Uint64(p[8:]) }
func (p page) bucketCount() int    { return int(binary.BigEndian.Uint32(p[16:])) }
func (p page) fixedBytes() int     { return pageHeaderBytes + p.bucketCount()*indexedBytes }
func (p page) waiting() []leaf     { return recordsIn[leaf](p[p.fixedBytes():]) }

func (p page) buckets() []tile {
	return recordsIn[tile](p[pageHeaderBytes:][:p.bucketCount()*tileBytes])
}

func (p page) sumOf(bucket int) []byte {
	return p[pageHeaderBytes+p.bucketCount()*tileBytes+4*bucket:][:4]
}

func (p page) wantExtent() want {
	_, end := bounds(p.buckets(), p.bucketCount()-1)
	return want{at: p.extent(), size: end}
}

func (p page) wantBucket(i int) want {
	start, end := bounds(p.buckets(), i)
	return want{at: p.extent() + uint64(start), size: end - start}
}

// tileAlong finds the tile that holds a path, and where it starts, in a list that starts at first.
func tileAlong(tiles []tile, first, bits uint64) (int, uint64) {
	for i := 0; ; i++ {
		last := lastOf(first, tiles[i].depth)
		if bits <= last {
			return i, first
		}
		first = last + 1
	}
}

// splitEntry parses the first of some entries, which are known to be well formed.
func splitEntry(entries []byte) (key, value []byte, size int) {
	keyEnd := chain.WriteOverheadBytes + int(binary.BigEndian.Uint16(entries))
	size = keyEnd + int(binary.BigEndian.Uint32(entries[2:]))
	return entries[chain.WriteOverheadBytes:keyEnd], entries[keyEnd:size], size
}

// isEntry says whether bytes from the disk are exactly one entry.
func isEntry(b []byte) bool {
	return len(b) > chain.WriteOverheadBytes &&
		int64(len(b)) == chain.WriteOverheadBytes+int64(binary.BigEndian.Uint16(b))+int64(binary.BigEndian.Uint32(b[2:]))
}
