package state

import (
	"bytes"
	"slices"

	"github.com/tessel-network/tessel/chain"
)

// speculation is the head with writes that the next block is expected to have.
// They are applied in passes as they come, to a version that no reader sees. Each
// pass adds undo records of its own, all after the head's undo index entry, so that the
// past reads as if the block had been applied at once.
//
// Nothing here is trusted. next differs from head at the keys of values and at no
// others, so a diff that writes all of those keys leads from next to the same
// state as from head. Any other diff is applied to the head, and so is one whose
// root comes out wrong, before the block is blamed.
//
// It needs no pin, as it goes when the head moves.
type speculation struct {
	attempt    uint64
	head, next *version
	values     map[string][]byte // the latest of each key; nil deletes it
	// cleanedBytes of the log were cleaned in next, and are owed again if it is dropped.
	cleanedBytes int64
}

// Speculate applies encoded writes out of sight, so that Apply has only the rest
// of the next block to do. A later write replaces an earlier one of the same key,
// and another attempt or a new head starts afresh. Writes that the block turns out
// not to have cost only time. The store keeps them until then, so they must not
// change, and the caller must bound how much it gives for one head.
func (s *Store) Speculate(attempt uint64, writes ...[]byte) { s.writer.speculate(attempt, writes) }

// speculator owns the one speculation. The writer's lock guards it.
type speculator struct {
	builder *builder
	current *speculation // may be nil
}

// add applies more writes. After an error the caller must drop the speculation.
func (s *speculator) add(head *version, attempt uint64, writes [][]byte) (err error) {
	if s.after(head) == nil || s.current.attempt != attempt {
		s.drop()
		indexed := *head
		indexed.back, err = head.writeIndex(s.builder.disk.undo, nil)
		if err != nil {
			return err
		}
		s.current = &speculation{attempt: attempt, head: head, next: &indexed, values: map[string][]byte{}}
	}
	sp := s.current
	diff, count := sp.record(writes)
	sp.next, _, err = s.builder.pass(sp.next, [][]byte{diff}, []int{count}, true, 0)
	return err
}

// drop forgets the speculation, if there is one.
func (s *speculator) drop() {
	if s.current != nil {
		s.builder.debt.oweAgain(s.current.cleanedBytes)
		s.current = nil
	}
}

// after returns the speculative version if it was made from head, and otherwise nil.
func (s *speculator) after(head *version) *version {
	if s.current == nil || s.current.head != head {
		return nil
	}
	return s.current.next
}

// replaceCleaned takes what the cleaner has made of the speculative version.
func (s *speculator) replaceCleaned(v *version, cleanedBytes int64) {
	s.current.next = v
	s.current.cleanedBytes += cleanedBytes
}

// finish returns the version after a block, if the speculation leads
// from v to the block's root, and otherwise nil.
func (s *speculator) finish(v *version, b Block, cleanBytes int64) *version {
	next, _ := s.extend(v, b.Diff, cleanBytes)
	if next == nil || next.root.hash != b.Root {
		return nil
	}
	s.current = nil
	next.block = b.Ref
	return next
}

// extend is builder.extend for one diff above finality. It returns nil unless
// the speculation began at v, and is of use.
func (s *speculator) extend(v *version, diff *chain.Diff, cleanBytes int64) (*version, []hashedMoment) {
	from := s.after(v)
	if from == nil {
		return nil, nil
	}
	rest, count, covered := s.current.remainder(diff)
	if !covered {
		return nil, nil
	}
	next, roots, err := s.builder.pass(from, [][]byte{rest}, []int{count}, true, cleanBytes)
	if err != nil {
		return nil, nil
	}
	return next, roots
}

// extendDrafts is builder.extend for a sequencer, which has no root to compare with.
// It uses the speculation if it can.
func (s *speculator) extendDrafts(v *version, diffs []*chain.Diff, keepUndo bool, cleanBytes int64) (*version, []hashedMoment, error) {
	if keepUndo && len(diffs) == 1 {
		next, roots := s.extend(v, diffs[0], cleanBytes)
		if next != nil {
			s.current = nil
			return next, roots, nil
		}
	}
	return s.builder.extend(v, diffs, keepUndo, cleanBytes)
}

// record notes runs of encoded writes, and returns each key's last as a diff. A
// run ends at its first malformed write.
func (sp *speculation) record(runs [][]byte) (diff []byte, count int) {
	size, writes := 0, 0
	for _, run := range runs {
		size += len(run)
		for range chain.WritesOf(run) {
			writes++
		}
	}
	all := make([]chain.Write, 0, writes)
	for _, run := range runs {
		all = slices.AppendSeq(all, chain.WritesOf(run))
	}
	diff = make([]byte, 0, size)
	seen := make(map[string]bool, len(all))
	for _, w := range slices.Backward(all) {
		key := string(w.Key)
		if !seen[key] {
			seen[key] = true
			sp.values[key] = w.Value
			diff = w.Append(diff)
			count++
		}
	}
	return diff, count
}

// remainder returns the writes of a diff that have not been applied yet, and
// whether the diff writes every key that the speculation did.
func (sp *speculation) remainder(diff *chain.Diff) (rest []byte, count int, covered bool) {
	shared := 0
	for w := range diff.Writes() {
		value, written := sp.values[string(w.Key)]
		if written {
			shared++ // a checked diff has each key once
		}
		if !written || !bytes.Equal(value, w.Value) {
			rest = w.Append(rest)
			count++
		}
	}
	return rest, count, shared == len(sp.values)
}
