package feed

import (
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// unwound is a chain at its first block, which has left a branch and lost its history. Each of those blocks made one short key, and filled the rest.
type unwound struct {
	Chain
	blocks    []*chain.Header
	diffReads int
	kept      []uint64
}

func newUnwound(depth uint64) *unwound {
	c := &unwound{blocks: []*chain.Header{new(chain.Header)}}
	for height := range depth {
		c.blocks = append(c.blocks, (&chain.Fields{Height: height + 1, Parent: c.blocks[height].Hash()}).Unsigned())
	}
	return c
}

func (c *unwound) Status() stages.Status {
	return stages.Status{Mode: stages.Live, Finalized: c.blocks[0], Head: c.blocks[0]}
}

func (c *unwound) Header(at stages.Selector) (*chain.Header, error) {
	if *at.Height > 0 {
		return nil, stages.ErrUnknown
	}
	return c.blocks[0], nil
}

func (c *unwound) Parent(h *chain.Header) (*chain.Header, error) { return c.blocks[h.Height-1], nil }

func (c *unwound) Diff(h *chain.Header) (*chain.Diff, error) {
	c.diffReads++
	writes := []chain.Write{{Key: []byte{0, byte(h.Height)}, Value: []byte{1}}}
	for i := range byte(15) {
		writes = append(writes, chain.Write{Key: []byte{1, i}, Value: make([]byte, 64_000)})
	}
	return chain.NewDiff(writes), nil
}

func (*unwound) Overwritten(chain.Ref, [][]byte, int, func(func())) ([][]byte, error) {
	return nil, stages.ErrPruned
}

func (*unwound) Values(_ chain.Ref, keys [][]byte, _ func(func())) ([][]byte, error) {
	return make([][]byte, len(keys)), nil
}

func (c *unwound) KeepFork(height uint64) { c.kept = append(c.kept, height) }

// Neither an empty undo nor one from the cache reads the state, and after two reorgs its history may be of the higher fork.
func TestEveryUndoKeepsTheForkThatItsSubscriberIsBoundFor(t *testing.T) {
	from := newUnwound(3)
	c := Changes{feed: New(from), filter: filter{prefixes: [][]byte{[]byte("never")}}, at: from.blocks[3], final: from.blocks[0].Ref()}
	for range 3 {
		if event, err := c.Next(t.Context()); err != nil || event.Type != api.Undo {
			t.Fatalf("it got %+v, %v", event, err)
		}
	}
	if !slices.Equal(from.kept, []uint64{0, 0, 0}) {
		t.Errorf("it has kept %v", from.kept)
	}
}

func TestANarrowFilterReadsEachDiffAboutTwiceThoughTheHistoryIsLost(t *testing.T) {
	const depth = 60
	from := newUnwound(depth)
	c := Changes{feed: New(from), filter: filter{prefixes: [][]byte{{0}}}, at: from.blocks[depth], final: from.blocks[0].Ref()}
	for range depth {
		if event, err := c.Next(t.Context()); err != nil || len(event.Changes) != 1 || event.Changes[0].Value != nil {
			t.Fatalf("it got %+v, %v", event, err)
		}
	}
	if from.diffReads > 2*depth {
		t.Errorf("%d undos took %d reads of a diff", depth, from.diffReads)
	}
}

// refusing is a chain that is not live until some time.
type refusing struct {
	*unwound
	until time.Time
}

func (c *refusing) Status() stages.Status {
	status := c.unwound.Status()
	if time.Now().Before(c.until) {
		status.Mode = stages.Syncing
	}
	return status
}

func TestAnUndoThatHasBegunOutlastsARefusalOfHalfAMinute(t *testing.T) {
	testmark.KnownBug(t, "B5511")
	testmark.OnFakeClock(t, func(t *testing.T) {
		from := &refusing{newUnwound(1), time.Now().Add(30 * time.Second)}
		f := New(from)
		defer time.AfterFunc(time.Until(from.until), func() { f.HeadChanged(stages.HeadChange{}) }).Stop()
		undo := Event{ChangeEvent: api.ChangeEvent{Type: api.Undo}, of: &Changes{feed: f}, block: from.blocks[1]}
		if _, _, err := undo.From(t.Context(), 0); err != nil {
			t.Error(err)
		}
	})
}
