package statedb

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

// The disk answers every batch in 50 µs, and every other thread then waits 10 ms for its core.
func TestAWaitForACoreIsNotTakenForASlowDisk(t *testing.T) {
	testmark.KnownBug(t, "B5603")
	const computing, most = time.Millisecond, 8
	readers := most
	for range 20 {
		var times taskTimes
		for task := range 64 {
			reading := 50*time.Microsecond + time.Duration(task%2)*10*time.Millisecond
			times.add(reading, reading+computing)
		}
		readers = times.readers(readers, most)
	}
	if readers != most {
		t.Errorf("an idle disk has %d readers of %d", readers, most)
	}
}

func TestTheSweepOfAColdStateHurriesBeforeBlocksMustWaitForIt(t *testing.T) {
	testmark.KnownBug(t, "B5603")
	s, err := open(tinyOptions(vfs.NewMem(), 4<<20), smallPages)
	must(t, err)
	defer s.Close()
	w := s.writer
	w.direct.Store(true)
	v := new(version)
	if v.SweepDebt = w.allowedDebt(v); !w.lags(v) {
		t.Error("with all the debt that is allowed, the sweep still yields")
	}
}
