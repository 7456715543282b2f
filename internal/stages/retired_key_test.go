package stages_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/stages/view"
)

// beforeARotation is a new node whose genesis has another key from block 20 on. The first key signs ten blocks for it, and covers its nonce.
func beforeARotation(t *testing.T, finalHeight uint64) *node {
	w := newWorld()
	n := newNode(t, w, vfs.NewCrashableMem(), stages.Config{})
	n.rotateAt(20)
	n.config.Genesis.FinalHeight = finalHeight
	n.mustBoot()
	tip := w.grow(w.genesis, 10)
	n.announce(tip)
	n.wantHead(tip)
	return n
}

func TestAKeyThatTheGenesisShowsToBeRetiredProvesNothing(t *testing.T) {
	n := beforeARotation(t, 19)
	n.wantWaiting("finalHeight 19 has retired")
	tip := n.world.grow(n.world.blocks[n.Head().Ref()], 15)
	n.signer.dropsNonces = true
	n.signAgain(tip)
	n.announce(tip)
	n.wantHead(tip)
	n.wantWaiting("waiting for a block signed since")
	beforeARotation(t, 18).wantStale(false)
}

// For the node, a thief who hides the rotation is the same as an honest chain that has yet to reach it. See docs/limits.md.
func TestARetiredKeyMisleadsANodeOnlyForMaxFinalAge(t *testing.T) {
	for name, date := range map[string]time.Duration{"true": 0, "past": -1000 * time.Hour, "future": 1000 * time.Hour} {
		t.Run("with "+name+" dates", func(t *testing.T) {
			w, n, head := finalAt(t, 0)
			for range 59 {
				head = n.proveNew(w.grow(head, 1, signedAt(n.now.Sub(epoch)+date)))
				n.wantStale(false)
				n.pass(time.Minute)
			}
			n.pass(time.Minute)
			head = n.proveNew(w.grow(head, 1, signedAt(n.now.Sub(epoch)+date)))
			n.wantStaleness(view.OldFinality)

			n.stop()
			n.mustBoot()
			n.now = epoch.Add(61 * time.Minute) // the harness sets its clock back at a start
			n.proveNew(w.grow(head, 1, signedAt(n.now.Sub(epoch)+date)))
			n.wantStaleness(view.OldFinality)
		})
	}
}

func TestWithoutMaxFinalAgeARetiredKeyMisleadsANodeThatHearsNobodyElse(t *testing.T) {
	beforeARotation(t, 0).wantStale(false)
}
