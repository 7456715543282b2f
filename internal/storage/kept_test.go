package storage

import (
	"errors"
	"path"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/statedb"
)

// applyEmptyBlocks takes the store in use up to a height.
func applyEmptyBlocks(t *testing.T, d *OnDisk, last uint64) (err error) {
	for height := d.Head().Height + 1; height <= last && err == nil; height++ {
		block := statedb.Block{Ref: chain.Ref{Height: height, Hash: chain.Hash{byte(height)}}, Diff: chain.NewDiff(nil)}
		err = d.Apply(t.Context(), statedb.Each(block))
	}
	return err
}

func TestAScanThatBeginsAmidTheSwapHoldsTheNewState(t *testing.T) {
	var d *OnDisk
	held := make(chan error, 1)
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRename && op.Path == "state/"+replayDir {
			go func() {
				_, err := d.Hold(3)
				held <- err
			}()
			time.Sleep(50 * time.Millisecond) // for a hold that does not wait for the swap
		}
		return nil
	}))
	d, err := OpenState(statedb.Options{FS: disk, Dir: "state", Inline: true})
	if err := errors.Join(err, applyEmptyBlocks(t, d, 2), d.Replace(), applyEmptyBlocks(t, d, 3), d.TakeOver(), <-held, applyEmptyBlocks(t, d, 6)); err != nil {
		t.Fatal(err)
	}
	if d.Finalize(6); d.Oldest() > 3 {
		t.Error("finality has taken the held block")
	}
}

func TestAReplayThatFailsDoesNotTakeThePlaceOfAStateWhoseReadErrorsMayPass(t *testing.T) {
	disk := vfs.NewMem()
	d, err := OpenState(statedb.Options{FS: disk, Dir: "state", Inline: true})
	if err := errors.Join(err, applyEmptyBlocks(t, d, 9), d.Close()); err != nil {
		t.Fatal(err)
	}
	failing := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isRead := op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt; isRead && path.Dir(op.Path) == "state" && !strings.HasSuffix(op.Path, ".history") {
			return syscall.EIO
		}
		return nil
	}))
	d, err = OpenState(statedb.Options{FS: failing, Dir: "state", Inline: true})
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(applyEmptyBlocks(t, d, 2), d.Replace(), d.Close()); err != nil {
		t.Error(err)
	}
	if _, height, err := statedb.HeightOf(disk, "state"); height != 9 {
		t.Errorf("the state is at block %d: %v", height, err)
	}
}
