package datagram

import (
	"testing"
	"time"
)

// sendHistory has a hub send an answer of 40 KB to some peers in turn, twice a second.
func (h *hub) sendHistory(to []*end, d time.Duration) {
	for began := h.now; h.now-began < d; h.run(500 * time.Millisecond) {
		h.number++
		to[int(h.number)%len(to)].send(History, h.number, 40_000)
	}
}

func TestAThinUplinkThatCarriesOnlyHistoryIsFound(t *testing.T) {
	const rate = 1.4e6 / 8
	h := newHub(t, rate, 8, 0)
	h.sendHistory(h.honest, 30*time.Second)
	if link := h.node.Measured(h.now); link.Up > 1.5*rate || link.Drained < rate/2 || link.Drained > 1.5*rate {
		t.Errorf("1.4 Mbit/s is taken for %.1f, and drains at %.1f", link.Up*8/1e6, link.Drained*8/1e6)
	}
}
