package statedb

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// readersAfter is the depth after so many passes, which each take some of 100 ms and have 64 tasks.
func readersAfter(d *depth, passes int, took time.Duration, reading func(task int) time.Duration) int {
	for range passes {
		var times taskTimes
		for task := range 64 {
			times.add(reading(task), reading(task)+time.Millisecond)
		}
		ended := d.ended.Add(100 * time.Millisecond)
		d.follow(&times, ended.Add(-took), ended, 8)
	}
	return d.readers
}

// The disk answers every batch in 50 µs, and every other thread then waits 10 ms for its core.
func TestAWaitForACoreIsNotTakenForASlowDisk(t *testing.T) {
	reading := func(task int) time.Duration { return 50*time.Microsecond + time.Duration(task%2)*10*time.Millisecond }
	if readers := readersAfter(&depth{readers: minReaders}, 20, 50*time.Millisecond, reading); readers != 8 {
		t.Errorf("an idle disk has %d readers of 8", readers)
	}
}

func TestTheDiskGetsFewerReadersOnlyWhilePassesHaveTimeToSpare(t *testing.T) {
	var d depth
	quick, slow := func(int) time.Duration { return time.Millisecond }, func(int) time.Duration { return 10 * time.Millisecond }
	readersAfter(&d, 30, 90*time.Millisecond, quick)
	if readers := readersAfter(&d, 30, 90*time.Millisecond, slow); readers != 8 {
		t.Errorf("passes take nine tenths of the time, and have %d readers of 8", readers)
	}
	if readers := readersAfter(&d, 30, 40*time.Millisecond, slow); readers != minReaders {
		t.Errorf("passes take two fifths of the time, and keep %d readers on a slow disk", readers)
	}
}

func TestTheSweepOfAColdStateHurriesBeforeBlocksMustWaitForIt(t *testing.T) {
	s, err := open(tinyOptions(vfs.NewMem(), 4<<20), smallPages)
	must(t, err)
	defer s.Close()
	w := s.writer
	w.direct.Store(true)
	v := new(version)
	if v.SweepDebt = w.allowedDebt(v); !w.lags(v) || w.late(v) > 0 {
		t.Error("with all the debt that is allowed, the sweep still yields, or blocks wait for it")
	}
}

func TestAStarvedSweepGoesAtHalfItsPaceOnlyIfMemoryAllows(t *testing.T) {
	s := openTiny(t, vfs.NewMem(), 1<<20)
	p, root := s.writer.newPass(s.writer.tip(), 1, nil), totals{extentBytes: 1 << 30, oldest: [treeLogs]uint64{0, 0, noAddress}}
	p.addedLeaves.Store(1000)
	for memory, share := range map[int]int64{1 << 30: 2, 16 << 20: 1} {
		b := newBudget(&defaultLimits, Options{MemoryBytes: memory})
		if usual, starved := b.sweepDebt(root, p, 0, false), b.sweepDebt(root, p, 0, true); usual != share*starved {
			t.Errorf("with %d bytes of memory, %d are due as a rule, and %d for a starved sweep", memory, usual, starved)
		}
	}
}
