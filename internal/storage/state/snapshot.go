package state

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

// Export returns the chunk for a prefix or, if that would have more than
// maxBytes of entries, for its largest leftmost part that does not. A chunk of
// one entry, or of the longest prefix, cannot be cut, and so may have more.
func (v *View) Export(prefix proof.Prefix, maxBytes int) (*proof.Chunk, error) {
	if !prefix.Valid() {
		return nil, fmt.Errorf("malformed prefix %s", prefix)
	}
	w := v.walker()
	defer w.close()
	c, n, path := &proof.Chunk{Height: v.Block.Height, Prefix: prefix}, w.root(), prefix.First()
	for n.at.depth < int(prefix.Len) && w.unfold(n).keys == many {
		side := proof.Bit(&path, n.at.depth)
		c.Siblings, n = append(c.Siblings, n.children[1-side].hash), n.children[side]
	}
	w.scanning = true
	w.exportLeftmost(c, n, min(maxBytes, proof.MaxChunkBytes))
	if w.err != nil {
		return nil, w.err
	}
	if len(c.Entries) > proof.MaxChunkBytes {
		return nil, fmt.Errorf("the keys under %s cannot be cut into chunks", prefix)
	}
	return c, nil
}

// exportLeftmost adds a subtree to an empty chunk, or narrows the chunk to the
// part that fits. It says whether all of it did.
func (w *walker) exportLeftmost(c *proof.Chunk, n *node, maxBytes int) bool {
	if w.unfold(n).keys != many || c.Prefix.Len == proof.MaxPrefixBits {
		return w.export(c, n, proof.MaxChunkBytes)
	}
	prefix, siblings := c.Prefix, len(c.Siblings)
	c.Prefix, c.Siblings = proof.Prefix{Bits: prefix.Bits, Len: prefix.Len + 1}, append(c.Siblings, n.children[1].hash)
	if !w.exportLeftmost(c, n.children[0], maxBytes) {
		return false
	}
	if left := len(c.Entries); !w.export(c, n.children[1], maxBytes) {
		c.Entries = c.Entries[:left]
		return false
	}
	c.Prefix, c.Siblings = prefix, c.Siblings[:siblings]
	return true
}

// export adds a subtree's entries, and stops as soon as they do not fit. It
// then lets go of the subtree, whose nodes take many times their entries.
func (w *walker) export(c *proof.Chunk, n *node, maxBytes int) bool {
	defer func() { *n = node{} }()
	if w.unfold(n).entries == nil && n.keys != none {
		return w.export(c, n.children[0], maxBytes) && w.export(c, n.children[1], maxBytes)
	}
	for _, e := range n.entries {
		c.Entries = proof.AppendEntry(c.Entries, e.key, e.value)
	}
	return len(c.Entries) <= maxBytes
}

// Progress is how far the import of a snapshot has come.
type Progress struct {
	Missing         []proof.Prefix // in path order; empty once all is here
	Lowest, Highest uint64         // the heights of the chunks so far, as far as they have been rolled forward
}

// importResidency keeps checkpoints small enough to follow every import. It
// costs nothing, because chunks never come back to a page.
var importResidency = residency{depth: 2 * pageBits}

// Importing reports on an unfinished import, which survives a restart.
func (s *Store) Importing() (p Progress, ok bool) {
	head := s.versions.latest()
	if head.importing == nil {
		return Progress{}, false
	}
	p = *head.importing
	p.Missing = slices.Clone(p.Missing)
	return p, true
}

// Import adds chunks that have passed Verify at final heights, in any order.
// The first replaces whatever state there was; until FinishImport there are no
// views. Chunks are durable within about a second, or after a Flush.
func (s *Store) Import(chunks ...*proof.Chunk) error {
	if len(chunks) == 0 {
		return nil
	}
	return s.importInto(func(head *version) *version { return head }, chunks)
}

// BeginImport is Import for a first chunk, which replaces an unfinished import too.
func (s *Store) BeginImport(first *proof.Chunk) error {
	return s.importInto(func(*version) *version { return emptyVersion(s.genesis) }, []*proof.Chunk{first})
}

func (s *Store) importInto(target func(head *version) *version, chunks []*proof.Chunk) error {
	return s.writer.advance(func(v *version, _ int64) (*version, error) {
		defer s.putOffCleaning()
		v = s.importingVersion(target(v), chunks[0].Height)
		next, err := s.withEntries(v, chunks)
		if err == nil {
			next.importing = v.importing.with(chunks)
		}
		return next, err
	}, 0)
}

// importingVersion is the head if an import is under way, and otherwise an empty one that begins at a height.
func (s *Store) importingVersion(head *version, height uint64) *version {
	if head.importing != nil {
		return head
	}
	v := emptyVersion(s.genesis)
	v.importing = &Progress{[]proof.Prefix{{}}, height, height}
	return v
}

// withEntries returns a version with the entries of some chunks added.
func (s *Store) withEntries(v *version, chunks []*proof.Chunk) (*version, error) {
	entries, counts := make([][]byte, len(chunks)), make([]int, len(chunks))
	for i, c := range chunks {
		entries[i] = c.Entries
		for range c.Writes() {
			counts[i]++
		}
	}
	u := s.writer.builder.newUpdate(v, 0)
	u.importing = true
	var handles []handle
	u.window, handles = newWindow(entries, counts, s.workers)
	next, _, err := s.writer.builder.derive(v, u, handles)
	return next, err
}

func (p Progress) with(chunks []*proof.Chunk) *Progress {
	var parts []proof.Prefix
	for _, c := range chunks {
		parts = append(parts, c.Prefix)
		p.Lowest, p.Highest = min(p.Lowest, c.Height), max(p.Highest, c.Height)
	}
	p.Missing = Without(p.Missing, parts...)
	return &p
}

// Without returns what is left of disjoint prefixes in path order, when some parts are taken
// away. It changes none of them. After a salvage there may be tens of thousands.
func Without(prefixes []proof.Prefix, parts ...proof.Prefix) []proof.Prefix {
	if len(parts) > 0 {
		prefixes = slices.Clone(prefixes)
	}
	for _, part := range parts {
		first := sort.Search(len(prefixes), func(i int) bool { return prefixes[i].Covers(part) || prefixes[i].Bits >= part.Bits })
		var rest []proof.Prefix
		end := first
		for ; end < len(prefixes) && (prefixes[end].Covers(part) || part.Covers(prefixes[end])); end++ {
			rest = append(rest, prefixes[end].Without(part)...)
		}
		prefixes = slices.Replace(prefixes, first, end, rest...)
	}
	return prefixes
}

// FinishImport rolls every chunk forward with the blocks from Lowest+1 up to
// end, which is at or above Highest, and checks the whole state against root.
// That block is then the head, durably, and base is the store's Base.
//
// Lowest rises durably on the way, so after an error or a crash it carries on from
// there. It passes over any blocks that it is given up to Lowest.
func (s *Store) FinishImport(ctx context.Context, blocks Blocks, end chain.Ref, root chain.Hash, base chain.Ref) error {
	p, ok := s.Importing()
	if !ok || len(p.Missing) > 0 || end.Height < p.Highest {
		return errors.New("the snapshot is not complete up to its last block")
	}
	err := s.RollImport(ctx, blocks, end.Height)
	if err == nil {
		err = s.TakeBorrowed()
	}
	if err != nil {
		return err
	}
	err = s.writer.advance(func(v *version, _ int64) (*version, error) {
		if height := v.importing.Lowest; height != end.Height {
			return nil, fmt.Errorf("the snapshot was rolled forward to %d, not to block %s", height, end)
		}
		if v.root.hash != root {
			return nil, s.blameBase(ctx, v, &WrongRootError{end, root, v.root.hash})
		}
		done := *v
		done.importing = nil
		done.base = base
		done.nameFinal(end)
		return &done, nil
	}, 0)
	if err != nil {
		return err
	}
	return s.Flush()
}

// RollImport durably rolls the chunks so far forward, with the blocks from Lowest+1 up to a final height.
// Those blocks are then no longer needed, unless a later chunk is older.
func (s *Store) RollImport(ctx context.Context, blocks Blocks, height uint64) error {
	p, ok := s.Importing()
	if !ok {
		return errors.New("no snapshot is being imported")
	}
	return s.writer.inWindows(ctx, Above(p.Lowest, blocks), height, func(window []Block, diffBytes int) error {
		return s.rollForward(window, diffBytes, height)
	})
}

// rollForward applies the blocks after Lowest to a snapshot. Writes do not depend
// on what they overwrite, so a chunk comes to no harm from the blocks that it already
// reflects. The result is as if no chunk had been older than the window's last block.
func (s *Store) rollForward(window []Block, diffBytes int, endHeight uint64) error {
	err := s.writer.advance(func(v *version, cleanBytes int64) (*version, error) {
		diffs, err := diffsAfter(v.importing.Lowest, window)
		if err != nil {
			return nil, err
		}
		last := window[len(window)-1].Ref
		if last.Height > endHeight {
			return nil, fmt.Errorf("block %s was given to a snapshot that ends at height %d", last, endHeight)
		}
		next, _, err := s.writer.builder.extend(v, diffs, false, cleanBytes)
		if err != nil {
			return nil, err
		}
		next.importing = &Progress{Missing: v.importing.Missing, Lowest: last.Height, Highest: max(last.Height, v.importing.Highest)}
		return next, nil
	}, diffBytes)
	if err != nil {
		return err
	}
	return s.Flush() // only a checkpoint lets go of the window's garbage
}
