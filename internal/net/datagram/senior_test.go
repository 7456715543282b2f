package datagram

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

func TestASeniorPeersHistoryGoesBeforeOthersChunks(t *testing.T) {
	w := newWorld(t)
	hub := w.newNode()
	senior, _ := w.connect(hub, w.newNode(), true)
	senior.peer.Senior = true
	var leeches []*end
	for range 10 {
		leech, far := w.connect(hub, w.newNode(), true)
		far.Allot(1)
		leeches = append(leeches, leech)
	}
	w.run(time.Second)
	for i := range 1000 {
		m := newNote(Tip, uint64(i), chunkBytes)
		leeches[i%len(leeches)].Push(w.now, m, wire.Size(m), machine.Yielding)
	}
	for i := range 10 {
		senior.send(History, uint64(i), 1<<20)
	}
	w.run(100 * time.Millisecond)
	all := senior.bytes
	for _, leech := range leeches {
		all += leech.bytes
	}
	if share := float64(senior.bytes) / float64(all); share < 0.05 || hub.backlog == 0 {
		t.Errorf("it had %.2f of the uplink, and %d bytes of chunks are left", share, hub.backlog)
	}
}

// The receiver is getting chunks, and reports a delay that is not at its own end.
func TestHistoryDoesNotYieldToTheSendersQueue(t *testing.T) {
	t.Run("senior", func(t *testing.T) { sendsBesideAQueue(t, true) })
	t.Run("new", func(t *testing.T) { sendsBesideAQueue(t, false) })
}

func sendsBesideAQueue(t *testing.T, senior bool) {
	w, a, b := pair(t, true)
	a.peer.Senior = senior
	b.tamper = func(r *Run) {
		if r.Report != nil {
			r.Report.Yield, r.Report.Queue, r.Report.Downlink = true, 30*time.Millisecond, 0
		}
	}
	a.send(History, 0, 400_000)
	w.run(4 * time.Second)
	b.hasAll(History, 1)
}
