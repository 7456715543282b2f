package stages_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// The state was never saved, so only the tail file, which is there and fails its checksum, shows that the node is not new.
func TestBugAnUnreadableTailBesideNoBlocksIsTakenForANewNode(t *testing.T) {
	testmark.KnownBug(t, "B08")
	w := newWorld()
	former := w.grow(w.genesis, 8, signedAt(-time.Second))
	n := start(t, w, stages.Config{AllowStaleStart: true})
	n.announce(former)
	n.wantMode(stages.Live)
	n.cutPowerAndLose("blocks")
	data, err := n.fs.(*vfs.MemFS).UnsafeGetFileDataBuffer(tailFile)
	if err != nil {
		t.Fatal(err)
	}
	data[0] ^= 1
	n.mustBoot()
	if s := n.Status(); s.Mode == stages.Live {
		t.Fatalf("it answers at block %d, after %d", s.Head.Height, former.Header.Height)
	}
}
