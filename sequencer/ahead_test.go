package sequencer_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/sequencer"
)

// taken lists the segments that a node still has, in their order of arrival.
func (n *treeNode) taken() (all []*segment.Segment, blocks int) {
	synctest.Wait()
	n.set(func() { all, blocks = slices.Concat(append(slices.Clip(n.earlier), n.segments)...), len(n.blocks)-1 })
	return all, blocks
}

func TestSegmentsLeaveInOrderWhileTheirBlocksCommitAndNoHeaderDoes(t *testing.T) {
	for _, stream := range []bool{false, true} {
		withGroup(t, stream, func(g *fakeGroup, a, _, _ *fakeMember) {
			secret := []byte("an order that nobody may see before the commit")
			var proposals []*sequencer.Proposal
			for range 6 {
				block := a.build()
				g.check(block.Append(secret))
				p, err := block.Propose(g.Context())
				g.check(err)
				proposals = append(proposals, p)
			}
			ahead, blocks := a.node.taken()
			if len(ahead) != len(proposals) || blocks > 0 {
				g.Fatalf("before the first commit the node has %d segments and %d blocks", len(ahead), blocks)
			}
			for i, s := range ahead {
				if s.Parent.Height != uint64(i) || bytes.Contains(s.Transactions, secret) != stream {
					g.Errorf("segment %d follows block %s, and holds %q", i, s.Parent, s.Transactions)
				}
			}
			_, err := last(proposals).Wait(g.Context())
			g.check(err)
			if all, blocks := a.node.taken(); len(all) != len(ahead) || blocks != len(proposals) || a.node.counts.whole > 0 {
				g.Errorf("the node has %d blocks, and was handed %+v", blocks, a.node.counts)
			}
		})
	}
}

func TestABlockThatNeverCommitsGivesItsNodeNoHeader(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, a, _, _ *fakeMember) {
		block := a.build()
		a.mute.Store(true)
		_, err := block.Seal(g.Context())
		time.Sleep(5 * time.Second)
		if ahead, blocks := a.node.taken(); !errors.Is(err, sequencer.ErrUndecided) || len(ahead) != 1 || blocks > 0 {
			g.Errorf("it returned %v, and the node has %d segments and %d blocks", err, len(ahead), blocks)
		}
	})
}

func TestHeldSegmentsLeaveOnlyOnceTheirBlockIsCommittedAndInTheClear(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, a, _, _ *fakeMember) {
		a.cfg.HoldSegments = true
		a.reopen()
		block := a.build()
		p, err := block.Propose(g.Context())
		g.check(err)
		if ahead, _ := a.node.taken(); len(ahead) > 0 {
			g.Errorf("before the commit the node has %d segments", len(ahead))
		}
		sealed, err := p.Wait(g.Context())
		g.check(err)
		if all, _ := a.node.taken(); len(all) != 1 || sealed.Header.Segments != 1 || all[0].Attempt != sealed.Header.Attempt {
			g.Errorf("the node has %d segments, and the header counts %d", len(all), sealed.Header.Segments)
		}
	})
}

func TestNoSegmentNamesAnUncodedBlockThatNeverCommits(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, a, _, _ *fakeMember) {
		a.build().Abandon()
		a.mute.Store(true)
		diff := chain.NewDiff(nil)
		body := chain.NewBody(nil, diff)
		_, err := a.Extend(g.Context(), seal.Draft{Body: body, Diff: diff, Uncoded: true}, seal.Draft{Body: body, Diff: diff})
		if ahead, _ := a.node.taken(); !errors.Is(err, sequencer.ErrUndecided) || len(ahead) > 0 {
			g.Errorf("it returned %v, and the node has %d segments", err, len(ahead))
		}
	})
}

func TestASuccessorSendsTheLastBlocksSegmentsAtItsElectionAndBeforeItsOwn(t *testing.T) {
	for _, stream := range []bool{false, true} {
		withGroup(t, stream, func(g *fakeGroup, a, b, _ *fakeMember) {
			a.seal(2)
			time.Sleep(6 * time.Second)
			tip := a.seal(3)
			synctest.Wait()
			g.elect(b)
			if resent, _ := b.node.taken(); len(resent) != 3 || !carry(resent[2:], tip) { // though its program has not called Lead
				g.Fatalf("it has sent %d segments", len(resent))
			}
			b.seal(1)
			all, _ := b.node.taken()
			for i, s := range all {
				if len(all) != 4 || s.Parent.Height != uint64(2+i) {
					g.Errorf("segment %d of %d follows block %s", i, len(all), s.Parent)
				}
			}
		})
	}
}

// slowSavingNode shows a header at once, and takes a while to save its block.
type slowSavingNode struct {
	*treeNode
	came *sync.Map
}

func (n slowSavingNode) SubmitHeader(ctx context.Context, h *chain.Header) error {
	came, _ := n.came.LoadOrStore(h.Height, time.Now())
	time.Sleep(time.Until(came.(time.Time).Add(buildTime * 3 / 2)))
	return n.treeNode.SubmitHeader(ctx, h)
}

func TestAHeaderLeavesAtItsCommitThoughTheNodeIsStillSavingItsParent(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, a, _, _ *fakeMember) {
		node := slowSavingNode{a.node, new(sync.Map)}
		a.cfg.Node = node
		a.reopen()
		a.seal(1)
		var proposed []time.Time
		for range 40 {
			block := a.build()
			time.Sleep(buildTime)
			_, err := block.Propose(g.Context())
			g.check(err)
			proposed = append(proposed, time.Now())
		}
		time.Sleep(time.Minute)
		for i, at := range proposed {
			if came, _ := node.came.Load(uint64(2 + i)); came.(time.Time).Sub(at) != commitTime {
				g.Fatalf("header %d left %s after its proposal", 2+i, came.(time.Time).Sub(at))
			}
		}
	})
}
