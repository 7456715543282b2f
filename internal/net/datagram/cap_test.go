package datagram

import (
	"testing"
	"time"
)

func TestPiecesGetWhatOtherTrafficLeavesOfACap(t *testing.T) {
	const rate, elsewhere, seconds = 200_000, 50_000, 6
	w, a, b := pair(t, true)
	began := w.now
	sent := func() uint64 {
		return uint64(a.bytes + int(elsewhere*(w.now-began).Seconds()))
	}
	a.node.Cap(w.now, rate, sent)
	for i := range uint64(2 * rate * seconds / chunkBytes) {
		a.send(Tip, i, chunkBytes)
	}
	w.run(seconds * time.Second)
	if share := float64(sent()) / (rate * seconds); share < 0.95 || share > 1.02 {
		t.Errorf("it sent %.3f times its cap, with %d chunks", share, len(b.got[Tip]))
	}
	if up := a.node.Measured(w.now).Up; up < 0.9*(rate-elsewhere) || up > rate-elsewhere {
		t.Errorf("policies are told of an uplink of %.0f bytes a second", up)
	}
}
