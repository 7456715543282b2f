package sequencer_test

import (
	"runtime"
	"testing"
	"testing/synctest"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

// onFakeClock is synctest.Test, for tests that are not parallel. Under the race detector it uses one thread,
// since the detector crashes if two fire timers of one bubble at once. See journal/bugs/B1623-race-detector-crashes.md.
func onFakeClock(t *testing.T, test func(*testing.T)) {
	if testmark.UnderRaceDetector() {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	}
	synctest.Test(t, test)
}
