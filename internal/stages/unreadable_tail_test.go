package stages_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/stages"
)

// The state was never saved, so only the tail file, which is there and fails its checksum, shows that the node is not new.
func TestBugAnUnreadableTailBesideNoBlocksIsTakenForANewNode(t *testing.T) {
	w := newWorld()
	former := w.grow(w.genesis, 8, signedAt(-time.Second))
	n := start(t, w, stages.Config{AllowStaleStart: true})
	n.announce(former)
	n.wantMode(stages.Live)
	n.cutPowerAndLose("blocks")
	data, err := n.fs.(*vfs.MemFS).UnsafeGetFileDataBuffer(headRecord)
	if err != nil {
		t.Fatal(err)
	}
	data[0] ^= 1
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
