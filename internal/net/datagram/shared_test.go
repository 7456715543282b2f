package datagram

import (
	"testing"
	"time"
)

// sharedHub has two near peers. Its other peers are far, and those that are delayed meet a queue that others keep.
func sharedHub(t *testing.T, delayed func(h *hub) []*end) *hub {
	h := newHub(t, 100e6/8, 10, 20)
	all := append(h.honest[:len(h.honest):len(h.honest)], h.liars...)
	for i, e := range all {
		e.peer.RTT = 100 * time.Millisecond
		if i < 2 {
			e.peer.RTT = 4 * time.Millisecond
		}
	}
	h.sendHistory(all, time.Second)
	for _, e := range delayed(h) {
		e.fate = func(r *Run) []time.Duration { return []time.Duration{h.cross(r)[0] + 300*time.Millisecond} }
	}
	for end := h.now + 6*time.Second; h.now < end; h.run(100 * time.Millisecond) {
		for _, e := range all {
			h.number++
			e.send(History, h.number, 2000)
		}
	}
	return h
}

func TestAQueueThatOnlyFarPeersSeeIsTakenForASharedLinkAndNotForTheUplink(t *testing.T) {
	h := sharedHub(t, func(h *hub) []*end { return append(h.honest[2:len(h.honest):len(h.honest)], h.liars...) })
	link := h.node.Measured(h.now)
	if link.CrossesFullLink(&h.honest[0].peer) || !link.CrossesFullLink(&h.honest[2].peer) || link.SharedQueue < 200*time.Millisecond {
		t.Errorf("%+v", link)
	}
}

func TestAQueueThatNearPeersSeeTooIsNotTakenForASharedLink(t *testing.T) {
	h := sharedHub(t, func(h *hub) []*end { return append(h.honest[:len(h.honest):len(h.honest)], h.liars...) })
	if link := h.node.Measured(h.now); link.FullBeyond > 0 {
		t.Errorf("%+v", link)
	}
}

func TestPeersThatDialledANodeCannotInventASharedLink(t *testing.T) {
	h := sharedHub(t, func(h *hub) []*end { return h.liars })
	if link := h.node.Measured(h.now); link.FullBeyond > 0 {
		t.Errorf("%+v", link)
	}
}

func TestOneDialledPeerThatSeesNoQueueOutweighsLiarsThatWouldHoldUpAnswers(t *testing.T) {
	h := sharedHub(t, func(h *hub) []*end { return h.honest[3:] })
	if link := h.node.Measured(h.now); link.FullBeyond == 0 || link.SharedQueue > 0 {
		t.Errorf("%+v", link)
	}
}
