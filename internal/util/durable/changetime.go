package durable

import (
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ChangeTime is when a file was last written, made, renamed, linked or given another owner or mode.
// Unlike the time of modification, no copy can keep it. It is zero where the system does not tell.
func ChangeTime(files vfs.FS, path string) (time.Time, error) { return changeTime(files.Stat(path)) }

// ChangeTimeOf is ChangeTime for a file that is open.
func ChangeTimeOf(file vfs.File) (time.Time, error) { return changeTime(file.Stat()) }

func changeTime(info fs.FileInfo, err error) (time.Time, error) {
	switch {
	case err != nil:
		return time.Time{}, err
	case info.Sys() == nil: // a file in memory, whose time only a write can set
		return info.ModTime().Round(0), nil
	}
	return systemChangeTime(info.Sys()), nil
}
