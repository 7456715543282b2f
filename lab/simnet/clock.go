package simnet

import (
	"time"
	"unsafe"
)

// Epoch is what a right clock reads at time zero.
var Epoch = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// monotonicEpoch is Epoch with a monotonic reading, as a real clock's times have.
// Differences between such times are also several times cheaper.
var monotonicEpoch = func() time.Time {
	now := time.Now()
	return now.Add(Epoch.Sub(now))
}()

// SetClock steps the host's clock to so far ahead of the true time. As on a real
// machine, intervals that span the step are not affected.
func (h *Host) SetClock(skew time.Duration) {
	h.zero = monotonicEpoch.Add(skew)
	// Package time moves both readings or drops one, so the monotonic one is put
	// back by hand. A test fails if the layout ever changes.
	type layout struct {
		wall      uint64
		monotonic int64
	}
	if h.zero != h.zero.Round(0) { // it has none beyond the years 1885 to 2157
		(*layout)(unsafe.Pointer(&h.zero)).monotonic -= int64(skew)
	}
}
