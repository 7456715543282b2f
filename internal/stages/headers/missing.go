package headers

import (
	"cmp"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages/stage"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/wire"
)

// Gap is a stretch of missing headers on the chain that ends in Tip. The
// highest headers are the most urgent, unless Rising.
type Gap struct {
	Tip         chain.Ref // at or above Last
	First, Last uint64
	Rising      bool
	// Forked says that the node holds a rival at Last, so that Tip's chain meets
	// one that is held somewhere in the gap: probe before asking.
	Forked bool
	// Loose says that only a header that anyone can replay leads to Tip, so nobody need have it.
	Loose bool
}

// seekHeaders is how many headers above the best are asked for by SeekNext.
const seekHeaders = 64

// SeekNext says whether the headers that follow the best chain are wanted before all others.
// Otherwise they wait until a distant certificate has been linked down to them.
func (s *Stage) SeekNext(seeking bool) { s.seeking = seeking }

// Missing lists the gaps that there is room to fill, most urgent first.
// The slice must not be changed.
func (s *Stage) Missing() []Gap {
	if s.loop.Stopped() {
		return nil
	}
	if !s.tree.Unfolding() {
		return s.gaps()
	}
	return slices.DeleteFunc(slices.Clone(s.gaps()), func(g Gap) bool { return !g.Loose && s.tree.Folded(g.Last) }) // the disk comes first
}

func (s *Stage) gaps() []Gap {
	q := search{tree: s.tree, version: s.tree.Version(), horizon: s.window.Horizon(), reach: s.window.BaseHeaders()}
	if s.window.Crowd() > crowdFactor/2*s.window.Headers() {
		q.reach = min(q.reach, wire.MaxHeaders)
	}
	q.stuck = s.tree.Best().Height < q.horizon && s.tree.Best().Height >= s.finality.Top().Height
	if s.seeking {
		q.next = min(s.tree.Best().Height+seekHeaders, q.horizon)
	}
	if len(s.tree.Bottoms()) > 0 {
		q.ready = s.tree.BestReady()
	}
	if s.overflow != nil && s.IsNew(s.overflow) {
		q.overflow = s.overflow
	}
	gaps := s.memo.find(q, s.finality.Growing())
	if lost := s.finality.Lost(); lost != nil {
		gaps = slices.Concat(gapOf(lost), gaps)
	}
	if lost := s.repairer.WantedHeaders(); lost != nil {
		gaps = slices.Concat(gaps, gapOf(lost))
	}
	return gaps
}

// MissingOf is Missing without the loose gaps that are not the first below a header.
func (s *Stage) MissingOf(tip chain.Ref) []Gap {
	if n := s.tree.Get(tip); n != nil && !n.Attached() {
		tip = s.tree.FirstUnready(n).ParentRef()
	}
	return slices.DeleteFunc(slices.Clone(s.Missing()), func(g Gap) bool { return g.Loose && g.Tip != tip })
}

func gapOf(lost *storage.LostHeaders) []Gap {
	return []Gap{{Tip: lost.Tip, First: lost.First, Last: lost.Last}}
}

// search is all that the gaps depend on, besides the final runs.
type search struct {
	tree     *stage.Tree
	version  uint64 // of the tree
	overflow *chain.Header
	ready    *stage.Node // the best block that is whole with all its ancestors; nil without fragments
	horizon  uint64
	stuck    bool   // the best attached chain ends below the horizon
	reach    uint64 // the length of a gap, at most
	next     uint64 // if not zero, the headers up to this height come before all others
}

// memo is the last search with its result. The fetcher asks after every message, and a
// search can walk a whole window of heights. Nothing has to invalidate it: the search
// cannot see anything that is not compared here.
type memo struct {
	search search
	runs   []blockstore.Run
	gaps   []Gap
}

func (m *memo) find(q search, runs []blockstore.Run) []Gap {
	if q != m.search || !slices.Equal(runs, m.runs) {
		m.search = q
		m.runs = append(m.runs[:0], runs...)
		m.gaps = q.gaps(runs)
	}
	return m.gaps
}

// gaps lists what is missing below each run, each fragment and the overflow.
func (q search) gaps(runs []blockstore.Run) (gaps []Gap) {
	var awaited []chain.Ref
	for _, run := range runs[1:] {
		below := chain.Ref{Height: run.First - 1, Hash: run.Parent}
		awaited = append(awaited, below)
		gaps = append(gaps, q.gapsBelow(below, runs, true)...)
	}
	for _, bottom := range q.tree.Bottoms() {
		// Defence: replayed headers of a lost branch are not probed.
		if parent := bottom.ParentRef(); !slices.Contains(awaited, parent) && q.mayWin(bottom) {
			gaps = append(gaps, q.gapsBelow(parent, runs, false)...)
		}
	}
	if q.overflow != nil {
		tip := q.overflow.Ref()
		gaps = append(gaps, q.gapsBelow(tip, runs, slices.Contains(awaited, tip))...)
	}
	slices.SortStableFunc(gaps, func(a, b Gap) int {
		if soon := a.Last <= q.next; soon != (b.Last <= q.next) {
			return cmp.Compare(a.Last, b.Last)
		}
		if a.Rising && b.Rising {
			return cmp.Compare(a.First, b.First)
		}
		return cmp.Compare(urgency(b), urgency(a))
	})
	return gaps
}

// mayWin reports whether a fragment holds a header that beats what the node has whole. Anyone
// can replay the others, and nobody need have what lies below them.
func (q search) mayWin(bottom *stage.Node) bool {
	for open := []*stage.Node{bottom}; len(open) > 0; {
		n := open[len(open)-1]
		open = open[:len(open)-1]
		if q.ready == nil || n.Beats(q.ready.Header) {
			return true
		}
		for child := range n.Children() {
			if !child.Dead() {
				open = append(open, child)
			}
		}
	}
	return false
}

// urgency puts the gaps that are filled from the top down first, the highest of them first.
func urgency(g Gap) uint64 {
	if g.Rising {
		return 0
	}
	return g.Last
}

// gapsBelow lists what is missing from a block downwards, where there is room for
// it: just below a run, or just above the final headers and the head. The block is
// awaited if it is the next that some run needs.
func (q search) gapsBelow(tip chain.Ref, runs []blockstore.Run, awaited bool) (gaps []Gap) {
	_, final := storage.RunAt(runs, tip.Height)
	if final || tip.Height <= max(runs[0].Last, q.tree.Root().Height) {
		return nil
	}
	above := slices.IndexFunc(runs, func(r blockstore.Run) bool { return r.Last >= tip.Height })
	floor := runs[len(runs)-1].Last + 1
	if above > 0 {
		floor = runs[above-1].Last + 1
	}
	last := min(tip.Height, max(floor+q.reach, q.horizon))
	if above > 0 {
		low := max(floor, runs[above].First-min(runs[above].First, q.reach))
		if gap, ok := q.hole(tip, low, tip.Height); ok {
			gap.Loose = !awaited
			gaps = append(gaps, gap)
		}
		// A certificate whose block nobody has must not stop the chain below it.
		linking := low == floor || !runs[above].Empty() || awaited
		if linking && (above > 1 || q.next == 0 || (low == floor && tip.Height <= q.next)) {
			return gaps
		}
		if linking {
			last = min(tip.Height, q.next)
		}
	}
	// Branches that have lost show nothing about tip's chain, and the head will never pass them to make room.
	// So that chain is followed from the top down.
	blocked := q.stuck && last < tip.Height && q.tree.Has(last)
	if blocked {
		floor, last = max(floor, tip.Height-min(tip.Height, q.reach)), tip.Height
	}
	if gap, ok := q.hole(tip, floor, last); ok {
		gap.Rising, gap.Loose = !gap.Forked && !blocked, !awaited
		gaps = append(gaps, gap)
	}
	return gaps
}

// hole is the heights from last down, but not below low, that hold no header.
func (q search) hole(tip chain.Ref, low, last uint64) (Gap, bool) {
	gap := Gap{Tip: tip, First: last, Last: last}
	switch {
	case last < low:
		return gap, false
	case q.tree.Has(last):
		gap.First, gap.Forked = low, true
		return gap, last == tip.Height
	case last < tip.Height && q.fragmentBetween(last, tip.Height):
		return gap, false // the gap below that fragment covers these heights
	}
	for gap.First > low && !q.tree.Has(gap.First-1) {
		gap.First--
	}
	return gap, true
}

func (q search) fragmentBetween(low, high uint64) bool {
	return slices.ContainsFunc(q.tree.Bottoms(), func(n *stage.Node) bool { return low < n.Height && n.Height <= high && q.mayWin(n) })
}
