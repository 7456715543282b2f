package stages_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// followsARivalBeside tells a node once of a rival that wins, amid so many heavier tips that no peer will link.
func followsARivalBeside(t *testing.T, fragments uint64) {
	n, tip := onShortTrunk(t)
	rival := n.world.grow(n.world.grow(tip.at(75), 1), 1, heavier(1000))
	n.OfferHeaders(rival.Header)
	var heavy []*block
	for i := range fragments {
		heavy = append(heavy, n.world.grow(n.world.grow(tip.at(65+i%12), 1), 1, heavier(2000)))
		n.OfferHeaders(heavy[i].Header)
		n.pass(100 * time.Millisecond)
	}
	n.pass(2 * time.Second)
	n.pour(n.world.grow(tip, 100, everyTwoSeconds).after(80)) // the lighter chain grows, so their pages are folded
	for _, b := range heavy {
		delete(n.world.blocks, b.ref())
		delete(n.world.blocks, b.parent.ref())
		n.withheld[b.ref()] = true
	}
	n.supplyOnly(rival)
	n.wantHead(rival)
}

func TestAnAnnouncedRivalIsFollowedBesideAFewHeavierFragments(t *testing.T) {
	followsARivalBeside(t, 12)
}

func TestAnAnnouncedRivalIsFollowedBesideACrowdOfHeavierFragments(t *testing.T) {
	followsARivalBeside(t, 40)
}

// supplyOnly plays, for at most a minute, a peer that has one branch and does not announce it.
func (n *node) supplyOnly(rival *block) {
	for range 60 {
		if slices.ContainsFunc(n.MissingHeaders(), func(g stages.Gap) bool { return g.Tip == rival.parent.ref() }) {
			n.OfferHeaders(rival.parent.Header)
		}
		for _, need := range slices.Collect(n.MissingPayloads()) {
			n.push(n.world.blocks[need.Header.Ref()])
		}
		if n.pass(time.Second); n.Head().Ref() == rival.ref() {
			return
		}
	}
}

func TestEveryFragmentOfACrowdHasItsTurnInBoundedMemory(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	n, tip := onShortTrunk(t)
	var rivals []*block
	isRival := map[chain.Ref]bool{}
	for i := range uint64(60) {
		fork := tip.at(40 + i%3*8 + i%5) // no rival ends at the last height of a page
		rival := n.world.grow(n.world.grow(fork, 1), 1, heavier(1000+100*i))
		rivals, isRival[rival.ref()] = append(rivals, rival), true
		n.OfferHeaders(rival.Header)
		n.pass(time.Second)
	}
	for range 30 {
		n.pass(time.Second)
		n.wantInMemory(trunkWindow+trunkUnfinal, func(block chain.Ref) bool { return isRival[block] })
	}
	for i, rival := range rivals { // each is the lightest that is left
		if i%20 == 10 {
			n.cutPower()
		}
		n.supplyOnly(rival)
		n.wantHead(rival)
	}
}

func TestARivalFarBelowTheHeadIsKeptBesideACrowdOfHeavierFragments(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	n := newBare(t, stages.Config{})
	genesis := n.Head()
	n.extend(5000)
	fragment := func(weight uint64) *chain.Header {
		fields := tinyBranch(genesis, weight, 2)[1].Fields
		fields.Weight = weight
		return fields.Sign(network.SequencerKey)
	}
	for i := range uint64(300) {
		n.OfferHeaders(fragment(20_000 + i))
	}
	rival := fragment(10_000)
	n.OfferHeaders(rival)
	if !slices.ContainsFunc(n.MissingHeaders(), func(g stages.Gap) bool { return g.Tip == rival.ParentRef() }) {
		t.Fatal("its parent is not asked for")
	}
}
