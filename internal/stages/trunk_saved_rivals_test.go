package stages_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// submitBlocks hands over blocks as the node's signer does, and returns the receipt of the last.
func (n *node) submitBlocks(blocks ...*block) (receipt stages.Receipt) {
	n.t.Helper()
	for _, b := range blocks {
		var err error
		if receipt, err = n.Submit(b.Block); err == nil {
			_, err = receipt.Fate()
		}
		if err != nil {
			n.t.Fatal(err)
		}
	}
	return receipt
}

// heavyChild signs a rival of one block at 51, and a child of it that outweighs the trunk.
func (n *node) heavyChild(tip *block) *block {
	return n.world.grow(n.world.grow(tip.at(50), 1), 1, heavier(1000))
}

func TestARestartForgetsNoSavedRivalOfTheTrunk(t *testing.T) {
	t.Parallel()
	n, tip := onTrunk(t)
	rival := n.heavyChild(tip)
	n.submitBlocks(rival)
	n.pass(time.Second)
	n.cutPower()
	n.pass(time.Second)
	if heaviest := n.Status().Heaviest; heaviest.Ref() != rival.ref() {
		t.Errorf("the heaviest header is said to be %s", heaviest.Ref())
	}
	n.submitBlocks(rival.at(51))
	n.pass(time.Second)
	n.wantChain(rival, 10)
}

func TestASavedRivalOfTheTrunkWinsOnceTheHeadThatBeatItIsRuledOut(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	n, tip := onTrunk(t)
	heavy := n.world.grow(tip.at(60), 1, heavier(5000))
	lost := n.world.grow(heavy, 339)
	n.announce(lost)
	n.wantHead(lost)
	first := n.world.grow(tip.at(70), 1)
	rival := n.world.grow(first, 1, heavier(1000))
	n.submitBlocks(first, rival)
	n.pass(time.Second)
	n.OfferCertificate(tip.at(65).certificate())
	n.pass(time.Minute)
	n.wantChain(rival, 65)
}

func TestASavedRivalIsNotForgottenWhenTheTrunkGrowsPastIt(t *testing.T) {
	t.Parallel()
	n, tip := onTrunk(t)
	rival := n.world.grow(n.world.grow(tip.at(390), 1), 1, heavier(1000))
	if _, err := n.OfferBlock(rival.Block); err != nil {
		t.Fatal(err)
	}
	for _, b := range n.world.grow(tip, 60).after(400) {
		n.pour([]*block{b})
	}
	n.pass(time.Minute)
	n.submitBlocks(rival.at(391))
	n.pass(time.Second)
	n.wantChain(rival, 10)
}

func TestAWholeRivalOfTheTrunkSoonHasItsTurnBesideWithheldOnes(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	n, tip := onTrunk(t)
	for i := range uint64(3) {
		n.submitBlocks(n.world.grow(n.world.grow(tip.at(100+i), 1), 1, heavier(2000)))
	}
	rival := n.heavyChild(tip)
	n.submitBlocks(rival)
	n.pass(time.Hour)
	n.submitBlocks(n.world.grow(tip.at(200), 1), rival.at(51))
	n.pass(45 * time.Second)
	n.wantHead(rival)
}

func TestAParentThatIsSubmittedAtAnyStepOfAPursuitIsFound(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	for steps := range 16 {
		for _, headerIsKnown := range []bool{false, true} {
			t.Run(fmt.Sprint(steps, headerIsKnown), func(t *testing.T) {
				t.Parallel()
				n, tip := onTrunk(t)
				rival := n.heavyChild(tip)
				n.submitBlocks(rival)
				if headerIsKnown {
					n.pass(time.Second)
					n.OfferHeaders(rival.at(51).Header)
				}
				for range steps {
					n.step()
				}
				n.submitBlocks(rival.at(51))
				n.pass(time.Second)
				n.wantHead(rival)
			})
		}
	}
}
