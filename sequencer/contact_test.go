package sequencer_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/sequencer"
)

// comeBack has a node hear a first peer, which is behind, after a while, and the tip 4 s later.
func (n *moodyNode) comeBack(after time.Duration, tip api.Tip) {
	first := time.Now().Add(after)
	n.report = func(s *api.Status) {
		since := time.Since(first)
		s.Isolated, s.Settling, s.Peers.Outbound = since < 0, since < 5*time.Second, 1
		if since >= 4*time.Second {
			s.Best = tip
		}
	}
}

func TestNoSignerTakesTheWordOfItsNodesFirstPeer(t *testing.T) {
	testmark.Slow(t)
	for _, signedMeanwhile := range []bool{false, true} {
		for _, reopen := range []bool{false, true} {
			for _, after := range []time.Duration{0, 9 * time.Second, 11 * time.Second} {
				withRig(t, false, func(r *rig) {
					node, _ := r.withMoodyNode()
					standby := api.Tip{Height: 1, Weight: 1}
					if signedMeanwhile {
						standby = api.TipOf(r.failOver(node).Header)
					}
					before := r.node.blocks[len(r.node.blocks)-1]
					node.comeBack(after, standby)
					if reopen {
						r.check(r.Close())
					} else {
						r.relyOnPeers()
					}
					for range 2 {
						var err error
						if reopen {
							var s *sequencer.Sequencer
							if s, err = r.tryOpen(r.cfg); err == nil {
								s.Close()
							}
						} else {
							_, err = r.sealEmpty()
						}
						if !errors.Is(err, sequencer.ErrNodeBehind) {
							r.Fatalf("signed meanwhile: %t, opened again: %t, a peer after %s: %v", signedMeanwhile, reopen, after, err)
						}
					}
					r.wantNodeAt(before)
					if reopen {
						node.report = nil
						r.open()
					}
				})
			}
		}
	}
}

func TestASealWaitsForANodeThatFindsAPeerInTime(t *testing.T) {
	withRig(t, false, func(r *rig) {
		node, _ := r.withMoodyNode()
		node.comeBack(9*time.Second, api.TipOf(r.Head()))
		r.relyOnPeers()
		began := time.Now()
		_, err := r.sealEmpty()
		r.check(err)
		if waited := time.Since(began); waited < 14*time.Second || waited > 14*time.Second+r.commits(1) {
			r.Error("it waited", waited)
		}
	})
}

func TestACallThatEndsWhileTheNodeIsIsolatedSignsNothing(t *testing.T) {
	withRig(t, false, func(r *rig) {
		node, _ := r.withMoodyNode()
		node.report = func(s *api.Status) { s.Isolated = true }
		r.relyOnPeers()
		for range 20 {
			ctx, cancel := context.WithTimeout(r.Context(), 2*time.Second)
			sealed, err := r.Begin(ctx, time.Time{}).Seal(ctx)
			cancel()
			if sealed != nil || !errors.Is(errors.Join(r.leadErr, err), sequencer.ErrNodeBehind) {
				r.Fatalf("it returned %v and %v", sealed, err)
			}
		}
	})
}

func TestTheRefusalOfALoneNodeSaysWhatToDo(t *testing.T) {
	withRig(t, false, func(r *rig) {
		node, _ := r.withMoodyNode()
		node.report = func(s *api.Status) { s.Isolated = true }
		r.relyOnPeers()
		if _, err := r.sealEmpty(); err == nil || !strings.Contains(err.Error(), map[bool]string{false: "only node", true: "no disk was restored"}[r.inGroup]) || !strings.Contains(err.Error(), "AllowIsolated") {
			r.Error("it failed with", err)
		}
	})
}

func TestAllowIsolatedAllowsNothingElse(t *testing.T) {
	withRig(t, false, func(r *rig) {
		r.cfg.AllowIsolated = true
		node, _ := r.withMoodyNode()
		node.report = func(s *api.Status) { s.Isolated, s.Best = true, api.Tip{Height: 1, Weight: 9} }
		if sealed, err := r.sealEmpty(); sealed != nil || !errors.Is(err, sequencer.ErrNodeBehind) {
			r.Errorf("it returned %v and %v", sealed, err)
		}
	})
}

// The signer's node restarts between two blocks, and its only peer is away with a standby's block.
func TestASignerThatMissedItsNodesRestartKeepsAStandbysBlock(t *testing.T) {
	testmark.Long(t)
	r := newRestartRig(t)
	r.must(r.openSigner(t.TempDir()))
	r.run(2, 100)
	r.must(r.own.Close())
	parent, diff := r.signer.Head(), chain.NewDiff(nil)
	standby, err := seal.Sequencer{Key: network.SequencerKey}.Seal(seal.Draft{Parent: parent, Body: chain.NewBody(nil, diff), Diff: diff, StateRoot: parent.StateRoot})
	r.must(err)
	r.must(r.peer.SubmitBlock(t.Context(), standby.Block))
	r.must(r.peer.Close())
	r.startOwn()
	if sealed, err := r.seal(100); sealed != nil || !errors.Is(err, sequencer.ErrNodeBehind) {
		t.Errorf("it returned %v and %v", sealed, err)
	}
}
