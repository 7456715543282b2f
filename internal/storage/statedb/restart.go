package statedb

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

// An import cannot be finished without the blocks above its lowest chunk. If nobody has those, it is restarted in place: all
// parts are missing again, but each stays until a later chunk replaces it. So a restart needs no room for a second
// state, and loses nothing. If the blocks come after all, the former attempt is resumed, with all that has been imported since.

// Attempt is how far an import would have come, had it not been restarted.
type Attempt struct {
	Missing []proof.Prefix
	Lowest  uint64
}

// maxAttempts bounds those that are remembered. The newest gives way, since the older ones have more.
const maxAttempts = 8

// Restarted is the progress once the import has been restarted for chunks from about a height up.
func (p Progress) Restarted(height uint64) Progress {
	former := append(slices.Clip(p.Former[:min(len(p.Former), maxAttempts-1)]), Attempt{p.Missing, p.Lowest})
	return Progress{Missing: []proof.Prefix{{}}, Lowest: height, Highest: max(p.Highest, height), Former: former}
}

// with is the progress after one more chunk.
func (p Progress) with(c *proof.Chunk) Progress {
	p.Missing, p.Lowest, p.Highest, p.Former = Without(p.Missing, c.Prefix), min(p.Lowest, c.Height), max(p.Highest, c.Height), slices.Clone(p.Former)
	for i, a := range p.Former {
		p.Former[i] = Attempt{Without(a.Missing, c.Prefix), min(a.Lowest, c.Height)}
	}
	return p
}

// RestartImport has all parts imported again, beginning with a chunk at a height. It is not for a salvage.
func (s *Store) RestartImport(height uint64) error {
	return s.setProgress(func(p Progress) Progress { return p.Restarted(height) })
}

// ResumeImport takes up one of Progress.Former again, and forgets the later ones.
func (s *Store) ResumeImport(attempt int) error {
	return s.setProgress(func(p Progress) Progress {
		if attempt < len(p.Former) { // or else a salvage has come between
			p.Missing, p.Lowest, p.Former = p.Former[attempt].Missing, p.Former[attempt].Lowest, p.Former[:attempt]
		}
		return p
	})
}

func (s *Store) setProgress(change func(Progress) Progress) error {
	return s.writer.advance(func(v *version) (*version, error) {
		if v.Importing == nil {
			return nil, errNoImport
		}
		next := *v
		next.Importing = new(change(*v.Importing))
		return &next, nil
	})
}

// withoutKeys deletes all that an import has under a prefix.
func (s *Store) withoutKeys(ctx context.Context, v *version, part proof.Prefix, progress *Progress) (*version, error) {
	for rest := []proof.Prefix{part}; len(rest) > 0; {
		chunk, err := (&View{store: s, tree: v.root}).Export(rest[0], proof.MaxChunkBytes)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		var deletions []byte
		for w := range chunk.Own() {
			deletions = chain.Write{Key: w.Key}.Append(deletions)
		}
		if len(deletions) > 0 {
			if v, err = s.writer.withEntries(v, [][]byte{deletions}, progress, 0); err != nil {
				return nil, err
			}
		}
		rest = Without(rest, chunk.Prefix)
	}
	return v, nil
}

// replacedShare of the state may be garbage, however full the disk is. That bounds how often a part is moved.
const replacedShare = 16

// reclaimReplaced sweeps while the parts that a restart has replaced take more of the disk than is free. They
// usually go by themselves, since the log is given back from its start, and parts are replaced in the order in which they came.
func (s *Store) reclaimReplaced() error {
	w := s.writer
	isDue := func(v *version, end uint64) bool {
		oldest := v.oldest[extentLog]
		return oldest < end && int64(v.ends[extentLog]-oldest)-v.extentBytes > max(w.freeBytes.Load(), v.extentBytes/replacedShare)
	}
	for end := w.tip().ends[extentLog]; isDue(w.tip(), end); {
		err := w.advance(func(v *version) (*version, error) {
			next, err := w.withEntries(v, nil, v.Importing, w.limits.minFileBytes)
			if err != nil {
				return nil, fmt.Errorf("making room for the state: %w", err)
			}
			return s.stored(next)
		})
		if err != nil {
			return err
		}
	}
	return nil
}
