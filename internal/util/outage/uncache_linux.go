package outage

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// largestPageBytes is the most that the kernel caches as one piece. It drops only whole ones.
const largestPageBytes = 2 << 20

// uncache has the next read of a file's start go to the disk, as the page cache also answers in an outage.
func uncache(file vfs.File) {
	if fd := file.Fd(); fd != vfs.InvalidFd {
		_ = unix.Fadvise(int(fd), 0, largestPageBytes, unix.FADV_DONTNEED) // only a hint
	}
}
