package stages_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
)

func TestBugAClockThatWasOnceAheadKeepsADamagedCopyRefusing(t *testing.T) {
	n, tip := withOlderTail(t)
	n.fs = datedDisk{n.fs, time.Now(), epoch.Add(24 * time.Hour)}
	n.mustBoot()
	for range 60 {
		n.pass(2 * time.Second)
		tip = n.announceNewBlock(tip)
		n.makeFinal(tip)
	}
	n.wantHead(tip)
	n.wantMode(stages.Live)
}
