package sequencer_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/sequencer"
)

// failOver has the node go down while the sequencer signs three more blocks, and returns
// the one block that a standby has signed meanwhile.
func (r *rig) failOver(node *moodyNode) *chain.Block {
	parent, err := r.sealEmpty()
	r.check(err)
	node.down = true
	for range 3 {
		r.sealWhileDown()
	}
	node.down = false
	diff := chain.NewDiff(nil)
	standby, err := seal.Sequencer{Key: network.SequencerKey}.Seal(seal.Draft{
		Parent: parent.Header, Body: chain.NewBody([][]byte{{1}}, diff), Diff: diff, StateRoot: parent.Header.StateRoot})
	r.check(err)
	return standby.Block
}

func (r *rig) wantNodeAt(b *chain.Block) {
	r.Helper()
	if head := r.node.blocks[len(r.node.blocks)-1]; head != b {
		r.Fatalf("the node was handed block %s, and has left block %s", head.Header.Ref(), b.Header.Ref())
	}
}

func (n *moodyNode) reportHeadAsBest(s *api.Status) {
	s.Best = api.TipOf(n.blocks[len(n.blocks)-1].Header)
}

func TestBlocksThatNobodyHasSeenDoNotReplaceThoseOfAStandby(t *testing.T) {
	withRig(t, false, func(r *rig) {
		node, _ := r.withMoodyNode()
		node.report = node.reportHeadAsBest
		standby := r.failOver(node)
		r.node.blocks = append(r.node.blocks, standby)
		if r.inGroup { // it has signed none, so it has none to give up
			r.wantToOpenOnceAdopted(standby.Header)
			r.wantNodeAt(standby)
			return
		}
		if sealed, err := r.sealEmpty(); sealed != nil || !errors.Is(err, sequencer.ErrNodeBehind) {
			r.Errorf("it returned %v and %v", sealed, err)
		}
		r.wantNodeAt(standby)

		r.check(r.Close())
		if s, err := r.tryOpen(r.cfg); err == nil {
			s.Close()
		}
		r.wantNodeAt(standby)

		r.cfg.Overrule = standby.Header.Hash()
		r.open()
		if len(r.node.blocks) != 5 {
			r.Error("once that is overruled, the node is at block", len(r.node.blocks)-1)
		}
	})
}

func TestANodeThatComesBackIsHandedNothingUntilItHasHeardAPeer(t *testing.T) {
	withRig(t, false, func(r *rig) {
		node, _ := r.withMoodyNode()
		standby, before := r.failOver(node), r.node.blocks[1]
		connects := time.Now().Add(time.Second)
		node.report = func(s *api.Status) {
			if s.Isolated = time.Now().Before(connects); !s.Isolated {
				s.Best = api.TipOf(standby.Header)
			}
		}
		r.relyOnPeers()
		if sealed, err := r.sealEmpty(); sealed != nil || !errors.Is(err, sequencer.ErrNodeBehind) {
			r.Errorf("it returned %v and %v", sealed, err)
		}
		r.wantNodeAt(before)
	})
}

func TestANodeThatStaysWithoutPeersDelaysNoBlockIfThatIsAllowed(t *testing.T) {
	withRig(t, false, func(r *rig) {
		r.cfg.AllowIsolated = true
		node, _ := r.withMoodyNode()
		r.failOver(node)
		node.report = func(s *api.Status) { s.Isolated, s.Settling = true, true }
		r.letMemberLook()
		began := time.Now()
		_, err := r.sealEmpty()
		r.check(err)
		r.check(r.Close())
		r.open()
		_, err = r.sealEmpty()
		r.check(err)
		if waited := time.Since(began); waited > r.commits(2) {
			r.Error("it waited", waited)
		}
	})
}

// The node may have saved a block whose confirmation was lost, and know it as its best.
func TestItsOwnUnconfirmedBlockIsNotTakenForAStandbys(t *testing.T) {
	for _, reopen := range []bool{false, true} {
		withRig(t, false, func(r *rig) {
			node, _ := r.withMoodyNode()
			node.down = !r.inGroup
			first, _ := r.sealEmpty()
			r.sealEmpty()
			r.node.blocks = r.node.blocks[:1]
			node.down, node.report = false, func(s *api.Status) { s.Best = api.TipOf(first.Header) }
			if reopen {
				r.check(r.Close())
				r.open()
			}
			_, err := r.Extend(r.Context())
			if err != nil || len(r.node.blocks) != 3 {
				r.Errorf("the node is at block %d: %v", len(r.node.blocks)-1, err)
			}
		})
	}
}

func TestAnInvalidBlockInTheJournalCanBeLeftBehind(t *testing.T) {
	withRig(t, false, func(r *rig) {
		r.journalled()
		valid, _ := r.sealEmpty()
		invalid, _ := r.sealEmpty()
		r.check(r.Close())
		r.node.blocks = slices.Clone(r.node.blocks[:1])
		r.node.invalid = invalid.Header.Ref()
		if s, err := r.tryOpen(r.cfg); err == nil {
			s.Close()
			r.Error("it opened to sign a rival, though other nodes may have taken the block")
		}

		r.cfg.Overrule = invalid.Header.Hash()
		r.open()
		if r.Head().Ref() != valid.Header.Ref() {
			r.Fatal("it is at block", r.Head().Ref())
		}
		r.seal(r.build())
		r.check(r.Close())
		r.cfg.Overrule = chain.Hash{}
		r.open()
	})
}

func TestASequencerThatMayNotSignStreamsNothing(t *testing.T) {
	withRig(t, true, func(r *rig) {
		node, _ := r.withMoodyNode()
		node.report = func(s *api.Status) { s.Best = api.Tip{Height: 1, Weight: 9} }
		if _, err := r.Extend(r.Context()); !errors.Is(err, sequencer.ErrNodeBehind) {
			r.Fatal(err)
		}
		block, after := r.build()
		if count := r.node.segmentCount(); count > 0 {
			r.Errorf("it published %d segments of a rival", count)
		}
		if node.report = nil; r.inGroup { // Lead abandons the block
			block, after = r.build()
		}
		r.seal(block, after)
	})
}

func TestTheWaitForAPeerIsBoundedThoughEachCallEndsSooner(t *testing.T) {
	withRig(t, false, func(r *rig) {
		node, _ := r.withMoodyNode()
		r.failOver(node)
		node.comeBack(10*time.Second, api.TipOf(r.node.blocks[1].Header))
		for range 10 {
			ctx, cancel := context.WithTimeout(r.Context(), 2*time.Second)
			_, err := r.Extend(ctx)
			cancel()
			if err == nil {
				return
			}
		}
		r.Error("the node is never handed the blocks")
	})
}

func TestANewSignerDoesNotTakeTheWordOfTheFirstPeer(t *testing.T) {
	withRig(t, false, func(r *rig) {
		node, _ := r.withMoodyNode()
		r.check(r.Close())
		stale := time.Now().Add(8 * time.Second)
		honest := stale.Add(3 * time.Second)
		node.report = func(s *api.Status) {
			s.Isolated, s.Peers.Outbound = time.Now().Before(stale), 1
			if time.Now().After(honest) {
				s.Best = api.Tip{Height: 9, Weight: 9}
			}
		}
		if s, err := r.tryOpen(r.cfg); !errors.Is(err, sequencer.ErrNodeBehind) {
			r.Error("it opened at block 0 of a chain of 9:", err)
			s.Close()
		}

		node.report = func(s *api.Status) { s.Peers.Outbound = 1 }
		r.open()
		r.seal(r.build())
		r.check(r.Close())
		began := time.Now()
		r.open()
		if waited := time.Since(began); waited > 0 {
			r.Error("on its own last block it waited", waited)
		}
	})
}

// hangingNode takes calls, and while it hangs, answers none. It may answer them late.
type hangingNode struct {
	sequencer.Node
	from, until time.Time
	answersLate bool
}

func (n *hangingNode) Status(ctx context.Context) (api.Status, error) {
	if now := time.Now(); now.After(n.from) && now.Before(n.until) {
		var resumed <-chan time.Time
		if n.answersLate {
			resumed = time.After(time.Until(n.until))
		}
		select {
		case <-ctx.Done():
			return api.Status{}, ctx.Err()
		case <-resumed:
		}
	}
	return n.Node.Status(ctx)
}

func TestANodeThatHangsWhileItWaitsForAPeerIsWaitedForAgain(t *testing.T) {
	checkWaitAfterHang(t, false)
}

func TestAHangThatEndsInAnAnswerIsNoWaitForAPeer(t *testing.T) {
	checkWaitAfterHang(t, true)
}

func checkWaitAfterHang(t *testing.T, answersLate bool) {
	withRig(t, false, func(r *rig) {
		node, _ := r.withMoodyNode()
		r.check(r.Close())
		hanging := &hangingNode{Node: node, answersLate: answersLate}
		r.cfg.Node = hanging
		r.open()
		standby := r.failOver(node)
		hanging.from, hanging.until = time.Now().Add(time.Second), time.Now().Add(14*time.Second)
		heard := hanging.until.Add(3 * time.Second)
		node.report = func(s *api.Status) {
			if s.Isolated = time.Now().Before(heard); !s.Isolated {
				s.Best = api.TipOf(standby.Header)
			}
		}
		held := len(r.node.blocks)
		for range 2 {
			ctx, cancel := context.WithTimeout(r.Context(), 15*time.Second)
			_, _ = r.Extend(ctx)
			cancel()
		}
		if len(r.node.blocks) != held {
			r.Error("the node was handed rivals of the standby's block before it had heard a peer")
		}
	})
}
