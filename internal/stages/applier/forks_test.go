package applier_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages/applier"
	"github.com/tessel-network/tessel/internal/stages/stagetest"
	"github.com/tessel-network/tessel/internal/stages/view"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// forked is a node that finality has moved to a rival, at the first block.
type forked struct {
	*stagetest.Parts
	fork, tip *chain.Block
}

func newForked(t *testing.T) *forked {
	f := &forked{Parts: stagetest.New(t, stagetest.Config{Applier: applier.Config{ForkTime: time.Minute}}), fork: stagetest.Grow(stagetest.Genesis, 1)[0]}
	f.Apply(f.fork)
	f.Apply(stagetest.Grow(f.fork, 3, stagetest.Heavier)...)
	f.tip = f.fork
	f.advance(2, view.Live)
	return f
}

// advance adds final blocks, and one more by which the state hears of that.
func (f *forked) advance(blocks int, mode view.Mode) {
	more := stagetest.Grow(f.tip, blocks+1)
	f.Offer(more[:blocks]...)
	f.Finalize(more[blocks-1])
	f.Publish(mode)
	f.tip = more[blocks]
	f.Apply(f.tip)
}

func (f *forked) hasFork() bool {
	_, _, err := f.State.Read(f.fork.Header.Ref(), [][]byte{stagetest.Key}, false, nil)
	return err == nil
}

func TestAForkIsKeptForItsTimeAfterTheNodeIsLiveAndNoLonger(t *testing.T) {
	f := newForked(t)
	f.Publish(view.Syncing)
	f.Pass(time.Hour)
	f.advance(20, view.Live)
	f.Pass(50 * time.Second)
	f.advance(1, view.Live)
	wantHead(t, f.Parts, f.tip.Header)
	if !f.hasFork() {
		t.Fatal("it was given up too soon")
	}
	f.Pass(10 * time.Second)
	f.advance(1, view.Live)
	if f.hasFork() {
		t.Error("it is still kept")
	}
}

func TestAPlanToSpillDoesNotCostAForkThatIsKept(t *testing.T) {
	f := newForked(t)
	f.Window.SetPlan(statedb.Plan{SpillBytes: 1 << 20, SpillBlocks: 100}, 1)
	f.advance(20, view.Live)
	wantHead(t, f.Parts, f.tip.Header)
	if !f.hasFork() {
		t.Error("it was given up")
	}
}

func TestAForkIsGivenUpFarBelowFinalityThoughTheNodeIsNotLive(t *testing.T) {
	testmark.Long(t)
	for name, goOn := range map[string]func(f *forked, more stagetest.Chain){
		"before final blocks are applied": func(f *forked, more stagetest.Chain) {
			f.Offer(more...)
			f.Finalize(more[len(more)-1])
		},
		"after applied blocks become final": func(f *forked, more stagetest.Chain) {
			f.Apply(more...)
			f.tip = more[len(more)-1]
			f.advance(1, view.Syncing)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newForked(t)
			f.advance(30_000, view.Syncing)
			wantHead(t, f.Parts, f.tip.Header)
			if !f.hasFork() {
				t.Fatal("it was given up too soon")
			}
			goOn(f, stagetest.Grow(f.tip, 3_000))
			if f.hasFork() {
				t.Error("it is still kept")
			}
		})
	}
}

func TestAForkIsKeptWhileUndosAreReadFromIt(t *testing.T) {
	f := newForked(t)
	for i := range 5 {
		if _, err := (view.Applied{View: f.View.View()}).Values(f.fork.Header.Ref(), [][]byte{stagetest.Key}, nil); err != nil {
			t.Fatalf("read %d: %v", i, err)
		}
		f.advance(1, view.Live)
		f.Pass(50 * time.Second)
		f.advance(20, view.Live)
	}
	f.Pass(11 * time.Second)
	f.advance(1, view.Live)
	if f.hasFork() {
		t.Error("it is still kept, though nobody reads")
	}
}

func TestAQueryKeepsItsBlockThoughFinalityPassesIt(t *testing.T) {
	f := newForked(t)
	keys := [][]byte{stagetest.Key}
	read, release := f.View.View().Keep(f.tip.Header, view.Selector{})
	f.advance(20, view.Live)
	f.Pass(time.Hour)
	f.advance(20, view.Live)
	if _, err := read(keys, true); err != nil {
		t.Fatal(err)
	}
	release()
	f.advance(20, view.Live)
	if _, err := read(keys, true); err == nil {
		t.Error("it is still kept after the query")
	}
}
