package node

import (
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

func TestTheKeyFileIsPrivateFromTheMomentThatItIsMade(t *testing.T) {
	key := file{vfs.Default, t.TempDir(), keyFile}
	if err := os.WriteFile(key.path()+".new", []byte("a longer draft, left by a crash"), 0o644); err != nil {
		t.Fatal(err)
	}
	changes, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(changes)
	if _, err := unix.InotifyAddWatch(changes, key.dir, unix.IN_ATTRIB); err != nil {
		t.Fatal(err)
	}
	if err := key.Save([]byte("secret")); err != nil {
		t.Fatal(err)
	}
	if n, _ := unix.Read(changes, make([]byte, 4096)); n > 0 {
		t.Error("its mode was changed after it was made")
	}
	info, err := os.Stat(key.path())
	if err != nil || info.Mode().Perm() != 0o600 || info.Size() != int64(len("secret")) {
		t.Error(info, err)
	}
}
