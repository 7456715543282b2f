package stages_test

import (
	"testing"
	"time"
)

func TestThePagesOfAJobThatHasFailedAreFoldedAgain(t *testing.T) {
	t.Parallel()
	n, tip := onTrunk(t)
	n.announce(n.world.grow(n.world.grow(tip.at(99), 1, wrongRoot), 1, heavier(1000)))
	n.pass(time.Minute)
	n.wantHead(tip)
	for _, height := range []uint64{203, 251, 299} { // other pages need the room
		n.submitBlocks(n.world.grow(tip.at(height), 1))
		n.pass(time.Second)
	}
	if n.Header(tip.at(102).ref()) != nil {
		t.Fatal("the page of the invalid block is still in memory")
	}
}

func TestThePageThatWasLastFilledIsFoldedOnceAnotherIsRead(t *testing.T) {
	t.Parallel()
	n, tip := onTrunk(t)
	n.submitBlocks(n.world.grow(tip.at(99), 1))
	n.pass(0)
	if n.Header(tip.at(102).ref()) == nil {
		t.Fatal("the page that is being filled has been folded")
	}
	n.OfferCertificate(tip.at(20).certificate())
	n.pass(0)
	if n.Header(tip.at(102).ref()) != nil {
		t.Fatal("it is still in memory")
	}
}
