package storage

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/statedb"
)

func TestFilesThatTheStateNoLongerNeedsMakeRoomForTheBlockStoreToOpen(t *testing.T) {
	const unneeded = "state/0000000010000000.extents"
	disk := vfs.NewMem()
	state, err := OpenState(statedb.Options{FS: disk, Dir: "state"})
	if err != nil {
		t.Fatal(err)
	}
	file, err := disk.Create(unneeded, vfs.WriteCategoryUnspecified)
	if err := errors.Join(err, file.Close(), state.Close()); err != nil {
		t.Fatal(err)
	}
	full := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if _, err := disk.Stat(unneeded); err == nil && (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt) {
			return syscall.ENOSPC
		}
		return nil
	}))
	store, err := OpenStore(blockstore.Options{FS: full, Dir: "blocks"}, "state")
	if err == nil {
		err = store.Close()
	}
	if err != nil {
		t.Fatal(err)
	}
}
