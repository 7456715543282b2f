package local

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/tessel-network/tessel/lab/record"
)

// footprintEvery is seldom enough that walking a data directory costs a node nothing.
const footprintEvery = 20 * time.Second

// watchFootprint samples what a process holds. It records nothing where there is no /proc.
func (m *member) watchFootprint(ctx context.Context, pid int) {
	for m.r.sleepUntil(ctx, m.r.now()+footprintEvery) {
		statm, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid))
		var size, resident int64
		if _, err := fmt.Sscan(string(statm), &size, &resident); err != nil {
			return
		}
		descriptors, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))
		f := record.Footprint{At: m.r.now(), Resident: resident * int64(os.Getpagesize()), Descriptors: len(descriptors), Disk: bytesUnder(m.dir)}
		m.mu.Lock()
		m.record.Footprints = append(m.record.Footprints, f)
		m.mu.Unlock()
	}
}

// bytesUnder passes over files that vanish as it walks.
func bytesUnder(dir string) (bytes int64) {
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return nil
		}
		if info, err := entry.Info(); err == nil {
			bytes += info.Size()
		}
		return nil
	})
	return bytes
}
