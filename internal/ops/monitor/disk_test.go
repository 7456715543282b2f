package monitor

import (
	"math"
	"testing"

	"github.com/tessel-network/tessel/internal/stages"
)

func TestTheDiskForecastGoesByTheNodesOwnFiles(t *testing.T) {
	const gb = 1e9
	replay := func(c *stages.Status, share float64) {
		saved := uint64(share * 10 * gb)
		c.Bytes.Bodies, c.Bytes.Diffs, c.Bytes.Target, c.Counters.PayloadBytesSaved = saved, saved, 10*gb, saved
	}
	snapshot := func(c *stages.Status, share float64) {
		c.Snapshot, c.SnapshotShare, c.Counters.PayloadBytesSaved = true, share, uint64(share*10*gb)
	}
	for _, c := range []struct {
		name                    string
		archive                 bool
		progress                func(*stages.Status, float64)
		share, ownBytes, others float64
		want                    float64
	}{
		{"an archive", true, replay, 0.1, 2 * gb, 0, 18 * gb},
		{"an archive beside a program that writes far more", true, replay, 0.1, 2 * gb, 50 * gb, 18 * gb},
		{"an archive beside a program that deletes", true, replay, 0.1, 2 * gb, -50 * gb, 18 * gb},
		{"an archive that has barely begun", true, replay, 0.001, 1 * gb, 0, 0},
		{"a node that prunes", false, replay, 0.1, 2 * gb, 0, 0},
		{"a snapshot, after a gigabyte of the blocks above it", false, snapshot, 0.1, 3 * gb, 50 * gb, 18 * gb},
	} {
		own := uint64(7 * gb) // from an earlier run
		f := diskForecast{archive: c.archive, measure: func() uint64 { return own }}
		s := Sample{At: epoch, Disk: Disk{FreeBytes: 100 * gb, TotalBytes: 1000 * gb}, Chain: stages.Status{Mode: stages.Syncing, Head: headerAt(0, epoch)}}
		s.Chain.Target.Height = 1_000_000
		c.progress(&s.Chain, 0)
		f.observe(s)

		own += uint64(c.ownBytes)
		s.At = s.At.Add(measureDiskEvery)
		s.Disk.FreeBytes = uint64(100*gb - c.ownBytes - c.others)
		c.progress(&s.Chain, c.share)
		f.observe(s)
		if math.Abs(f.needBytes-c.want) > 1e6 {
			t.Errorf("%s needs %.3g bytes, want %.3g", c.name, f.needBytes, c.want)
		}
		if f.lackingBytes() > 0 {
			t.Errorf("%s is said not to fit", c.name)
		}

		s.Chain = stages.Status{Mode: stages.Live, Head: headerAt(1_000_000, epoch)}
		f.observe(s)
		if f.needBytes != 0 {
			t.Errorf("%s still needs %.3g bytes at the tip", c.name, f.needBytes)
		}
	}
}
