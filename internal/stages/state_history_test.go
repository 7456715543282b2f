package stages_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/proof"
)

// wantStateFrom checks that the node proves every key at each block from a height up, and refuses below.
func (n *node) wantStateFrom(oldest uint64, tip *block) {
	n.t.Helper()
	for height := range tip.Header.Height + 1 {
		b := tip.at(height)
		for _, at := range []stages.Selector{{Height: &height}, {Hash: new(b.Header.Hash())}} {
			answer, err := n.View().State(at, allKeys, true)
			if height < oldest && errors.Is(err, stages.ErrPruned) {
				continue
			}
			if height < oldest || err != nil || answer.Header.Ref() != b.ref() {
				n.t.Fatalf("with state from %d, block %d gives %v", oldest, height, err)
			}
			for i, key := range allKeys {
				want := b.state[string(key)]
				if err := proof.Verify(b.Header.StateRoot, key, want, answer.Proofs[i]); err != nil || !bytes.Equal(answer.Values[i], want) {
					n.t.Fatalf("%s at %d is %q, not %q: %v", key, height, answer.Values[i], want, err)
				}
			}
		}
	}
}

func TestStateHistoryAnswersBelowFinalityAfterAReplayAReorgAndAPowerCut(t *testing.T) {
	w := newWorld()
	tip, n := w.grow(w.genesis, 120), start(t, w, stages.Config{StateHistory: 30, History: 6, AllowStaleStart: true})
	catchUp(n, tip)
	n.wantStateFrom(85, tip)

	lost := w.grow(tip, 2)
	tip = w.grow(tip, 10)
	n.push(lost.after(120)...)
	n.push(tip.after(120)...)
	n.certify(tip.at(128))
	tip = n.pushNew(tip)
	n.wantStateFrom(98, tip)
	if n.state.Oldest() != 98 {
		t.Errorf("the disk has history from %d", n.state.Oldest())
	}
	if _, err := n.View().State(stages.Selector{Hash: new(lost.Header.Hash())}, allKeys, false); err == nil {
		t.Error("it answers on the branch that lost")
	}
	n.cutPower()
	n.wantStateFrom(98, tip)
}

func TestStateHistoryGrowsFromWhereItIsTurnedOnAndShrinksAtOnce(t *testing.T) {
	w := newWorld()
	tip, n := w.grow(w.genesis, 60), start(t, w, stages.Config{AllowStaleStart: true})
	catchUp(n, tip)
	n.wantStateFrom(55, tip)
	n.stop()

	n.config.StateHistory = 1 << 63
	n.mustBoot()
	tip = w.grow(tip, 20)
	catchUp(n, tip)
	n.wantStateFrom(55, tip)
	n.stop()

	n.config.StateHistory = 3
	n.mustBoot()
	n.wantStateFrom(72, tip)
}

// Peers may have pruned the blocks that would lead back up.
func TestStateHistoryIsNotUnwoundAfterTheBlocksAreLost(t *testing.T) {
	w := newWorld()
	tip, n := w.grow(w.genesis, 30), start(t, w, stages.Config{StateHistory: 25, AllowStaleStart: true})
	n.push(tip.after(0)...)
	n.certify(tip)
	n.push(w.grow(tip, 1))
	n.stop()
	n.lose("blocks")
	n.damaged, n.firstBlock = true, 28
	n.mustBoot()
	next := w.grow(tip, 2)
	n.certify(tip)
	n.announce(next)
	n.wantHead(next)
}
