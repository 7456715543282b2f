package stages_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

// holedRival signs a rival from block 330 up to 360 that wins from 333 on. Tests withhold 334.
func (n *node) holedRival(tip *block) (winner, top *block) {
	winner = n.world.grow(n.world.grow(tip.at(330), 2), 1, heavier(1000))
	return winner, n.world.grow(winner, 27)
}

// submitSlowly lets the node come to rest after each block.
func (n *node) submitSlowly(blocks ...*block) {
	n.t.Helper()
	for _, b := range blocks {
		n.submitBlocks(b)
		n.pass(time.Millisecond)
	}
}

func TestBlocksAboveAHoleDoNotDelayTheWholePartOfARival(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	for name, order := range map[string]func([]*block) []*block{
		"upwards":   func(above []*block) []*block { return above },
		"downwards": func(above []*block) []*block { slices.Reverse(above); return above },
		"with more holes": func(above []*block) []*block {
			return slices.DeleteFunc(above, func(b *block) bool { return b.Header.Height%2 == 0 })
		},
	} {
		for suffix, restart := range map[string]bool{"": false, " and a power cut": true} {
			t.Run(name+suffix, func(t *testing.T) {
				t.Parallel()
				n, tip := onTrunk(t)
				winner, top := n.holedRival(tip)
				n.submitSlowly(winner.after(331)...)
				n.submitSlowly(order(top.after(334))...)
				if restart {
					n.pass(time.Second)
					n.cutPower()
				}
				n.pass(15 * time.Second)
				n.submitBlocks(winner.at(331))
				n.pass(time.Second)
				n.wantHead(winner)
			})
		}
	}
}

func TestAWholeRivalIsFoundAmongMoreFragmentsThanAreRemembered(t *testing.T) {
	testmark.Long(t)
	t.Parallel()
	n, tip := onTrunk(t)
	n.cutPower() // they all wait in memory for one commit
	var fragments []*block
	for i := range uint64(1100) {
		fragments = append(fragments, n.world.grow(n.world.grow(tip.at(20+i%25), 1), 1, heavier(2000)))
	}
	rival := n.heavyChild(tip)
	n.submitBlocks(fragments[16:]...)
	n.pass(time.Second)
	n.wantInMemory(trunkMemory, isFoldable)
	n.submitBlocks(rival)
	n.submitBlocks(fragments[:16]...)
	n.pass(time.Second)
	n.submitBlocks(rival.at(51))
	n.pass(time.Second)
	n.wantHead(rival)
}

func TestARivalThatEndsInTheTreeDoesNotWaitOutTheTurnOfAWithheldOne(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	n, tip := onTrunk(t)
	for i := range uint64(3) {
		n.submitBlocks(n.world.grow(n.world.grow(tip.at(100+i), 1), 1, heavier(2000)))
	}
	rival := n.world.grow(n.world.grow(tip.at(350), 45), 1, heavier(1000))
	n.submitBlocks(rival.at(380).after(350)...)
	n.pass(10 * time.Minute)
	n.pour(rival.after(380))
	n.pass(11 * time.Second)
	n.wantHead(rival)
}

func TestTheWholePartOfARivalIsFollowedThoughPeersWithholdTheRest(t *testing.T) {
	t.Parallel()
	n, tip := onTrunk(t)
	winner, top := n.holedRival(tip)
	for _, b := range slices.Backward(top.after(329)) {
		n.OfferHeaders(b.Header)
		n.pass(time.Millisecond)
	}
	for _, b := range winner.after(330) {
		if _, err := n.OfferPayload(b.Header, b.Body, b.Diff); err != nil {
			t.Fatal(err)
		}
		n.pass(time.Second)
	}
	n.pass(21 * time.Second)
	n.wantHead(winner)
}
