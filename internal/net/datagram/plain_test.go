package datagram

import (
	"testing"
	"time"
)

// askPlainly has a peer's stream take every turn that it can get, and counts the bytes.
func (h *hub) askPlainly(e *end, taken *int) {
	const part = 16 << 10
	e.AwaitTurn(h.now, part, 1<<20, func() {
		*taken += part
		h.after(100*time.Microsecond, func() { h.askPlainly(e, taken) })
	})
}

func TestAnswersOnPlainStreamsKeepToAMeasuredUplinkAndWaitForChunks(t *testing.T) {
	const rate = 20e6 / 8
	h := newHub(t, rate, 10, 4)
	for range 5 {
		h.block(24)
	}
	taken, began := 0, h.now
	for _, e := range h.liars {
		h.askPlainly(e, &taken)
	}
	h.run(time.Second)
	if most := 1.3 * rate * (h.now - began).Seconds(); float64(taken) > most || float64(taken) < most/4 {
		t.Errorf("the streams took %d bytes of a link that carries %.0f", taken, most/1.3)
	}
	for _, e := range h.honest {
		for range 10 {
			h.number++
			e.send(Tip, h.number, chunkBytes)
		}
	}
	before := taken
	if h.run(50 * time.Millisecond); taken > before {
		t.Errorf("the streams took %d bytes while chunks waited", taken-before)
	}
}

func TestAnswersOnPlainStreamsAreNotHeldToAGuess(t *testing.T) {
	w, a, _ := pair(t, true)
	for range 1000 {
		released := false
		if a.AwaitTurn(w.now, 16<<10, 1<<20, func() { released = true }); !released {
			t.Fatal("a stream waits for an uplink that has never been full")
		}
	}
}
