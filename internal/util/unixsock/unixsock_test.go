package unixsock

import (
	"net"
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

// Whatever is in the directory at some instant is what a kill would leave there.
func TestListeningNeverMakesAnotherFile(t *testing.T) {
	dir, done := t.TempDir(), make(chan error, 1)
	go func() {
		var err error
		for i := 0; i < 2000 && err == nil; i++ {
			var socket net.Listener
			if socket, err = Listen(filepath.Join(dir, "s")); err == nil {
				err = socket.Close()
			}
		}
		done <- err
	}()
	others := map[string]bool{}
	for len(done) == 0 {
		files, _ := os.ReadDir(dir)
		for _, file := range files {
			others[file.Name()] = true
		}
	}
	delete(others, "s")
	if err := <-done; err != nil || len(others) > 0 {
		t.Fatalf("%d other files were seen: %v", len(others), err)
	}
}
