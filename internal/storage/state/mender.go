package state

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math"
	"math/bits"
	"slices"
	"sort"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

const (
	// A Mender takes on holes of about one part in holesShare of its memory, if keys are spread
	// evenly. If they are not, it gives up those that do not fit.
	holesShare = 4
	// leastMendingBytes is its memory under the smallest budgets.
	leastMendingBytes = 32 << 20
	// maxHoleBytes bounds one hole, which is hashed whole for each chunk that is exported from it.
	maxHoleBytes = 32 << 20
	// guessBytes is the memory for a key of a hole, besides the key and its value.
	guessBytes = 128
	// scanStepBytes of the log are read at a time. That holds several of the largest records.
	scanStepBytes = 8 * maxRecordBytes
)

// Mender works out what was in the holes of some Remains: the subtrees that cannot be read,
// but whose hashes are known from their parents. Its caller takes these steps in order:
//
//	Survey   finds the holes
//	Scan     finds their older records, which nothing points to any more
//	Overlay  puts the writes of saved diffs over those, from the newest block down
//	Prove    may follow any Overlay, and has the Remains export the holes that are now right
//
// Invariants: all that it gathers is a guess. A hole is mended only by entries that have its hash,
// and a chunk with them must still pass the signed root. The holes are disjoint and in path order.
// Nothing else reads the Remains during a step.
type Mender struct {
	remains       *Remains
	height        uint64
	holes         []*lostSubtree
	expectedBytes int64
	heldBytes     int
	scanned       uint64 // the next offset in the tree's log
}

// lostSubtree is a hole. Its guesses are nil once it has been mended or given up.
type lostSubtree struct {
	at      position
	hash    chain.Hash
	guesses map[chain.Hash]guess // by path
	bytes   int
	changed bool // since it was last hashed
	// rewritten has the offset of the newest whole record of each bucket, which is at most so deep.
	rewritten map[position]uint64
	deepest   int
}

// guess is the newest that is known of a key.
type guess struct {
	entry
	offset uint64 // of its record, or fromDiff
}

const fromDiff = math.MaxUint64

// NewMender begins to mend a whole state as it was at a height. It forgets what was mended before.
func (r *Remains) NewMender(height uint64) *Mender {
	clear(r.disk.mended)
	return &Mender{remains: r, height: height}
}

// Full reports that further holes must be left to another Mender.
func (m *Mender) Full() bool { return m.expectedBytes >= m.mostBytes() }

func (m *Mender) mostBytes() int64 { return int64(m.remains.mendingBytes / holesShare) }

// Holes counts those that are left, and estimates the size of all that were found.
func (m *Mender) Holes() (count int, bytes int64) { return len(m.holes), m.expectedBytes }

// Survey finds the holes that overlap a prefix. Prefixes must come in path order.
func (m *Mender) Survey(prefix proof.Prefix) {
	v, err := openView(m.remains.disk, m.remains.versions, m.height)
	if err != nil {
		return // the hole is the whole tree
	}
	defer v.Close()
	w := v.walker()
	defer w.close()
	w.scanning = true
	m.survey(w, w.root(), position{prefix.First(), int(prefix.Len)})
}

func (m *Mender) survey(w *walker, n *node, within position) {
	at, hash := n.at, n.hash
	if !at.overlaps(within) {
		return
	}
	w.unfold(n)
	if w.err != nil {
		w.err = nil
		m.addHole(at, hash)
	} else if n.children[0] != nil {
		m.survey(w, n.children[0], within)
		m.survey(w, n.children[1], within)
	}
	*n = node{}
}

func (m *Mender) addHole(at position, hash chain.Hash) {
	expected := m.remains.LiveBytes() >> at.depth
	known := len(m.holes) > 0 && m.holes[len(m.holes)-1].at.overlaps(at)
	if !known && expected <= min(m.mostBytes(), maxHoleBytes) {
		m.expectedBytes += max(expected, guessBytes)
		m.holes = append(m.holes, &lostSubtree{at: at, hash: hash, guesses: map[chain.Hash]guess{}, rewritten: map[position]uint64{}})
	}
}

// within lists the holes that overlap a subtree.
func (m *Mender) within(at position) []*lostSubtree {
	first := sort.Search(len(m.holes), func(i int) bool {
		return m.holes[i].at.overlaps(at) || bytes.Compare(m.holes[i].at.path[:], at.path[:]) > 0
	})
	end := first
	for end < len(m.holes) && m.holes[end].at.overlaps(at) {
		end++
	}
	return m.holes[first:end]
}

// Scan reads on in the tree's log, and returns how many bytes that took, or zero at its end.
func (m *Mender) Scan() (readBytes int) {
	tree := m.remains.disk.tree
	ahead := tree.between(m.scanned, m.remains.versions.latest().treeEnd)
	if len(ahead) == 0 {
		m.forget((*lostSubtree).superseded)
		return 0
	}
	file := ahead[0]
	start, end := max(m.scanned, file.start), file.start+file.size
	data := make([]byte, min(end-start, scanStepBytes))
	readAroundBadSectors(tree.segmentAt(start).file, data, start-file.start)
	stop := len(data)
	if start+uint64(stop) < end {
		stop -= maxRecordBytes // a record from there on may be cut off
	}
	at, aligned := 0, true
	for at < stop {
		// After damage every offset is tried, and a checksum for each would take too long.
		var body []byte
		isBucket := beginsWithBucket(data[at:])
		if isBucket || aligned {
			body, aligned = file.salt.contentsOf(data[at:], start+uint64(at))
		}
		if !aligned {
			at++
			continue
		}
		if isBucket {
			m.takeRecord(body, start+uint64(at))
		}
		at += frameBytes + len(body)
	}
	m.scanned = start + uint64(at)
	return len(data)
}

// beginsWithBucket reports whether any bytes begin with a frame that has the shape of a bucket's record.
func beginsWithBucket(b []byte) bool {
	const least = frameBytes + bucketHeaderBytes
	if len(b) < least || b[frameBytes] != bucketTag || recordSize(b) < least || recordSize(b) > len(b) {
		return false
	}
	h, rest := cutBucketHeader(b[frameBytes:recordSize(b)])
	for range bits.OnesCount8(h.present) {
		size, n := binary.Uvarint(rest[min(len(rest), pathBytes):])
		if n <= 0 || size > uint64(len(rest)-pathBytes-n) {
			return false
		}
		_, _, rest = cutGroup(rest)
	}
	return len(rest) == 0
}

// takeRecord notes what a bucket's record says of the holes, unless it is of a later block.
func (m *Mender) takeRecord(record []byte, offset uint64) {
	h, rest := cutBucketHeader(record)
	if uint64(h.height) > m.height {
		return
	}
	placed := false
	for range bits.OnesCount8(h.present) {
		var run []byte
		_, run, rest = cutGroup(rest)
		for len(run) > 0 {
			var e entry
			e, run = cutEntry(run)
			path := proof.PathOf(e.key)
			if !placed && !m.place(h, positionOf(path, int(h.depth)), offset) {
				return
			}
			placed = true
			m.note(&path, guess{e, offset})
		}
	}
}

// place notes where a bucket lies, and reports whether that is in any hole.
func (m *Mender) place(h bucketHeader, at position, offset uint64) bool {
	holes := m.within(at)
	for _, hole := range holes {
		part := at
		if at.depth < hole.at.depth {
			part = hole.at
		}
		if h.older == 0 {
			hole.rewritten[part], hole.deepest = offset, max(hole.deepest, part.depth)
		}
	}
	return len(holes) > 0
}

// superseded reports that a key was left out of a later record of its whole bucket.
func (s *lostSubtree) superseded(path chain.Hash, g guess) bool {
	for depth := s.at.depth; depth <= s.deepest; depth++ {
		if s.rewritten[positionOf(path, depth)] > g.offset {
			return true
		}
	}
	return false
}

// note takes a guess for a key in a hole, unless a diff has already told its value.
func (m *Mender) note(path *chain.Hash, g guess) {
	for _, hole := range m.within(positionOf(*path, maxPositionDepth)) {
		old, known := hole.guesses[*path]
		if hole.guesses == nil || old.offset == fromDiff {
			continue
		}
		grown := len(g.value) - len(old.value)
		if !known {
			grown += len(g.key) + guessBytes
		}
		hole.guesses[*path] = guess{entry{bytes.Clone(g.key), bytes.Clone(g.value)}, g.offset}
		hole.changed = true
		hole.bytes += grown
		m.heldBytes += grown
		if m.heldBytes > m.remains.mendingBytes {
			m.heldBytes -= hole.bytes
			hole.guesses = nil
		}
	}
}

func (m *Mender) forget(wrong func(*lostSubtree, chain.Hash, guess) bool) {
	for _, hole := range m.holes {
		maps.DeleteFunc(hole.guesses, func(path chain.Hash, g guess) bool { return wrong(hole, path, g) })
		hole.changed = true
	}
}

// Overlay takes the diff of a block up to the Mender's height, and below those that it has taken.
func (m *Mender) Overlay(diff *chain.Diff) {
	for w := range chain.WritesOf(diff.Bytes()) {
		path := proof.PathOf(w.Key)
		m.note(&path, guess{entry{w.Key, w.Value}, fromDiff})
	}
}

// ForgetScan leaves only what the diffs have told. Once they reach block 1, that is all there is.
func (m *Mender) ForgetScan() {
	m.forget(func(_ *lostSubtree, _ chain.Hash, g guess) bool { return g.offset != fromDiff })
}

// Prove mends the holes whose guesses have the right hash.
func (m *Mender) Prove() {
	for _, hole := range m.holes {
		if !hole.changed || hole.guesses == nil {
			continue
		}
		hole.changed = false
		var leaves []proof.Leaf
		var entries []entry
		for path, g := range hole.guesses {
			if g.value != nil {
				leaves, entries = append(leaves, proof.Leaf{Path: path, Hash: proof.LeafHash(path, g.value)}), append(entries, g.entry)
			}
		}
		slices.SortFunc(leaves, func(a, b proof.Leaf) int { return bytes.Compare(a.Path[:], b.Path[:]) })
		if proof.SubtreeHash(leaves, hole.at.depth) == hole.hash {
			m.remains.disk.mended[hole.at], hole.guesses = entries, nil
		}
	}
	m.holes = slices.DeleteFunc(m.holes, func(hole *lostSubtree) bool { return hole.guesses == nil })
}
