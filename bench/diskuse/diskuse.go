// Package diskuse measures what a process asks of the disk, on Linux.
package diskuse

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// DropCache evicts a directory's files from the page cache. A limit on the node's
// memory would not count the pages that another process has read or written.
func DropCache(dir string) error {
	unix.Sync()
	return Evict(dir)
}

// Evict is DropCache for the pages that are clean already.
func Evict(dir string) error {
	return filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		return unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
	})
}

// Use is what a process has asked of the disk.
type Use struct{ reads, writes, readBytes, writtenBytes float64 }

// Of counts requests by the process's cgroup, which limited.sh makes its own.
func Of(pid int) (u Use) {
	io, _ := os.ReadFile(fmt.Sprintf("/proc/%d/io", pid))
	u.readBytes, u.writtenBytes = sumAfter(io, "\nread_bytes:"), sumAfter(io, "\nwrite_bytes:")
	groups, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cgroup", pid))
	for line := range strings.Lines(string(groups)) {
		if _, group, v1 := strings.Cut(strings.TrimSpace(line), ":blkio:"); v1 {
			counts, _ := os.ReadFile("/sys/fs/cgroup/blkio" + group + "/blkio.throttle.io_serviced")
			u.reads, u.writes = sumAfter(counts, " Read "), sumAfter(counts, " Write ")
			return u
		}
		if group, v2 := strings.CutPrefix(strings.TrimSpace(line), "0::"); v2 {
			counts, _ := os.ReadFile("/sys/fs/cgroup" + group + "/io.stat")
			u.reads, u.writes = sumAfter(counts, "rios="), sumAfter(counts, "wios=")
		}
	}
	return u
}

// sumAfter adds up the numbers that follow a label.
func sumAfter(text []byte, label string) (sum float64) {
	for _, rest := range strings.Split(string(text), label)[1:] {
		var n float64
		_, _ = fmt.Sscan(rest, &n) // otherwise it adds nothing
		sum += n
	}
	return sum
}

// String words the bytes alone.
func (u Use) String() string {
	return fmt.Sprintf("read_mb=%.0f written_mb=%.0f", u.readBytes/1e6, u.writtenBytes/1e6)
}

// Since words the use over so many blocks, of so many writes in all.
func (u Use) Since(before Use, blocks, writes int) string {
	n := float64(blocks)
	return fmt.Sprintf("disk_reads_per_write=%.2f disk_writes_per_block=%.0f read_mb_per_block=%.1f written_mb_per_block=%.1f",
		(u.reads-before.reads)/float64(writes), (u.writes-before.writes)/n,
		(u.readBytes-before.readBytes)/n/1e6, (u.writtenBytes-before.writtenBytes)/n/1e6)
}
