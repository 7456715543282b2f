package state

import (
	"bytes"
	"math"
	"slices"

	"github.com/tessel-network/tessel/proof"
)

// A disk may have no room to copy what is sound of a damaged state. The new state then shares the
// old one's segments, by hard links, and takes over its buckets and pages where they lie. One that
// has been written to since the block that is being imported gets a patch that takes it back, and only
// those that were mended or have split are written again. The damaged records are then garbage like any other,
// and go when the cleaner reaches their file.
//
// Without hard links it borrows the segments: it reads them where they lie, and moves them
// over only when the import ends or the remains are to be deleted.

// RemainsDir is where, within a state's directory, it can borrow from.
const RemainsDir = "damaged"

// TakeBorrowed must come before RemainsDir is deleted.
func (s *Store) TakeBorrowed() error {
	s.checkpointer.saving.Lock()
	defer s.checkpointer.saving.Unlock()
	err := s.tree.takeBorrowed()
	s.versions.fail(err)
	return err
}

// Graft is Import for chunks that have come from some remains, and writes as little as it
// can. The result is checked against the chunks, which are imported as usual if that fails.
func (s *Store) Graft(from *Remains, chunks ...*proof.Chunk) error {
	release, shared := s.share(from)
	defer release()
	if !shared || len(chunks) == 0 {
		return s.Import(chunks...)
	}
	height := chunks[0].Height
	if from.snapshot != nil {
		height = Latest
	}
	old, err := openView(from.disk, from.versions, height)
	if err != nil {
		return s.Import(chunks...)
	}
	defer old.Close()
	return s.writer.advance(func(v *version, _ int64) (*version, error) {
		s.sharedLog = from.disk.tree
		defer s.putOffCleaning()
		v = s.importingVersion(v, chunks[0].Height)
		next, err := s.grafted(v, old, chunks)
		if err != nil {
			next, err = s.withEntries(v, chunks)
		}
		if err == nil {
			next.importing = v.importing.with(chunks)
		}
		return next, err
	}, 0)
}

// putOffCleaning follows an import. Cleaning would take room, and free none while open remains have their links.
func (s *Store) putOffCleaning() {
	if s.sharedLog != nil && !s.sharedLog.closed.Load() {
		s.writer.debt.forget()
	}
}

// share adds the segments of some remains to the tree's log, and keeps them until release.
func (s *Store) share(from *Remains) (release func(), ok bool) {
	s.checkpointer.saving.Lock() // so that no checkpoint is trimming the log
	defer s.checkpointer.saving.Unlock()
	old := from.versions.latest()
	ok = s.tree.adopt(from.disk.tree, old.treeEnd) == nil
	if ok {
		s.undo.skipTo(old.undoEnd) // the old refs' undo lists are then below every mark
	}
	return s.versions.pinAll(), ok
}

// grafted returns a version with some chunks, which are those of a view of the remains.
func (s *Store) grafted(v *version, old *View, chunks []*proof.Chunk) (*version, error) {
	next, loose := *v, slices.Clone(chunks)
	for i, c := range chunks {
		g := grafter{disk: s.disk, old: old.walker(), at: position{c.Prefix.First(), int(c.Prefix.Len)}}
		g.old.scanning = true
		if len(c.Entries) > 0 && c.Prefix.Len > 0 {
			root := g.into([]ref{next.root}, position{}, g.old.root())
			if root != nil && g.old.err == nil && g.err == nil {
				next.root, loose[i] = root[0], &g.loose
				next.buckets += g.grown.buckets
				next.liveBytes += g.grown.liveBytes
			}
		}
		g.old.close()
	}
	done, err := s.withEntries(&next, loose)
	for i := 0; err == nil && i < len(chunks); i++ {
		if loose[i] != chunks[i] {
			err = s.checkChunk(done, chunks[i])
		}
	}
	return done, err
}

// checkChunk hashes all that a version has under a chunk's prefix, and fails unless that is just the chunk.
func (d *disk) checkChunk(v *version, c *proof.Chunk) error {
	w := d.walkerOf(v)
	defer w.close()
	got, err := w.View.Export(c.Prefix, proof.MaxChunkBytes)
	if err != nil {
		return err
	}
	if got.Prefix != c.Prefix || !bytes.Equal(got.Entries, c.Entries) {
		return corrupt("the state under %s is not what was imported", c.Prefix)
	}
	w.rehash(w.root(), position{c.Prefix.First(), int(c.Prefix.Len)}.overlaps)
	return w.err
}

// grafter puts one subtree of the remains into a tree that has nothing there.
type grafter struct {
	*disk
	old   *walker
	at    position
	loose proof.Chunk // the writes that it leaves to an import
	grown growth
	space scratch
	err   error
}

// into returns new refs for those that tile a subtree on the way, given the old tree's node there.
// It returns nil if either tree has a bucket with entries above the graft.
func (g *grafter) into(refs []ref, at position, old *node) []ref {
	isEmpty := len(refs) == 1 && !refs[0].isPage && refs[0].at == 0
	switch {
	case at.depth == g.at.depth && isEmpty:
		g.grown.buckets--
		return g.take(old)
	case at.depth == g.at.depth || !g.isAboveBuckets(old):
		return nil
	case isEmpty:
		g.grown.buckets++
		half := ref{depth: uint8(at.depth + 1), epoch: noEpoch}
		refs = []ref{half, half}
	case len(refs) == 1 && !refs[0].isPage:
		return nil
	case len(refs) == 1:
		refs, g.err = refs[0].open(g.tree, &g.space)
	}
	side := proof.Bit(&g.at.path, at.depth)
	if g.err != nil || g.old.unfold(old).children[side] == nil {
		return nil
	}
	var sides [2][]ref
	sides[0], sides[1] = halves(refs, at.depth)
	sides[side] = g.into(sides[side], at.child(side), old.children[side])
	if sides[side] == nil {
		return nil
	}
	return g.paged(slices.Concat(sides[0], sides[1]), at)
}

// isAboveBuckets reports that a node of the old tree, which has not been unfolded, is a page or a part of one.
func (g *grafter) isAboveBuckets(n *node) bool {
	_, mended := g.old.disk.mended[n.at]
	return !mended && n.keys != none && (len(n.then) > 1 || n.then[0].isPage)
}

// take returns the refs that tile a node of the old tree, with an empty bucket for whatever cannot stay where it is.
func (g *grafter) take(n *node) []ref {
	at, now := n.at, n.now
	_, mended := g.old.disk.mended[at]
	sameShape := !mended && len(n.then) == 1 && len(now) == 1 && now[0].isPage == n.then[0].isPage
	unchanged := sameShape && !g.old.mark.precedes(now[0].undo)
	if g.isAboveBuckets(n) {
		if g.old.unfold(n).children[0] == nil {
			return nil // the walker has failed
		}
		inner := n.now
		refs := slices.Concat(g.take(n.children[0]), g.take(n.children[1]))
		isInLog := now[0].at.offset() < g.old.versions.latest().treeEnd
		if unchanged && isInLog && !importResidency.holds(at) && slices.Equal(refs, inner) {
			return now
		}
		return g.paged(refs, at)
	}
	g.grown.buckets++
	if !sameShape || now[0].isPage || n.keys == none {
		g.old.export(&g.loose, n, math.MaxInt)
		return []ref{{depth: uint8(at.depth), epoch: noEpoch}}
	}
	b := g.old.bucket(&now[0])
	g.grown.liveBytes += liveBytes(b.size)
	if !unchanged {
		for _, e := range changesBetween(b.entries(nil), g.old.unfold(n).entries) {
			g.loose.Entries = proof.AppendEntry(g.loose.Entries, e.key, e.value)
		}
	}
	return now
}

// paged makes a page of the refs that tile a subtree, if one begins at its depth.
func (g *grafter) paged(refs []ref, at position) []ref {
	if at.depth%pageBits != 0 || g.err != nil || g.old.err != nil {
		return refs
	}
	r := ref{depth: uint8(at.depth), isPage: true, epoch: noEpoch}
	r.hash, r.keys = hashOfTiles(refs, at.depth)
	for i := range refs {
		r.epoch = r.epoch.older(refs[i].epoch)
	}
	if importResidency.holds(at) {
		r.holdWithQuarters(refs)
		return []ref{r}
	}
	var out records
	within := page(refs).encode(&out)
	var base uint64
	base, g.err = g.tree.append(&out)
	r.at = within.from(base)
	r.epoch = r.epoch.older(epochOf(r.at))
	return []ref{r}
}
