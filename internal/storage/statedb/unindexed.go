package statedb

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"math/bits"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

// A record of the pages that is bad in both copies leaves buckets that nothing points to. A salvage looks for them in the extent log,
// and puts the saved diffs over them in place of the leaves that waited. That is a guess, since the log also has buckets of abandoned
// blocks, and a leaf may have waited for longer than diffs are kept. So it counts only if it gives the state its root.

// unindexed is the subtrees whose records are lost.
type unindexed struct {
	parts  []proof.Prefix // in path order
	oldest uint64         // address that they need in the extent log
	bytes  int64          // of their extents

	roomBytes int64 // of the disk, for each step of the guess
}

func (u *unindexed) add(stub *node, at proof.Prefix) {
	u.parts, u.oldest, u.bytes = appendPrefix(u.parts, at), min(u.oldest, stub.oldest[extentLog]), u.bytes+stub.extentBytes
}

// findUnindexed completes a pinned import that lacks only those subtrees, or returns it as it is.
func (s *salvager) findUnindexed(v *version, saved Blocks) (*version, error) {
	u := &s.unindexed
	u.roomBytes = s.directory.freeBytes() / crampedShare // the rest is for the repair, if the guess is wrong
	if s.root == (chain.Hash{}) || len(s.holes) == 0 || !slices.Equal(s.holes, u.parts) || u.bytes > u.roomBytes {
		return v, nil
	}
	guess, err := s.withBuckets(v, newestOf(s.findBuckets()))
	if err == nil {
		guess, err = s.withSavedWrites(guess, saved)
	}
	if err == nil {
		guess, err = s.withReplacedLeaves(guess)
	}
	switch {
	case err == nil && guess.root.hash == s.root:
		s.holes = nil
		return guess, nil
	case errors.Is(err, ErrCorrupt):
		return v, nil
	}
	return v, err
}

// foundBucket is where the entries under a prefix were once written.
type foundBucket struct {
	prefix  proof.Prefix
	entries pointer
}

// longestBucketBytes has room for one entry of any size.
const longestBucketBytes = 2 * chain.MaxValueBytes

// findBuckets lists those in the unindexed parts, oldest first. It passes over what it cannot read.
func (s *salvager) findBuckets() (found []foundBucket) {
	for _, file := range *s.logs[extentLog].segments.Load() {
		at, end := max(file.start, s.unindexed.oldest), file.end.Load()
		if file.file == nil || at >= end {
			continue
		}
		in := bufio.NewReaderSize(io.NewSectionReader(file.file, int64(at-file.start), int64(end-at)), maxReadBytes)
		for s.ctx.Err() == nil && int64(len(found)) < s.budget.lostKeys() {
			data, _ := in.Peek(longestBucketBytes) // fewer at the end
			if len(data) == 0 {
				break
			}
			prefix, start, size := bucketAtStart(data)
			if size > 0 && anyHolds(s.unindexed.parts, prefix.Bits) {
				found = append(found, foundBucket{prefix, pointer{at + uint64(start), uint32(size - start), checksum(data[start:size])}})
			}
			skipped, _ := in.Discard(max(size, 1))
			at += uint64(skipped)
		}
	}
	return found
}

// bucketAtStart says where the entries of a bucket begin and end, if some bytes begin with one whose groups pass their checksums.
func bucketAtStart(data []byte) (prefix proof.Prefix, start, end int) {
	if len(data) < 2 {
		return prefix, 0, 0
	}
	groups := int(binary.BigEndian.Uint16(data))
	sums, start := 2+groups*tileBytes, 2+groups*indexedBytes
	if start > len(data) {
		return prefix, 0, 0
	}
	b, width := bucket{groups: recordsIn[tile](data[2:sums]), sums: data[sums:start], entries: data[start:]}, uint64(0)
	for i, g := range b.groups {
		from, to := bounds(b.groups, i)
		if from > to || to > len(b.entries) || checksum(b.entries[from:to]) != b.sumOf(i) {
			return prefix, 0, 0
		}
		width, end = width+lastOf(0, g.depth)+1, to
	}
	for w := range chain.WritesOf(b.entries[:end]) {
		return proof.Prefix{Bits: pathOf(w.Key).bits()}.Truncate(uint8(bits.LeadingZeros64(width - 1))), start, start + end
	}
	return prefix, 0, 0
}

// newestOf leaves out the buckets that a later one overlaps, and sorts the rest by path.
func newestOf(all []foundBucket) (newest []foundBucket) {
	taken, above := map[proof.Prefix]bool{}, map[proof.Prefix]bool{}
	for _, b := range slices.Backward(all) {
		stale := above[b.prefix]
		for depth := range b.prefix.Len + 1 {
			stale, above[b.prefix.Truncate(depth)] = stale || taken[b.prefix.Truncate(depth)], true
		}
		if taken[b.prefix] = true; !stale {
			newest = append(newest, b)
		}
	}
	slices.SortFunc(newest, func(a, b foundBucket) int { return cmp.Compare(a.prefix.Bits, b.prefix.Bits) })
	return newest
}

func (s *salvager) withBuckets(v *version, buckets []foundBucket) (_ *version, err error) {
	for some := range slices.Chunk(buckets, int(s.limits.taskBytes)/s.limits.bucketBytes) {
		sources := make([][]byte, len(some))
		for i := 0; i < len(some) && err == nil; i++ {
			sources[i], err = s.record(extentLog, some[i].entries)
		}
		if err = cmp.Or(err, s.ctx.Err()); err == nil {
			v, err = s.withEntries(v, sources, v.Importing, 0)
		}
		if err != nil {
			return nil, err
		}
	}
	return v, nil
}

// withSavedWrites adds each key's last write up to the salvage's height.
func (s *salvager) withSavedWrites(v *version, saved Blocks) (*version, error) {
	writtenAt, lastEnd := map[path]uint64{}, sum(s.ends())+uint64(s.unindexed.roomBytes)
	for b, err := range saved {
		if err != nil || s.ctx.Err() != nil || int64(len(writtenAt)) > s.budget.lostKeys() || sum(s.ends()) > lastEnd {
			break
		}
		var newer []byte
		for write := range b.Diff.Writes() {
			if p := pathOf(write.Key); writtenAt[*p] < b.Ref.Height && b.Ref.Height <= s.height && anyHolds(s.unindexed.parts, p.bits()) {
				newer, writtenAt[*p] = write.Append(newer), b.Ref.Height
			}
		}
		if v, err = s.withEntries(v, [][]byte{newer}, v.Importing, 0); err != nil {
			return nil, err
		}
	}
	return v, s.ctx.Err()
}

// withReplacedLeaves undoes the writes above the salvage's height, which a bucket may already have.
func (s *salvager) withReplacedLeaves(v *version) (_ *version, err error) {
	var edits []edit
	undo := func() {
		v, _, err = s.derive(v, s.newPass(v, s.height, nil), edits, 0)
		edits = edits[:0]
	}
	for _, part := range s.unindexed.parts {
		for l, readErr := range s.merge(s.past.leaves(), part.Bits, lastOf(part.Bits, part.Len)) {
			if readErr != nil || err != nil {
				return nil, cmp.Or(readErr, err)
			}
			if edits = append(edits, edit{leaf: *l, source: logged}); len(edits) == s.limits.crowdEdits {
				undo()
			}
		}
	}
	if err == nil {
		undo()
	}
	return v, err
}
