package datagram

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/wire"
)

// uplinkAfterLosses is the estimate of a node that all its peers have dialled, after most of what it sent to some was lost. Three are near.
func uplinkAfterLosses(t *testing.T, rate float64, losing func(all []*end) []*end) float64 {
	h := newHub(t, rate, 0, 16)
	for i, e := range h.liars {
		e.peer.RTT = 100 * time.Millisecond
		if i < 3 {
			e.peer.RTT = 4 * time.Millisecond
		}
	}
	blocks := func(count int) {
		for range count {
			for i := range 64 {
				h.number++
				m := newNote(Tip, h.number, chunkBytes)
				h.liars[i%len(h.liars)].Push(h.now, m, wire.Size(m), h.priority)
			}
			h.run(time.Second)
		}
	}
	blocks(3)
	sent := 0
	for _, e := range losing(h.liars) {
		e.fate = func(r *Run) []time.Duration {
			delays := h.cross(r)
			if sent++; r.inPieces() && sent%5 != 0 {
				return nil
			}
			return delays
		}
	}
	blocks(10)
	return h.node.Measured(h.now).Up
}

func TestLossesThatSpareTheNearPeersAreNotTakenForTheUplinks(t *testing.T) {
	const rate = 100e6 / 8
	if up := uplinkAfterLosses(t, rate, func(all []*end) []*end { return all[3:] }); up < rate/4 {
		t.Errorf("only far peers lose, and the uplink is taken for %.1f Mbit/s", up*8/1e6)
	}
	if up := uplinkAfterLosses(t, rate, func(all []*end) []*end { return all }); up > rate/4 {
		t.Errorf("all peers lose, and the uplink is taken for %.1f Mbit/s", up*8/1e6)
	}
}
