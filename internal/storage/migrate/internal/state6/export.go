package state6

import (
	"cmp"
	"context"
	"slices"
	"sort"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

// Part is all entries under a prefix, as in a proof.Chunk, or else the damage for which they are lost.
type Part struct {
	Prefix  proof.Prefix
	Entries []byte
	Damage  error
}

// Export yields, in path order, the state at a height under some disjoint prefixes, which are in that order too.
// An import is read at its head. Damage fails only the parts that it is in.
func (s *State) Export(ctx context.Context, height uint64, prefixes []proof.Prefix, yield func(Part) error) error {
	v, indexLost := s.Version(height)
	if isDamage(indexLost) { // a bucket whose undo records had all been deleted is still as it was then
		if v.mark = (mark{}); len(s.undo) > 0 {
			v.mark.to, v.mark.from = s.undo[0].start, s.undo[0].start
		}
	} else if indexLost != nil {
		return indexLost
	}
	read := func(l leaf) []Part {
		b, err := s.bucket(l)
		if err == nil && v.mark.precedes(l.undo) {
			if err = indexLost; err == nil {
				b, err = s.rewind(b, l, v.mark, func(link, entry) error { return nil })
			}
		}
		var parts []Part
		for _, prefix := range overlap(prefixes, l.position.prefix()) {
			part := Part{Prefix: prefix, Damage: err}
			for _, e := range b {
				if err == nil && prefix.Holds(&e.path) {
					part.Entries = e.Append(part.Entries)
				}
			}
			parts = append(parts, part)
		}
		return parts
	}
	var held []Part // since buckets below the longest prefix make one part
	err := inBatches(ctx, s.leaves(overlapsAny(prefixes)), read, func(l leaf, parts []Part) error {
		if l.err != nil && !isDamage(l.err) {
			return l.err
		}
		for _, part := range parts {
			switch {
			case part.Damage != nil && !isDamage(part.Damage):
				return part.Damage
			case held == nil:
			case held[0].Prefix == part.Prefix:
				part.Entries, part.Damage = append(held[0].Entries, part.Entries...), cmp.Or(held[0].Damage, part.Damage)
			default:
				if err := yield(held[0]); err != nil {
					return err
				}
			}
			held = append(held[:0], part)
		}
		return nil
	})
	if err != nil || held == nil {
		return err
	}
	return yield(held[0])
}

// overlapsAny is for leaves.
func overlapsAny(prefixes []proof.Prefix) func(*ref, position) bool {
	return func(_ *ref, at position) bool { return len(overlapping(prefixes, at.prefix())) > 0 }
}

// overlapping returns those of some disjoint prefixes in path order that lie within another, or cover it.
func overlapping(prefixes []proof.Prefix, p proof.Prefix) []proof.Prefix {
	prefixes = prefixes[sort.Search(len(prefixes), func(i int) bool { return prefixes[i].Covers(p) || prefixes[i].Bits >= p.Bits }):]
	return prefixes[:sort.Search(len(prefixes), func(i int) bool { return !prefixes[i].Covers(p) && !p.Covers(prefixes[i]) })]
}

// overlap is what those have in common with it.
func overlap(prefixes []proof.Prefix, p proof.Prefix) []proof.Prefix {
	if prefixes = overlapping(prefixes, p); len(prefixes) == 1 && prefixes[0].Covers(p) {
		return []proof.Prefix{p}
	}
	return prefixes
}

// Changes yields what leads from each of some Versions to the next, with the height of the latter. It yields
// in no order, from several goroutines, and a key at most once for each height. It tells passed how far along the paths it is.
func (s *State) Changes(ctx context.Context, versions []Version, yield func(height uint64, w chain.Write) error, passed func(proof.Prefix)) error {
	read := func(l leaf) error {
		b, err := s.bucket(l)
		if err != nil {
			return err
		}
		var height uint64
		var written []chain.Hash // a block that was applied in parts has a record for each
		_, err = s.rewind(b, l, versions[0].mark, func(at link, e entry) error {
			v := versions[sort.Search(len(versions), func(i int) bool { return !versions[i].mark.precedes(at) })]
			if v.Block.Height != height {
				height, written = v.Block.Height, written[:0]
			}
			if slices.Contains(written, e.path) {
				return nil
			}
			written = append(written, e.path)
			return yield(height, e.Write)
		})
		return err
	}
	wanted := func(r *ref, _ position) bool { return versions[0].mark.precedes(r.undo) }
	return inBatches(ctx, s.leaves(wanted), read, func(l leaf, err error) error {
		passed(l.position.prefix())
		return err
	})
}
