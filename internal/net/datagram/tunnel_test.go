package datagram

import (
	"testing"
	"time"
)

func TestATunnelThatHasDrainedIsFilledWithoutWaitingForATimer(t *testing.T) {
	w := newWorld(t)
	a, b := w.connect(w.newNode(), w.newNode(), false)
	b.Allot(1)
	w.run(time.Second)
	a.stuck = true
	a.send(History, 1, 20_000)
	w.run(20 * time.Millisecond)
	a.stuck, a.tunnels = false, 0
	if w.flush(); a.tunnels > 0 {
		t.Fatal("it was filled before anything said that it had drained")
	}
	a.TunnelDrained()
	if w.flush(); a.tunnels == 0 {
		t.Error("nothing was sent")
	}
}
