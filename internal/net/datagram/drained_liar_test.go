package datagram

import (
	"slices"
	"testing"
	"time"
)

// sendRounds has a hub send 40 KB to each of some peers at once, at 1.3 Mbit/s on average.
func (h *hub) sendRounds(to []*end, d time.Duration) {
	for began := h.now; h.now-began < d; h.run(time.Duration(len(to)) * 250 * time.Millisecond) {
		for _, e := range to {
			h.number++
			e.send(History, h.number, 40_000)
		}
	}
}

// checkThinUplinkAfterLiars has a liar ask beside eight honest peers, on one connection after
// another, and report no queue. Then only the honest ones ask, for five minutes.
func checkThinUplinkAfterLiars(t *testing.T, connections int) {
	const rate = 1.4e6 / 8
	h := newHub(t, rate, 8, connections)
	for _, liar := range h.liars {
		liar.far.tamper = func(r *Run) {
			if r.Report != nil {
				r.Report.Queue, r.Report.Downlink = 0, 0
			}
		}
		h.sendRounds(append(slices.Clone(h.honest), liar), 4*time.Second)
	}
	h.sendRounds(h.honest, 5*time.Minute)
	if up := h.node.Measured(h.now).Up; up > 1.5*rate {
		t.Errorf("1.4 Mbit/s is taken for %.1f", up*8/1e6)
	}
}

func TestALiarOnTwoConnectionsDoesNotHideAThinUplink(t *testing.T) {
	checkThinUplinkAfterLiars(t, 2)
}

func TestALiarThatHasStoppedConnectingSoonCeasesToHideAThinUplink(t *testing.T) {
	checkThinUplinkAfterLiars(t, 12)
}
