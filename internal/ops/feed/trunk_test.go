package feed

import (
	"errors"
	"slices"
	"testing"

	"github.com/tessel-network/tessel/api"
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

func TestOldReorgsAreKeptOnlyAsFarAsTheyNameFewBlocks(t *testing.T) {
	f, branch := New(nil), slices.Repeat([]*chain.Header{new(chain.Header)}, keptRefs/20)
	slow, prompt := f.Heads(), f.Heads()
	for i := range 40 {
		if i == 39 {
			branch = slices.Repeat(branch, 20) // too deep to be kept but for being the latest
		}
		f.HeadChanged(stages.HeadChange{Head: branch[0], Removed: branch, Added: branch})
		if event, err := prompt.Next(t.Context()); err != nil || len(event.Removed) != len(branch) {
			t.Fatalf("reorg %d removes %d blocks: %v", i, len(event.Removed), err)
		}
		named := 0
		for _, event := range f.heads {
			if event != nil {
				named += len(event.Removed) + len(event.Added)
			}
		}
		if named > max(keptRefs, 2*len(branch)) {
			t.Fatalf("after reorg %d the feed names %d blocks", i, named)
		}
	}
	if _, err := slow.Next(t.Context()); !errors.Is(err, api.ErrLimit) {
		t.Fatal("a subscriber that has missed a reorg gets", err)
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
