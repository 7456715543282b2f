package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// A kill at any write would otherwise leave a cut file that looks like a backup, and is in the next export's way.
func TestNothingIsWrittenUnderAnExportsNameUntilItIsWhole(t *testing.T) {
	n, file := startDBBugNode(t), filepath.Join(t.TempDir(), "export")
	n.process.Stop(unix.SIGTERM)
	writes, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err == nil {
		defer unix.Close(writes)
		_, err = unix.InotifyAddWatch(writes, filepath.Dir(file), unix.IN_MODIFY)
	}
	if err != nil {
		t.Fatal(err)
	}
	if code, said := n.db(t, "export", file); code != 0 {
		t.Fatal(said)
	}
	events := make([]byte, 64<<10)
	if _, err := unix.Read(writes, events); err != nil || bytes.Contains(events, []byte("export\x00")) {
		t.Errorf("it was written under its final name, or no write was seen: %v", err)
	}
	if code, said := n.db(t, "export", file); code == 0 || !strings.Contains(said, "exists") {
		t.Errorf("a second export to that name gave %d: %s", code, said)
	}
	if left, _ := os.ReadDir(filepath.Dir(file)); len(left) != 1 || left[0].Name() != "export" {
		t.Errorf("the folder has %v", left)
	}
}
