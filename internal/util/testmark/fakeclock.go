package testmark

import (
	"runtime"
	"testing"
	"testing/synctest"
)

// OnFakeClock is synctest.Test, for tests that are not parallel. Under the race detector it uses one thread,
// since the detector crashes if two fire timers of one bubble at once. See journal/bugs/B1623-race-detector-crashes.md.
func OnFakeClock(t *testing.T, test func(*testing.T)) {
	if UnderRaceDetector() {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	}
	synctest.Test(t, test)
}
