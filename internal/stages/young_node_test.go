package stages_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// young is a node that has answered and lost power, with its state on disk still at block 0. It has also lost its head record.
func young(t *testing.T) (n *node, former *block) {
	w := newWorld()
	former = w.grow(w.genesis, 8, signedAt(-time.Second))
	n = start(t, w, stages.Config{AllowStaleStart: true})
	n.push(former.after(0)...)
	n.wantHead(former)
	n.wantMode(stages.Live)
	n.cutPowerAndLose(headRecord)
	return n, former
}

// cutsOfAStart lists what a start can leave of a disk, if it is killed or loses power before a durable write or at its end.
func cutsOfAStart(t *testing.T, w *world, disk *vfs.MemFS) (disks []*vfs.MemFS) {
	for skew := range 3 { // cutEverywhere keeps none, half and all of what was not synced, in turn
		cuts := make([]cut, skew)
		n, fs := newNode(t, w, nil, stages.Config{AllowStaleStart: true}), afterKill(disk)
		n.damaged = true
		cutEverywhere(n, fs, new(int), &cuts)
		n.mustBoot()
		for _, c := range cuts[skew:] {
			disks = append(disks, c.fs)
		}
		disks = append(disks, fs.CrashClone(vfs.CrashCloneCfg{}))
	}
	return disks
}

// B924.
func TestAYoungNodeThatLosesAllButItsStateIsNoNewOne(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(n *node){
		"nothing is left of the store":  func(n *node) { n.lose("blocks") },
		"the state has only its spare":  func(n *node) { n.lose("blocks", "state/manifest") },
		"the newest log is left, empty": func(n *node) { n.empty(n.newestLog()) },
	} {
		t.Run(name, func(t *testing.T) {
			n, former := young(t)
			harm(n)
			disk := n.snapshotOfDisk()
			for i, fs := range append(cutsOfAStart(t, n.world, disk), disk) {
				t.Run(fmt.Sprint(i), func(t *testing.T) {
					n := newNode(t, n.world, fs, n.config)
					n.damaged = true
					n.mustBoot()
					n.mustNotAnswerBelow(former)
					n.announce(former.at(4))
					n.pass(time.Minute)
				})
			}
		})
	}
}

func TestAYoungNodeThatLostAllButItsStateAnswersOnceANewBlockIsFinal(t *testing.T) {
	n, former := young(t)
	n.lose("blocks")
	n.mustBoot()
	n.mustNotAnswerBelow(former)
	n.pass(time.Minute)
	n.announceFinal(n.world.grow(former, 1, signedAt(n.now.Sub(epoch))))
	n.wantMode(stages.Live)
}

func TestAFirstStartThatIsCutShortAnywhereLeavesANewNode(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	w := newWorld()
	tip := w.grow(w.genesis, 2, signedAt(-time.Second))
	for i, first := range cutsOfAStart(t, w, vfs.NewCrashableMem()) {
		disks := []*vfs.MemFS{first}
		if i%16 == 0 {
			disks = append(disks, cutsOfAStart(t, w, first)...)
		}
		for j, fs := range disks {
			n := newNode(t, w, fs, stages.Config{AllowStaleStart: true})
			n.mustBoot()
			damaged := n.Status().Counters.Damaged > 0
			n.push(tip.after(0)...)
			if mode := n.Status().Mode; damaged || mode != stages.Live {
				t.Fatalf("after cuts %d and %d damage found: %t, and the node is %s\n%s", i, j, damaged, mode, &n.log)
			}
		}
	}
}

func TestWhatIsNotANodesOwnInTheStatesDirectoryShowsNoLoss(t *testing.T) {
	n := newNode(t, newWorld(), vfs.NewCrashableMem(), stages.Config{AllowStaleStart: true})
	for _, name := range []string{"state/lost+found", "state/.snapshot"} {
		if err := n.fs.MkdirAll(name, 0o755); err != nil {
			t.Fatal(err)
		}
	}
	n.mustBoot()
	n.push(n.world.grow(n.world.genesis, 1).after(0)...)
	n.wantMode(stages.Live)
}

func (n *node) empty(path string) {
	for _, path := range expand(path) {
		file, err := n.fs.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil || file.Close() != nil {
			n.t.Fatal(err)
		}
	}
	n.lose() // syncs the directory
}
