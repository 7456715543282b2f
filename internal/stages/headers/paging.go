package headers

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages/forkchoice"
	"github.com/tessel-network/tessel/internal/stages/stage"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// In a long stall of finality there are more headers than memory has room for. The pages of the
// tree that were used least recently are then folded, and read back when some stage needs them.
// While finality keeps up, only a small node on a fast chain folds any.

// lastHeadersShare divides the tree's limit, to give the room for the last headers of one chain's folded pages.
const lastHeadersShare = 3

// page is what is saved at some heights.
type page struct {
	entries  []blockstore.Entry
	headless blockstore.Headless
}

func readPage(store storage.Store, first, last uint64) (p page, err error) {
	if p.entries, err = store.Entries(first, last); err == nil {
		p.headless, err = store.Headless(first, last)
	}
	if err != nil {
		return p, fmt.Errorf("reading saved headers: %w", err)
	}
	return p, nil
}

// Resume reads the saved headers that are not in a final run, and folds them as it goes. Each
// comes with the parts of its block that are saved, so this resumes the bodies and diffs too.
func (s *Stage) Resume() error {
	runs := slices.Clone(s.finality.Runs())
	for i := 1; i < len(runs); i++ { // one that was being linked down through the state's chain must not cut that in two
		runs[i].First = max(runs[i].First, min(runs[i].Last, s.state.Head().Height)+1)
	}
	former := cmp.Or(s.saver.Durable().HighWater.Best(), s.tree.Root().Header)
	var pageEnd uint64
	for _, span := range storage.Unsettled(s.store, runs) {
		p, err := readPage(s.store, span.First, span.Last)
		if err != nil {
			return err
		}
		maps.Copy(s.headless, p.headless)
		for _, e := range p.entries {
			if e.Header.Height > pageEnd {
				_, pageEnd = s.tree.Page(e.Header.Height)
				s.fold(former)
			}
			s.takeSaved(e)
			if e.Parts.Has(blockstore.Invalid) {
				s.invalidAtStart++
			}
		}
	}
	return s.UnfoldNow()
}

// Resuming reports that a page is due.
func (s *Stage) Resuming() bool { return s.tree.Unfolding() }

// Step folds pages until the tree fits, and starts to read the next one that is due.
func (s *Stage) Step() {
	if s.head.HasState() && s.head.Recovered() && s.head.Height() >= s.saver.FinalRun().Last {
		s.tree.Reconsider()
	}
	s.beginTurn()
	awaitsCommit := s.fold(s.tree.BestReady().Header)
	s.timeTurn()
	s.checkBelowHole()
	if s.tree.Due() == 0 || s.reading || awaitsCommit || s.saver.SavingOutsideTree() {
		return
	}
	s.reading = true
	first, last := s.tree.ToRead(s.tree.Due())
	var p page
	var err error
	s.loop.Do(machine.Read, machine.Cost{ReadBytes: int(last-first+1) * chain.HeaderBytes}, func() {
		p, err = readPage(s.store, first, last)
	}, func() {
		s.reading = false
		if s.loop.Succeeded(err) {
			s.unfold(first, last, p)
			s.finality.Link()
		}
	})
}

// UnfoldNow reads all the pages that are due, and blocks while it does. It is for the start.
func (s *Stage) UnfoldNow() error {
	for s.tree.Unfolding() {
		first, last := s.tree.ToRead(s.tree.Due())
		p, err := readPage(s.store, first, last)
		if err != nil {
			return err
		}
		s.unfold(first, last, p)
	}
	return nil
}

// fold brings the tree within its limit, as far as it can now, dropping the branches that lose to a header.
// It reports whether it could do more after the next commit.
func (s *Stage) fold(best *chain.Header) (awaitsCommit bool) {
	defer s.tree.EndRound()
	fits := func() bool { return s.tree.Len() <= s.window.Limit() }
	if !fits() || s.tree.HasFolds() {
		s.needWorkingSet()
	}
	if fits() {
		return false
	}
	keep := func(n *stage.Node) bool { return hasOnePart(n) || s.turn.has(n) }
	for _, height := range s.tree.Idle() {
		if !s.isSaved(height) {
			awaitsCommit = true
			continue
		}
		s.tree.Fold(height, forkchoice.Folding[stage.Notes]{Keep: keep, Best: best, MaxFragments: s.foldedFragments()})
		s.tree.Join(s.window.Limit()/lastHeadersShare, func(n *stage.Node) bool { return keep(n) || !isOnDisk(n) })
		if fits() {
			return false
		}
	}
	if awaitsCommit {
		s.saver.HurryQueued()
	}
	return awaitsCommit
}

// needWorkingSet keeps in memory the heights that the stages read without asking.
func (s *Stage) needWorkingSet() {
	final := s.saver.FinalRun().Last
	for _, height := range []uint64{s.head.Height(), s.head.Applied().Height, s.tree.Best().Height, s.finality.Top().Height, s.filling} {
		s.tree.Need(height)
	}
	s.tree.NeedUpTo(s.head.Height(), min(final, s.window.Horizon())) // final blocks are replayed many pages at a time
	if !s.window.Stalled() {                                         // the next certificate is then near, and should cost no refusal
		_, pageEnd := s.tree.Page(final + 1)
		s.tree.NeedUpTo(final, pageEnd+1)
	}
	if s.tree.Best().Height <= final { // the fragment above is about to attach
		s.tree.Need(final + 1)
	}
	if !s.head.HasState() {
		s.tree.Need(s.tree.Root().Height + 1)
		s.tree.Need(s.state.Head().Height)
		s.tree.Need(s.saver.Durable().Checked.Height)
	}
}

// noteFilling keeps a page in the working set for a moment, or until another is read, as the next header is likely to be in it too.
// One with more branches than the tree has room for would otherwise be read again for each.
func (s *Stage) noteFilling(height uint64) {
	if !s.tree.HasFolds() {
		return
	}
	if s.filling == 0 {
		s.loop.After(500*time.Millisecond, func() { s.filling = 0 })
	}
	s.filling = height
}

// hasOnePart is true of a block that a link could not stand for: it is saved for one stage's cursor, and not for the other's.
func hasOnePart(n *stage.Node) bool {
	return n.Notes.Saved().Has(blockstore.Body) != n.Notes.Saved().Has(blockstore.Diff)
}

func isOnDisk(n *stage.Node) bool {
	return n.Notes.Held() == n.Notes.Saved() && !n.Notes.Checking()
}

// isSaved reports whether the disk has all that is known about the blocks of the page that has a height.
func (s *Stage) isSaved(height uint64) bool {
	first, last := s.tree.Page(height)
	for height := last; height >= first; height-- {
		for n := range s.tree.At(height) {
			if !isOnDisk(n) {
				return false
			}
		}
	}
	return true
}

func (s *Stage) unfold(first, last uint64, p page) {
	if !s.tree.Folded(s.filling) { // the work has moved on to another page
		s.filling = 0
	}
	maps.Copy(s.headless, p.headless)
	s.tree.Unfold(last, func() {
		for _, e := range slices.Backward(p.entries) {
			s.takeSaved(e)
		}
	})
	for height := last; height >= first; height-- {
		for n := range s.tree.At(height) {
			if !n.Notes.Saved().Has(blockstore.Whole) && s.tree.OnBest(n) && height <= s.saver.WholeHeight() {
				s.saver.Lose(n, 0) // it was lost while it was folded
			}
			switch {
			case !n.Skips() || n.Dead(): // finality may have discarded a dead one's parent
			case s.tree.Folded(height): // it ends the page below
			case s.head.RestsOn(n):
				s.repairer.LoseApplied(&storage.LostHeaders{Tip: n.ParentRef(), First: n.Previous().Height + 1, Last: height - 1})
			default:
				s.tree.Detach(n) // its parent has been lost, and is now missing like any other
			}
		}
	}
}

// takeSaved has the tree know of a header that has been read from disk, and of its saved parts.
func (s *Stage) takeSaved(e blockstore.Entry) {
	h, n := e.Header, s.tree.Get(e.Header.Ref())
	_, inRun := storage.RunAt(s.finality.Runs(), h.Height)
	switch {
	case h.Height <= s.tree.Root().Height:
	case n != nil && (n.Notes.Final() || !inRun):
		s.head.NoteSaved(n, e.Parts)
	case n == nil && inRun && e.Parts.Has(blockstore.Final):
		s.finality.Add(e).Notes.MarkFinal()
	case !s.finality.Settled(h.Height):
		s.finality.Add(e)
	}
}
