package datagram

import (
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/net/congestion"
	"github.com/tessel-network/tessel/internal/util/testmark"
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

// narrow puts a downlink of some bytes a second before a peer.
func (h *hub) narrow(e *end, rate float64) {
	var busyUntil time.Duration
	e.fate = func(r *Run) []time.Duration {
		left := h.now + h.cross(r)[0]
		busyUntil = max(busyUntil, left) + congestion.Time(float64(r.DatagramBytes()+UDPBytes), rate)
		return []time.Duration{busyUntil - h.now}
	}
}

// serve has some peers come one after another, and sends each a new answer whenever it has had the last.
func (h *hub) serve(to []*end, bytes int, d time.Duration) {
	sent := make([]int, len(to))
	for began := h.now; h.now-began < d; h.run(50 * time.Millisecond) {
		for i, e := range to {
			if h.now-began >= time.Duration(i)*200*time.Millisecond && sent[i] == len(e.far.got[History]) {
				h.number, sent[i] = h.number+1, sent[i]+1
				e.send(History, h.number, bytes)
			}
		}
	}
}

func TestAskersWithThinDownlinksDoNotPassForAThinUplink(t *testing.T) {
	testmark.Slow(t)
	for _, askers := range []int{6, 12, 24, 36} {
		h := newHub(t, 200e6/8, askers, 0)
		for i, e := range h.honest {
			h.narrow(e, (0.5e6+float64(i%3)*0.25e6)/8)
		}
		h.serve(h.honest, 300_000, 30*time.Second)
		if up := h.node.Measured(h.now).Up; up < uplinkGuess {
			t.Errorf("with %d askers, 200 Mbit/s is taken for %.1f", askers, up*8/1e6)
		}
	}
}

func TestAFewLiarsDoNotHideAThinUplink(t *testing.T) {
	const rate = 1.4e6 / 8
	h := newHub(t, rate, 12, 4)
	for _, e := range h.liars {
		e.far.tamper = func(r *Run) {
			if r.Report != nil {
				r.Report.Queue, r.Report.Downlink = 0, 0
			}
		}
	}
	h.serve(slices.Concat(h.honest, h.liars), 40_000, time.Minute)
	if up := h.node.Measured(h.now).Up; up > 1.5*rate {
		t.Errorf("1.4 Mbit/s is taken for %.1f", up*8/1e6)
	}
}

// At that rate the pause after each chunk is so long that it passed for the end of a burst.
func TestAnEstimateThatHasFallenVeryLowRisesAgain(t *testing.T) {
	testmark.Slow(t)
	const rate = 100e6 / 8
	h := newHub(t, rate, 12, 0)
	h.node.up.Lower(congestion.MinRate)
	for began := h.now; h.now-began < 15*time.Second; {
		h.block(152)
	}
	if up := h.node.Measured(h.now).Up; up < rate/2 {
		t.Errorf("100 Mbit/s is taken for %.2f", up*8/1e6)
	}
}
