package statedb

import (
	"bytes"
	"unsafe"

	"github.com/tessel-network/tessel/chain"
)

// speculation is the head with writes that the next block is expected to have. No reader sees it.
//
// Nothing in it is trusted. It differs from the head only at the keys of values, so a diff
// that writes all of those leads from it to the same state as from the head.
type speculation struct {
	draft
	head    *version
	attempt uint64
	values  map[string][]byte // the latest of each key; nil deletes it
	swept   bool
}

// Speculate applies encoded writes out of sight, so that Apply has only the rest of the next block to do.
// A later write replaces an earlier one of the same key, and another attempt or a new head starts
// afresh. Writes that the block turns out not to have cost only time. The store keeps them until
// then, so they must not change, and the caller must bound how much it gives for one head.
func (s *Store) Speculate(attempt uint64, writes ...[]byte) {
	w := s.writer
	// If the disk is at fault, Apply will find that too.
	_ = w.locked(func(head *version, final uint64) (err error) {
		sp := w.speculation
		if w.speculation = nil; head.Importing != nil || head.Block.Height < final {
			return nil
		}
		if sp == nil || sp.attempt != attempt {
			sp = &speculation{draft{next: head}, head, attempt, map[string][]byte{}, false}
		}
		for _, run := range writes {
			for write := range chain.WritesOf(run) {
				sp.values[unsafe.String(unsafe.SliceData(write.Key), len(write.Key))] = write.Value
			}
		}
		if sp.draft, err = w.write(sp.draft, writes...); err == nil {
			w.speculation = sp
		}
		return err
	})
}

// finishSpeculation adds the rest of a diff, if the speculation began at v and has no key that the diff lacks.
func (w *writer) finishSpeculation(v *version, diff *chain.Diff) (_ draft, ok bool) {
	sp := w.speculation
	if sp == nil || sp.head != v {
		return draft{}, false
	}
	var rest []byte
	unmet := len(sp.values)
	for write := range diff.Writes() {
		value, met := sp.values[string(write.Key)]
		if met {
			unmet-- // a checked diff has each key once
		}
		if !met || !bytes.Equal(value, write.Value) {
			rest = write.Append(rest)
		}
	}
	if unmet > 0 {
		return draft{}, false
	}
	d, err := w.write(sp.draft, rest)
	return d, err == nil
}
