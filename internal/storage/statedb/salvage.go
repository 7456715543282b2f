package statedb

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/bits"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

// Salvage is what is sound in a damaged state, as an unfinished import. Once it is committed, Import and
// FinishImport supply the rest as for any snapshot: with chunks from peers, or with Refill
// and all the blocks. Sound extents stay where they are, so it needs room only for the pages.
//
// Until Commit nothing has been given up. So a caller that cannot supply the rest yet can discard it, and
// read errors that pass cost nothing.
type Salvage struct {
	store *Store
	next  *version // nil once it has ended
	pin   *pin
	// Progress is what Importing will report.
	Progress
}

const (
	// Beyond maxHoles a damaged page is given up whole, so the list is bounded by the number of pages.
	maxHoles = 1 << 16
	// lostKeyBytes of the budget pay for remembering a key whose value is lost.
	lostKeyBytes = 512
)

// Salvage checks the whole state as it was at a height from Oldest to Head, which must be final by the time of
// Commit. The head needs none of the history. An unfinished import stays at its own heights.
//
// A value that is lost while its hash is known is looked for in saved, which may be any blocks in any order.
func (s *Store) Salvage(ctx context.Context, height uint64, saved Blocks) (*Salvage, error) {
	suspects := s.findSuspects(ctx)
	head, pin := s.versions.retainHead()
	result := &Salvage{store: s, pin: pin}
	err := s.writer.locked(func(_ *version, final uint64) error {
		sv := salvager{writer: s.writer, ctx: ctx, height: height, suspects: suspects, lost: map[chain.Hash]lostKey{}}
		s.disk.cache.clear()
		if head.Importing != nil {
			sv.height = head.Importing.Highest
		} else if oldest := head.oldestGiven(final); height < oldest || height > head.Block.Height {
			return fmt.Errorf("%w: %d is outside %d to %d", ErrNotRetained, height, oldest, head.Block.Height)
		} else if view, err := s.lookBack(head, height); err != nil {
			return err
		} else {
			sv.past = view.past
		}
		root, err := sv.walk(head.root, proof.Prefix{})
		if err == nil {
			root, _ = s.writer.decode(s.disk.encode(nil, root, 0, proof.MaxPrefixBits), 0)
		}
		if err = cmp.Or(s.disk.flush(), err); err != nil {
			return err
		}
		v := s.unfinished(root, nil, sv.height)
		if head.Importing != nil {
			v.Importing.Lowest, sv.holes = head.Importing.Lowest, append(sv.holes, head.Importing.Missing...)
		}
		if result.next, err = sv.findLost(v, saved); err == nil {
			s.versions.movePin(pin, result.next.root)
			result.next.Importing.Missing = tidyPrefixes(sv.holes)
			result.Progress = *result.next.Importing
			result.Missing = slices.Clone(result.Missing)
		}
		return err
	})
	if err != nil {
		s.versions.release(pin)
		return nil, err
	}
	return result, nil
}

// CheckHistory reads the way back from the head to a height. If that is damaged, a Salvage there loses more than one at the head.
func (s *Store) CheckHistory(height uint64) error {
	s.disk.cache.clear()
	v, err := s.View(height)
	if err != nil {
		return err
	}
	defer v.Close()
	for _, err := range s.disk.merge(v.past.leaves(), 0, math.MaxUint64) {
		if err != nil {
			return s.versions.note(err)
		}
	}
	return nil
}

// Commit durably replaces the store's state with the salvage, and ends it.
func (v *Salvage) Commit() error {
	if v.next == nil {
		return errEnded
	}
	err := v.store.writer.moveHead(func(*version) (*version, error) { return v.next, nil }, true)
	if v.Discard(); err != nil {
		return err
	}
	v.store.versions.repaired()
	v.store.checkpointer.acceptLosses()
	return v.store.Flush()
}

// Discard ends the salvage. It does nothing after Commit.
func (v *Salvage) Discard() {
	if v.next != nil {
		v.next = nil
		v.store.versions.release(v.pin)
	}
}

// suspects says, for each 65,536th of the state, whether it has failed a check.
type suspects [1 << 16]bool

func (s *suspects) under(at proof.Prefix) []bool {
	return s[at.Bits>>48 : lastOf(at.Bits, at.Len)>>48+1]
}

// findSuspects checks the head's shards side by side. That is nearly all the work of a salvage.
func (s *Store) findSuspects(ctx context.Context) *suspects {
	head, pin := s.versions.retainHead()
	shards := shardsOf(nil, head.root, proof.Prefix{}, s.disk.limits.residentLevels)
	s.versions.release(pin)
	found := new(suspects)
	var all errgroup.Group
	all.SetLimit(s.writer.cores)
	for _, shard := range shards {
		check := func() error {
			for next, last := shard.at.Bits, lastOf(shard.at.Bits, shard.at.Len); ctx.Err() == nil; {
				at, err := s.scrubPageAt(next)
				if at.Len < shard.at.Len {
					at = shard.at
				}
				for i, marks := 0, found.under(at); err != nil && i < len(marks); i++ {
					marks[i] = true
				}
				if next = lastOf(at.Bits, at.Len) + 1; next-1 == last {
					break
				}
			}
			return nil
		}
		if s.writer.cores == 1 {
			_ = check()
		} else {
			all.Go(check)
		}
	}
	_ = all.Wait() // the walk meets each error again
	return found
}

type salvager struct {
	*writer
	ctx      context.Context
	height   uint64
	past     past
	suspects *suspects
	holes    []proof.Prefix
	lost     map[chain.Hash]lostKey // by the hashes of their leaves
}

type lostKey struct {
	bits   uint64 // of its path
	bucket proof.Prefix
}

// walk returns what is sound in a subtree. All but its top is stored, as the head's tree is still in memory.
func (s *salvager) walk(n *node, at proof.Prefix) (*node, error) {
	n, err := s.aside().load(n, at.Len)
	switch {
	case err != nil:
	case n.isInner():
		var child [2]*node
		for side := range child {
			if child[side], err = s.walk(n.child[side], at.Child(side)); err != nil {
				return nil, err
			}
		}
		r := s.newReader(nil)
		n = r.hashedInner(s.aside(), child[0], child[1], at.Len)
		r.release()
	default:
		n, err = s.page(n, at)
	}
	if errors.Is(err, ErrCorrupt) {
		n, err, s.holes = s.aside().emptyNode(at.Len), nil, appendPrefix(s.holes, at)
	}
	if err == nil && (!n.isInner() || at.Len >= s.limits.residentLevels && at.Len%recordLevels == 0) {
		n = s.aside().store(n, at.Len)
	}
	return n, cmp.Or(err, s.ctx.Err())
}

// page takes a sound page back to the height. Of a damaged one it makes a new page.
func (s *salvager) page(n *node, at proof.Prefix) (*node, error) {
	var unread []proof.Prefix
	var damage error
	replaced, err := s.replacedIn(s.past, n, at, func(bucket proof.Prefix, err error) { unread, damage = append(unread, bucket), err })
	if err != nil {
		return nil, err
	}
	p := &pass{trees: s.aside(), workers: s.workers, height: max(s.height, page(n.data).height())}
	var edits []edit
	if slices.Contains(s.suspects.under(at), true) {
		err = s.checkPage(n, at)
	}
	switch err := cmp.Or(err, damage, s.checkValues(replaced)); {
	case err == nil:
		for _, l := range replaced {
			edits = append(edits, edit{leaf: l, source: logged})
		}
	case !errors.Is(err, ErrCorrupt) || len(s.holes) >= maxHoles:
		return nil, err
	default:
		for _, b := range bucketsOf(nil, n, at) {
			var own []leaf
			own, replaced = cutLeaves(replaced, lastOf(b.at.Bits, b.at.Len))
			b.leaves = overlay(nil, b.leaves, own)
			entries, err := s.bucket(b)
			if errors.Is(err, ErrCorrupt) || slices.Contains(unread, b.at) {
				entries, s.holes = nil, appendPrefix(s.holes, b.at)
			} else if err != nil {
				return nil, err
			}
			p.sources = append(p.sources, entries)
		}
		n, edits = s.aside().emptyNode(at.Len), s.workers.prepare(p.sources, nil)
	}
	o, err := p.run(n, at, edits)
	return o.node, err
}

// bucket returns the entries that can be read, and notes the keys of the others.
func (s *salvager) bucket(b part) ([]byte, error) {
	r := s.newReader(nil)
	defer r.release()
	var all listing
	r.list(&all, r.openBucketPart(b), math.MaxInt, true)
	if err := r.finish(); err != nil {
		return nil, err
	}
	for i, l := range slices.Backward(all.leaves) {
		raw, err := r.entryOf(&l)
		if errors.Is(err, ErrCorrupt) && int64(len(s.lost)) < s.budget.bytes/lostKeyBytes {
			raw, s.lost[l.hash] = nil, lostKey{l.path.bits(), b.at}
		} else if err != nil {
			return nil, err
		}
		all.entries = slices.Replace(all.entries, all.gaps[i], all.gaps[i]+l.size(), raw...)
	}
	return all.entries, nil
}

// findLost adds the lost values that some blocks have, and makes holes of the others.
func (s *salvager) findLost(v *version, saved Blocks) (*version, error) {
	if len(s.lost) == 0 {
		return v, nil
	}
	for b, err := range saved {
		if err := s.ctx.Err(); err != nil {
			return nil, err
		}
		if err != nil || len(s.lost) == 0 {
			break
		}
		var found []byte
		for write := range b.Diff.Writes() {
			if hash := proof.LeafOf(write.Key, write.Value).Hash; s.isLost(hash) {
				found = write.Append(found)
				delete(s.lost, hash)
			}
		}
		if v, err = s.withEntries(v, [][]byte{found}, v.Importing, 0); err != nil {
			return nil, err
		}
	}
	// Each hole is a request to a peer, so the keys of one bucket share the smallest that covers them.
	holes := map[proof.Prefix]proof.Prefix{}
	for _, key := range s.lost {
		hole := proof.Prefix{Bits: key.bits, Len: proof.MaxPrefixBits}
		if other, ok := holes[key.bucket]; ok {
			hole = other.Truncate(min(other.Len, uint8(bits.LeadingZeros64(other.Bits^key.bits))))
		}
		holes[key.bucket] = hole
	}
	s.holes = slices.AppendSeq(s.holes, maps.Values(holes))
	return v, nil
}

func (s *salvager) isLost(leaf chain.Hash) bool {
	_, lost := s.lost[leaf]
	return lost
}

// appendPrefix adds to disjoint prefixes in path order, and joins siblings.
func appendPrefix(list []proof.Prefix, p proof.Prefix) []proof.Prefix {
	for ; len(list) > 0; list = list[:len(list)-1] {
		switch last := list[len(list)-1]; {
		case last.Covers(p):
			return list
		case p.Covers(last):
		case last.Len == p.Len && last.Truncate(p.Len-1) == p.Truncate(p.Len-1):
			p = p.Truncate(p.Len - 1)
		default:
			return append(list, p)
		}
	}
	return append(list, p)
}

func tidyPrefixes(all []proof.Prefix) (list []proof.Prefix) {
	slices.SortFunc(all, func(a, b proof.Prefix) int { return cmp.Or(cmp.Compare(a.Bits, b.Bits), cmp.Compare(a.Len, b.Len)) })
	for _, p := range all {
		list = appendPrefix(list, p)
	}
	return list
}
