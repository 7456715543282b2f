package state

import (
	"errors"
	"io"

	"github.com/tessel-network/tessel/chain"
)

// The remains of a state may have been saved under a far larger budget, and cannot write. So their
// saved pages stay in the checkpoint file, which is read as one more segment of the tree's log.

// savedPages has the address that a saved page's ref lacks, by where that ref is. It takes
// about 30 bytes for each page.
type savedPages map[refPlace]address

// refPlace is the offset of a page's record, and the index of a ref within it.
type refPlace uint64

func placeOfRef(parent address, index int) refPlace {
	return refPlace(parent.offset()*pageSlots + uint64(index))
}

// locate fills in a page that has been read at an address. A child that is lost keeps no address.
func (s savedPages) locate(at address, p page) {
	for i := 0; s != nil && i < len(p); i++ {
		if p[i].isSaved() {
			p[i].at = s[placeOfRef(at, i)]
		}
	}
}

// lendPages gives the file to a log that is only read, and makes its sound pages readable there.
//
// In a damaged file the order of the records does not say where each belongs, so they are matched
// to their parents by their hashes. A page with fewer than two keys has no hash of its own, and is
// taken only if it comes straight after its predecessor.
func (r *checkpointReader) lendPages(c *checkpoint, tree *log) {
	file, start := sectorReader{checkpointReader: r}, c.treeEnd
	// A few bytes of each hash will do, since a page is checked against all of it when it is read.
	byHash := map[uint64]uint64{}
	for offset := r.offset; offset < r.size; {
		p, end := file.pageAt(offset)
		if p != nil {
			hash, _ := hashOfTiles(p, int(p[0].depth-1)/pageBits*pageBits)
			byHash[le.Uint64(hash[:])] = offset
		}
		offset = end
	}
	tree.saved = savedPages{}
	next := r.offset // zero after a page that is lost
	var find func(saved *ref) address
	find = func(saved *ref) address {
		if saved.keys == many {
			next = byHash[le.Uint64(saved.hash[:])]
		}
		p, end := file.pageAt(next)
		if next == 0 || p == nil {
			next = 0
			return 0
		}
		at := addressOf(start+next, int(end-next))
		next = end
		for i := range p {
			if p[i].isSaved() {
				tree.saved[placeOfRef(at, i)] = find(&p[i])
			}
		}
		return at
	}
	if c.root.isSaved() {
		c.root.at = find(&c.root)
	}
	// A checksum is bound to the sum of the salt and the offset, which in the file begins at zero.
	tree.add(start, r.salt-salt(start), r.file).size.Store(r.size)
}

// sectorReader reads a checkpoint's pages, and loses no more to a bad sector than those in it.
type sectorReader struct {
	*checkpointReader
	start uint64 // of data in the file
	data  []byte
}

// pageAt returns the page at an offset and its end, or else nil and the next offset.
func (s *sectorReader) pageAt(offset uint64) (p page, end uint64) {
	const maxPageBytes = frameBytes + pageSlots*refBytes
	if offset < s.start || offset+maxPageBytes > s.start+uint64(len(s.data)) {
		s.start, s.data = offset/sectorBytes*sectorBytes, make([]byte, 4*sectorBytes)
		readAroundBadSectors(s.file, s.data, s.start)
	}
	body, intact := s.salt.contentsOf(s.data[offset-s.start:][:maxPageBytes], offset)
	if !intact || len(body) == 0 || len(body)%refBytes != 0 {
		return nil, offset + 1
	}
	return decodePage(body), offset + frameBytes + uint64(len(body))
}

const sectorBytes = 4 << 10

// readAroundBadSectors fills as much of b as can be read. The checksums will tell how much that is.
func readAroundBadSectors(file io.ReaderAt, b []byte, offset uint64) {
	if _, err := file.ReadAt(b, int64(offset)); err == nil || errors.Is(err, io.EOF) {
		return
	}
	for len(b) > 0 {
		n := min(len(b), sectorBytes-int(offset%sectorBytes))
		_, _ = file.ReadAt(b[:n], int64(offset))
		b, offset = b[n:], offset+uint64(n)
	}
}

// hashOfTiles hashes the subtree at a depth from the refs that tile it.
func hashOfTiles(refs []ref, depth int) (chain.Hash, population) {
	if len(refs) == 1 {
		return refs[0].hash, refs[0].keys
	}
	leftRefs, rightRefs := halves(refs, depth)
	left, leftKeys := hashOfTiles(leftRefs, depth+1)
	right, rightKeys := hashOfTiles(rightRefs, depth+1)
	return parentHash(left, right, leftKeys, rightKeys)
}
