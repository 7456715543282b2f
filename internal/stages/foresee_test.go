package stages_test

import (
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
)

// halves cuts a block's diff after its first write.
func halves(b *block) []chain.Excerpt {
	if b == nil {
		return make([]chain.Excerpt, 2)
	}
	raw, cut := b.Diff.Bytes(), 0
	for w := range b.Diff.Writes() {
		cut = w.EncodedBytes()
		break
	}
	return []chain.Excerpt{{Bytes: raw[:cut]}, {At: cut, Bytes: raw[cut:]}}
}

func (n *node) foresee(h *chain.Header, excerpts []chain.Excerpt) {
	n.OfferHeaders(h)
	n.Foresee(h, excerpts)
	n.pass(0)
}

func TestAForeseenBlockIsBegunEarlyButCountsOnlyOnceItIsWhole(t *testing.T) {
	w := newWorld()
	n := start(t, w, stages.Config{})
	parent := w.grow(w.genesis, 3)
	n.push(parent.after(0)...)
	next, before := w.grow(parent, 1), n.state.Stats().WrittenBytes
	n.foresee(next.Header, halves(next))
	early := n.state.Stats().WrittenBytes
	if n.wantHead(parent); early == before || n.state.Head() != parent.ref() || n.Status().Saved.Diffs != 3 {
		t.Fatalf("wrote %d bytes early, and the state is at %s", early-before, n.state.Head())
	}
	n.push(next)
	if n.wantHead(next); n.state.Stats().WrittenBytes != early {
		t.Fatal("the block was applied again")
	}
}

func TestAForeseenBlockThatLiesOrNeverComesHoldsNothingUp(t *testing.T) {
	w := newWorld()
	n := start(t, w, stages.Config{})
	lied := w.grow(w.genesis, 1)
	n.foresee(lied.Header, halves(w.grow(lied, 1)))
	n.push(lied)
	n.wantHead(lied)

	withheld, rival := w.grow(lied, 1, heavier(5)), w.grow(lied, 1)
	n.foresee(withheld.Header, halves(withheld))
	n.push(rival)
	n.wantHead(rival)
	n.push(withheld)
	n.wantHead(withheld)

	bad := w.grow(withheld, 1, wrongRoot)
	n.foresee(bad.Header, halves(bad))
	n.push(bad)
	n.cutPower()
	n.wantHead(withheld)
}
