package stages_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/stages"
)

// losesItsFirstLog has a node answer, lose power, and start with its only log empty. On disk its state is at block 0, and it has no index.
func losesItsFirstLog(t *testing.T, harm func(n *node)) {
	w := newWorld()
	former := w.grow(w.genesis, 8, signedAt(-time.Second))
	n := start(t, w, stages.Config{AllowStaleStart: true})
	n.push(former.after(0)...)
	n.wantHead(former)
	n.wantMode(stages.Live)
	n.cutPowerAndLose()
	harm(n)
	n.empty(n.newestLog())
	n.mustBoot()
	n.mustNotAnswerBelow(former)
	n.announce(former.at(4))
	n.pass(time.Minute)
}

// B955.
func TestAYoungNodeNoticesAnEmptyLogBesideADamagedRecord(t *testing.T) {
	losesItsFirstLog(t, func(n *node) {
		for _, path := range expand(headRecord) {
			n.flip(path, func(int) int { return 20 })
		}
	})
}

func TestAYoungNodeNoticesAnEmptyLogBesideASoundRecord(t *testing.T) {
	losesItsFirstLog(t, func(*node) {})
}

func TestAStartThatIsCutShortForgetsNoDamagedRecordOfAYoungNode(t *testing.T) {
	t.Parallel()
	for _, lost := range [][]string{nil, {"blocks/MANIFEST", "blocks/00000001.log"}} {
		w := newWorld()
		former := w.grow(w.genesis, 8, signedAt(-time.Second))
		n := start(t, w, stages.Config{AllowStaleStart: true})
		n.push(former.after(0)...)
		n.cutPowerAndLose(lost...)
		n.empty(headRecord)
		n.empty(n.newestLog())
		for i, fs := range cutsOfAStart(t, w, n.snapshotOfDisk()) {
			t.Run(fmt.Sprint(lost, i), func(t *testing.T) {
				n := newNode(t, w, fs, n.config)
				n.damaged = true
				n.mustBoot()
				n.mustNotAnswerBelow(former)
				n.announce(former.at(4))
				n.pass(time.Minute)
			})
		}
	}
}

// The state was never saved, so only the record, which is there and fails its checksum, shows that the node is not new.
func TestAnUnreadableRecordBesideNoBlocksIsNotTakenForANewNode(t *testing.T) {
	w := newWorld()
	former := w.grow(w.genesis, 8, signedAt(-time.Second))
	n := start(t, w, stages.Config{AllowStaleStart: true})
	n.announce(former)
	n.wantMode(stages.Live)
	n.cutPowerAndLose("blocks")
	for _, path := range expand(headRecord) {
		data, err := n.fs.(*vfs.MemFS).UnsafeGetFileDataBuffer(path)
		if err != nil {
			t.Fatal(err)
		}
		data[0] ^= 1
	}
	n.mustBoot()
	for range 2 {
		n.pass(time.Minute)
		if s := n.Status(); s.Mode == stages.Live {
			t.Fatalf("it answers at block %d, after %d", s.Head.Height, former.Header.Height)
		}
		n.cutPower()
	}
	n.pass(time.Minute)
	n.announceFinal(w.grow(former, 1, signedAt(time.Minute)))
	n.pass(time.Minute)
	n.wantMode(stages.Live)
}
