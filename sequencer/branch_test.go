package sequencer_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/sequencer"
)

const saveTime = 100 * time.Millisecond

// slowDiskNode takes saveTime to confirm a block.
type slowDiskNode struct{ *treeNode }

func (n slowDiskNode) SubmitBlock(ctx context.Context, b *chain.Block) error {
	time.Sleep(saveTime)
	return n.treeNode.SubmitBlock(ctx, b)
}

func (n slowDiskNode) SubmitHeader(ctx context.Context, h *chain.Header) error {
	time.Sleep(saveTime)
	return n.treeNode.SubmitHeader(ctx, h)
}

func TestABranchIsHandedOverWithoutWaitingForEachBlock(t *testing.T) {
	withRig(t, false, func(r *rig) {
		node := newTreeNode()
		r.cfg.Node = slowDiskNode{node}
		r.journalled()
		began := time.Now()
		_, err := r.Extend(r.Context(), slices.Repeat([]seal.Draft{emptyDraft()}, 200)...)
		r.check(err)
		if status, _ := node.Status(r.Context()); status.Head != r.Head().Ref() || time.Since(began) > 26*saveTime+r.commits(1) {
			r.Errorf("after %s the node is at block %s", time.Since(began), status.Head)
		}
	})
}

func TestABranchWhoseHandoverFailsMidwayIsCompletedByTheNextCall(t *testing.T) {
	withRig(t, false, func(r *rig) {
		node := newTreeNode()
		r.cfg.Node = slowDiskNode{node}
		r.wantToOpenAt(r.Head()) // with no journal to make up for a block that is skipped
		time.AfterFunc(5*saveTime/2, func() { node.down.Store(true) })
		if sealed, err := r.Extend(r.Context(), slices.Repeat([]seal.Draft{emptyDraft()}, 50)...); len(sealed) != 50 || !errors.Is(err, errDown) {
			r.Fatalf("it returned %d blocks and %v", len(sealed), err)
		}
		node.down.Store(false)
		_, err := r.Extend(r.Context())
		if status, _ := node.Status(r.Context()); status.Head != r.Head().Ref() || err != nil {
			r.Errorf("the node is at block %s: %v", status.Head, err)
		}
	})
}

func TestAGroupReturnsThePartOfABranchThatItHasCommitted(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, a, _, _ *fakeMember) {
		g.check(a.Close())
		a.cfg.Engine = nil
		a.open()
		draft := emptyDraft()
		draft.Body, draft.Uncoded = chain.NewBody([][]byte{make([]byte, 900<<10)}, draft.Diff), true
		a.leads()
		time.AfterFunc(commitTime/2, func() { a.mute.Store(true) }) // after the first eight entries, of two blocks each
		sealed, err := a.Extend(g.Context(), slices.Repeat([]seal.Draft{draft}, 20)...)
		if len(sealed) != 16 || !errors.Is(err, sequencer.ErrUndecided) {
			g.Fatalf("it returned %d blocks and %v", len(sealed), err)
		}
		if !a.leads() || a.Head().Ref() != sealed[15].Header.Ref() {
			g.Error("it would build on block", a.Head().Ref())
		}
		g.wantNodesAt(a.Head())
	})
}
