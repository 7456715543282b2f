package simnet

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

func TestChunksThatFillADownlinkLeaveRoomForAnUrgentAnswer(t *testing.T) {
	for _, urgent := range []bool{false, true} {
		f := newFan(t, 9, "down: 15Mbit", "loss: 0", Options{})
		supplier := f.spokes[0]
		for _, p := range f.spokes[1:] {
			var push func()
			push = func() { // 16 Mbit/s in all
				p.env.Push(p.peers[0], &note{1, filler[:chunkBytes]}, machine.Yielding)
				p.env.After(33*time.Millisecond, push)
			}
			p.host.Call(push)
		}
		f.hub.host.Call(func() {
			for _, peer := range f.hub.peers {
				if peer.ID == supplier.host.Node.ID() {
					peer.Urgent = urgent
					f.hub.env.Allot(peer, 0)
				} else {
					f.hub.env.Allot(peer, 1.0/8)
				}
			}
		})
		f.RunUntil(f.Now() + 5*time.Second)
		supplier.pour(wire.Bulk)
		f.RunUntil(f.Now() + 2*time.Second)
		history, tip := rates(f.Network, f.hub, 4*time.Second)
		t.Logf("urgent: %v; of 15 Mbit/s the answer has %.1f, and the chunks %.1f", urgent, history, tip)
		if (history > 3) != urgent || tip < 7 {
			t.Fail()
		}
	}
}
