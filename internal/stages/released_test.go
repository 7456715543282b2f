package stages_test

import (
	"archive/zip"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/e2e/releases"
	"github.com/tessel-network/tessel/internal/ops/offline"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/stages/stagetest"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/durable"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// statusAfterStart starts a node with no peer on a directory, and leaves it running.
func statusAfterStart(t *testing.T, fs vfs.FS, dir string, config stages.Config) stages.Status {
	t.Helper()
	genesis, env := config.Genesis.Block().Header.Ref(), stagetest.NewEnv()
	store, err := storage.OpenStore(blockstore.Options{FS: fs, Dir: dir + "/blocks", Genesis: genesis.Hash}, dir+"/state")
	if err != nil {
		t.Fatal(err)
	}
	st, err := storage.OpenState(statedb.Options{FS: fs, Dir: dir + "/state", Genesis: genesis, MemoryBytes: 1 << 20, Workers: 1, Inline: true})
	if err != nil {
		t.Fatal(err)
	}
	s, err := stages.New(env, store, st, slog.New(slog.DiscardHandler), config)
	if err != nil {
		t.Fatal(err)
	}
	env.Pass(time.Minute)
	return s.Status()
}

func TestAReleasedDirectoryKeepsItsHeadCertificateAndHaltThroughAnyPowerCutInItsMigration(t *testing.T) {
	testmark.Long(t)
	for _, fixture := range []string{releases.Stopped, releases.Killed} {
		for _, name := range []string{"archive", "pruned", "checkpoint", "halted"} {
			for _, lost := range []string{"nothing", "blocks", "blocks.tail"} {
				t.Run(fmt.Sprintf("%s %s without %s", fixture, name, lost), func(t *testing.T) {
					t.Parallel()
					wantMigrated(t, fixture, name, lost)
				})
			}
		}
	}
}

func wantMigrated(t *testing.T, fixture, name, lost string) {
	disk, dir := vfs.NewCrashableMem(), "x/"+name
	f, err := releases.Unpack(fixture, disk, "x")
	if err := errors.Join(err, disk.RemoveAll(dir+"/"+lost), durable.SyncDir(disk, dir)); err != nil {
		t.Fatal(err)
	}
	config, was := stages.Config{Genesis: f.Genesis, AllowStaleStart: true}, f.Statuses[name]
	check := func(when string, fs vfs.FS, lost string) {
		want, got := stages.Mode(was.State), statusAfterStart(t, fs, dir, config)
		if want == stages.Live && lost != "nothing" {
			want = stages.Syncing
		}
		keepsHead := lost == "blocks" || want == stages.Halted || (got.Head.Hash() == was.Head.Hash && got.Finalized.Height == was.Finalized.Height)
		if got.Mode != want || !keepsHead || got.Certified != was.Certified || (lost == "nothing" && got.Counters.Damaged > 0) {
			t.Fatalf("%s it is %s (%s) at %s, with %s certified and %d reports of damage", when, got.Mode, got.Reason, got.Head.Ref(), got.Certified, got.Counters.Damaged)
		}
	}
	cuts, rng := 0, rand.New(rand.NewPCG(1, 2))
	checkCut := func(cut *vfs.MemFS) { // at once, as all of them would take gigabytes
		cuts++
		if lost == "nothing" {
			bare := cut.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rng})
			if err := bare.RemoveAll(dir + "/blocks"); err != nil {
				t.Fatal(err)
			}
			check(fmt.Sprint("without its blocks after cut ", cuts), bare, "blocks")
		}
		check(fmt.Sprint("after cut ", cuts), cut, lost)
	}
	check("at the first start", errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isDurableWrite(op) {
			checkCut(disk.CrashClone(vfs.CrashCloneCfg{}))
			checkCut(disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rng}))
		}
		return nil
	})), lost)
	if names, _ := disk.List(dir); slices.Contains(names, "blocks.tail") || slices.Contains(names, "blocks.stamp0") {
		t.Errorf("it has left %v", names)
	}
}

// releasedDisk has one of the directories in an archive of testdata.
func releasedDisk(t *testing.T, archive, name string) vfs.FS {
	files, err := zip.OpenReader("testdata/d759740e-" + archive + ".zip")
	if err != nil {
		t.Fatal(err)
	}
	dir, disk := t.TempDir(), vfs.NewCrashableMem()
	if err := errors.Join(os.CopyFS(dir, files), files.Close()); err != nil {
		t.Fatal(err)
	}
	if _, err := vfs.Clone(vfs.Default, disk, filepath.Join(dir, name), "", vfs.CloneSync); err != nil {
		t.Fatal(err)
	}
	return disk
}

// The release's own tests wrote these directories. Each is stopped(t, 3, 8) with block 2 final, which then lost
// its blocks, was given the first four again and was stopped. Two also lost their tail, and one of those was unwound to 6.
func TestAReleasedDirectoryThatWasWaitingAfterALossWaitsForTheSame(t *testing.T) {
	for name, firstAnswer := range map[string]uint64{"unwound": 6, "regaining": 8, "unknown": 9} {
		t.Run(name, func(t *testing.T) {
			w := newWorld()
			tip := w.grow(w.grow(w.genesis, 8, signedAt(-time.Second)), 1)
			first := newNode(t, w, releasedDisk(t, "waiting", name), stages.Config{AllowStaleStart: true})
			for _, disk := range first.startsCutShort() {
				n := newNode(t, w, disk, first.config)
				n.mustBoot()
				n.mustNotAnswerBelow(tip.at(firstAnswer))
				n.wantHead(tip.at(4))
				n.push(tip.at(firstAnswer).after(4)...)
				n.wantMode(stages.Live)
			}
		})
	}
}

func TestADamagedReleasedStateIsMigratedAndRepairedWithNoPeer(t *testing.T) {
	testmark.Slow(t)
	for _, c := range []struct{ name, lost string }{
		{"archive", ".tree"}, {"archive", ".undo"}, {"archive", "checkpoint"}, {"archive", "a record"}, {"pruned", "checkpoint.spare"},
	} {
		t.Run(c.name+" without "+c.lost, func(t *testing.T) {
			disk, dir := vfs.NewMem(), "x/"+c.name
			f, err := releases.Unpack(releases.Stopped, disk, "x")
			names, listErr := disk.List(dir + "/state")
			err = errors.Join(err, listErr)
			for _, name := range names {
				if path := dir + "/state/" + name; strings.Contains(name, c.lost) {
					err = errors.Join(err, disk.Remove(path))
				} else if c.lost == "a record" && strings.HasSuffix(name, ".tree") {
					err = errors.Join(err, spoilEnd(disk, path))
				}
			}
			if err != nil {
				t.Fatal(err)
			}
			got := statusAfterStart(t, disk, dir, stages.Config{Genesis: f.Genesis, AllowStaleStart: true})
			if got.Mode != stages.Live || got.Head.Ref() != f.Statuses[c.name].Head || (got.Counters.Damaged == 0) != (c.name == "pruned") {
				t.Fatalf("it is %s (%s) at %s, with %d reports of damage", got.Mode, got.Reason, got.Head.Ref(), got.Counters.Damaged)
			}
		})
	}
}

// spoilEnd harms a log's newest record.
func spoilEnd(fs vfs.FS, path string) error {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err == nil {
		_, err = file.WriteAt([]byte("spoilt"), info.Size()-6)
	}
	return errors.Join(err, file.Close())
}

// See testdata/write/terms_test.go for how the release left each directory. All had been at block 20, with 15 final.
func TestAReleasedDirectoryKeepsItsSkipsHaltsAndVerdicts(t *testing.T) {
	wantLiveWithoutRule := func(n *node, tip *block) {
		n.config.Rule = anyBlock{}
		n.cutPower()
		n.fillGap(tip)
		n.wantMode(stages.Live)
		n.wantBlocks(tip, 1, 90)
	}
	wantSkipResumed := func(n *node, tip *block) {
		n.firstBlock, n.firstHeader = 80, 70
		for range 15 {
			n.announce(tip)
		}
		if share := n.Status().SnapshotShare; share != 0.5 {
			n.t.Fatal("its snapshot has a share of", share)
		}
		n.sync(source(n.t, n.world, tip), tip, time.Minute)
		n.wantHead(tip)
		n.wantBlocks(tip, 3, 15)
	}
	for name, c := range map[string]struct {
		checkpoint func(w *world, tip *block) *block
		check      func(n *node, tip *block)
	}{
		"skipping": {at70, func(n *node, tip *block) {
			n.wantHead(tip.at(20))
			wantSkipResumed(n, tip)
		}},
		"skipping-stateless": {at70, wantSkipResumed},
		"wrong-checkpoint": {func(w *world, tip *block) *block { return w.grow(tip.at(50), 2) }, func(n *node, tip *block) {
			n.wantMode(stages.Halted)
			n.restartWith(chain.Ref{})
			n.announce(tip)
			n.pass(stages.GatherTime)
			n.wantHead(tip.at(74))
		}},
		"former-checkpoint": {nil, func(n *node, tip *block) {
			n.skipTo80(tip)
			n.wantBlocks(tip, 1, 15)
			n.wantNotServed(16)
			n.wantNotServed(25)
		}},
		"invalid-block": {nil, func(n *node, tip *block) {
			n.wantMode(stages.Halted)
			n.stop()
			data, err := offline.Open(offline.Options{FS: n.fs, BlocksDir: "blocks", StateDir: "state", Genesis: network.Genesis})
			if err != nil {
				n.t.Fatal(err)
			}
			report, err := data.Check(n.t.Context())
			if err := errors.Join(err, data.Repair(n.t.Context(), report), data.Close()); err != nil {
				n.t.Fatal(err)
			}
			wantLiveWithoutRule(n, tip) // under the same name, as if damage had caused the verdict
		}},
		"invalid-in-gap": {at70, func(n *node, tip *block) {
			n.wantMode(stages.Halted)
			n.restartWith(tip.at(71).ref())
			n.wantMode(stages.Halted)
			n.config.RuleName = "lax"
			wantLiveWithoutRule(n, tip)
		}},
		"unruled": {nil, func(n *node, tip *block) { n.wantHead(tip.at(74)) }},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld()
			tip := w.grow(w.genesis, 90, everyTwoSeconds)
			w.grow(tip.at(17), 8, heavier(1)) // the former checkpoint
			n := newNode(t, w, releasedDisk(t, "terms", name), stages.Config{Rule: notAtHeight(75), RuleName: "strict", AllowStaleStart: true})
			if c.checkpoint != nil {
				n.config.Checkpoint = c.checkpoint(w, tip).ref()
			}
			n.damaged = name == "skipping-stateless" || name == "wrong-checkpoint"
			n.mustBoot()
			n.cutPower()
			n.pass(time.Second)
			c.check(n, tip)
		})
	}
}

func at70(_ *world, tip *block) *block { return tip.at(70) }
