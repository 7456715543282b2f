package trunk

import (
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages/saver"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// maxFound bounds the saved rivals that are remembered, at under half a KiB each. Only the sequencer
// can sign one, and each is a separate branch that beats the head, or a separate fragment of one.
const maxFound = 1024

// survey looks on disk for the headers at the trunk's heights that beat the head. No peer need
// offer them again: they may be from this node's signer, and from before a start.
//
// Invariant: a saved header below next that beats the head is in found, follows one that
// is, is ruled out, or is at a height that has been or will be reopened, unless found has overflowed.
type survey struct {
	next     uint64        // the lowest height that has not been read
	reopened uint64        // the lowest that must be read again, or zero
	head     *chain.Header // as it was last seen; may be nil
	found    []finding     // of each branch the first block that wins, since the tree takes over from there
	reading  bool
	saved    saver.Barrier // what has been submitted or supplied

	supplied   uint64 // the lowest height that surveyLater will reopen, or zero
	overflowed bool   // some winner has had no room, so any submitted block may be the parent of one
}

// finding is a saved header that beats the head.
type finding struct {
	*chain.Header
	loose bool // its parent was not saved
}

// reopen has the heights from one up read again.
func (s *survey) reopen(height uint64) {
	if s.reopened == 0 || height < s.reopened {
		s.reopened = height
	}
}

// surveyPage reads the next page of the trunk's heights, if the head is at rest.
func (k *Keeper) surveyPage() {
	s, head := &k.survey, k.head.Node().Header
	if s.head != nil && s.head.Beats(head) { // what lost to a head that is ruled out may win now
		s.reopen(1)
	}
	s.head = head
	s.found = slices.DeleteFunc(s.found, func(h finding) bool {
		if !h.Beats(k.head.Applied().Header) { // a later block of its branch may still win
			s.reopen(h.Height)
		}
		return !k.mayWin(h.Header)
	})
	replaying := !k.head.Recovered() || k.head.Rebuilding() || k.tree.BestReady() != k.head.Node()
	if !k.head.HasTrunk() || replaying || s.reading || !k.saver.Passed(s.saved) {
		return
	}
	if s.reopened > 0 {
		s.next, s.reopened = min(s.next, s.reopened), 0
	}
	first := max(s.next, k.head.Final().Height+1)
	last := min(first+k.window.PageHeaders()-1, k.tree.Root().Height)
	if first > last {
		return
	}
	final := k.head.Final()
	var rooted, loose []*chain.Header
	k.read(&s.reading, last-first+2, func() error {
		entries, err := k.store.Entries(max(first-1, final.Height+1), last) // with the parents of the lowest
		rooted, loose = firstWinners(entries, first, head, final.Ref())
		return err
	}, func() {
		s.next = last + 1
		if s.replace(first, last, rooted, loose) {
			k.rivals.review = true
		}
	})
}

// replace has the first winners at some heights take the place of those found there before, which may since have
// been joined to a lower one. It reports whether any is new. Loose ones cannot be whole, and give way if there is no room.
func (s *survey) replace(first, last uint64, rooted, loose []*chain.Header) (news bool) {
	inPage := func(f finding) bool { return first <= f.Height && f.Height <= last }
	before := map[chain.Ref]bool{}
	for _, f := range s.found {
		before[f.Ref()] = true
	}
	s.found = slices.DeleteFunc(s.found, inPage)
	for i, h := range slices.Concat(rooted, loose) {
		f := finding{Header: h, loose: i >= len(rooted)}
		if len(s.found) == maxFound {
			s.overflowed = true
			other := slices.IndexFunc(s.found, func(o finding) bool { return o.loose })
			if f.loose || other < 0 {
				continue
			}
			s.found = slices.Delete(s.found, other, other+1)
		}
		s.found = append(s.found, f)
		news = news || !before[h.Ref()]
	}
	return news
}

// surveyLater reopens a height at which peers have supplied a header that wins, since they may supply its chain only in part.
// It waits, so that a long rival is not read again for each of its pages.
func (k *Keeper) surveyLater(height uint64) {
	s := &k.survey
	if s.supplied > 0 {
		s.supplied = min(s.supplied, height)
		return
	}
	s.supplied = height
	k.loop.After(inspectPause, func() {
		s.reopen(s.supplied)
		s.supplied, s.saved = 0, k.saver.Barrier()
	})
}

// firstWinners lists the headers from a height up that beat the head, are not marked invalid, and do not follow
// another that beats it. Those whose parent is neither among the entries nor the finalized block are loose.
func firstWinners(entries []blockstore.Entry, first uint64, head *chain.Header, final chain.Ref) (rooted, loose []*chain.Header) {
	wins := map[chain.Ref]bool{final: false}
	for _, e := range entries {
		h := e.Header
		wins[h.Ref()] = h.Beats(head)
		parentWins, hasParent := wins[h.ParentRef()]
		switch {
		case h.Height < first || !h.Beats(head) || parentWins || e.Parts.Has(blockstore.Invalid):
		case hasParent:
			rooted = append(rooted, h)
		default:
			loose = append(loose, h)
		}
	}
	return rooted, loose
}

func lists(headers []*chain.Header, h *chain.Header) bool {
	return slices.ContainsFunc(headers, func(o *chain.Header) bool { return o.Ref() == h.Ref() })
}
