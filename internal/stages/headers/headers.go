// Package headers is the first stage: it keeps the signed headers that are new and not
// ruled out, and says which are still missing.
//
// It resumes from the headers that are saved above the final runs. It never unwinds:
// every branch is kept until finality rules it out, and a reorg only moves its cursor.
package headers

import (
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages/finality"
	"github.com/tessel-network/tessel/internal/stages/history"
	"github.com/tessel-network/tessel/internal/stages/stage"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

const (
	// maxFragments bounds the lone headers that attach to nothing. Anyone can
	// replay millions of them, and none is needed: a header that leads somewhere
	// arrives again when its gap is filled.
	maxFragments = 256
	// crowdFactor times the window's headers bounds those in memory that
	// neither attach nor link to a certificate.
	crowdFactor = 4
	// tipLead is how far from where the tip is expected headers are kept even in a crowd:
	// several times the usual distance from finality to the tip. Replayed certificates
	// can move that place over all of history, so the room for them is bounded too.
	tipLead = 4096
)

// Stage decides which headers enter the tree, and which are marked invalid.
//
// Invariant: a header that it adds to the tree is queued to be saved in the same turn.
type Stage struct {
	stage.Defaults
	loop     *stage.Loop
	store    storage.Store
	state    storage.State
	tree     *stage.Tree
	head     *stage.Head
	saver    *stage.Saver
	window   *stage.Window
	finality *finality.Tracker
	repairer *history.Repairer

	headless       blockstore.Headless // as found at the start; they need only their headers again
	overflow       *chain.Header       // the best header for which there was no room
	seeking        bool                // see SeekNext
	filling        uint64              // a height at which a header has lately been kept, or zero
	reading        bool                // a page; see paging.go
	turn           turn
	invalid        uint64
	invalidAtStart uint64
	memo           memo
	askedState     [2]chain.Ref // the certified block and the state's, at the last checkBelowHole
}

// New makes the stage. Call Resume before anything is offered.
func New(s *stage.Shared, f *finality.Tracker, r *history.Repairer) *Stage {
	return &Stage{loop: s.Loop, store: s.Store, state: s.State, tree: s.Tree, head: s.Head, saver: s.Saver, window: s.Window, finality: f, repairer: r, headless: blockstore.Headless{}}
}

// Offer takes headers whose signatures the caller has checked, in any order,
// whether or not they attach. It says how many were new and kept.
func (s *Stage) Offer(headers ...*chain.Header) int {
	if s.loop.Stopped() || len(headers) == 0 {
		return 0
	}
	kept := s.finality.Restore(headers)
	kept += s.takeRepairs(headers)
	overflow := s.overflow
	// Defence: headers that attach to nothing are bounded.
	asked := s.continuesGap(headers)
	room := asked || s.roomFor(headers)
	for _, h := range headers {
		switch {
		case !s.IsNew(h) && !(asked && s.lacks(h)):
		case room:
			s.keep(h, len(headers) == 1)
			kept++
		case h.Beats(s.Heaviest()):
			s.overflow = h
		}
	}
	if kept == 0 && overflow == s.overflow {
		return 0
	}
	if len(headers) > 1 {
		s.saver.Hurry()
	}
	s.finality.Link()
	s.loop.React()
	return kept
}

// takeRepairs passes on the headers that the disk has lost, and counts them. The highest goes into the
// tree too, so that its page is read again, and the link that skips it is given back to the blocks below.
func (s *Stage) takeRepairs(headers []*chain.Header) int {
	var highest chain.Ref
	if lost := s.repairer.WantedHeaders(); lost != nil {
		highest = lost.Tip
	}
	count := s.repairer.TakeHeaders(headers)
	for _, h := range headers {
		if count > 0 && h.Ref() == highest && s.tree.Folded(h.Height) && s.lacks(h) {
			s.keep(h, false)
		}
	}
	return count
}

// IsNew reports whether a header is worth keeping. At a folded height it takes a read to tell whether
// it is held, and anyone can replay old ones. So there it is only if it is recent, could win, or finality needs it.
func (s *Stage) IsNew(h *chain.Header) bool {
	old := s.tree.Folded(h.Height) && h.Height+s.window.Unfinal() <= s.head.Height()
	return s.lacks(h) && (!old || h.Beats(s.tree.BestReady().Header) || s.finality.Awaits(h.Ref()))
}

// lacks reports whether a header is neither in memory nor settled by finality.
func (s *Stage) lacks(h *chain.Header) bool {
	return s.tree.Get(h.Ref()) == nil && !s.finality.Settled(h.Height)
}

// Submit keeps a header from this node's signer even at a folded height. No peer need have it.
func (s *Stage) Submit(h *chain.Header) {
	if !s.loop.Stopped() && s.lacks(h) && (s.tree.Folded(h.Height) || (s.tree.HasFolds() && h.Height <= s.head.Height())) {
		s.keep(h, true)
		s.finality.Link()
	}
}

// roomFor decides whether headers that came together may be kept. Those that
// make progress always may, so a flood of others cannot stall the node.
func (s *Stage) roomFor(headers []*chain.Header) bool {
	crowd, room := s.window.Crowd(), s.window.Headers()
	full := s.tree.Len() >= s.window.Limit()+stage.WindowSlack // folding waits for the disk
	if !full && crowd < crowdFactor*room && (len(headers) > 1 || (crowd < room && len(s.tree.Bottoms()) < maxFragments)) {
		return true
	}
	// The tip is expected above the highest certificate or, while finality stalls, near the head.
	final, head := s.finality.Top().Height, s.head.Height()
	low, high := max(final, head-min(head, tipLead)), max(final, head)+tipLead
	return slices.ContainsFunc(headers, func(h *chain.Header) bool {
		parent := s.tree.Get(h.ParentRef())
		extends := parent != nil && parent.Attached() && h.Height <= s.window.Horizon()
		wins := h.Beats(s.tree.BestReady().Header) // if it is far below the head, it is no replay of history
		nearTip := (low < h.Height || (wins && final < h.Height)) && h.Height <= high && crowd < crowdFactor*(room+tipLead)
		worthRoom := !full || wins // many branches in the pages that are in use can keep it full
		return extends || (nearTip && worthRoom) || s.finality.Awaits(h.Ref())
	})
}

// continuesGap reports whether one of some headers is at the end from which a gap is filled. If that were dropped it would
// be asked for for ever. It is false, without a search, if the headers would be kept anyway.
func (s *Stage) continuesGap(headers []*chain.Header) bool {
	if !s.tree.HasFolds() && s.roomFor(headers) {
		return false
	}
	gaps := s.gaps()
	return slices.ContainsFunc(headers, func(h *chain.Header) bool {
		return slices.ContainsFunc(gaps, func(g Gap) bool {
			if g.Rising {
				return h.Height == g.First
			}
			return h.Height == g.Last && (g.Last < g.Tip.Height || h.Ref() == g.Tip)
		}) && s.lacks(h)
	})
}

// keep adds a new header to the tree and has it saved.
func (s *Stage) keep(h *chain.Header, alone bool) {
	n := s.finality.Add(blockstore.Entry{Header: h, Parts: s.headless.Of(h.Hash())})
	s.saver.Put(n, blockstore.Put{Header: h, Parts: blockstore.Header})
	s.noteFilling(h.Height)
	if alone && n.Previous() == nil && !n.Dead() {
		s.checkHeight(n)
	}
}

// checkHeight catches a header that names a recent block as its parent but does
// not follow it in height. It would otherwise pass for a fragment, and be waited
// for until finality reached it.
func (s *Stage) checkHeight(n *stage.Node) {
	const reach = 1024
	parent := s.tree.Best()
	for i := 0; parent != nil && i < reach; i, parent = i+1, parent.Previous() {
		if parent.Hash() == n.Parent {
			s.Reject(n, n.CheckParent(parent.Header))
			return
		}
	}
}

// Reject remembers, on disk too, that a signed block breaks a rule.
func (s *Stage) Reject(n *stage.Node, why error) {
	if n.Notes.Held().Has(blockstore.Invalid) {
		return
	}
	s.loop.Log.Warn("the sequencer signed an invalid block", "block", n.Ref(), "reason", why)
	s.invalid++
	s.saver.Put(n, blockstore.Put{Header: n.Header, Parts: blockstore.Invalid})
	s.saver.Hurry()
	s.tree.Kill(n)
	if n.Notes.Final() {
		s.finality.HaltOnInvalid(n.Ref())
	}
}

// Rejected counts the blocks found invalid since the start.
func (s *Stage) Rejected() uint64 { return s.invalid }

// Heaviest is the best signed header that is not known to be ruled out. It may be
// one for which the tree had no room.
func (s *Stage) Heaviest() *chain.Header {
	top := s.tree.Heaviest().Header
	if s.overflow != nil && s.overflow.Beats(top) && s.IsNew(s.overflow) {
		return s.overflow
	}
	s.overflow = nil
	return top
}

// CountMissing estimates the headers between the start and a height that are not held.
func (s *Stage) CountMissing(target uint64) uint64 {
	runs := s.finality.Runs()
	held := max(s.tree.Best().Height, runs[0].Last, s.saver.DetachedHeight())
	for _, run := range runs[1:] {
		held += run.Last + 1 - run.First
	}
	return target - min(target, held)
}
