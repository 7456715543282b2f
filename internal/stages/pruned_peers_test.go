package stages_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/proof"
)

// givenAnOldChunk is a new node to which a first peer has shown a true but old certificate, and a part of
// the state there. Its only peer now is at the tip, and has pruned the blocks that follow that part.
func givenAnOldChunk(t *testing.T) (n *node, tip *block) {
	w := newWorld()
	tip = w.grow(w.genesis, 200)
	n = start(t, w, stages.Config{Checkpoint: tip.at(10).ref()})
	n.firstBlock = 190
	n.certify(tip.at(20))
	n.serveChunk(source(t, w, tip.at(20)))
	n.certify(tip.at(195))
	return n, tip
}

func TestASnapshotIsBegunAgainSoonOnceEveryPeerHasPrunedItsNextBlock(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		claimed    bool
		stateBytes int64
		soon       bool
	}{
		"all have pruned it": {soon: true},
		"it is large":        {stateBytes: largeStateBytes, soon: true},
		"one claims it":      {claimed: true},
	} {
		t.Run(name, func(t *testing.T) {
			n, tip := givenAnOldChunk(t)
			n.size = c.stateBytes
			n.AskPeersWith(func(height uint64) bool { return !c.claimed && height < n.firstBlock })
			began := n.now
			for n.Head().Ref() != tip.ref() && n.now.Sub(began) < 2*time.Minute {
				n.OfferHeaders(tip.Header)
				n.OfferChunk(tip.at(195).ref(), wholeChunk(tip.at(195)), func(error) {})
				n.serve()
			}
			n.wantHead(tip)
			t.Log(n.now.Sub(began))
			if took := n.now.Sub(began); (took < 25*time.Second) != c.soon {
				t.Fatalf("it took %s", took)
			}
		})
	}
}

func TestAWaitIsNotBegunAgainAsFinalityMovesAway(t *testing.T) {
	n, _, tip := away(t, 30)
	began := n.now
	for n.now.Sub(began) < 20*time.Second {
		n.serve()
	}
	n.certify(n.world.grow(tip, 70))
	n.serveUntilSkip()
	if waited := n.now.Sub(began); waited < 25*time.Second || waited > 35*time.Second {
		t.Fatalf("it waited %v, not 30 s", waited)
	}
}

// awayFor has a node past its checkpoint lack its next block for so long, beside peers that all say that they have pruned it.
func awayFor(t *testing.T, d time.Duration, stateBytes int64) (n, from *node, tip *block) {
	n, from, tip = away(t, 100)
	n.stop()
	n.size = stateBytes
	n.mustBoot()
	n.AskPeersWith(func(height uint64) bool { return height < n.firstBlock })
	for end := n.now.Add(d); n.now.Before(end); n.pass(100 * time.Millisecond) {
		n.serveSome()
		if _, missing := n.MissingState(); len(missing) > 0 {
			at := n.world.blocks[n.Certificate().Block]
			n.OfferChunk(at.ref(), wholeChunk(at), func(error) {})
		}
	}
	return n, from, tip
}

func TestThePeersWordThatABlockIsPrunedSparesNoRootForThirtySeconds(t *testing.T) {
	t.Parallel()
	for _, size := range []int64{0, largeStateBytes} {
		n, from, tip := awayFor(t, 29*time.Second, size)
		n.firstBlock = 0
		n.sync(from, tip, 20*time.Second)
		if n.wantHead(tip); n.Status().Base.Height != 30 {
			t.Errorf("with a state of %d bytes it has skipped to %s", size, n.Status().Base)
		}
	}
}

func TestANodeIdlesForNoMoreThanThirtySecondsOnceEveryPeerHasPrunedItsNextBlock(t *testing.T) {
	t.Parallel()
	for _, size := range []int64{0, largeStateBytes} {
		n, _, tip := awayFor(t, 34*time.Second, size)
		n.wantHead(tip.at(n.Certificate().Block.Height))
	}
}

func TestASkipEndsAScanWithAnErrorThatSaysSo(t *testing.T) {
	t.Parallel()
	n, from, tip := away(t, 100)
	held, _, err := n.View().Held(stages.Selector{Finalized: true}, proof.Prefix{}, proof.MaxChunkBytes)
	if err != nil {
		t.Fatal(err)
	}
	check := func(skipped bool) {
		_, _, err := n.View().Held(stages.Selector{Hash: new(held.Hash())}, proof.Prefix{}, proof.MaxChunkBytes)
		if (err != nil) != skipped || (skipped && (!errors.Is(err, stages.ErrPruned) || !strings.Contains(err.Error(), "skipped ahead"))) {
			t.Fatalf("skipped: %t; the held block gets %v", skipped, err)
		}
	}
	for end := n.now.Add(time.Minute); n.now.Before(end); {
		n.hear(tip, time.Second)
		check(n.Status().Snapshot)
	}
	n.supply(from, tip, 10*time.Second)
	n.wantHead(tip)
	check(true)
}
