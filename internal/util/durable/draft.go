package durable

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Draft is a new file that a user has asked for. Nothing has its name until Commit.
type Draft struct {
	*os.File
	path string
}

// NewDraft fails if a file of that name exists.
func NewDraft(path string) (*Draft, error) {
	if _, err := os.Lstat(path); err == nil {
		return nil, fmt.Errorf("%s exists, and was left alone", path)
	}
	f, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".partial-*")
	if err != nil {
		return nil, fmt.Errorf("cannot write %s: %w", path, err)
	}
	return &Draft{f, path}, nil
}

// Commit durably gives the file its name.
func (d *Draft) Commit() error {
	if err := errors.Join(d.Chmod(0o644), d.Sync()); err != nil {
		return err
	}
	if err := os.Rename(d.Name(), d.path); err != nil {
		return err
	}
	return SyncDir(vfs.Default, filepath.Dir(d.path))
}

// Discard closes the file, and removes it unless it was committed.
func (d *Draft) Discard() {
	_ = d.Close() // all that counts has been synced
	_ = os.Remove(d.Name())
}
