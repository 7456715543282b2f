package feed

import (
	"errors"
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
)

func TestAReorgTooDeepToListEndsASubscriptionToHeads(t *testing.T) {
	f, head := New(nil), new(chain.Header)
	heads := f.Heads()
	f.HeadChanged(stages.HeadChange{Head: head, Added: []*chain.Header{head}, Unlisted: true})
	if event, err := heads.Next(t.Context()); err == nil {
		t.Fatalf("it was told of a %s", event.Type)
	}
}

// unreadable is a chain at block 100 that can read none of its headers just now.
type unreadable struct{ Chain }

func (unreadable) Header(stages.Selector) (*chain.Header, error) { return nil, stages.ErrUnknown }

func (unreadable) Status() stages.Status {
	return stages.Status{Finalized: new(chain.Header), Head: &chain.Header{Fields: chain.Fields{Height: 100}}}
}

func TestAHeaderThatCannotBeReadIsNotTakenForAReorg(t *testing.T) {
	if _, err := New(unreadable{}).isCanonical(&chain.Header{Fields: chain.Fields{Height: 50}}); !errors.Is(err, errNoEvent) {
		t.Fatal(err)
	}
}

// overtaking is a chain at block 40, whose head and finality go to 100 just after it has been asked for a header.
type overtaking struct {
	Chain
	moved bool
}

func (c *overtaking) Header(stages.Selector) (*chain.Header, error) {
	c.moved = true
	return nil, stages.ErrUnknown
}

func (c *overtaking) Status() stages.Status {
	at := &chain.Header{Fields: chain.Fields{Height: 40}}
	if c.moved {
		at.Height = 100
	}
	return stages.Status{Mode: stages.Live, Finalized: at, Head: at}
}

func TestFinalityThatPassesASubscribersBlockBetweenTwoReadsDoesNotEndItsSubscription(t *testing.T) {
	c := Changes{feed: New(new(overtaking)), at: &chain.Header{Fields: chain.Fields{Height: 50}}}
	if _, err := c.step(t.Context()); !errors.Is(err, errNoEvent) {
		t.Fatal(err)
	}
}
