package stages

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/blockstore"
	"github.com/tessel-network/tessel/internal/forkchoice"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// rivalPatience is how long the best chain may go without data before lighter
// ones that still beat the head are fetched too. Until then they would most
// likely be wasted; after it the best may be withheld.
const rivalPatience = 2 * time.Second

type wanting struct {
	gaps      []Gap
	gapsKnown bool
	patience  machine.Timer
	fed       bool // the best chain has had data since patience was set
	starved   bool
}

// Gap is a stretch of missing headers on the chain that ends in Tip. The
// highest headers are the most urgent, unless Rising.
type Gap struct {
	Tip         chain.Ref // at or above Last
	First, Last uint64
	Rising      bool
	// Forked says that the node holds a rival at Last, so that Tip's chain meets
	// one that is held somewhere in the gap: probe before asking.
	Forked bool
}

// MissingHeaders lists the gaps that there is room to fill, most urgent first.
// The slice must not be changed.
func (s *Stages) MissingHeaders() []Gap {
	w := &s.wanting
	if s.stopped() {
		return nil
	}
	if w.gapsKnown {
		return w.gaps
	}
	w.gaps, w.gapsKnown = nil, true
	for _, run := range s.progress.Final[1:] {
		s.addGaps(chain.Ref{Height: run.First - 1, Hash: run.Parent})
	}
	for _, bottom := range s.tree.Bottoms() {
		if !s.awaited(parentOf(bottom.Header)) {
			s.addGaps(parentOf(bottom.Header))
		}
	}
	if s.far != nil && s.isNew(s.far) {
		s.addGaps(s.far.Ref())
	}
	slices.SortStableFunc(w.gaps, func(a, b Gap) int {
		if a.Rising && b.Rising {
			return cmp.Compare(a.First, b.First)
		}
		return cmp.Compare(urgency(b), urgency(a))
	})
	if s.mending.headers != nil {
		w.gaps = slices.Insert(w.gaps, 0, *s.mending.headers)
	}
	if s.repairer.headers != nil {
		w.gaps = append(w.gaps, *s.repairer.headers)
	}
	return w.gaps
}

func urgency(g Gap) uint64 {
	if g.Rising {
		return 0
	}
	return g.Last
}

// addGaps lists what is missing from a block downwards, where there is room for
// it: just below a run, or just above the final headers and the head.
func (s *Stages) addGaps(tip chain.Ref) {
	if s.settled(tip.Height) {
		return
	}
	runs := s.progress.Final
	above := slices.IndexFunc(runs, func(r blockstore.Run) bool { return r.Last >= tip.Height })
	floor := runs[len(runs)-1].Last + 1
	if above > 0 {
		floor = runs[above-1].Last + 1
	}
	reach := uint64(s.config.WindowHeaders)
	if s.tree.Len() > crowdFactor/2*s.headerRoom() {
		reach = min(reach, wire.MaxHeaders)
	}
	if above > 0 {
		low := max(floor, runs[above].First-min(runs[above].First, reach))
		if gap, ok := s.hole(tip, low, tip.Height); ok {
			s.wanting.gaps = append(s.wanting.gaps, gap)
		}
		// A certificate whose block nobody has must not stop the chain below it.
		if low == floor || !isEmpty(runs[above]) || s.awaited(tip) {
			return
		}
	}
	last := min(tip.Height, max(floor+reach, s.horizon()))
	for last < tip.Height && s.onlyDeadAt(last) {
		last++ // they show nothing about tip's chain, and will never make room
	}
	if gap, ok := s.hole(tip, floor, last); ok {
		gap.Rising = !gap.Forked
		s.wanting.gaps = append(s.wanting.gaps, gap)
	}
}

func (s *Stages) onlyDeadAt(height uint64) bool {
	for n := range s.tree.At(height) {
		if !n.Dead() {
			return false
		}
	}
	return s.tree.Has(height)
}

// hole is the heights from last down, but not below low, that hold no header.
func (s *Stages) hole(tip chain.Ref, low, last uint64) (Gap, bool) {
	gap := Gap{Tip: tip, First: last, Last: last}
	switch {
	case last < low:
		return gap, false
	case s.tree.Has(last):
		gap.First, gap.Forked = low, true
		return gap, last == tip.Height
	case last < tip.Height && s.fragmentBetween(last, tip.Height):
		return gap, false // that one's gap is the same
	}
	for gap.First > low && !s.tree.Has(gap.First-1) {
		gap.First--
	}
	return gap, true
}

func (s *Stages) fragmentBetween(low, high uint64) bool {
	return slices.ContainsFunc(s.tree.Bottoms(), func(n *node) bool { return low < n.Height && n.Height <= high })
}

// Need is the missing parts of one block.
type Need struct {
	Header     *chain.Header
	Body, Diff bool
}

func needOf(h *chain.Header, missing blockstore.Parts) Need {
	return Need{h, missing.Has(blockstore.Body), missing.Has(blockstore.Diff)}
}

// MissingPayloads yields, most urgent first, the parts that are neither saved
// nor being saved, of every chain that could replace the head, within the window.
// The stages must not be offered anything until it has returned.
func (s *Stages) MissingPayloads() iter.Seq[Need] {
	return func(yield func(Need) bool) {
		if s.stopped() || !s.rooted() || !s.footing.recovered {
			return
		}
		window := s.windowBytes()
		next := func(n *node) bool {
			missing := blockstore.Payload &^ n.Notes.held
			return missing == 0 || s.repairer.parts(n.Ref()) != 0 || yield(needOf(n.Header, missing))
		}
		for _, tip := range s.contenders() {
			for n := range s.toFetch(tip) {
				if !s.inWindow(n, window) {
					break
				} else if !next(n) {
					return
				}
			}
		}
		for _, lost := range s.repairer.payloads {
			if !yield(needOf(lost.header, lost.parts)) {
				return
			}
		}
	}
}

// contenders lists the tips whose chains are wanted: the best, and its rivals
// once it has starved. Their order is then drawn, because a peer rests after a
// refusal, and would never get beyond a first chain that nobody has.
func (s *Stages) contenders() []*node {
	tips := []*node{s.tree.Best()}
	if s.wanting.starved {
		tips = append(tips, slices.DeleteFunc(slices.Clone(s.tree.Tips()), func(n *node) bool { return !s.isRival(n) })...)
		s.env.Rand().Shuffle(len(tips), func(i, j int) { tips[i], tips[j] = tips[j], tips[i] })
	}
	return tips
}

// toFetch yields, lowest first, the blocks that may lack parts: of the best
// chain, or of a rival above its fork.
func (s *Stages) toFetch(tip *node) iter.Seq[*node] {
	if best := s.tree.Best(); tip != best {
		return slices.Values(forkchoice.Path(s.tree.Fork(tip, best), tip))
	}
	return func(yield func(*node) bool) {
		for height := s.wholeHeight() + 1; height <= tip.Height && yield(s.tree.BestAt(height)); {
			height++
		}
	}
}

func (s *Stages) windowBytes() int64 {
	return cmp.Or(int64(s.config.WindowBytes), max(windowsAhead*max(int64(s.state.WindowBytes()), s.replayer.plan.SpillBytes), 256<<20))
}

// inWindow reports whether a block is near enough to be asked for. Those that
// the head cannot move without always are.
func (s *Stages) inWindow(n *node, window int64) bool {
	return n.BytesSince(s.head) <= window || !n.Previous().Beats(s.head.Header) ||
		s.snapshot != nil && n.Height <= s.snapshot.Highest
}

// isRival reports whether a tip is not the best, but is worth fetching.
func (s *Stages) isRival(tip *node) bool {
	return tip.Attached() && !tip.Ready() && tip != s.tree.Best() && tip.Beats(s.head.Header)
}

// watchRivals times the best chain for as long as it has a rival.
func (s *Stages) watchRivals() {
	w := &s.wanting
	if w.patience != nil || w.starved && !w.fed && !s.tree.Best().Ready() {
		return
	}
	if w.starved, w.fed = false, false; slices.ContainsFunc(s.tree.Tips(), s.isRival) {
		w.patience = s.after(rivalPatience, func() { w.patience, w.starved = nil, !w.fed })
	}
}
