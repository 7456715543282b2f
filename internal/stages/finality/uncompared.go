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
func (m *comparer) keep(c *chain.Certificate) {
	same := func(other *chain.Certificate) bool { return names(other, c.Block) }
	switch u, saved := &m.uncompared, m.saver.Latest(); {
	case c == nil || slices.ContainsFunc(m.evidence.Overtaken, same):
	case same(saved.Certificate) || same(saved.Conflict):
		m.evidence.Overtaken = append(slices.Clip(m.evidence.Overtaken), c)
	case len(u.queue) < maxQueued && !slices.ContainsFunc(u.queue, same):
		u.queue = append(u.queue, c)
	}
}

// HoldsCommits reports that the next commit must wait, as it would list too many overtaken certificates.
func (m *comparer) HoldsCommits() bool {
	return len(m.evidence.Overtaken) > maxOvertaken && m.comparesKept()
}

// comparesKept is false if nothing could lift the halt, or if the node has lost the record that says which certificates count.
func (m *comparer) comparesKept() bool { return !m.evidence.Finding.Permanent() && !m.lacksRules }

// built is the highest final block that the node has applied.
func (m *comparer) built() uint64 {
	if m.head.HasState() {
		return max(m.saver.Durable().Applied, m.head.Final().Height)
	}
	return m.saver.Durable().Applied
}

// keepUnlessBuiltOn keeps a certificate unless the node has applied its height, and has that in a run. It may be nil.
func (m *comparer) keepUnlessBuiltOn(c *chain.Certificate) {
	if c == nil {
		return
	}
	if _, inRun := storage.RunAt(m.allRuns(), c.Block.Height); c.Block.Height > m.built() || !inRun {
		m.keep(c)
	}
}

// resumeUncompared finds those of earlier starts.
func (m *comparer) resumeUncompared() {
	heights, err := m.store.UncomparedHeights()
	m.loop.Succeeded(err)
	for _, c := range m.saver.Durable().Overtaken {
		heights = heights.With(c.Block.Height, c.Block.Height)
	}
	m.uncompared.heights, m.uncompared.owed = heights, heights.Without(m.saver.FinalRun().Last+1, math.MaxUint64)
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
func (m *comparer) owesComparison() bool {
	_, owes := firstIn(m.uncompared.owed, m.runs[:1], 0)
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
func (m *comparer) compareKept() {
	u := &m.uncompared
	applied := m.saver.Durable().Applied
	if len(u.unbuilt) > 0 && !u.busy {
		if stretch := blockstore.UncomparedStretch(u.unbuilt[0].First); stretch.Last <= applied { // the comparison will delete them
			u.unbuilt, u.heights = u.unbuilt.Without(stretch.First, stretch.Last), u.heights.With(stretch.First, stretch.Last)
		}
	}
	if u.busy || len(m.evidence.Overtaken)+len(u.queue)+len(u.heights) == 0 || !m.comparesKept() {
		return
	}
	runs := slices.Concat(m.saver.Durable().Earlier, m.saver.Durable().Final)
	height, ok := u.next(runs, m.evidence.Overtaken, m.saver.Counters().Commits)
	if !ok {
		return
	}
	job := comparison{stretch: blockstore.UncomparedStretch(height), runs: runs, applied: applied, built: m.built(), keys: m.keys}
	take := func(c *chain.Certificate) bool {
		if blockstore.UncomparedStretch(c.Block.Height) != job.stretch {
			return false
		}
		job.added = append(job.added, c)
		u.heights = u.heights.With(c.Block.Height, c.Block.Height)
		return true
	}
	for _, c := range m.evidence.Overtaken {
		take(c)
	}
	u.busy, u.queue = true, slices.DeleteFunc(u.queue, take)
	var err error
	m.loop.Do(machine.Chore, machine.Cost{ReadBytes: chain.HeaderBytes}, func() { err = job.run(m.store) }, func() {
		u.busy = false
		if err == nil { // or else the node stops
			filed := func(c *chain.Certificate) bool { return slices.Contains(job.added, c) }
			m.evidence.Overtaken = slices.DeleteFunc(slices.Clone(m.evidence.Overtaken), filed)
		}
		for _, c := range job.compared {
			if c.twice && job.keys != m.keys {
				m.keep(c.Certificate) // the other may no longer count
			} else if c.twice {
				m.conflict(c.Certificate, c.final, false)
			} else {
				m.compare(claim{c.Block, c.Certificate}, c.final)
			}
		}
		if slices.ContainsFunc(job.compared, func(c outcome) bool { return c.Block.Height > applied }) {
			u.unbuilt = u.unbuilt.With(job.stretch.First, job.stretch.Last)
		}
		for _, run := range runs { // also if a header was lost, as no peer need have it
			u.owed = u.owed.Without(max(run.First, job.stretch.First), min(run.Last, job.stretch.Last))
		}
		// A snapshot would wait for a header that is reported lost now, though it may not need it.
		if (err == nil && storage.IsDamage(job.unread) && !m.head.HasState()) || !m.loop.Succeeded(cmp.Or(err, job.unread)) {
			u.retryAt, u.from = m.saver.Counters().Commits+1, job.stretch.Last+1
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
