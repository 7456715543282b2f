package state

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/tessel-network/tessel/chain"
)

// Most of a block's diff is known well before its last chunk comes, and a diff
// writes each key once, so its writes can be applied in any order and in several
// passes. Each pass adds undo records of its own, all after the parent's landmark.
//
// Nothing here is trusted. The passes make a version that no reader sees, and
// Apply builds on it only if it holds nothing but writes of the real diff. Even a
// wrong root is then found again from the whole diff before the block is blamed.

// foreseen is the head with some writes of the next block. It is guarded by
// Store.writing, and needs no pin, as it goes whenever the head changes.
type foreseen struct {
	block      chain.Ref
	head, next *version
	excerpts   []chain.Excerpt
}

// Foresee starts on the block that follows the head, so that Apply has only its
// other writes to do. Excerpts that are not what they claim cost only time. They
// must not change afterwards.
func (s *Store) Foresee(block chain.Ref, excerpts []chain.Excerpt) {
	s.writing.Lock()
	defer s.writing.Unlock()
	head, final, err := s.current()
	f := s.foreseen
	if s.foreseen = nil; err != nil || head.importing != nil || block.Height != head.block.Height+1 || block.Height <= final {
		return
	}
	if f == nil || f.block != block || f.head != head {
		planted := *head
		if planted.back, err = head.plant(s.undo, nil); err != nil {
			return // as will any later write
		}
		f = &foreseen{block: block, head: head, next: &planted}
	}
	parts := make([][]byte, len(excerpts))
	for i, e := range excerpts {
		parts[i] = e.Bytes
	}
	raw := slices.Concat(parts...)
	count, err := chain.CheckWrites(raw)
	if err == nil {
		f.next, _, err = s.pass(f.next, [][]byte{raw}, []int{count}, true, 0)
	}
	// If the disk is at fault, Apply will find that too.
	if f.excerpts = append(f.excerpts, excerpts...); err == nil {
		s.foreseen = f
	}
}

// finishForeseen returns the version after a block, if it was begun on this
// version and comes to the block's root, and otherwise nil.
func (s *Store) finishForeseen(v *version, b Block, cleanBytes int64) *version {
	f := s.foreseen
	if f == nil || f.head != v || f.block != b.Ref {
		return nil
	}
	s.foreseen = nil
	rest, count, ok := without(b.Diff, f.excerpts)
	if !ok {
		return nil
	}
	next, _, err := s.pass(f.next, [][]byte{rest}, []int{count}, true, cleanBytes)
	if err != nil || next.root.hash != b.Root {
		return nil
	}
	next.block = b.Ref
	return next
}

// without returns the writes of a diff that lie in none of some excerpts, if those
// are all runs of its writes, and do not overlap. It sorts them.
func without(diff *chain.Diff, excerpts []chain.Excerpt) (rest []byte, count int, ok bool) {
	slices.SortFunc(excerpts, func(a, b chain.Excerpt) int { return cmp.Compare(a.At, b.At) })
	raw, size := diff.Bytes(), len(diff.Bytes())
	for _, e := range excerpts {
		size -= len(e.Bytes)
	}
	rest = make([]byte, 0, max(size, 0))
	at, covered := 0, 0 // the excerpt that was last begun ends there
	for w := range diff.Writes() {
		if at >= covered && len(excerpts) > 0 && excerpts[0].At == at && bytes.HasPrefix(raw[at:], excerpts[0].Bytes) {
			covered, excerpts = at+len(excerpts[0].Bytes), excerpts[1:]
		}
		end := at + w.EncodedBytes()
		if at >= covered {
			rest, count = append(rest, raw[at:end]...), count+1
		} else if end > covered {
			return nil, 0, false
		}
		at = end
	}
	return rest, count, len(excerpts) == 0
}
