package unixsock

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
)

func TestASocketIsPrivateAndTakesOverOnlyFromTheDead(t *testing.T) {
	dir, err := os.MkdirTemp("", "s")
	if err != nil {
		t.Fatal(err)
	}
	defer os.RemoveAll(dir)
	if runtime.GOOS == "linux" {
		dir, _ = os.MkdirTemp(dir, strings.Repeat("long", 40))
	}
	path := filepath.Join(dir, "admin.sock")
	first, err := Listen(path)
	if err != nil {
		t.Fatal(err)
	}
	if info, _ := os.Stat(path); info.Mode().Perm() != 0o600 {
		t.Errorf("the mode is %s", info.Mode())
	}
	if _, err := Listen(path); err == nil {
		t.Error("a live socket was replaced")
	}
	first.(listener).UnixListener.Close() // as a crash would, leaving the file
	second, err := Listen(path)
	if err != nil {
		t.Fatal(err)
	}
	second.Close()
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		t.Errorf("left behind: %v", left)
	}
	os.WriteFile(path, []byte("precious"), 0o644)
	if _, err := Listen(path); err == nil {
		t.Error("a file was replaced")
	}
}
