package datagram

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/net/congestion"
)

// choke is a link of a rate that drops what would wait for over 80 ms.
func (w *world) choke(rate float64) func(*Run) []time.Duration {
	var busyUntil time.Duration
	return func(r *Run) []time.Duration {
		if busyUntil-w.now > 80*time.Millisecond {
			return nil
		}
		busyUntil = max(busyUntil, w.now) + congestion.Time(float64(r.DatagramBytes()+UDPBytes), rate)
		return []time.Duration{busyUntil - w.now}
	}
}

func TestAFullLinkBeforeAllChildrenIsNotTakenForTheUplink(t *testing.T) {
	h := newHub(t, 100e6/8, 20, 0)
	for _, e := range h.honest {
		e.send(Control, 0, 20)
	}
	h.run(time.Second)
	children, rack := h.honest[:12], h.choke(4e6/8)
	for _, e := range children {
		e.fate = rack
	}
	for range 10 {
		for i := range 36 {
			children[i%len(children)].send(Tip, 0, chunkBytes)
		}
		h.run(time.Second)
		if up := h.node.Measured(h.now).Up; up < uplinkGuess {
			t.Fatalf("100 Mbit/s is taken for %.1f", up*8/1e6)
		}
	}
}

func TestAFullLinkBehindAllParentsIsNotTakenForTheDownlink(t *testing.T) {
	w := newWorld(t)
	node, rack := w.newNode(), w.choke(8e6/8)
	bystander, toBystander := w.connect(w.newNode(), node, true)
	toBystander.peer.Outbound = true
	var parents []*end
	for range 12 {
		parent, toParent := w.connect(w.newNode(), node, true)
		parent.fate, toParent.peer.Outbound = rack, true
		toParent.Allot(1.0 / 12)
		parents = append(parents, parent)
	}
	w.run(time.Second)
	for i := range 800 {
		parents[i%len(parents)].send(Tip, 0, chunkBytes)
		if i%8 == 0 {
			bystander.send(Control, 0, 20)
		}
		w.run(4 * time.Millisecond)
	}
	if link := node.Measured(w.now); link.Down < downlinkGuess/2 || link.DownBusy {
		t.Errorf("an unlimited downlink is taken for %.1f Mbit/s; it is full: %v", link.Down*8/1e6, link.DownBusy)
	}
}

func TestAPeerThatHasOnlyMetAFullDownlinkDoesNotDiscreditTheParents(t *testing.T) {
	const rate = 8e6 / 8
	h := newHub(t, rate, 0, 0)
	join := func() *end {
		e, toPeer := h.connect(h.newNode(), h.node, true)
		e.fate, toPeer.peer.Outbound = h.cross, true
		return e
	}
	parent := join()
	parent.far.Allot(1)
	h.run(time.Second)
	newcomer := join()
	newcomer.streamDelay = 100 * time.Millisecond
	h.busyUntil = h.now + 100*time.Millisecond
	for i := range 1000 {
		parent.send(Tip, 0, 1400)
		if i > 100 && i%8 == 0 {
			newcomer.send(Control, 0, 20)
		}
		h.run(congestion.Time(congestion.PacketBytes, rate))
		if parent.far.in.trail.Elsewhere() {
			t.Fatal("the downlink's queue was put down to the parent's path")
		}
	}
}

func TestDialledPeersThatDenyAQueueDoNotDiscreditTheOthers(t *testing.T) {
	h := newHub(t, 2e6/8, 12, 0)
	for _, e := range h.honest[:4] {
		e.far.tamper = func(r *Run) {
			if r.Report != nil {
				r.Report.Queue, r.Report.Downlink = 0, 0
			}
		}
	}
	h.block(48)
	for i, e := range h.honest {
		if e.out.trail.Elsewhere() {
			t.Errorf("the uplink's queue was put down to the path to peer %d", i)
		}
	}
}
