package offline

import (
	"bytes"
	"math"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/statedb"
)

func wantSound(t *testing.T, d *Data) {
	t.Helper()
	if report, err := d.Check(t.Context()); err != nil || !report.Sound() {
		t.Fatalf("%+v, %v", report, err)
	}
}

func TestAReadOnlyCheckFindsAnyLostFileAndWritesNothing(t *testing.T) {
	for _, lost := range []string{".log", ".page", "MANIFEST", "FORMAT", ".values", ".history", ".pages", ".mirror", "manifest"} {
		d, _, _ := synced(t)
		must(t, d.Close())
		for _, dir := range []string{"blocks", "state"} {
			names, _ := d.FS.List(dir)
			for _, name := range names {
				if strings.HasSuffix(name, lost) {
					must(t, d.FS.Remove(dir+"/"+name))
				}
			}
		}
		o := d.Options
		o.ReadOnly = true
		o.FS = errorfs.Wrap(d.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpLock && op.Kind != errorfs.OpFileClose {
				t.Errorf("without %s, it has changed %s", lost, op.Path)
			}
			return nil
		}))
		for range 2 {
			d, err := Open(o)
			must(t, err)
			if report, err := d.Check(t.Context()); err != nil || report.Sound() {
				t.Errorf("without %s: %+v, %v", lost, report, err)
			}
			must(t, d.Close())
		}
	}
}

func TestAStateThatACrashLeftAtAnUnsavedBlockIsNotDamage(t *testing.T) {
	d, head, _ := synced(t)
	view, err := d.state.View(statedb.Latest)
	must(t, err)
	unsaved := statedb.Block{Ref: chain.Ref{Height: head.Height + 1, Hash: chain.Hash{1}}, Root: view.Root, Diff: chain.NewDiff(nil)}
	view.Close()
	must(t, d.state.Apply(t.Context(), func(yield func(statedb.Block, error) bool) { yield(unsaved, nil) }))
	wantSound(t, d)
}

func TestACheckpointWhoseHeaderHasYetToComeIsNotDamage(t *testing.T) {
	d, checkpoint := open(t, vfs.NewMem()), chain.Ref{Height: 70, Hash: chain.Hash{1}}
	run := blockstore.Run{First: 70, Last: 70, Hash: checkpoint.Hash}
	must(t, d.store.Commit(&blockstore.Batch{Progress: &blockstore.Progress{Terms: blockstore.Terms{Checkpoint: checkpoint}, Final: []blockstore.Run{run}}}))
	wantSound(t, d)
}

func TestACheckpointWhoseHeaderComesAfterThoseAboveItIsNotDamage(t *testing.T) {
	from, _, _ := synced(t)
	for lowest, wantDamaged := range map[uint64]bool{21: false, 22: true} {
		checkpoint, err := from.finalHeader(20)
		must(t, err)
		run := blockstore.Run{First: 20, Last: 30}
		var batch blockstore.Batch
		for height := lowest; height <= run.Last; height++ {
			h, err := from.finalHeader(height)
			must(t, err)
			run.Hash, batch.Puts = h.Hash(), append(batch.Puts, blockstore.Put{Header: h, Parts: blockstore.Header | blockstore.Final})
		}
		batch.Progress = &blockstore.Progress{Terms: blockstore.Terms{Checkpoint: checkpoint.Ref()}, Final: []blockstore.Run{run}}
		d := open(t, vfs.NewMem())
		must(t, d.store.Commit(&batch))
		if report, err := d.Check(t.Context()); err != nil || (report.DamagedBlocks > 0) != wantDamaged {
			t.Fatalf("with the headers from %d: %+v, %v", lowest, report, err)
		}
	}
}

func TestCheckAndUnwindPassOverHeightsAtWhichNothingIsSaved(t *testing.T) {
	d, _, _ := synced(t)
	for _, height := range []uint64{1 << 50, math.MaxUint64} {
		fields := chain.Fields{Network: network.Genesis.Network(), Height: height}
		must(t, d.store.Commit(&blockstore.Batch{Puts: []blockstore.Put{{Header: fields.Sign(network.SequencerKey), Parts: blockstore.Header}}}))
	}
	if report, err := d.Check(t.Context()); err != nil || report.Headers != 52 {
		t.Fatalf("%+v, %v", report, err)
	}
	if removed, err := d.Unwind(t.Context(), 45); removed != 7 || err != nil {
		t.Fatal(removed, err)
	}
}

func TestAfterAnUnwindTheNodeDoesNotWaitForItsFormerHead(t *testing.T) {
	d, _, _ := synced(t)
	_, err := d.Unwind(t.Context(), 45)
	must(t, err)
	if tip := d.store.Progress().HighWater.Best(); tip != nil && tip.Height > 45 {
		t.Fatal("it will wait for block ", tip.Ref())
	}
	wantSound(t, d)
}

func TestAnImportOfBlocksThatTheNodeDoesNotKeepSaysSo(t *testing.T) {
	d, _, _ := synced(t)
	old, all := export(t, d, 1, 20), export(t, d, 0, 0)
	p := d.progress()
	p.Start, p.Kept.From = 30, 31
	must(t, d.store.Commit(&blockstore.Batch{Progress: &p}))
	wantImport(t, d, old, 50, "nothing was imported")
	if done, err := d.Import(t.Context(), bytes.NewReader(all)); err != nil || done.Height != 50 || done.LeftOut.Count() != 30 {
		t.Fatalf("it reached %d, and left out %v: %v", done.Height, done.LeftOut, err)
	}
}

func TestAnImportDoesNotCountTheNodesSliceAsLeftOut(t *testing.T) {
	d, _, _ := synced(t)
	old := export(t, d, 1, 20)
	p := d.progress()
	p.Kept = blockstore.Retention{From: 31, Slice: blockstore.Slice{Blocks: 8, Every: 4, Index: 1}}
	must(t, d.store.Commit(&blockstore.Batch{Progress: &p}))
	if done, err := d.Import(t.Context(), bytes.NewReader(old)); err != nil || done.LeftOut.Count() != 12 || done.LeftOut.Has(8) {
		t.Fatalf("it left out %v: %v", done.LeftOut, err)
	}
}
