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

// feignQueue has some peers add a second to the delays that they report.
func feignQueue(liars ...*end) {
	for _, e := range liars {
		e.far.tamper = func(r *Run) {
			if r.Report != nil {
				r.Report.Queue += time.Second
			}
		}
	}
}

func TestOnlyAPeerThatKeepsReportingAQueueCountsAsDelayed(t *testing.T) {
	h := sharedHub(t, func(h *hub) []*end { return h.honest[3:] })
	if h.honest[2].peer.Delayed || !h.honest[3].peer.Delayed {
		t.Errorf("the clear peer is delayed: %v, and the other: %v", h.honest[2].peer.Delayed, h.honest[3].peer.Delayed)
	}
}

func TestAFewDialledLiarsCannotInventASharedLinkBetweenBlocks(t *testing.T) {
	h := newHub(t, 100e6/8, 12, 1)
	for _, e := range h.honest {
		e.peer.RTT = 100 * time.Millisecond
	}
	near, liars := h.liars[0], h.honest[:3]
	near.peer.RTT = 4 * time.Millisecond
	h.block(24)
	feignQueue(liars...)
	for range 10 {
		h.block(24)
		for range 25 {
			for _, e := range append(liars[:3:3], near) {
				h.number++
				e.send(History, h.number, 500)
			}
			h.run(100 * time.Millisecond)
		}
	}
	if link := h.node.Measured(h.now); link.FullBeyond > 0 {
		t.Errorf("%+v", link)
	}
}

func TestASharedLinkThatWasBrieflyFullIsSoonUsedAgain(t *testing.T) {
	h := sharedHub(t, func(h *hub) []*end { return h.honest[2:] })
	if h.node.Measured(h.now).FullBeyond == 0 {
		t.Fatal("the link was not found full")
	}
	if h.run(20 * time.Second); h.node.Measured(h.now).FullBeyond > 0 {
		t.Error("the link is still spared")
	}
}
