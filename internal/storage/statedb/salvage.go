package statedb

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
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

// holesPerPage bounds a list of more than limits.manyHoles. A page with more losses has one hole that covers them.
const holesPerPage = 3

// Salvage checks the whole state as it was at a height from Oldest to Head, which must be final by the time of
// Commit. The head needs none of the history. An unfinished import stays at its own heights.
//
// A value that is lost while its hash is known is looked for in saved, which may be any blocks in any order.
func (s *Store) Salvage(ctx context.Context, height uint64, saved Blocks) (*Salvage, error) {
	suspects := s.findSuspects(ctx)
	head, pin := s.versions.retainHead()
	result := &Salvage{store: s, pin: pin}
	err := s.writer.locked(func(_ *version, final uint64) error {
		sv := salvager{writer: s.writer, ctx: ctx, height: height, suspects: suspects, lost: map[chain.Hash]lostKey{}, unindexed: unindexed{oldest: noAddress}}
		s.disk.cache.clear()
		if head.Importing != nil {
			sv.height = head.Importing.Highest
		} else if oldest := head.oldestGiven(final); height < oldest || height > head.Block.Height {
			return fmt.Errorf("%w: %d is outside %d to %d", ErrNotRetained, height, oldest, head.Block.Height)
		} else if view, err := s.lookBack(head, height); err != nil {
			return err
		} else {
			sv.past, sv.root = view.past, view.Root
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
		if v, err = sv.findLost(v, saved); err != nil {
			return err
		}
		s.versions.movePin(pin, v.root)
		if result.next, err = sv.findUnindexed(v, saved); err == nil {
			s.versions.movePin(pin, result.next.root)
			missing := tidyPrefixes(sv.holes)
			result.next.Importing.Missing, result.next.Supplied = missing, head.Supplied
			if head.Importing == nil && !slices.Contains(missing, proof.Prefix{}) {
				result.next.Supplied = &supplied{Lost: sv.lostLeaves()}
			}
			result.Progress, _ = result.next.importProgress()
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
	near, err := s.View(height)
	if err != nil {
		return err
	}
	defer near.Close()
	// That view may be of a version in memory, but a salvage goes back from the head.
	head, pin := s.versions.retainHead()
	defer s.versions.release(pin)
	v, err := s.lookBack(head, height)
	if err != nil {
		return s.versions.note(err)
	}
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
	ctx       context.Context
	height    uint64
	past      past
	root      chain.Hash // at the height; zero for an import
	suspects  *suspects
	unindexed unindexed
	holes     []proof.Prefix
	lost      map[chain.Hash]lostKey // by the hashes of their leaves
	lone      []lostLeaf             // see noteLoneLeaf
}

type lostKey struct {
	bits   uint64 // of its path
	bucket proof.Prefix
}

// walk returns what is sound in a subtree. All but its top is stored, as the head's tree is still in memory.
func (s *salvager) walk(n *node, at proof.Prefix) (*node, error) {
	stub := n
	n, err := s.aside().load(n, at.Len)
	switch {
	case err != nil:
		s.unindexed.add(stub, at)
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
	p := &pass{orders: orders{trees: s.aside(), height: max(s.height, page(n.data).height())}, workers: s.workers}
	var edits []edit
	if slices.Contains(s.suspects.under(at), true) {
		err = s.checkPage(n, at)
	}
	switch err := cmp.Or(err, damage, s.checkValues(replaced)); {
	case err == nil:
		for _, l := range replaced {
			edits = append(edits, edit{leaf: l, source: logged})
		}
	case !errors.Is(err, ErrCorrupt):
		return nil, err
	default:
		var holes []proof.Prefix
		for _, b := range bucketsOf(nil, n, at) {
			var own []leaf
			own, replaced = cutLeaves(replaced, lastOf(b.at.Bits, b.at.Len))
			entries, lost, err := s.bucket(b, own)
			if errors.Is(err, ErrCorrupt) || slices.Contains(unread, b.at) {
				entries, lost = nil, []proof.Prefix{b.at}
			} else if err != nil {
				return nil, err
			}
			if p.sources = append(p.sources, entries); len(lost) > 0 {
				holes = appendPrefix(holes, covering(lost...)) // each is a request to a peer
			}
		}
		if len(s.holes) >= s.limits.manyHoles && len(holes) > holesPerPage {
			holes = []proof.Prefix{covering(holes...)}
		}
		for _, hole := range holes {
			s.holes = appendPrefix(s.holes, hole)
		}
		n, edits = s.aside().emptyNode(at.Len), s.workers.prepare(p.sources, nil)
	}
	o, err := p.run(n, at, edits)
	return o.node, err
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
	s.holes = append(s.holes, holesFor(maps.Values(s.lost))...)
	return v, nil
}

// holesFor covers some keys, in any order. Each hole is a request to a peer, so the keys of one bucket share the smallest that covers them.
func holesFor(lost iter.Seq[lostKey]) []proof.Prefix {
	holes := map[proof.Prefix]proof.Prefix{}
	for key := range lost {
		hole := proof.Prefix{Bits: key.bits, Len: proof.MaxPrefixBits}
		if other, ok := holes[key.bucket]; ok {
			hole = covering(hole, other)
		}
		holes[key.bucket] = hole
	}
	return slices.Collect(maps.Values(holes))
}

func (s *salvager) isLost(leaf chain.Hash) bool {
	_, lost := s.lost[leaf]
	return lost
}

// covering is the smallest prefix that covers some.
func covering(prefixes ...proof.Prefix) proof.Prefix {
	all := prefixes[0]
	for _, p := range prefixes {
		all = all.Truncate(min(all.Len, p.Len, uint8(bits.LeadingZeros64(all.Bits^p.Bits))))
	}
	return all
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
