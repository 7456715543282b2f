package stages_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
)

// trickle is a node whose peers have pruned its next blocks, but for one that sends them at a steady pace.
type trickle struct {
	*node
	from    *node
	tip     *block
	sampled bool // it has asked for state without skipping
}

// newTrickle has a chain of a block every 2 s, whose blocks have 700 bytes and whose state has 70 KB.
func newTrickle(t *testing.T, checkpoint uint64) *trickle {
	w := newWorld()
	w.ballast = 4
	old := w.grow(w.genesis, 200, everyTwoSeconds)
	w.ballast = 0
	tip := w.grow(old, 900, everyTwoSeconds)
	n := start(t, w, stages.Config{})
	n.pour(old.after(0))
	n.certify(old)
	n.restartWith(tip.at(checkpoint).ref())
	n.firstBlock = 1090
	n.certify(tip.at(1095))
	from := start(t, w, stages.Config{})
	from.pour(tip.after(0))
	return &trickle{node: n, from: from, tip: tip}
}

// run sends a block at each interval, and state at so many bytes a second, until the node skips or so long has passed.
func (k *trickle) run(interval time.Duration, stateBytes int, d time.Duration) (skipped bool) {
	credit, share := 0, k.Status().SnapshotShare
	for end := k.env.Now().Add(d); k.env.Now().Before(end); k.pass(interval) {
		if s := k.Status(); s.Snapshot && (share == 0 || s.SnapshotShare < share) {
			return true
		}
		k.Heard()
		if needs := k.needs(); len(needs) > 0 {
			k.push(k.tip.at(needs[0]))
		}
		for credit += stateBytes * int(interval/time.Millisecond) / 1000; credit > 0; {
			minHeight, missing := k.MissingState()
			if len(missing) == 0 {
				credit = 0
				break
			}
			k.sampled = true
			credit -= k.offerPart(minHeight, missing[0])
		}
	}
	return false
}

func (k *trickle) offerPart(minHeight uint64, prefix proof.Prefix) (bytes int) {
	for prefix.Len < 6 {
		prefix = prefix.Child(0)
	}
	at, chunk := k.from.chunk(minHeight, prefix)
	k.OfferChunk(at, chunk, func(error) {})
	k.pass(0)
	return len(chunk.Entries) + 1
}

func TestANodeThatIsNotGainingGoesForTheStateIfThatComesSooner(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	for name, c := range map[string]struct {
		checkpoint uint64
		interval   time.Duration
		stateBytes int
	}{
		"past its checkpoint":  {100, 10 * time.Second, 2000},
		"below its checkpoint": {1000, 10 * time.Second, 2000},
		"at the chain's own pace, on a link of 1.5 times that": {100, 2 * time.Second, 175},
	} {
		t.Run(name, func(t *testing.T) {
			k := newTrickle(t, c.checkpoint)
			if c.interval == 2*time.Second {
				k.tip = k.world.grow(k.tip, 500, everyTwoSeconds)
				k.from.pour(k.tip.after(1100))
				k.firstBlock = 1590
				k.certify(k.tip.at(1595))
			}
			if !k.run(c.interval, c.stateBytes, 3*time.Minute) {
				t.Fatalf("it is still at block %d", k.Head().Height)
			}
			head := k.Head()
			k.cutPower()
			if k.Head().Height < head.Height {
				t.Fatal("the old state was not kept")
			}
			k.sync(k.from, k.tip, 2*time.Minute)
			k.wantHead(k.tip)
		})
	}
}

func TestANodeKeepsItsStateIfNothingComesFasterThanItsBlocks(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	for name, c := range map[string]struct {
		interval   time.Duration
		stateBytes int
		sampled    bool
		lasts      time.Duration
	}{
		"it is gaining on the chain":      {1300 * time.Millisecond, 1 << 20, false, 15 * time.Minute},
		"its link is slow":                {10 * time.Second, 70, true, 15 * time.Minute},
		"the blocks will be there sooner": {2 * time.Second, 175, true, 5 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			k := newTrickle(t, 100)
			if c.interval == 2*time.Second {
				k.pour(k.tip.at(870).after(200))
			}
			before := k.Status().Saved.Diffs
			if k.run(c.interval, c.stateBytes, c.lasts) || k.sampled != c.sampled {
				t.Fatalf("at block %d it is %s; sampled: %v", k.Head().Height, k.Status().Reason, k.sampled)
			}
			if got := k.Head().Height - before; got < uint64((c.lasts-time.Minute)/c.interval) {
				t.Fatalf("it advanced by only %d blocks", got)
			}
		})
	}
}

func TestAnOutageBeginsTheMeasuringAgainAtOnce(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	k := newTrickle(t, 100)
	k.run(10*time.Second, 2000, time.Minute)
	k.pass(20 * time.Second)
	if k.run(10*time.Second, 2000, 110*time.Second) || k.sampled {
		t.Fatal("it blamed its peers for the outage")
	}
	if !k.run(10*time.Second, 2000, 50*time.Second) {
		t.Fatal("it has not skipped")
	}
}

func TestANodeWithoutACheckpointNeverAsksForASample(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	k := newTrickle(t, 100)
	k.restartWith(chain.Ref{})
	if k.run(10*time.Second, 1<<20, 10*time.Minute) || k.sampled {
		t.Fatal("it asked for state")
	}
}

// A liar is first with one chunk, of an old state. It then sends 16 blocks in each wait, which its size makes long.
func TestAPeerThatDripsOldBlocksCannotProlongALargeSnapshot(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	k := newTrickle(t, 100)
	k.node = start(t, k.world, stages.Config{Checkpoint: k.tip.at(200).ref()})
	k.size, k.firstBlock = 2<<30, 1090 // which gives a wait of 4 minutes
	k.serve()
	k.serveChunk(k.from)
	k.certify(k.tip.at(1095))
	for range 3 {
		k.serveChunk(k.from)
	}
	if !k.run(10*time.Second, 2000, 10*time.Minute) {
		t.Fatalf("it is still %s", k.Status().Reason)
	}
	k.sync(k.from, k.tip, time.Minute)
	k.wantHead(k.tip)
}

// A period can end amid an outage, or when a machine wakes, and then says nothing of the peers.
func TestAPeriodThatEndsInAnOutageLeadsToNoSkip(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	k := newTrickle(t, 100)
	k.run(time.Second, 0, 30*time.Second)
	k.pass(100 * time.Second)
	if k.run(time.Second, 20_000, time.Minute) {
		t.Fatal("it has skipped, though blocks come twice as fast as the chain")
	}
}
