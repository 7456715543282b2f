package datagram

import (
	"testing"
	"time"
)

// A spell of loss takes the window to its least, which is 16 kB/s times the round trip. Then the
// receiver's process stands still for a moment, and reports that as a queue. The pace is the
// window over the round trip plus that queue, and only a report of more history would correct it.
func TestHistoryResumesAfterALossAndAPause(t *testing.T) {
	const roundTrip, pause = 2 * time.Millisecond, 2 * time.Second
	w, a, b := pair(t, true)
	a.peer.RTT, b.peer.RTT = roundTrip, roundTrip
	near := []time.Duration{roundTrip/2 - oneWay}
	var resumesAt time.Duration
	loss := 0.0
	b.fate = func(*Run) []time.Duration { return near }
	a.fate = func(*Run) []time.Duration {
		if w.rand.Float64() < loss {
			return nil
		}
		return []time.Duration{near[0] + max(resumesAt-w.now, 0)}
	}
	for i := range uint64(15) {
		a.send(History, i, 1_000_000)
	}
	loss = 0.3
	w.run(5 * time.Second)
	loss, resumesAt = 0, w.now+pause
	w.run(pause + time.Second)

	began, before := w.now, len(b.got[History])
	for len(b.got[History]) == before && w.now-began < time.Hour {
		w.run(time.Second)
	}
	if took := w.now - began; took > 30*time.Second {
		t.Errorf("on a path that is perfect again, the next megabyte took %v", took)
	}
}
