package peerset

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/wire"
)

// Over TCP a pong waits behind the answer that is on its way.
func TestBugAPeerWhoseAnswerIsArrivingOverTCPIsNotTakenForSilent(t *testing.T) {
	r, _ := settled(t)
	slow := r.inSlot(wire.ForRandom)[0]
	slow.peer.TCP, slow.silent = true, true
	r.each(20*time.Second, func() { slow.arrived += 3000 })
	if !r.has(slow) {
		t.Fatal("it was dropped while its answer was arriving")
	}
	r.run(12 * time.Second)
	if r.has(slow) {
		t.Error("it is still connected, though nothing more has come")
	}
}
