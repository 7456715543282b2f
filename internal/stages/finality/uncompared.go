package finality

import (
	"cmp"
	"math"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// A certificate that neither begins a run nor can be compared now is kept on disk until a saved run
// holds its height: it may be in a gap, or below the first header. Any peer can replay true ones, so
// no bounded list would do. There is at most one for each height, since a second is a conflict.
//
// Until the node has built on a run, a start under another checkpoint may drop it. So every certificate but the
// highest is kept too, whatever it has agreed with, until the node has applied the final block at its height.

// maxQueued bounds the certificates that wait for the disk. The fetcher checks far fewer in the time of an fsync.
const maxQueued = 4096

type uncompared struct {
	queue   []*chain.Certificate
	heights blockstore.Spans // covers those on disk
	unbuilt blockstore.Spans // the stretches of those that have been compared, and stay until their heights are applied
	owed    blockstore.Spans // those of them that the start found, until it has checked all that it must
	busy    bool
	retryAt uint64 // the count of commits at which a header that was lost may be back
	from    uint64 // where the next comparison begins, so that such a header holds up no other
}

// keep has a certificate compared later. It may be nil.
func (t *Tracker) keep(c *chain.Certificate) {
	u := &t.uncompared
	if c != nil && len(u.queue) < maxQueued && !slices.ContainsFunc(u.queue, func(q *chain.Certificate) bool { return q.Block == c.Block }) {
		u.queue = append(u.queue, c)
	}
}

// keepUnlessBuiltOn keeps a certificate whose height the node has yet to apply. It may be nil.
func (t *Tracker) keepUnlessBuiltOn(c *chain.Certificate) {
	built := t.saver.Durable().Applied
	if t.head.HasState() {
		built = max(built, t.head.Final().Height)
	}
	if c != nil && c.Block.Height > built {
		t.keep(c)
	}
}

// mayHave reports whether a certificate for a height may be kept, and yet to be compared.
func (u *uncompared) mayHave(height uint64) bool {
	return u.heights.Has(height) || atHeight(u.queue, height) >= 0
}

// resumeUncompared finds those of earlier starts, of which one may be what the saved conflict contradicts.
func (t *Tracker) resumeUncompared() {
	if t.certifiedTwice > 0 {
		t.conflict = cmp.Or(t.conflict, t.openConflict)
		t.haltOnTwo(t.certifiedTwice)
	}
	u := &t.uncompared
	var err error
	u.heights, err = t.store.UncomparedHeights()
	u.owed = u.heights.Without(t.saver.Durable().Final[0].Last+1, math.MaxUint64)
	if !t.loop.Succeeded(err) || t.openConflict == nil {
		return
	}
	c := t.openConflict
	kept, err := t.store.Uncompared(c.Block.Height)
	if i := atHeight(kept, c.Block.Height); t.loop.Succeeded(err) && i >= 0 && kept[i].Block != c.Block {
		t.compare(claim{c.Block, c}, kept[i].Block.Hash)
		t.haltOnTwo(c.Block.Height)
	}
}

// firstIn is the lowest of some heights that is in a run, and not below another.
func firstIn(heights blockstore.Spans, runs []blockstore.Run, from uint64) (height uint64, ok bool) {
	for _, run := range runs {
		for _, span := range heights {
			if first := max(from, run.First, span.First); first <= min(run.Last, span.Last) {
				return first, true
			}
		}
	}
	return 0, false
}

// owesComparison reports that the first run holds the height of a certificate that may have been kept before this start.
// Only those hold up queries, or any peer could, by replaying more.
func (t *Tracker) owesComparison() bool {
	_, owes := firstIn(t.uncompared.owed, t.runs[:1], 0)
	return owes
}

func atHeight(list []*chain.Certificate, height uint64) int {
	return slices.IndexFunc(list, func(c *chain.Certificate) bool { return c.Block.Height == height })
}

// next is a height that has a new certificate, or may have an old one and is in a run.
func (u *uncompared) next(runs []blockstore.Run, commits uint64) (height uint64, ok bool) {
	if height, ok := firstIn(u.owed, runs, 0); ok {
		return height, true
	}
	if len(u.queue) > 0 {
		return u.queue[0].Block.Height, true
	}
	if commits < u.retryAt {
		return 0, false
	}
	if height, ok := firstIn(u.heights, runs, u.from); ok {
		return height, true
	}
	return firstIn(u.heights, runs, 0)
}

// compareKept takes up one stretch of heights: it saves the new certificates, and compares all that it can.
func (t *Tracker) compareKept() {
	u := &t.uncompared
	applied := t.saver.Durable().Applied
	if len(u.unbuilt) > 0 && !u.busy {
		if stretch := blockstore.UncomparedStretch(u.unbuilt[0].First); stretch.Last <= applied { // the comparison will delete them
			u.unbuilt, u.heights = u.unbuilt.Without(stretch.First, stretch.Last), u.heights.With(stretch.First, stretch.Last)
		}
	}
	if u.busy || len(u.queue)+len(u.heights) == 0 || t.conflictIsLasting() {
		return
	}
	runs := slices.Concat(t.saver.Durable().Earlier, t.saver.Durable().Final)
	height, ok := u.next(runs, t.saver.Counters().Commits)
	if !ok {
		return
	}
	job := comparison{stretch: blockstore.UncomparedStretch(height), runs: runs, applied: applied}
	u.queue = slices.DeleteFunc(u.queue, func(c *chain.Certificate) bool {
		if blockstore.UncomparedStretch(c.Block.Height) != job.stretch {
			return false
		}
		job.added = append(job.added, c)
		u.heights = u.heights.With(c.Block.Height, c.Block.Height)
		return true
	})
	u.busy = true
	var err error
	t.loop.Do(machine.Chore, machine.Cost{ReadBytes: chain.HeaderBytes}, func() { err = job.run(t.store) }, func() {
		u.busy = false
		for _, block := range job.agreed {
			t.noteCertified(block)
		}
		for _, c := range job.conflicts {
			t.compare(claim{c.Block, c.Certificate}, c.final)
			if c.twice {
				t.haltOnTwo(c.Block.Height)
			}
		}
		if slices.ContainsFunc(job.agreed, func(block chain.Ref) bool { return block.Height > applied }) {
			u.unbuilt = u.unbuilt.With(job.stretch.First, job.stretch.Last)
		}
		for _, run := range runs { // also if a header was lost, as no peer need have it
			u.owed = u.owed.Without(max(run.First, job.stretch.First), min(run.Last, job.stretch.Last))
		}
		if !t.loop.Succeeded(cmp.Or(err, job.unread)) {
			u.retryAt, u.from = t.saver.Counters().Commits+1, job.stretch.Last+1
			return
		}
		for _, run := range runs {
			u.heights = u.heights.Without(max(run.First, job.stretch.First), min(run.Last, job.stretch.Last))
		}
	})
}

// comparison is the job of compareKept.
type comparison struct {
	stretch blockstore.Span
	runs    []blockstore.Run
	added   []*chain.Certificate
	applied uint64

	agreed    []chain.Ref
	conflicts []conflict
	unread    error // why a header in a run could not be read
}

// conflict is a certificate that names another block than final.
type conflict struct {
	*chain.Certificate
	final chain.Hash
	twice bool // final is what another certificate names
}

func (j *comparison) run(store storage.Store) error {
	before, err := store.Uncompared(j.stretch.First)
	if err != nil {
		return err
	}
	list := slices.Clone(before)
	for _, c := range j.added {
		if i := atHeight(list, c.Block.Height); i < 0 {
			list = append(list, c)
		} else if list[i].Block != c.Block {
			j.conflicts = append(j.conflicts, conflict{c, list[i].Block.Hash, true})
		}
	}
	if len(j.conflicts) == 0 { // or else both stay as evidence
		list = slices.DeleteFunc(list, func(c *chain.Certificate) bool { return j.agrees(store, c) && c.Block.Height <= j.applied })
	}
	if slices.Equal(list, before) {
		return nil
	}
	return store.SetUncompared(j.stretch.First, list)
}

// agrees reports that a run has a certificate's block.
func (j *comparison) agrees(store storage.Store, c *chain.Certificate) bool {
	run, ok := storage.RunAt(j.runs, c.Block.Height)
	if !ok {
		return false
	}
	final, err := readFinal(store, run, c.Block.Height)
	if final.Height != c.Block.Height {
		j.unread = err
	} else if final != c.Block {
		j.conflicts = append(j.conflicts, conflict{c, final.Hash, false})
	} else {
		j.agreed = append(j.agreed, final)
	}
	return final == c.Block
}
