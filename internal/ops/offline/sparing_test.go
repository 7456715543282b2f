package offline

import (
	"bytes"
	"errors"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/proof"
)

func removeAll(t *testing.T, fs vfs.FS, dir, suffix string) {
	names, _ := fs.List(dir)
	for _, name := range names {
		if strings.HasSuffix(name, suffix) {
			must(t, fs.Remove(dir+"/"+name))
		}
	}
}

// withCheckpoint records that the node began at block 10, and so has no way to replay.
func withCheckpoint(t *testing.T, d *Data) {
	h, err := d.finalHeader(10)
	must(t, err)
	p := d.progress()
	p.Checkpoint, p.Base = h.Ref(), h.Ref()
	must(t, d.store.Commit(&blockstore.Batch{Progress: &p}))
}

func TestCheckFindsALostStateDirectoryAndADamagedRecord(t *testing.T) {
	for name, harm := range map[string]func(*vfs.MemFS){
		"no state": func(fs *vfs.MemFS) { must(t, fs.RemoveAll("state")) },
		"a new volume for the state": func(fs *vfs.MemFS) {
			must(t, errors.Join(fs.RemoveAll("state"), fs.MkdirAll("state/lost+found", 0o700)))
		},
		"a lost copy of the record": func(fs *vfs.MemFS) { must(t, fs.Remove("blocks.record0")) },
		"a flipped copy": func(fs *vfs.MemFS) {
			data, _ := fs.UnsafeGetFileDataBuffer("blocks.record0")
			data[5] ^= 1
		},
	} {
		t.Run(name, func(t *testing.T) {
			d, _, _ := synced(t)
			must(t, d.Close())
			harm(d.FS.(*vfs.MemFS))
			o := d.Options
			for _, o.ReadOnly = range []bool{true, false} {
				d, err := Open(o)
				must(t, err)
				report, err := d.Check(t.Context())
				if err != nil || report.Sound() {
					t.Errorf("%+v, %v", report, err)
				}
				must(t, errors.Join(d.Repair(t.Context(), report), d.Close()))
			}
			wantSound(t, open(t, d.FS))
		})
	}
}

func TestAnImportDoesNotBlameItsFileIfTheNodeAwaitsAState(t *testing.T) {
	d, _, file := synced(t)
	withCheckpoint(t, d)
	d = reopened(t, d, func() { must(t, d.FS.RemoveAll("state")) })
	if _, err := d.Import(t.Context(), bytes.NewReader(file)); !errors.Is(err, errAwaitsState) {
		t.Fatal(err)
	}
}

func TestAToolKeepsADamagedStateThatANodeCouldRepair(t *testing.T) {
	d, head, _ := synced(t)
	withCheckpoint(t, d)
	d = reopened(t, d, func() { removeAll(t, d.FS, "state", ".history") })
	if _, _, err := d.Export(t.Context(), new(bytes.Buffer), 0, 0); !errors.Is(err, errNeedsNode) {
		t.Error(err)
	}
	if at := reopened(t, d, func() {}).state.Head(); at != head {
		t.Errorf("the state is at %s", at)
	}
}

func TestAnImportKeepsAFetchedStateWhoseBlocksAreLost(t *testing.T) {
	from, _, file := synced(t)
	view, err := from.state.View(40)
	must(t, err)
	defer view.Close()
	chunk, err := view.Export(proof.Prefix{}, proof.MaxChunkBytes)
	must(t, err)
	d := open(t, vfs.NewMem())
	must(t, d.state.Store().Import(chunk))
	must(t, d.state.FinishImport(t.Context(), func(func(statedb.Block, error) bool) {}, view.Block, view.Root, view.Block))
	d = reopened(t, d, func() { must(t, d.FS.RemoveAll("blocks")) })
	if _, err := d.Import(t.Context(), bytes.NewReader(file)); !errors.Is(err, errNeedsNode) {
		t.Error(err)
	}
	if at := reopened(t, d, func() {}).state.Head(); at != view.Block {
		t.Errorf("the state is at %s", at)
	}
}

func TestAnotherGenesisChangesNothingWhereTheBlocksAreLost(t *testing.T) {
	d, head, _ := synced(t)
	must(t, errors.Join(d.Close(), d.FS.RemoveAll("blocks")))
	other := d.Options
	other.Genesis = refchain.NewNetwork(2).Genesis
	if _, err := Open(other); !errors.Is(err, blockstore.ErrIncompatible) {
		t.Fatal(err)
	}
	d = open(t, d.FS)
	if tip := d.progress().HighWater.Best(); tip == nil || tip.Ref() != head {
		t.Errorf("the record of the former head is %v", tip)
	}
	must(t, errors.Join(d.Close(), d.FS.RemoveAll("blocks"), d.FS.Remove("blocks.record0"), d.FS.Remove("blocks.record1")))
	if _, err := Open(other); !errors.Is(err, statedb.ErrOtherChain) {
		t.Fatal(err)
	}
}

// The stores wait a minute for a descriptor, so the clock is simulated.
func TestAFileThatAStartCannotOpenIsNoLoss(t *testing.T) { synctest.Test(t, failEachOpen) }

func failEachOpen(t *testing.T) {
	for _, suffix := range []string{"manifest.spare", ".log", ".page"} {
		for nth := range 4 {
			d, _, _ := synced(t)
			must(t, d.Close())
			o, opened := d.Options, 0
			o.FS = errorfs.Wrap(d.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, suffix) {
					if opened++; opened > nth {
						return syscall.EMFILE
					}
				}
				return nil
			}))
			if failing, err := Open(o); err == nil {
				if failing.state.FoundDamage() {
					t.Errorf("damage was reported when %s could be opened only %d times", suffix, nth)
				}
				_, _ = failing.run(t.Context())
				_ = failing.Close()
			}
			if d = open(t, d.FS); d.progress().HighWater.Unknown || len(d.progress().Gaps) > 0 || d.store.FoundDamage() || d.state.FoundDamage() {
				t.Errorf("a loss was saved when %s could be opened only %d times", suffix, nth)
			}
		}
	}
}

// repairedWithoutBlocks has only a damaged state, and its head record.
func repairedWithoutBlocks(t *testing.T, d *Data) {
	d = reopened(t, d, func() { removeAll(t, d.FS, "state", ".history") })
	must(t, errors.Join(d.Close(), d.FS.RemoveAll("blocks")))
}

func TestNoImportDeletesADamagedStateWhoseBlocksAreLost(t *testing.T) {
	d, head, _ := synced(t)
	file := export(t, d, 1, 5)
	repairedWithoutBlocks(t, d)
	for range 2 {
		d = open(t, d.FS)
		if _, err := d.Import(t.Context(), bytes.NewReader(file)); !errors.Is(err, errNeedsNode) && !errors.Is(err, errAwaitsState) {
			t.Error(err)
		}
		must(t, d.Close())
	}
	if at := open(t, d.FS).state.Head(); at != head {
		t.Errorf("the state is at %s", at)
	}
}

func TestAnImportDoesNotBlameAFileThatEndsBelowAStateWhoseBlocksAreLost(t *testing.T) {
	d, _, _ := synced(t)
	file := export(t, d, 1, 5)
	d = reopened(t, d, func() { must(t, d.FS.RemoveAll("blocks")) })
	if _, err := d.Import(t.Context(), bytes.NewReader(file)); !errors.Is(err, errAwaitsState) {
		t.Fatal(err)
	}
}

func TestAReadOnlyOpenSeesAMissingStateAndACopyOfTheRecordThatIsLeftAlone(t *testing.T) {
	d, _, _ := synced(t)
	must(t, errors.Join(d.Close(), d.FS.RemoveAll("state")))
	o := d.Options
	o.ReadOnly = true
	d, err := Open(o)
	must(t, err)
	if d.StateDamage() == nil {
		t.Error("a tool would make the state anew, and nothing would then show its loss")
	}
	must(t, errors.Join(d.Close(), o.FS.RemoveAll("blocks"), o.FS.Remove("blocks.record0")))
	d, err = Open(o)
	must(t, err)
	defer d.Close()
	if report, err := d.Check(t.Context()); err != nil || report.Sound() {
		t.Errorf("%+v, %v", report, err)
	}
}

func TestAnotherGenesisChangesNothingInADamagedDirectory(t *testing.T) {
	for name, harm := range map[string]func(*testing.T, *Data){
		"only a damaged state": repairedWithoutBlocks,
		"an empty FORMAT": func(t *testing.T, d *Data) {
			must(t, d.Close())
			removeAll(t, d.FS, "blocks", "")
			f, err := d.FS.Create("blocks/FORMAT", vfs.WriteCategoryUnspecified)
			must(t, errors.Join(err, f.Close()))
		},
		"a lost copy of the record": func(t *testing.T, d *Data) { must(t, errors.Join(d.Close(), d.FS.Remove("blocks.record0"))) },
	} {
		t.Run(name, func(t *testing.T) {
			d, _, _ := synced(t)
			harm(t, d)
			other, before := d.Options, d.FS.(*vfs.MemFS).String()
			other.Genesis = refchain.NewNetwork(2).Genesis
			if _, err := Open(other); err == nil || d.FS.(*vfs.MemFS).String() != before {
				t.Errorf("%v, and it has left\n%s", err, d.FS)
			}
		})
	}
}

func TestAToolKeepsTheDamagedStateOfAnArchiveWithAGap(t *testing.T) {
	d, head, _ := synced(t)
	p := d.progress()
	p.Gaps = p.Gaps.With(5, 5)
	must(t, d.store.Commit(&blockstore.Batch{Progress: &p}))
	d = reopened(t, d, func() { removeAll(t, d.FS, "state", ".history") })
	if _, err := d.run(t.Context()); err == nil || d.state.Head() != head {
		t.Fatalf("the state is at %s: %v", d.state.Head(), err)
	}
}

func TestAToolReadsAnArchivesBlocksBeforeItEmptiesItsState(t *testing.T) {
	for _, repaired := range []bool{false, true} {
		d, head, _ := synced(t)
		if d = reopened(t, d, func() { removeAll(t, d.FS, "state", ".history") }); repaired {
			report, err := d.Check(t.Context())
			must(t, errors.Join(err, d.Repair(t.Context(), report)))
		}
		d = reopened(t, d, func() {
			names, _ := d.FS.List("blocks")
			for _, name := range names {
				data, _ := d.FS.(*vfs.MemFS).UnsafeGetFileDataBuffer("blocks/" + name)
				copy(data, bytes.ReplaceAll(data, []byte("value4."), []byte("spoiled")))
			}
		})
		if _, _, err := d.Export(t.Context(), new(bytes.Buffer), 0, 0); !errors.Is(err, errNeedsNode) {
			t.Error(err)
		}
		d = reopened(t, d, func() {})
		if imported, _ := d.state.Importing(); max(imported.Highest, d.state.Head().Height) != head.Height {
			t.Errorf("repaired %t: the state is at %s", repaired, d.state.Head())
		}
	}
}

func TestARepairGivesUpNothingForReadErrorsThatPass(t *testing.T) {
	for _, unread := range []string{".values", ".history"} {
		d, head, _ := synced(t)
		withCheckpoint(t, d)
		p := d.progress()
		p.Kept.From = 40 // so the diffs do not supply the values
		must(t, errors.Join(d.store.Commit(&blockstore.Batch{Progress: &p}), d.Close()))
		failing := open(t, errorfs.Wrap(d.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, unread) {
				return syscall.EIO
			}
			return nil
		})))
		report, err := failing.Check(t.Context())
		if must(t, errors.Join(err, failing.Repair(t.Context(), report), failing.Close())); !report.DamagedState {
			t.Fatal("no error was met in", unread)
		}
		if d = open(t, d.FS); d.state.Head() != head || d.state.Store().Scrub(t.Context()) != nil {
			t.Errorf("after errors in %s, the state is at %s", unread, d.state.Head())
		}
	}
}
