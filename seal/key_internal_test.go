package seal

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestAKeyWhoseNameCannotBeSavedIsNotHandedOut(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "key")
	key, err := generateKey(path, func(synced string) error {
		if _, err := ReadKey(path); err != nil || synced != dir {
			t.Errorf("it synced %s, and the key was then: %v", synced, err)
		}
		return syscall.EIO
	})
	if _, left := os.Stat(path); key != nil || !errors.Is(err, syscall.EIO) || !errors.Is(left, fs.ErrNotExist) {
		t.Errorf("it returned %v, and the file: %v", err, left)
	}
}
