package stages_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// finalityEvent is a certificate, a start under a checkpoint, or else a peer that supplies every header that is asked for.
type finalityEvent struct {
	name       string
	certified  *block
	restart    bool
	checkpoint *block // nil is none
}

// finalityModel is the contract's rule for a node that gets no payloads, and so builds on nothing.
type finalityModel struct {
	certified  []*block
	checkpoint *block
	halted     bool // it must be, under this checkpoint
	forGood    bool // under any
}

func compatible(a, b *block) bool {
	height := min(a.Header.Height, b.Header.Height)
	return a.at(height) == b.at(height)
}

// after takes an event. A conflict must be seen if it is at one height, or once
// the node has been offered the headers between, unless those are below its checkpoint.
func (m finalityModel) after(e finalityEvent) finalityModel {
	linking := !e.restart && e.certified == nil && !m.halted // a node that has halted need ask for nothing
	if e.restart && e.checkpoint != m.checkpoint {
		m.checkpoint, m.halted = e.checkpoint, m.forGood
	} else if e.certified != nil {
		m.certified = append(slices.Clip(m.certified), e.certified)
	}
	seen := func(a, b *block) bool {
		above := m.checkpoint == nil || min(a.Header.Height, b.Header.Height) >= m.checkpoint.Header.Height
		return !compatible(a, b) && (a.Header.Height == b.Header.Height || (linking && above))
	}
	for _, a := range m.certified {
		m.halted = m.halted || (m.checkpoint != nil && seen(a, m.checkpoint))
	}
	for _, a := range m.certified {
		for _, b := range m.certified {
			m.forGood = m.forGood || (seen(a, b) && (a.Header.Height == b.Header.Height || !m.halted))
		}
	}
	m.halted = m.halted || m.forGood
	return m
}

// consistent reports that nothing conflicts, so that the node must not halt.
func (m finalityModel) consistent() bool {
	for _, a := range m.certified {
		if slices.ContainsFunc(m.certified, func(b *block) bool { return !compatible(a, b) }) || (m.checkpoint != nil && !compatible(a, m.checkpoint)) {
			return false
		}
	}
	return true
}

func finalityEvents(w *world) []finalityEvent {
	tip := w.grow(w.genesis, 9)
	rival := w.grow(tip.at(2), 3, heavier(1))
	return []finalityEvent{
		{name: "certify 3", certified: tip.at(3)},
		{name: "certify 5", certified: tip.at(5)},
		{name: "certify 7", certified: tip.at(7)},
		{name: "certify rival 3", certified: rival.at(3)},
		{name: "certify rival 5", certified: rival},
		{name: "headers"},
		{name: "no checkpoint", restart: true},
		{name: "checkpoint 3", restart: true, checkpoint: tip.at(3)},
		{name: "checkpoint 5", restart: true, checkpoint: tip.at(5)},
		{name: "checkpoint 9", restart: true, checkpoint: tip},
		{name: "checkpoint rival 3", restart: true, checkpoint: rival.at(3)},
	}
}

// playFinality holds a new node to the model after each event. It returns what is wrong, or nothing.
func playFinality(t *testing.T, w *world, events []finalityEvent) string {
	var m finalityModel
	n := newNode(t, w, vfs.NewMem(), stages.Config{})
	n.firstBlock = 100
	n.mustBoot()
	defer func() { n.stop() }()
	var story []string
	for _, e := range events {
		story, m = append(story, e.name), m.after(e)
		switch {
		case e.restart:
			var checkpoint chain.Ref
			if e.checkpoint != nil {
				checkpoint = e.checkpoint.ref()
			}
			n.stop()
			n.headers, n.config.Checkpoint = 0, checkpoint // headers are counted from the new start
			n.mustBoot()
		case e.certified != nil:
			n.OfferCertificate(e.certified.certificate())
		default:
			n.serve()
		}
		n.pass(time.Second)
		status := n.Status()
		if halted := status.Mode == stages.Halted; (halted && m.consistent()) || (!halted && m.halted) {
			return fmt.Sprintf("after %q the node is %s: %s", story, status.Mode, status.Reason)
		}
	}
	return ""
}

// playEveryOrder plays every story of some length. Each then ends with a checkpoint
// above everything, which leaves the least evidence, and with none, under which every conflict must come out.
func playEveryOrder(t *testing.T, length int) {
	for first := range finalityEvents(newWorld()) {
		w := newWorld()
		events := finalityEvents(w)
		t.Run(events[first].name, func(t *testing.T) {
			t.Parallel()
			wrong := 0
			var play func(story []finalityEvent)
			play = func(story []finalityEvent) {
				if len(story) == length {
					if why := playFinality(t, w, slices.Concat(story, []finalityEvent{events[9], events[3], events[6], events[5]})); why != "" {
						if wrong++; wrong <= 3 {
							t.Error(why)
						}
					}
					return
				}
				for _, e := range events {
					if e.certified == nil || !slices.Contains(story, e) {
						play(append(slices.Clip(story), e))
					}
				}
			}
			play(events[first : first+1])
			if wrong > 0 {
				t.Error(wrong, "stories went wrong")
			}
		})
	}
}

func TestEveryOrderOfThreeCertificatesAndCheckpointsHaltsAsItMust(t *testing.T) {
	testmark.Slow(t)
	playEveryOrder(t, 3)
}

func TestEveryOrderOfFourCertificatesAndCheckpointsHaltsAsItMust(t *testing.T) {
	testmark.Long(t)
	playEveryOrder(t, 4)
}

// playStory plays one that is longer than those of playEveryOrder.
func playStory(t *testing.T, names ...string) {
	w := newWorld()
	events := finalityEvents(w)
	var story []finalityEvent
	for _, name := range names {
		story = append(story, events[slices.IndexFunc(events, func(e finalityEvent) bool { return e.name == name })])
	}
	if why := playFinality(t, w, story); why != "" {
		t.Error(why)
	}
}

func TestTheMarkOfAWrongCheckpointIsNotBelievedUnderItsRival(t *testing.T) {
	playStory(t, "checkpoint rival 3", "certify 5", "headers", "checkpoint 3", "checkpoint 9", "certify rival 3", "no checkpoint", "headers")
	playStory(t, "checkpoint 3", "certify rival 5", "headers", "checkpoint rival 3", "checkpoint 9", "certify rival 3", "no checkpoint")
}

func TestAWrongCheckpointCanBeTakenBackAfterAnyNumberOfStarts(t *testing.T) {
	playStory(t, "certify 3", "checkpoint rival 3", "checkpoint rival 3", "checkpoint rival 3", "checkpoint rival 3", "no checkpoint")
}
