package payloads

import (
	"iter"
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages/forkchoice"
	"github.com/tessel-network/tessel/internal/stages/stage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// stallTimeout is how long the best chain may go without data before lighter
// ones that still beat the head are fetched too. Until then they would most
// likely be wasted; after it the best may be withheld.
const stallTimeout = 2 * time.Second

// stall times the best chain's download while another chain is worth fetching.
type stall struct {
	timer   machine.Timer
	hadData bool // since the timer was set
	stalled bool
}

// Need is the missing parts of one block.
type Need struct {
	Header     *chain.Header
	Body, Diff bool
}

func needOf(h *chain.Header, missing blockstore.Parts) Need {
	return Need{h, missing.Has(blockstore.Body), missing.Has(blockstore.Diff)}
}

// Missing yields, most urgent first, the parts that are neither saved nor being
// saved, of every chain that could replace the head, within the window. Repairs come
// last. The stages must not be offered anything until it has returned.
func (s *Stage) Missing() iter.Seq[Need] { return s.missing(nil) }

// MissingOf is Missing without the branches that do not lead to a block, if that is
// attached and beats the head.
func (s *Stage) MissingOf(tip chain.Ref) iter.Seq[Need] { return s.missing(s.tree.Get(tip)) }

func (s *Stage) missing(toward *stage.Node) iter.Seq[Need] {
	return func(yield func(Need) bool) {
		if s.loop.Stopped() || !s.head.Rooted() || !s.head.Recovered() {
			return
		}
		reach := s.window.Bytes()
		for _, branch := range s.branches(toward) {
			for n := range branch {
				if !s.window.Contains(n, reach) {
					break
				}
				missing := blockstore.Payload &^ n.Notes.Held()
				mayBeSaved := s.tree.Unfolding() && s.tree.Folded(n.Height)
				if missing == 0 || mayBeSaved || s.repairer.WantedParts(n.Ref()) != 0 {
					continue
				}
				if !yield(needOf(n.Header, missing)) {
					return
				}
			}
		}
		for _, lost := range s.repairer.WantedPayloads() {
			if !yield(needOf(lost.Header, lost.Parts)) {
				return
			}
		}
	}
}

// branches lists the stretches of blocks that are wanted. Toward may be nil.
func (s *Stage) branches(toward *stage.Node) (list []iter.Seq[*stage.Node]) {
	best := s.tree.Best()
	if s.stall.stalled && toward != nil && toward.Attached() && !toward.Dead() && !toward.Ready() && toward.Beats(s.head.Node().Header) {
		if s.tree.OnBest(toward) {
			return append(list, s.bestUpTo(best))
		}
		if fork := s.tree.Fork(toward, best); fork != nil {
			return append(list, s.bestUpTo(fork), s.toFetch(toward))
		}
	}
	for _, tip := range s.wantedTips() {
		list = append(list, s.toFetch(tip))
	}
	return list
}

// wantedTips lists the tips whose chains are wanted: the best, and its rivals
// once it has stalled. Their order is then random: the fetcher backs off from a peer after
// each refusal, so in a fixed order it would never get past a first chain that nobody has.
func (s *Stage) wantedTips() []*stage.Node {
	tips := []*stage.Node{s.tree.Best()}
	if !s.stall.stalled {
		return tips
	}
	for _, tip := range s.tree.Tips() {
		if s.isRival(tip) {
			tips = append(tips, tip)
		}
	}
	s.loop.Rand().Shuffle(len(tips), func(i, j int) { tips[i], tips[j] = tips[j], tips[i] })
	return tips
}

// toFetch yields, lowest first, the blocks that may lack parts: of the best
// chain, or of a rival above its fork.
func (s *Stage) toFetch(tip *stage.Node) iter.Seq[*stage.Node] {
	if best := s.tree.Best(); tip != best {
		return func(yield func(*stage.Node) bool) {
			slices.Values(forkchoice.Path(s.tree.Fork(tip, best), tip))(yield)
		}
	}
	return s.bestUpTo(tip)
}

func (s *Stage) bestUpTo(tip *stage.Node) iter.Seq[*stage.Node] {
	return func(yield func(*stage.Node) bool) {
		for n := s.tree.BestAfter(s.saver.Whole()); n != nil && n.Height <= tip.Height; n = s.tree.BestAfter(n) {
			if !yield(n) {
				return
			}
		}
	}
}

// isRival reports whether a tip is not the best, but is worth fetching.
func (s *Stage) isRival(tip *stage.Node) bool {
	return tip.Attached() && !tip.Ready() && tip != s.tree.Best() && tip.Beats(s.head.Node().Header)
}

// WatchStall times the best chain for as long as it has a rival.
func (s *Stage) WatchStall() {
	stillStalled := s.stall.stalled && !s.stall.hadData && !s.tree.Best().Ready()
	if s.stall.timer != nil || stillStalled {
		return
	}
	s.stall = stall{}
	if slices.ContainsFunc(s.tree.Tips(), s.isRival) {
		s.stall.timer = s.loop.After(stallTimeout, func() {
			s.stall.timer = nil
			s.stall.stalled = !s.stall.hadData
		})
	}
}
