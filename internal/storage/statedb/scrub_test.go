package statedb

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/proof"
)

func TestARunningStoreScrubsAtItsRateAndFindsDamageThatNobodyReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewMem()
		s, err := Open(Options{FS: fs, Dir: "state"})
		must(t, err)
		defer s.Close()
		must(t, errors.Join(s.Import(&proof.Chunk{Entries: numberedPairs(0, 40_000).Bytes()}), s.Flush()))
		const steps = 40 // more than two passes
		time.Sleep(steps * scrubInterval)
		if stats := s.Stats(); stats.ScrubbedBytes < 2*stats.LiveBytes || stats.ScrubbedBytes > steps*int64(defaultLimits.extentBytes) || s.Damage() != nil {
			t.Fatalf("after %d steps: %+v, %v", steps, stats, s.Damage())
		}
		flipBit(t, fs, seeded(1), ".extents")
		if time.Sleep(steps * scrubInterval); !errors.Is(s.Damage(), ErrCorrupt) {
			t.Fatalf("it has found %v", s.Damage())
		}
	})
}
