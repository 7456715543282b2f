package sequencer_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/sequencer"
)

// moodyNode is a fakeNode that can be down, or report other things than its blocks.
type moodyNode struct {
	*fakeNode
	down   bool
	starts time.Time // until which it refuses every call
	report func(*api.Status)
}

var errDown = errors.New("connection refused")

func (n *moodyNode) Status(ctx context.Context) (api.Status, error) {
	if n.down {
		return api.Status{}, errDown
	}
	if time.Now().Before(n.starts) {
		return api.Status{}, api.ErrNotLive.With("starting")
	}
	status, err := n.fakeNode.Status(ctx)
	if n.report != nil {
		n.report(&status)
	}
	return status, err
}

func (r *rig) withMoodyNode() (*moodyNode, *vfs.MemFS) {
	node := &moodyNode{fakeNode: r.node}
	r.cfg.Node = node
	return node, r.journalled()
}

func (r *rig) sealEmpty() (*seal.Sealed, error) {
	sealed, err := r.Begin(r.Context(), time.Time{}).Seal(r.Context())
	return sealed, errors.Join(r.leadErr, err)
}

// sealWhileDown fails unless a lone signer signs without its node, and a member does not. It returns the head.
func (r *rig) sealWhileDown() *chain.Header {
	r.Helper()
	if sealed, err := r.sealEmpty(); (sealed == nil) != r.inGroup || !errors.Is(err, errDown) {
		r.Fatalf("with the node down: %v, %v", sealed, err)
	}
	return r.Head()
}

func TestBlocksSignedWhileTheNodeWasDownAreHandedOverWithTheNext(t *testing.T) {
	for _, stream := range []bool{false, true} {
		withRig(t, stream, func(r *rig) {
			node, _ := r.withMoodyNode()
			node.down = true
			for range 3 {
				r.sealWhileDown()
			}
			node.down = false
			if height := r.seal(r.build()).Header.Height; height != map[bool]uint64{false: 4, true: 1}[r.inGroup] {
				r.Fatal("it signed block", height)
			}
		})
	}
}

func TestTheJournalKeepsWhatTheNodeHasNotFinalizedAndHandsItOverAgain(t *testing.T) {
	withRig(t, false, func(r *rig) {
		fs := r.journalled()
		for range 4 {
			r.Finalize(r.seal(r.build()).Header.Height)
		}
		if names := signedFiles(fs); len(names) != 4 {
			r.Fatal("the node has finalized nothing, and the journal has only", names)
		}
		r.node.blocks = slices.Clone(r.node.blocks[:2]) // as from a backup
		_, err := r.Extend(r.Context())
		if err != nil || len(r.node.blocks) != 5 {
			r.Fatalf("the node is at block %d: %v", len(r.node.blocks)-1, err)
		}
		r.seal(r.build())
	})
}

func TestNothingIsSignedOnANodeThatKnowsBetter(t *testing.T) {
	for name, report := range map[string]func(*api.Status){
		"a heavier header":     func(s *api.Status) { s.Best = api.Tip{Height: 1, Weight: 9} },
		"a higher certificate": func(s *api.Status) { s.Certified = chain.Ref{Height: 9} },
		"a final rival":        func(s *api.Status) { s.Certified = chain.Ref{Height: 1} },
		"a halt":               func(s *api.Status) { s.State = api.Halted },
	} {
		withRig(t, false, func(r *rig) {
			node, _ := r.withMoodyNode()
			r.seal(r.build())
			node.report = report
			for _, node.down = range []bool{false, true} {
				if sealed, err := r.sealEmpty(); sealed != nil || err == nil {
					r.Errorf("after %s, with the node down: %t, it signed: %v", name, node.down, err)
				}
			}
			node.down = false
			r.check(r.Close())
			if s, err := r.tryOpen(r.cfg); err == nil {
				r.Errorf("it opened after %s", name)
				s.Close()
			}
			node.report = nil
			r.open()
			r.seal(r.build())
		})
	}
}

func TestOpenWaitsForAnIsolatedNodeUnlessThatIsAllowed(t *testing.T) {
	withRig(t, false, func(r *rig) {
		node, _ := r.withMoodyNode()
		r.check(r.Close())
		connects := time.Now().Add(15 * time.Second)
		node.report = func(s *api.Status) { s.Isolated = time.Now().Before(connects) }
		if _, err := r.tryOpen(r.cfg); !errors.Is(err, sequencer.ErrNodeBehind) {
			r.Fatal(err)
		}
		r.open()
		r.check(r.Close())

		node.report = func(s *api.Status) { s.Isolated, s.Best = true, api.Tip{Height: 1, Hash: chain.Hash{1}, Weight: 9} }
		r.cfg.AllowIsolated, r.cfg.Overrule = true, chain.Hash{1}
		r.open()
		r.seal(r.build())
	})
}

func TestOpenTakesANodeThatIsStartingForOneThatIsBehind(t *testing.T) {
	withRig(t, false, func(r *rig) {
		node, _ := r.withMoodyNode()
		r.check(r.Close())
		node.starts = time.Now().Add(15 * time.Second)
		if _, err := r.tryOpen(r.cfg); !errors.Is(err, sequencer.ErrNodeBehind) {
			r.Fatal(err)
		}
		r.open()
	})
}

func TestABlockThatTheJournalCouldNotSaveIsShownToNobody(t *testing.T) {
	for _, stream := range []bool{false, true} {
		withRig(t, stream, func(r *rig) {
			var full atomic.Bool
			fs := r.journalled()
			r.check(r.Close())
			r.cfg.Dir = ""
			r.cfg.FS = errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if full.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
					return syscall.ENOSPC
				}
				return nil
			}))
			r.open()
			head := r.seal(r.build()).Header
			for _, isFull := range []bool{true, false} {
				if r.inGroup { // whose journal is written only after a majority's logs
					r.member.mute.Store(true)
				} else {
					full.Store(isFull)
				}
				if sealed, err := r.sealEmpty(); sealed != nil || err == nil || (r.Head() != head && !r.inGroup) || len(r.node.blocks) != 2 {
					r.Fatalf("it returned %v and %v, and is at %s", sealed, err, r.Head().Ref())
				}
			}
			r.check(r.Close())
			r.open()
			r.seal(r.build())
		})
	}
}

func TestASequencerThatMissedAKeyRotationCarriesOnWithItsJournal(t *testing.T) {
	withRig(t, false, func(r *rig) {
		r.journalled()
		first := r.seal(r.build()).Header
		r.seal(r.build())
		r.check(r.Close())

		old, newKey := network.Genesis, refchain.NewNetwork(2).SequencerKey
		r.cfg.Genesis = &chain.Genesis{ChainID: old.ChainID, Block0: old.Block0, FinalityKey: old.FinalityKey,
			Sequencers: append(slices.Clone(old.Sequencers), chain.Sequencer{FromHeight: 2, PublicKey: chain.Bytes(newKey.Public().(ed25519.PublicKey))})}
		r.node.blocks = r.node.blocks[:2]
		if r.inGroup { // which does not lead without the key
			r.Sequencer = r.openMember(r.cfg)
		} else {
			r.open()
		}
		if sealed, err := r.sealEmpty(); sealed != nil || err == nil || (!r.inGroup && r.Head().Ref() != first.Ref()) {
			r.Fatalf("with the retired key it returned %v and %v, and is at %s", sealed, err, r.Head().Ref())
		}
		r.wantNodeAt(r.node.blocks[1])
	})
}
