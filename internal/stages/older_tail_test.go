package stages_test

// These tests put back an older copy of the tail file, on top of a loss.

import (
	"io"
	"maps"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// wantOnlyANewBlockToEndTheRefusals is for a node that cannot know its former head, which was a tip.
func (n *node) wantOnlyANewBlockToEndTheRefusals(tip *block) {
	n.t.Helper()
	n.wantRefusalsUpTo(tip)
	tip = n.world.grow(tip, 1, signedAt(time.Second))
	n.announce(tip)
	n.wantMode(stages.Syncing)
	n.makeFinal(tip)
	n.wantMode(stages.Live)
}

func TestAnOlderTailThatTheStateIsFarAheadOfIsNoFloor(t *testing.T) {
	for name, lose := range map[string]func(n *node, older vfs.FS){
		"the newest log": func(n *node, _ vfs.FS) { n.cutPowerAndLose(headRecord, n.newestLog()) },
		"all blocks":     func(n *node, _ vfs.FS) { n.cutPowerAndLose(headRecord, "blocks") },
		"all blocks since that copy": func(n *node, older vfs.FS) {
			n.cutPowerAndLose(headRecord, "blocks")
			n.putBack(older, "blocks")
		},
	} {
		for state, final := range map[string]uint64{"can go back": 0, "is final": 20} {
			t.Run(name+", and the state "+state, func(t *testing.T) {
				n, tip, older := stopped(t, 20, 24)
				if final > 0 {
					n.certify(tip.at(final))
					flush(n)
				}
				lose(n, older)
				n.putBack(older, headRecord)
				n.wantOnlyANewBlockToEndTheRefusals(tip)
			})
		}
	}
}

func TestAnOlderTailIsNoFloorIfTheStateMustWaitForFinality(t *testing.T) {
	testmark.Slow(t)
	for name, at := range map[string]struct{ copied, state uint64 }{
		"it is just above the tail's tip": {388, 392},
		"it is far above the tail's tip":  {392, 415},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld()
			tip := w.grow(w.genesis, 420, signedAt(-time.Second))
			n := start(t, w, stages.Config{AllowStaleStart: true})
			n.announce(tip.at(380))
			n.certify(tip.at(380))
			n.push(tip.at(at.copied).after(380)...)
			older := n.snapshotOfDisk()
			n.push(tip.at(at.state).after(at.copied)...)
			n.certify(tip.at(390))
			flush(n)
			n.push(tip.after(at.state)...)
			n.cutPowerAndLose(headRecord, "blocks")
			n.putBack(older, headRecord)
			n.mustBoot()
			n.announce(tip.parent)
			n.certify(tip.at(390))
			n.pass(time.Minute)
			n.wantHead(tip.parent)
			n.wantMode(stages.Syncing)
		})
	}
}

func TestAnOlderTailIsNoFloorIfTheStateStaysAboveAGap(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 400, signedAt(-time.Second))
	n := start(t, w, stages.Config{AllowStaleStart: true})
	n.push(tip.at(5).after(0)...)
	n.firstBlock = 1000
	n.announce(tip.at(390))
	n.certify(tip.at(390))
	older := n.snapshotOfDisk()
	n.firstBlock = 0
	n.sync(source(t, w, tip.at(390)), tip.at(390), time.Minute)
	flush(n)
	n.push(tip.after(390)...)
	n.wantHead(tip)
	n.cutPowerAndLose(headRecord, "blocks")
	n.putBack(older, "blocks")
	n.putBack(older, headRecord)
	n.wantOnlyANewBlockToEndTheRefusals(tip)
}

func TestAnOlderTailFromAFormerStoreIsNoFloor(t *testing.T) {
	n, tip, older := stopped(t, 3, 8)
	n.cutPowerAndLose("blocks")
	n.mustBoot()
	n.announce(tip)
	n.wantMode(stages.Live)
	n.cutPowerAndLose(headRecord, "state", n.newestLog())
	n.putBack(older, headRecord)
	n.wantOnlyANewBlockToEndTheRefusals(tip)
}

func TestAnOlderTailFromAFormerStoreDoesNotLowerTheManifestsTip(t *testing.T) {
	n, tip, older := stopped(t, 3, 8)
	n.cutPowerAndLose("blocks")
	n.mustBoot()
	n.announce(tip)
	n.stop()
	n.cutPowerAndLose(headRecord, "state", n.newestLog())
	n.putBack(older, headRecord)
	n.wantRefusalsUpTo(tip)
	n.announce(tip)
	n.wantMode(stages.Live)
}

func TestAnOlderTailFromAFormerStoreDoesNotEndAWaitForANewBlock(t *testing.T) {
	n, tip, older := stopped(t, 20, 24)
	n.cutPowerAndLose(headRecord, "blocks")
	n.mustBoot()
	n.pass(time.Second)
	n.cutPowerAndLose(headRecord, "state")
	n.putBack(older, headRecord)
	n.wantOnlyANewBlockToEndTheRefusals(tip)
}

func TestAnOlderTailAloneHoldsNoStartBack(t *testing.T) {
	n, tip, older := stopped(t, 20, 24)
	n.cutPowerAndLose(headRecord)
	n.putBack(older, headRecord)
	n.mustBoot()
	n.wantHead(tip)
	n.wantMode(stages.Live)
}

// This is why an older tail is told by the times of files: see journal/B08-answers-from-the-past.md.
func TestAnOlderTailAndALostLogCanLeaveTheVeryBytesOfAnOldDiskThatLostItsLog(t *testing.T) {
	n, tip, _ := stopped(t, 3, 8)
	log, older := n.newestLog(), n.snapshotOfDisk()
	n.push(n.world.grow(tip, 2, signedAt(-time.Second)).after(8)...)
	if head := n.Status().Head; head.Height != 10 {
		t.Fatal(head)
	}
	n.cutPowerAndLose(headRecord, log)
	n.putBackRecord(older)
	if err := older.Remove(log); err != nil {
		t.Fatal(err)
	}
	if got, want := filesIn(t, n.fs, ""), filesIn(t, older, ""); len(got) < 3 || !maps.Equal(got, want) {
		t.Fatalf("the disks differ:\n%s\n%s", n.fs, older)
	}
}

// filesIn has the contents of every file below a path.
func filesIn(t *testing.T, fs vfs.FS, path string) map[string]string {
	files := map[string]string{}
	if names, err := fs.List(path); err == nil {
		for _, name := range names {
			maps.Copy(files, filesIn(t, fs, fs.PathJoin(path, name)))
		}
		return files
	}
	f, err := fs.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	data, err := io.ReadAll(f)
	if err != nil {
		t.Fatal(err)
	}
	files[path] = string(data)
	return files
}
