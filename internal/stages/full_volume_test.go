package stages_test

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/internal/stages"
)

// volume holds blocks/ and nothing else.
type volume struct {
	vfs.FS
	bytes int64
}

func newVolume(bytes int64) vfs.FS {
	v := volume{vfs.NewMem(), bytes}
	return errorfs.Wrap(v, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && v.PathDir(op.Path) == "blocks" && v.free() == 0 {
			return syscall.ENOSPC
		}
		return nil
	}))
}

func (v volume) free() uint64 {
	names, _ := v.List("blocks")
	free := v.bytes
	for _, name := range names {
		if info, err := v.Stat("blocks/" + name); err == nil {
			free -= info.Size()
		}
	}
	return uint64(max(free, 0))
}

func (v volume) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if path != "blocks" {
		return v.FS.GetDiskUsage(path)
	}
	return vfs.DiskUsage{AvailBytes: v.free(), TotalBytes: uint64(v.bytes)}, nil
}

func TestANodeThatHasFilledItsVolumePrunesItsWayOutUnderALowerHistory(t *testing.T) {
	w := newWorld()
	w.transactionBytes = 30 << 10
	n := newNode(t, w, newVolume(4<<20), stages.Config{MemoryBytes: 8 << 10})
	n.mustBoot()
	tip := w.genesis
	grow := func(count int) {
		for ; count > 0 && n.fatal == nil; count-- {
			if tip = w.grow(tip, 1); tip.Header.Height%20 == 0 {
				flush(n)
			}
			n.OfferCertificate(tip.parent.certificate())
			n.announce(tip)
		}
	}
	restart := func() error {
		n.state.Close()
		n.store.Close()
		return n.open() // a block then comes at once, before the start has ended
	}
	for range 5 { // as a supervisor does, until the operator comes
		if grow(200); !errors.Is(n.fatal, syscall.ENOSPC) {
			t.Fatalf("at block %d the volume gives %v", tip.Header.Height, n.fatal)
		}
		if err := restart(); err != nil {
			t.Fatal(err)
		}
	}
	n.config.History = 5
	if err := restart(); err != nil {
		t.Fatal(err)
	}
	if grow(30); n.fatal != nil {
		t.Fatal(n.fatal)
	}
	n.wantHead(tip)
}

func TestALowerHistoryFreesTheDiskThoughNoBlockComes(t *testing.T) {
	w := newWorld()
	tip, n := w.grow(w.genesis, 200), start(t, w, stages.Config{MemoryBytes: 8 << 10})
	n.push(tip.after(0)...)
	n.certify(tip)
	n.stop()
	n.config.History, n.config.GivenHistory = 5, new(uint64(5))
	n.mustBoot()
	n.pass(time.Minute)
	if _, err := n.store.Diff(tip.at(150).ref()); err == nil {
		t.Fatal("old blocks are still on disk")
	}
}
