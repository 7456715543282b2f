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
//
// The files and the progress are written by different jobs, in either order. So the commit that
// replaces a certificate lists it as overtaken, as does each later one until its file is durable
// or its height is applied.

const (
	// maxQueued bounds the certificates that wait for the disk, besides those of the progress.
	// The fetcher checks far fewer in the time of an fsync.
	maxQueued = 4096
	// maxOvertaken is how many the progress lists before commits wait for the files. A commit adds
	// at most two, and they are written first, so it takes a chore that lasts for dozens of commits.
	maxOvertaken = 64
)

type uncompared struct {
	queue   []*chain.Certificate // on their way to their files, and in no saved progress
	heights blockstore.Spans     // covers those on disk
	unbuilt blockstore.Spans     // the stretches of those that have been compared, and stay until their heights are applied
	owed    blockstore.Spans     // those of them that the start found, until it has checked all that it must
	busy    bool
	retryAt uint64 // the count of commits at which a header that was lost may be back
	from    uint64 // where the next comparison begins, so that such a header holds up no other
}

// keep has a certificate compared later. It may be nil.
func (t *Tracker) keep(c *chain.Certificate) {
	same := func(other *chain.Certificate) bool { return names(other, c.Block) }
	switch u, saved := &t.uncompared, t.saver.Latest(); {
	case c == nil || slices.ContainsFunc(t.evidence.Overtaken, same):
	case same(saved.Certificate) || same(saved.Conflict):
		t.evidence.Overtaken = append(slices.Clip(t.evidence.Overtaken), c)
	case len(u.queue) < maxQueued && !slices.ContainsFunc(u.queue, same):
		u.queue = append(u.queue, c)
	}
}

// HoldsCommits reports that the next commit must wait, as it would list too many overtaken certificates.
func (t *Tracker) HoldsCommits() bool {
	return len(t.evidence.Overtaken) > maxOvertaken && t.comparesKept()
}

// comparesKept is false if nothing could lift the halt, or if the node has lost the record that says which certificates count.
func (t *Tracker) comparesKept() bool { return !t.evidence.Finding.Permanent() && !t.lacksRules }

// built is the highest final block that the node has applied.
func (t *Tracker) built() uint64 {
	if t.head.HasState() {
		return max(t.saver.Durable().Applied, t.head.Final().Height)
	}
	return t.saver.Durable().Applied
}

// keepUnlessBuiltOn keeps a certificate unless the node has applied its height, and has that in a run. It may be nil.
func (t *Tracker) keepUnlessBuiltOn(c *chain.Certificate) {
	if c == nil {
		return
	}
	if _, inRun := storage.RunAt(t.allRuns(), c.Block.Height); c.Block.Height > t.built() || !inRun {
		t.keep(c)
	}
}

// resumeUncompared finds those of earlier starts.
func (t *Tracker) resumeUncompared() {
	heights, err := t.store.UncomparedHeights()
	t.loop.Succeeded(err)
	for _, c := range t.saver.Durable().Overtaken {
		heights = heights.With(c.Block.Height, c.Block.Height)
	}
	t.uncompared.heights, t.uncompared.owed = heights, heights.Without(t.saver.FinalRun().Last+1, math.MaxUint64)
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
func (u *uncompared) next(runs []blockstore.Run, overtaken []*chain.Certificate, commits uint64) (height uint64, ok bool) {
	if len(overtaken) > 0 {
		return overtaken[0].Block.Height, true
	}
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
	if u.busy || len(t.evidence.Overtaken)+len(u.queue)+len(u.heights) == 0 || !t.comparesKept() {
		return
	}
	runs := slices.Concat(t.saver.Durable().Earlier, t.saver.Durable().Final)
	height, ok := u.next(runs, t.evidence.Overtaken, t.saver.Counters().Commits)
	if !ok {
		return
	}
	job := comparison{stretch: blockstore.UncomparedStretch(height), runs: runs, applied: applied, built: t.built(), keys: t.keys}
	take := func(c *chain.Certificate) bool {
		if blockstore.UncomparedStretch(c.Block.Height) != job.stretch {
			return false
		}
		job.added = append(job.added, c)
		u.heights = u.heights.With(c.Block.Height, c.Block.Height)
		return true
	}
	for _, c := range t.evidence.Overtaken {
		take(c)
	}
	u.busy, u.queue = true, slices.DeleteFunc(u.queue, take)
	var err error
	t.loop.Do(machine.Chore, machine.Cost{ReadBytes: chain.HeaderBytes}, func() { err = job.run(t.store) }, func() {
		u.busy = false
		if err == nil { // or else the node stops
			filed := func(c *chain.Certificate) bool { return slices.Contains(job.added, c) }
			t.evidence.Overtaken = slices.DeleteFunc(slices.Clone(t.evidence.Overtaken), filed)
		}
		for _, c := range job.compared {
			if c.twice && job.keys != t.keys {
				t.keep(c.Certificate) // the other may no longer count
			} else if c.twice {
				t.conflict(c.Certificate, c.final, false)
			} else {
				t.compare(claim{c.Block, c.Certificate}, c.final)
			}
		}
		if slices.ContainsFunc(job.compared, func(c outcome) bool { return c.Block.Height > applied }) {
			u.unbuilt = u.unbuilt.With(job.stretch.First, job.stretch.Last)
		}
		for _, run := range runs { // also if a header was lost, as no peer need have it
			u.owed = u.owed.Without(max(run.First, job.stretch.First), min(run.Last, job.stretch.Last))
		}
		// A snapshot would wait for a header that is reported lost now, though it may not need it.
		if (err == nil && storage.IsDamage(job.unread) && !t.head.HasState()) || !t.loop.Succeeded(cmp.Or(err, job.unread)) {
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
	applied uint64 // as saved; files lose their certificates up to here
	built   uint64 // no new certificate up to here needs a file
	keys    *chain.Genesis

	compared []outcome
	unread   error // why a header in a run could not be read
}

// outcome is a certificate, and the block that is final at its height without it.
type outcome struct {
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
		} else if !counts(list[i], j.keys) {
			list[i] = c
		} else if list[i].Block != c.Block {
			j.compared = append(j.compared, outcome{c, list[i].Block.Hash, true})
		}
	}
	if len(j.compared) == 0 { // or else both stay as evidence
		list = slices.DeleteFunc(list, func(c *chain.Certificate) bool {
			height := c.Block.Height
			if !j.agrees(store, c) {
				return !counts(c, j.keys)
			}
			return height <= j.applied || (height <= j.built && atHeight(before, height) < 0)
		})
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
	} else {
		j.compared = append(j.compared, outcome{c, final.Hash, false})
	}
	return final == c.Block
}
