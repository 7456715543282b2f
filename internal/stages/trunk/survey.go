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
// is, is ruled out, or is at a height that has been reopened.
type survey struct {
	next     uint64          // the lowest height that has not been read
	reopened uint64          // the lowest that must be read again, or zero
	head     *chain.Header   // as it was last seen; may be nil
	found    []*chain.Header // of each branch the first block that wins, since the tree takes over from there
	reading  bool
	saved    saver.Barrier // what has been submitted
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
	s.found = slices.DeleteFunc(s.found, func(h *chain.Header) bool {
		if !h.Beats(k.head.Applied().Header) { // a later block of its branch may still win
			s.reopen(h.Height)
		}
		return !k.mayWin(h)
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
	var winners []*chain.Header
	k.read(&s.reading, last-first+1, func() error {
		entries, err := k.store.Entries(first, last)
		winners = firstWinners(entries, head)
		return err
	}, func() {
		s.next = last + 1
		for _, h := range winners {
			if len(s.found) < maxFound && !lists(s.found, h) {
				s.found = append(s.found, h)
				k.rivals.review = true
			}
		}
	})
}

// firstWinners lists the headers that beat the head, are not marked invalid, and do not follow another that beats it.
func firstWinners(entries []blockstore.Entry, head *chain.Header) (list []*chain.Header) {
	wins := map[chain.Ref]bool{}
	for _, e := range entries {
		if !e.Header.Beats(head) {
			continue
		}
		wins[e.Header.Ref()] = true
		if !wins[e.Header.ParentRef()] && !e.Parts.Has(blockstore.Invalid) {
			list = append(list, e.Header)
		}
	}
	return list
}

func lists(headers []*chain.Header, h *chain.Header) bool {
	return slices.ContainsFunc(headers, func(o *chain.Header) bool { return o.Ref() == h.Ref() })
}
