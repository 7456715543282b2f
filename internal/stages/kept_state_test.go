package stages_test

import (
	"context"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
)

func (p planned) Salvage(ctx context.Context, height uint64, saved statedb.Blocks) (statedb.Progress, error) {
	if p.node.onSalvage != nil {
		p.node.onSalvage()
	}
	if err := p.node.salvageErr; err != nil {
		return statedb.Progress{}, err
	}
	return p.OnDisk.Salvage(ctx, height, saved)
}

func TestAForkBelowWhatTheStateHadAsFinalWaitsForACertificate(t *testing.T) {
	for _, rivalWins := range []bool{false, true} {
		w, n, tip := following(t, 30)
		n.certify(tip.at(10))
		older := n.snapshotOfDisk()
		n.certify(tip.at(20))
		n.push(w.grow(tip, 1))
		flush(n)
		n.returnBlocksTo(older)
		n.signer = signer{} // which has forgotten the certificate too
		n.mustBoot()

		rival := w.grow(tip.at(15), 3, heavier(100), muchLater)
		n.announce(rival)
		n.pass(time.Minute)
		n.wantHead(tip)
		n.wantMode(stages.Syncing)

		if rivalWins {
			tip = rival
		}
		tip = w.grow(tip, 5)
		n.certify(tip)
		n.pass(stages.GatherTime)
		n.wantHead(tip)
		if applied := n.Status().Counters.BlocksApplied; !rivalWins && applied > 5 {
			t.Errorf("it has applied %d blocks", applied)
		}
	}
}

func TestAFailedSalvageCostsAPrunedNodeNothing(t *testing.T) {
	t.Parallel()
	n, from, tip := pruned(t, 100)
	n.salvageErr = statedb.ErrCorrupt
	n.stop()
	keys := n.spoilValues(tip, 1)
	n.mustBoot()
	n.wantRefused(keys)
	n.serve()
	n.wantKept(tip)
	n.wantMode(stages.Syncing)

	n.salvageErr = nil
	_, _ = n.state.Close(), n.store.Close()
	n.mustBoot()
	_, _ = n.View().State(stages.Selector{}, keys, false) // which finds the damage, if the start has not
	if fetched := n.supply(from, tip, 20*time.Second); fetched > stateBytes(tip)/4 {
		t.Errorf("it has fetched %d of %d bytes", fetched, stateBytes(tip))
	}
	n.wantState(tip)
}

func TestAStateThatHasLostItsUndoIsKeptWhileNoPeerCouldReplaceIt(t *testing.T) {
	t.Parallel()
	n, from, tip := pruned(t, 100)
	n.stop()
	n.removeAll(".history")
	n.mustBoot()
	n.pass(time.Hour)
	n.certify(tip)
	if fetched := n.supply(from, tip, 20*time.Second); fetched > 0 {
		t.Errorf("it has fetched %d of %d bytes", fetched, stateBytes(tip))
	}
	n.wantState(tip)
}

func TestADamagedStateKeepsItsSoundPartsThoughTheBlocksAreLostToo(t *testing.T) {
	t.Parallel()
	n, from, tip := prunedFromGenesis(t, goesOn)
	n.damaged = true
	n.lose("blocks", n.filesEndingIn("state", ".extents")[0])
	n.mustBoot()
	if n.state.Damage() == nil {
		t.Fatal("the damage was not noticed")
	}
	n.certify(tip.at(75))
	fetched := n.supply(from, tip, time.Minute)
	n.wantState(tip)
	n.wantBaseZero()
	if c := n.Status().Counters; c.StatesSalvaged == 0 || c.BlocksApplied > 40 || fetched >= stateBytes(tip) {
		t.Errorf("it has fetched %d of %d bytes, with %+v\n%s", fetched, stateBytes(tip), c, &n.log)
	}
}

// Peers have the lost part only at a later block, which does not show whether the roots between are right.
func TestANodeThatMustReplayForALostValueKeepsItsStateAndNamesACheckpoint(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	n, from, tip := replayingBesideItsSalvage(t, 60)
	n.supply(from, tip, time.Hour)
	n.wantMode(stages.Syncing)
	if fetched := n.takeCheckpointAdvice(from, tip); fetched > stateBytes(tip)/8 {
		t.Errorf("it has fetched %d of %d bytes", fetched, stateBytes(tip))
	}
}

func TestAStateFileFromBelowTheBaseWithdrawsNoBase(t *testing.T) {
	for _, hasEveryBlock := range []bool{false, true} {
		n, from, tip := away(t, 100)
		old := n.Status().Base
		n.sync(from, tip, 3*time.Minute)
		n.wantHead(tip)
		if hasEveryBlock {
			n.fillGap(tip)
		}
		base := n.Status().Base
		n.stop()
		n.loseState()
		n.config.Seed = old.Height
		n.mustBoot()
		n.serve()

		missing, err := n.MissingOfSeed(tip.at(old.Height).Header)
		if base == old || (err == nil) != hasEveryBlock {
			t.Fatalf("with the base at %s, of a file of block %s it wants %v: %v", base, old, missing, err)
		}
		if hasEveryBlock {
			n.OfferChunk(old, wholeChunk(tip.at(old.Height)), func(error) {})
			n.pass(time.Minute)
		} else {
			n.EndSeed()
			n.sync(from, tip, 25*time.Second)
		}
		n.wantHead(tip)
		if now := n.Status().Base; now != base {
			t.Errorf("the base went from %s to %s", base, now)
		}
	}
}

func TestAReplayFromAStateFileBelowTheBaseIsResumed(t *testing.T) {
	n, from, tip := away(t, 100)
	old := n.Status().Base
	n.sync(from, tip, 3*time.Minute)
	n.fillGap(tip)
	base := n.Status().Base
	n.stop()
	n.loseState()
	n.config.Seed = old.Height
	n.mustBoot()
	n.serve()
	n.OfferChunk(old, wholeChunk(tip.at(old.Height)), func(error) {})
	for i := 0; i < 1000 && n.state.Head() != old; i++ {
		n.step()
	}
	if err := n.state.Flush(); err != nil || n.state.Head() != old {
		t.Fatalf("the state is at %s: %v", n.state.Head(), err)
	}

	n.config.Seed = 0
	n.cutPower()
	n.pass(time.Minute)
	n.wantHead(tip)
	if now := n.Status().Base; now != base {
		t.Errorf("the base went from %s to %s", base, now)
	}
}

func TestAStateIsReadAgainAfterReadErrorsWhileNoPeerSuppliesWhatTheyHid(t *testing.T) {
	t.Parallel()
	n, _, tip := pruned(t, 100)
	n.stop()
	failing, path := true, slices.Max(repairBugFiles(n, "state", ".extents"))
	n.damaged, n.fs = true, errorfs.Wrap(n.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing && op.Kind == errorfs.OpFileReadAt && op.Path == path {
			return syscall.EIO
		}
		return nil
	}))
	n.mustBoot()
	_, _ = n.state.Export(tip.ref(), proof.Prefix{}, proof.MaxChunkBytes) // which meets them, if the start has not
	n.hear(tip, 2*time.Minute)
	if _, missing := n.MissingState(); len(missing) == 0 {
		t.Fatal("it lacks nothing, and is", n.Status().Reason)
	}
	failing = false
	n.hear(tip, time.Minute)
	n.wantState(tip)
}
