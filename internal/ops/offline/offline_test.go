package offline

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/seal"
)

var (
	network = refchain.NewNetwork(1)
	discard = slog.New(slog.DiscardHandler)
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, fs vfs.FS) *Data {
	t.Helper()
	d, err := Open(Options{FS: fs, BlocksDir: "blocks", StateDir: "state", Genesis: network.Genesis})
	must(t, err)
	t.Cleanup(func() { d.Close() })
	return d
}

// synced is the data of a node at block 50, with finality at 40, and its export.
func synced(t testing.TB) (d *Data, head chain.Ref, file []byte) { return syncedTo(t, 50) }

func syncedTo(t testing.TB, height int) (d *Data, head chain.Ref, file []byte) {
	d = open(t, vfs.NewMem())
	r, err := d.run(t.Context())
	must(t, err)
	parent, state := network.Genesis.Block().Header, map[string][]byte{}
	for i := range height {
		write := chain.Write{Key: fmt.Append(nil, "key", i%50), Value: fmt.Append(nil, "value", i, ".")}
		state[string(write.Key)] = write.Value
		diff := chain.NewDiff([]chain.Write{write})
		draft := seal.Draft{Parent: parent, Body: chain.NewBody(nil, diff), Diff: diff, StateRoot: proof.Root(state), Uncoded: true}
		b, err := (&seal.Sequencer{Key: network.SequencerKey}).Seal(draft)
		must(t, err)
		_, err = r.OfferBlock(b.Block)
		must(t, err)
		parent = b.Header
		if parent.Height == uint64(height)-10 {
			r.OfferCertificate(chain.SignCertificate(network.Genesis.Network(), parent.Ref(), network.FinalityKey))
		}
		must(t, r.settle(t.Context()))
	}
	return d, parent.Ref(), export(t, d, 0, 0)
}

func export(t testing.TB, d *Data, first, last uint64) []byte {
	var file bytes.Buffer
	_, _, err := d.Export(t.Context(), &file, first, last)
	must(t, err)
	return file.Bytes()
}

func wantImport(t *testing.T, d *Data, file []byte, height uint64, reason string) {
	t.Helper()
	head, err := d.Import(t.Context(), bytes.NewReader(file))
	if head.Height != height || (err == nil) != (reason == "") || (err != nil && !strings.Contains(err.Error(), reason)) {
		t.Fatalf("reached %s: %v", head, err)
	}
}

func TestExportsInPartsRebuildANode(t *testing.T) {
	from, head, _ := synced(t)
	d := open(t, vfs.NewMem())
	wantImport(t, d, export(t, from, 21, 0), 0, "import the blocks between")
	wantImport(t, d, export(t, from, 1, 20), 20, "")
	wantImport(t, d, export(t, from, 11, 0), 50, "")
	report, err := d.Check(t.Context())
	must(t, err)
	if stats, _ := d.Stats(); stats.State != head || stats.Certified.Height != 40 || !report.Sound() || report.Blocks != 50 || report.Keys != 50 {
		t.Fatalf("%+v, %+v", stats, report)
	}
}

func TestAnImportStopsAtWhatWasNotSigned(t *testing.T) {
	_, _, file := synced(t)
	wantImport(t, open(t, vfs.NewMem()), bytes.Replace(file, []byte("value30."), []byte("value99."), 1), 30, "does not match its signature")
	wantImport(t, open(t, vfs.NewMem()), file[:len(file)-1], 49, "cut short")
	wantImport(t, open(t, vfs.NewMem()), file[1:], 0, "not a file")
	file[(&archive{}).headerOffset(10)-1]++ // in a signature
	wantImport(t, open(t, vfs.NewMem()), file, 0, "does not match its signature")
}

func TestUnwindGoesAsFarAsFinalityAndTheBlocksCanComeBack(t *testing.T) {
	d, head, file := synced(t)
	if _, err := d.Unwind(t.Context(), 39); err == nil {
		t.Fatal("unwound a final block")
	}
	if removed, err := d.Unwind(t.Context(), 40); removed != 10 || err != nil {
		t.Fatal(removed, err)
	}
	if _, last, err := d.Export(t.Context(), new(bytes.Buffer), 0, 0); last != 40 {
		t.Fatal(last, err)
	}
	wantImport(t, d, file, head.Height, "")
}

func TestCheckFindsDamageAndRepairHasItFetchedAgain(t *testing.T) {
	d, _, file := synced(t)
	must(t, d.Close())
	fs := d.FS.(*vfs.MemFS)
	for dir, value := range map[string]string{"blocks": "value6.", "state": "value45."} {
		names, _ := fs.List(dir)
		for _, name := range names {
			data, _ := fs.UnsafeGetFileDataBuffer(dir + "/" + name)
			copy(data, bytes.ReplaceAll(data, []byte(value), []byte(strings.ToUpper(value))))
		}
	}
	d = open(t, fs)
	report, err := d.Check(t.Context())
	if err != nil || !slices.Equal(report.Heights, blockstore.Spans{{First: 7, Last: 7}}) || !report.DamagedState {
		t.Fatalf("%+v, %v", report, err)
	}
	report.DamagedState = false // first the blocks alone, which nothing else would read
	must(t, d.Repair(t.Context(), report))
	d = reopened(t, d, func() {}) // which forgets the damage to the state
	wantImport(t, d, file, 50, "")
	report, _ = d.Check(t.Context())
	if report.DamagedBlocks > 0 {
		t.Fatalf("%+v", report)
	}
	must(t, d.Repair(t.Context(), report))
	wantImport(t, d, file, 50, "")
	report, _ = d.Check(t.Context())
	if !report.Sound() || report.Keys != 50 {
		t.Fatalf("%+v", report)
	}
}

// ruined is the data of a node whose every diff is damaged, after a repair.
func ruined(t *testing.T, d *Data) *Data {
	must(t, d.Close())
	fs := d.FS.(*vfs.MemFS)
	names, _ := fs.List("blocks")
	for _, name := range names {
		data, _ := fs.UnsafeGetFileDataBuffer("blocks/" + name)
		copy(data, bytes.ReplaceAll(data, []byte("value"), []byte("VALUE")))
	}
	d = open(t, fs)
	report, err := d.Check(t.Context())
	must(t, err)
	must(t, d.Repair(t.Context(), report))
	return d
}

func TestAnImportRepairsAllOfAGapThatItsFileHas(t *testing.T) {
	d, _, _ := syncedTo(t, 1500)
	middle, all := export(t, d, 301, 1000), export(t, d, 0, 0)
	d = ruined(t, d)
	wantImport(t, d, middle, 1490, "") // the blocks above finality have to be applied again
	if report, err := d.Check(t.Context()); err != nil || report.Heights.Count() != 800 {
		t.Fatalf("%v are still damaged: %v", report.Heights, err)
	}
	wantImport(t, d, all, 1500, "")
	if report, err := d.Check(t.Context()); err != nil || !report.Sound() {
		t.Fatalf("%v are still damaged: %v", report.Heights, err)
	}
}

func TestRepairLeavesEveryDamagedBlockToBeFetched(t *testing.T) {
	const height = 1500
	d, _, _ := syncedTo(t, height)
	d = ruined(t, d)
	r, err := d.run(t.Context())
	must(t, err)
	for fed := true; fed; {
		needs := slices.Collect(r.MissingPayloads())
		for _, need := range needs {
			i := need.Header.Height - 1
			diff := chain.NewDiff([]chain.Write{{Key: fmt.Append(nil, "key", i%50), Value: fmt.Append(nil, "value", i, ".")}})
			_, err := r.OfferPayload(need.Header, nil, diff)
			must(t, err)
		}
		must(t, r.settle(t.Context()))
		fed = len(needs) > 0
	}
	if report, err := d.Check(t.Context()); err != nil || !report.Sound() || report.Blocks != height {
		t.Fatalf("%d blocks are still damaged: %v", report.DamagedBlocks, err)
	}
}

func TestRepairHasAVerdictReachedAgain(t *testing.T) {
	from, head, file := synced(t)
	d := open(t, vfs.NewMem())
	wantImport(t, d, export(t, from, 1, 44), 44, "")
	entries, err := from.store.Entries(45, 45)
	must(t, err)
	must(t, d.store.Commit(&blockstore.Batch{Puts: []blockstore.Put{{Header: entries[0].Header, Parts: blockstore.Header | blockstore.Invalid}}}))
	wantImport(t, d, file, 44, "it is invalid")
	report, err := d.Check(t.Context())
	must(t, err)
	must(t, d.Repair(t.Context(), report))
	wantImport(t, d, file, head.Height, "")
}

func TestCheckReportsAStateThatCouldNotBeOpened(t *testing.T) {
	d, _, _ := synced(t)
	must(t, d.Close())
	must(t, d.FS.Remove("state/manifest"))
	if report, err := open(t, d.FS).Check(t.Context()); err != nil || !report.DamagedState {
		t.Fatalf("%+v, %v", report, err)
	}
}

func TestACheckFindsDamageToTheCopyOfThePagesThatNothingElseReads(t *testing.T) {
	d, head, file := synced(t)
	d = reopened(t, d, func() {
		data, err := d.FS.(*vfs.MemFS).UnsafeGetFileDataBuffer("state/0000000000000000.mirror")
		must(t, err)
		clear(data)
	})
	report, err := d.Check(t.Context())
	if err != nil || !report.DamagedState {
		t.Fatalf("%+v, %v", report, err)
	}
	must(t, d.Repair(t.Context(), report))
	d = reopened(t, d, func() {})
	wantSound(t, d)
	wantImport(t, d, file, head.Height, "")
}

func TestARepairKeepsAStateThatHasLostOnlyItsManifest(t *testing.T) {
	d, head, _ := synced(t)
	must(t, d.Close())
	must(t, d.FS.Remove("state/manifest"))
	d = open(t, d.FS)
	report, err := d.Check(t.Context())
	must(t, err)
	must(t, d.Repair(t.Context(), report))
	if d.state.Head() != head {
		t.Fatalf("the state is at %s", d.state.Head())
	}
}

// A node would wait for its head to become final, so as to keep the state. A tool has nobody to wait for.
func TestAnExportIsWholeAfterTheStateHasLostItsUndo(t *testing.T) {
	for _, repaired := range []bool{false, true} {
		d, head, _ := syncedTo(t, 1010)
		must(t, d.Close())
		names, _ := d.FS.List("state")
		for _, name := range names {
			if strings.HasSuffix(name, ".history") {
				must(t, d.FS.Remove("state/"+name))
			}
		}
		if d = open(t, d.FS); repaired {
			report, err := d.Check(t.Context())
			must(t, errors.Join(err, d.Repair(t.Context(), report)))
		}
		if _, last, err := d.Export(t.Context(), new(bytes.Buffer), 0, 0); err != nil || last != head.Height {
			t.Fatal(last, err)
		}
	}
}

// FuzzImport checks that no file leads anywhere but along the signed chain.
func FuzzImport(f *testing.F) {
	from, _, file := synced(f)
	f.Add(uint16(60), []byte{0xff})
	f.Fuzz(func(t *testing.T, offset uint16, junk []byte) {
		file := slices.Clone(file)
		copy(file[int(offset)%len(file):], junk)
		head, _ := open(t, vfs.NewMem()).Import(t.Context(), bytes.NewReader(file))
		if want, err := from.finalHeader(head.Height); err != nil || want.Ref() != head.Ref {
			t.Fatal(head, err)
		}
	})
}

func TestAReadOnlyOpenPassesOverTheLostAndFoundOfAVolume(t *testing.T) {
	d, _, _ := synced(t)
	must(t, errors.Join(d.Close(), d.FS.MkdirAll("blocks/lost+found", 0o700)))
	o := d.Options
	o.ReadOnly = true
	o.FS = errorfs.Wrap(d.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpList && strings.HasSuffix(op.Path, "lost+found") {
			return os.ErrPermission
		}
		return nil
	}))
	d, err := Open(o)
	must(t, err)
	wantSound(t, d)
	must(t, d.Close())
}

func TestAnUnwindLetsANodeStartThatHasLostTheRecordOfItsFormerHead(t *testing.T) {
	d, head, _ := synced(t)
	p := d.progress()
	p.HighWater.Unknown = true
	must(t, d.store.Commit(&blockstore.Batch{Progress: &p}))
	_, err := d.Unwind(t.Context(), head.Height)
	must(t, errors.Join(err, d.Close()))
	if p := open(t, d.FS).progress(); p.HighWater.Unknown {
		t.Fatal("it would still wait for a new block")
	}
}

// A file of format 2 differs only in never having a certificate above its last block.
func TestAnExportOfTheFormerFormatCanBeImported(t *testing.T) {
	_, head, file := synced(t)
	file[len(archiveMagic)-1] = 2
	wantImport(t, open(t, vfs.NewMem()), file, head.Height, "")
	file[len(archiveMagic)-1] = 4
	wantImport(t, open(t, vfs.NewMem()), file, 0, "format 4")
}

func TestACheckpointWhoseHeaderWasSavedBeforeItWasGivenIsNotDamage(t *testing.T) {
	from, _, _ := synced(t)
	checkpoint, err := from.finalHeader(20)
	must(t, err)
	d := open(t, vfs.NewMem())
	wantImport(t, d, export(t, from, 11, 30), 0, "import the blocks between")
	s, err := stages.New(&env{}, d.store, d.state, discard, stages.Config{Genesis: d.Genesis, Checkpoint: checkpoint.Ref()})
	must(t, err)
	s.Stop()
	wantSound(t, d)
}

func TestARivalHeaderAtACheckpointWhoseOwnHasYetToComeIsNotDamage(t *testing.T) {
	from, _, _ := synced(t)
	d := open(t, vfs.NewMem())
	wantImport(t, d, export(t, from, 11, 30), 0, "import the blocks between")
	s, err := stages.New(&env{}, d.store, d.state, discard, stages.Config{Genesis: d.Genesis, Checkpoint: chain.Ref{Height: 20, Hash: chain.Hash{1}}})
	must(t, err)
	s.Stop()
	wantSound(t, d)
}

func TestRepairEndsOnlyAHaltThatRestsOnAVerdict(t *testing.T) {
	from, head, file := synced(t)
	entries, err := from.store.Entries(35, 35)
	must(t, err)
	for _, contradicted := range []bool{false, true} {
		d := open(t, vfs.NewMem())
		wantImport(t, d, export(t, from, 1, 34), 34, "")
		must(t, d.store.Commit(&blockstore.Batch{Puts: []blockstore.Put{{Header: entries[0].Header, Parts: blockstore.Header | blockstore.Invalid}}}))
		if contradicted {
			certifyRival(t, d, 30)
			r, err := d.run(t.Context())
			must(t, err)
			r.OfferCertificate(chain.SignCertificate(network.Genesis.Network(), chain.Ref{Height: 30, Hash: chain.Hash{2}}, network.FinalityKey))
			must(t, r.settle(t.Context()))
		} else {
			r, err := d.run(t.Context())
			must(t, err)
			r.OfferCertificate(chain.SignCertificate(network.Genesis.Network(), entries[0].Header.Ref(), network.FinalityKey))
			must(t, r.settle(t.Context()))
		}
		if s := statusAtStart(t, d); s.Mode != stages.Halted {
			t.Fatal("before the repair the node is", s.Mode)
		}
		report, err := d.Check(t.Context())
		must(t, err)
		must(t, d.Repair(t.Context(), report))
		if s := statusAtStart(t, d); (s.Mode == stages.Halted) != contradicted {
			t.Fatalf("after the repair the node is %s: %s", s.Mode, s.Reason)
		}
		if !contradicted {
			wantImport(t, d, file, head.Height, "")
		}
	}
}

// The node found that block 45 breaks a new rule, and was killed before its state on disk had left it.
func TestRepairLeavesNoStateBeyondABlockThatIsToBeJudgedAgain(t *testing.T) {
	for _, damaged := range []bool{false, true} {
		d, _, _ := synced(t)
		must(t, d.state.Flush())
		entries, err := d.store.Entries(45, 45)
		must(t, err)
		must(t, d.store.Commit(&blockstore.Batch{Puts: []blockstore.Put{{Header: entries[0].Header, Parts: blockstore.Invalid}}}))
		if damaged { // so that it cannot go back
			d = reopened(t, d, func() { removeAll(t, d.FS, "state", ".history") })
		}
		report, err := d.Check(t.Context())
		must(t, err)
		must(t, d.Repair(t.Context(), report))
		entries, err = d.store.Entries(45, 45)
		must(t, err)
		if kept := entries[0].Parts.Has(blockstore.Invalid); kept != damaged || d.state.Durable().Height >= 45 || (!kept && d.progress().Checked.Height >= 45) {
			t.Errorf("damaged %v: the verdict is kept: %v; the state is at %s, and %s counts as checked", damaged, kept, d.state.Durable(), d.progress().Checked)
		}
	}
}

func (d *Data) finalHeader(height uint64) (*chain.Header, error) {
	return storage.ReadFinalHeader(d.store, d.Genesis.Origin().Header, d.progress().Final[0], height)
}
