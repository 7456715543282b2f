package statedb

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
)

// Garbage may be damaged unnoticed, so what counts as in use is whatever a read of a retained height needs.
func TestAScrubFindsDamageToAnyRecordInUse(t *testing.T) {
	testmark.Long(t)
	const stride = 59
	sound, head, l := vfs.NewCrashableMem(), genesis.grow(seeded(1), 4, 50, 0.1), tiny
	l.minSweepBytes = 1 << 40 // so that values still wait
	s, err := open(tinyOptions(sound, 1<<20), l)
	must(t, err)
	s.Finalize(2)
	must(t, errors.Join(resume(t, s, head), s.Close()))
	for _, kind := range []string{".extents", ".values", ".history"} {
		found := 0
		for _, path := range filesOf(t, sound, kind) {
			data, err := sound.UnsafeGetFileDataBuffer(path)
			must(t, err)
			for at := 0; at < len(data); at += stride {
				fs := sound.CrashClone(vfs.CrashCloneCfg{})
				harmed, _ := fs.UnsafeGetFileDataBuffer(path)
				harmed[at] ^= 1
				s := openTiny(t, fs, 1<<20)
				if err := s.Scrub(t.Context()); errors.Is(err, ErrCorrupt) {
					found++
				} else if err = errors.Join(err, compare(t, s, head), compare(t, s, head.at(3)), compare(t, s, head.at(2))); err != nil {
					t.Fatalf("the scrub passed over byte %d of %s: %v", at, path, err)
				}
			}
		}
		if found < 10 {
			t.Errorf("it found only %d of the flips in %s files", found, kind)
		}
	}
}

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

func TestTheScrubRestsOnlyWhileTheSweepChecksMore(t *testing.T) {
	s := openTiny(t, vfs.NewMem(), 1<<20)
	first := genesis.grow(seeded(1), 3, modelKeys, 0)
	must(t, resume(t, s, first))
	sweepIsAhead, rests := s.upkeep.watchSweep(), 0
	if sweepIsAhead() {
		t.Error("it rests though nothing has been swept")
	}
	must(t, resume(t, s, first.grow(seeded(2), 10, modelKeys, 0)))
	for ; rests < 100 && sweepIsAhead(); rests++ {
	}
	if rests != maxSweepLead {
		t.Errorf("it rested for %d turns", rests)
	}
}
