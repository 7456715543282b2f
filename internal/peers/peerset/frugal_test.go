package peerset

import (
	"testing"
	"time"
)

func TestAFrugalNodeFindsItsFirstPeersQuicklyAndThenDialsSeldom(t *testing.T) {
	r := newRig(t)
	r.boot(Config{Frugal: func() bool { return true }}, r.crowd(300, 300, far)[0])
	r.run(10 * time.Second)
	if peers := len(r.table.peers); peers < frugalPeers {
		t.Errorf("it has %d peers", peers)
	}
	r.dialled = nil
	r.halted = true
	r.run(time.Minute)
	if dials := len(r.dialled); dials == 0 || dials > 15 {
		t.Errorf("it dialled %d times in a minute", dials)
	}
}
