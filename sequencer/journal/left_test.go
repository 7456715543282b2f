package journal_test

import (
	"slices"
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/sequencer/journal"
)

func TestLeftShowsTheBlocksThatDoNotLeadToTheTipAndAsksOnceAtAGap(t *testing.T) {
	r := newRig(t)
	want := func(tip, ancestor *chain.Header, want ...*chain.Header) {
		t.Helper()
		var shown []*chain.Header
		unread, err := r.Left(tip.Ref(), func(b *chain.Block) (bool, error) {
			shown = append(shown, b.Header)
			return b.Header.Ref() == ancestor.Ref(), nil
		})
		if r.check(err); unread != 0 || !slices.EqualFunc(shown, want, func(a, b *chain.Header) bool { return a.Ref() == b.Ref() }) {
			t.Errorf("at %s it showed %d blocks, and not the %d that are wanted; %d were unread", tip.Ref(), len(shown), len(want), unread)
		}
	}
	first := r.commit(r.next(block0, 1))
	second := r.commit(r.next(first, 1))
	third := r.commit(r.next(second, 1))
	want(third, block0)

	r.commit(journal.Entry{After: r.State().End, MoveTo: first})
	want(first, block0, third, second)
	rival := r.commit(r.next(first, 5))
	r.crash()
	want(rival, block0, third, second)

	beyondAGap := r.next(r.next(rival, 1).Tip(), 1).Tip()
	r.commit(journal.Entry{After: r.State().End, MoveTo: beyondAGap})
	want(beyondAGap, rival, rival, third, second)
}
