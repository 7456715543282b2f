package statedb

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

var errNoImport = errors.New("no snapshot is being imported")

// Progress is how far the import of a snapshot has come.
type Progress struct {
	Missing         []proof.Prefix // in path order; empty once all is here
	Lowest, Highest uint64         // the heights of the chunks so far, as far as they have been rolled forward
	Former          []Attempt      `json:",omitempty"` // oldest first; see restart.go

	// Salvaged says that FinishImportBelow may succeed, and Refilling that UndoRefill has something to undo.
	Salvaged, Refilling bool `json:"-"`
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

// Importing reports on an unfinished import, which survives a restart.
func (s *Store) Importing() (Progress, bool) {
	return s.versions.latest().importProgress()
}

func (v *version) importProgress() (Progress, bool) {
	p := v.Importing
	if p == nil {
		return Progress{}, false
	}
	return Progress{
		Missing: slices.Clone(p.Missing), Lowest: p.Lowest, Highest: p.Highest, Former: p.Former,
		Salvaged: v.Supplied != nil, Refilling: v.Refill != nil && p.Lowest < v.Refill.SoundAt,
	}, true
}

// Import adds chunks that have passed Verify at final heights, in any order. The first replaces
// whatever state there was; until FinishImport there are no views. They are durable after a Flush.
// A chunk replaces all that was under its prefix, except in a salvage, whose entries backdate.go may need.
func (s *Store) Import(chunks ...*proof.Chunk) error { return s.importChunks(chunks, nil, false) }

// ImportVerified is Import at a fraction of the cost.
func (s *Store) ImportVerified(c *Verified) error {
	return s.importChunks([]*proof.Chunk{c.Chunk}, c, false)
}

// BeginImport is Import for a first chunk, which replaces an unfinished import too.
func (s *Store) BeginImport(first *proof.Chunk) error {
	return s.importChunks([]*proof.Chunk{first}, nil, true)
}

// importChunks may be given the layout of its only chunk.
func (s *Store) importChunks(chunks []*proof.Chunk, laid *Verified, afresh bool) error {
	if len(chunks) == 0 {
		return nil
	}
	err := s.writer.advance(func(v *version) (_ *version, err error) {
		if afresh = afresh || v.Importing == nil; afresh {
			v = s.unfinished(s.writer.emptyNode(0), []proof.Prefix{{}}, chunks[0].Height)
		}
		progress, sources := *v.Importing, make([][]byte, len(chunks))
		for i, c := range chunks {
			progress, sources[i] = progress.with(c), c.Entries
		}
		supplied := v.Supplied.with(chunks, &View{store: s, tree: v.root})
		next, err := s.writer.withPages(v, laid, &progress)
		for i := 0; i < len(chunks) && next == nil && err == nil && supplied == nil; i++ {
			v, err = s.withoutKeys(context.Background(), v, chunks[i].Prefix, &progress)
		}
		if next == nil && err == nil {
			next, err = s.writer.withEntries(v, sources, &progress, 0)
		}
		if err != nil {
			return nil, err
		}
		next.Supplied = supplied
		if next, err = s.stored(next); err == nil && afresh {
			s.versions.repaired()
		}
		return next, err
	})
	if err != nil || len(s.writer.tip().Importing.Former) == 0 {
		return err
	}
	return s.reclaimReplaced()
}

// stored puts an import's tree on disk, which makes a Flush cheap. Chunks seldom come back to a page.
func (s *Store) stored(v *version) (*version, error) {
	v = v.withRoot(s.writer.shrink(v.root, 0, 0))
	if err := s.disk.flush(); err != nil {
		return nil, err
	}
	return v, nil
}

// unfinished is an import that has some of the state at a height.
func (s *Store) unfinished(root *node, missing []proof.Prefix, height uint64) *version {
	genesis := s.checkpointer.genesis
	return &version{root: root, totals: root.totals, ends: s.disk.ends(), position: position{
		Block: genesis, History: noHistory(genesis.Height), Importing: &Progress{Missing: missing, Lowest: height, Highest: height},
	}}
}

// withEntries adds encoded writes to an import, which has then come so far.
func (w *writer) withEntries(v *version, sources [][]byte, progress *Progress, sweepBytes int64) (*version, error) {
	next, _, err := w.derive(v, w.newPass(v, progress.Highest, sources), w.workers.prepare(sources, nil), sweepBytes)
	if err == nil {
		next.Importing = progress
	}
	return next, err
}

// RollImport durably rolls the chunks so far forward, with the blocks from Lowest+1 up to a final height.
// Writes do not depend on what they overwrite, so a chunk comes to no harm from blocks that it already reflects.
// It passes over any blocks up to Lowest, so after an error or a crash it carries on from where it was.
func (s *Store) RollImport(ctx context.Context, blocks Blocks, height uint64) error {
	p, ok := s.Importing()
	if !ok {
		return errNoImport
	}
	w := s.writer
	err := w.inWindows(ctx, w, w.tip().Refill.narrow(Above(p.Lowest, blocks)), height, false, func(v *version, win *window) (*version, error) {
		last := win.blocks[len(win.blocks)-1].Ref
		if last.Height > height {
			return nil, fmt.Errorf("block %s was given to a snapshot that ends at height %d", last, height)
		}
		v, err := w.loaded(v, math.MaxInt64)
		if err = cmp.Or(err, checkHeights(v.Importing.Lowest, win.blocks)); err != nil {
			return nil, err
		}
		progress := &Progress{Missing: v.Importing.Missing, Lowest: last.Height, Highest: max(last.Height, v.Importing.Highest)}
		return w.withEntries(v, sourcesOf(win.blocks), progress, w.due(v))
	})
	return cmp.Or(err, s.Flush())
}

// FinishImport is RollImport up to end, which is at or above Highest. It then checks the whole
// state against root. That block is then the head, durably, and base is the store's Base.
func (s *Store) FinishImport(ctx context.Context, blocks Blocks, end chain.Ref, root chain.Hash, base chain.Ref) error {
	if p, ok := s.Importing(); !ok || len(p.Missing) > 0 || end.Height < p.Highest {
		return errors.New("the snapshot is not complete up to its last block")
	}
	if err := s.RollImport(ctx, blocks, end.Height); err != nil {
		return err
	}
	err := s.writer.moveHead(func(v *version) (*version, error) {
		if height := v.Importing.Lowest; height != end.Height {
			return nil, fmt.Errorf("the snapshot was rolled forward to %d, not to block %s", height, end)
		}
		if v.root.hash != root {
			return nil, cmp.Or(s.Scrub(ctx), error(&WrongRootError{Block: end, Signed: root, Computed: v.root.hash}))
		}
		return s.writer.finished(v, end, base)
	}, true)
	return cmp.Or(err, s.Flush())
}

// finished makes a state of an import that has the root of a block.
func (w *writer) finished(v *version, end, base chain.Ref) (*version, error) {
	v, err := w.loaded(v, math.MaxInt64)
	if err != nil {
		return nil, err
	}
	done := *v
	done.position = position{Block: end, Base: base, History: noHistory(end.Height), SweepDebt: v.SweepDebt}
	return &done, nil
}
