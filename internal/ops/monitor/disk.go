package monitor

import (
	"cmp"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// measureDiskEvery keeps the cost low on an archive, which has thousands of files.
	measureDiskEvery = 5 * time.Second
	// There is no forecast until leastForecastShare of a catch-up is done, and until
	// leastForecastBytes have been written, which outweigh what a node writes only once.
	leastForecastShare = 0.005
	leastForecastBytes = 128 << 20
)

// Disk is the fullest of the file systems under a data directory. TotalBytes is zero if it cannot tell.
type Disk struct {
	FreeBytes, TotalBytes uint64
	Part                  string // the directory that is on it, unless the data directory itself is

	blocksFreeBytes, stateFreeBytes uint64
}

// MeasureDisk looks at a data directory, and at its two large parts, which may have volumes of their own.
func MeasureDisk(fs vfs.FS, dir, blocks, state string) Disk {
	top, _ := fs.GetDiskUsage(dir) // zero after an error
	d := Disk{FreeBytes: top.AvailBytes, TotalBytes: top.TotalBytes}
	free := func(part string) uint64 {
		usage, err := fs.GetDiskUsage(fs.PathJoin(dir, part))
		// Two readings of one volume differ by what was written between them.
		apart := usage.TotalBytes != d.TotalBytes || usage.AvailBytes+fullDiskBytes < d.FreeBytes
		if err == nil && apart && usage.AvailBytes < d.FreeBytes {
			d.FreeBytes, d.TotalBytes, d.Part = usage.AvailBytes, usage.TotalBytes, part
		}
		return usage.AvailBytes
	}
	d.blocksFreeBytes = free(blocks)
	d.stateFreeBytes = free(state)
	return d
}

// freeFor is the room that the state has to grow, or else the blocks.
func (d Disk) freeFor(state bool) uint64 {
	if state {
		return cmp.Or(d.stateFreeBytes, d.FreeBytes)
	}
	return cmp.Or(d.blocksFreeBytes, d.FreeBytes)
}

func (d Disk) name() string {
	if d.Part == "" {
		return "The disk"
	}
	return "The disk under " + d.Part + "/"
}

// diskForecast says how much more disk a catch-up will take. It goes by the growth of the
// node's own directory, so what other programs write is never extrapolated.
//
// Only a snapshot and an archive's replay fill the disk evenly. A node that prunes fills it
// fastest at first, and there the state's own plan is the only forecast.
type diskForecast struct {
	archive bool
	measure func() uint64 // the size of the data directory
	from    *diskPoint    // nil unless such a catch-up is under way
	next    time.Time

	// Both are as of the last measurement.
	needBytes float64
	freeBytes float64
}

func (f *diskForecast) lackingBytes() float64 { return f.needBytes - f.freeBytes }

type diskPoint struct {
	snapshot bool
	left     float64 // a share of the snapshot, or bytes of blocks
	done     float64 // in the same unit, from an arbitrary start
	used     float64
}

func (f *diskForecast) observe(s Sample) {
	c := s.Chain
	fillsEvenly := c.Snapshot || f.archive
	if atTip(c) || !fillsEvenly || s.Disk.TotalBytes == 0 {
		f.from, f.needBytes = nil, 0
		return
	}
	if s.At.Before(f.next) {
		return
	}
	f.next, f.freeBytes = s.At.Add(measureDiskEvery), float64(s.Disk.freeFor(c.Snapshot))

	now := diskPoint{snapshot: c.Snapshot, used: float64(f.measure())}
	if c.Snapshot {
		now.done, now.left = c.SnapshotShare, 1-c.SnapshotShare
		now.used -= float64(c.Counters.PayloadBytesSaved) // the blocks above it come first, and only once
	} else {
		saved := min(c.Bytes.Bodies, c.Bytes.Diffs)
		now.done, now.left = float64(c.Counters.PayloadBytesSaved), float64(minus(c.Bytes.Target, saved))
	}
	if f.from == nil || f.from.snapshot != now.snapshot || now.done < f.from.done {
		f.from = &now
	}
	done, used := now.done-f.from.done, now.used-f.from.used
	enough := used >= leastForecastBytes && done > leastForecastShare*(done+now.left)
	f.needBytes = 0
	if enough {
		f.needBytes = used * now.left / done
	}
}
