package state6

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/proof"
)

// A subtree that cannot be read still has its hash in its parent. The log has older records of its buckets, to which
// nothing points, and the saved diffs have its later writes. What those give is a guess, and counts only if it has that hash.

const (
	// mendingBytes bounds the guesses of one call, and mendingHoles of ordinary buckets take about half of that.
	mendingBytes, mendingHoles = 64 << 20, 4096
	// guessBytes is the memory for an entry beside its key and value.
	guessBytes = 160
)

type hole struct {
	leaf
	guesses map[chain.Hash]guess // by path
}

type guess struct {
	entry
	fromDiff bool
}

type mender struct {
	*State
	holes     map[proof.Prefix]*hole // that have yet to be proved
	prefixes  []proof.Prefix         // of all, in path order
	heldBytes int
}

// Mend tries to work out the first few thousand subtrees that are lost under some prefixes, and Export then has those
// in place of any that an earlier call found. Saved are the blocks from the head down. It reports whether another call may find more.
func (s *State) Mend(ctx context.Context, prefixes []proof.Prefix, saved statedb.Blocks) (more bool, _ error) {
	s.mended = map[position]bucket{}
	m := &mender{State: s, holes: map[proof.Prefix]*hole{}}
	if m.survey(prefixes); len(m.holes) == 0 {
		return false, nil
	}
	for i := range s.tree {
		for record := range s.tree[i].bucketRecords(ctx) {
			m.takeRecord(record)
		}
	}
	count := 0
	for b, err := range saved {
		if count&(count-1) == 0 { // ever more rarely
			m.prove(false)
		}
		if count++; err != nil || ctx.Err() != nil || len(m.holes) == 0 {
			break
		}
		for w := range b.Diff.Writes() {
			m.note(guess{entry{w, proof.PathOf(w.Key)}, true})
		}
	}
	m.prove(false)
	m.prove(true) // a record may be of a branch that has lost
	return len(m.holes) == 0 && len(m.prefixes) == mendingHoles, ctx.Err()
}

func (m *mender) survey(prefixes []proof.Prefix) {
	oldest, undoLost := m.Version(m.Oldest)
	for l := range m.leaves(overlapsAny(prefixes)) {
		// Only its buckets say how to undo a page.
		if l.depth > proof.MaxPrefixBits || l.isPage && (undoLost != nil || oldest.mark.precedes(l.undo)) {
			continue
		}
		if _, err := m.bucket(l); isDamage(err) {
			prefix := l.position.prefix()
			m.holes[prefix], m.prefixes = &hole{l, map[chain.Hash]guess{}}, append(m.prefixes, prefix)
		}
		if len(m.holes) == mendingHoles {
			return
		}
	}
}

// takeRecord is given those of all buckets and patches, oldest first.
func (m *mender) takeRecord(record []byte) {
	entries := entriesOf(record)
	if isWhole := le.Uint64(record[olderOffset:]) == 0; isWhole && len(entries) > 0 {
		at := position{entries[0].path, int(record[depthOffset])}
		for _, prefix := range overlapping(m.prefixes, at.prefix().Truncate(at.prefix().Len)) {
			maps.DeleteFunc(m.holes[prefix].guesses, func(path chain.Hash, g guess) bool {
				stale := at.holds(&path)
				if stale {
					m.heldBytes -= g.bytes()
				}
				return stale
			})
		}
	}
	for _, e := range entries {
		m.note(guess{entry: e})
	}
}

func (g guess) bytes() int {
	if g.Key == nil {
		return 0
	}
	return guessBytes + len(g.Key) + len(g.Value)
}

// note takes a guess for a key in a hole, unless a later diff has told its value, or there is no room.
func (m *mender) note(g guess) {
	for _, prefix := range overlapping(m.prefixes, position{g.path, proof.MaxPrefixBits}.prefix()) {
		h := m.holes[prefix]
		if h == nil || h.guesses[g.path].fromDiff {
			return
		}
		if held := m.heldBytes + g.bytes() - h.guesses[g.path].bytes(); held <= mendingBytes {
			g.Key, g.Value = bytes.Clone(g.Key), bytes.Clone(g.Value)
			h.guesses[g.path], m.heldBytes = g, held
		}
	}
}

// prove mends the holes whose guesses have their hashes.
func (m *mender) prove(diffsAlone bool) {
	for prefix, h := range m.holes {
		var b bucket
		for _, g := range h.guesses {
			if g.Value != nil && (g.fromDiff || !diffsAlone) {
				b = append(b, g.entry)
			}
		}
		if slices.SortFunc(b, func(x, y entry) int { return bytes.Compare(x.path[:], y.path[:]) }); h.has(b) {
			m.mended[h.position] = b
			delete(m.holes, prefix)
		}
	}
}
