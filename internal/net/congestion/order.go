package congestion

import "time"

const (
	// OvertakingMargin is more delay than jitter explains.
	OvertakingMargin = 20 * time.Millisecond
	// A queue that has been overtaken is taken to lie elsewhere for overtakenFor, which bridges the gaps between witnesses.
	overtakenFor = 500 * time.Millisecond
	// The best witness of each witnessSlot is kept, for witnessSlots of them.
	witnessSlot  = 16 * time.Millisecond
	witnessSlots = 64
)

// Passage is a datagram's wait on its whole path, placed as if it had all been at the access link.
type Passage struct{ Entered, Queue time.Duration }

// Order tells the queue of an access link from the queues beyond it.
//
// Counting peers cannot, since most of them may be behind one full link of their own. But the access
// link is first in, first out. So a datagram that another has overtaken waited somewhere else, however
// many did. Any datagram can be the witness, such as a report from a peer that is sent no chunks.
//
// A witness that lies hides the link's queue. Each connection's Path then limits what it loses there.
//
// The zero value is ready.
type Order struct {
	// Uplink says that the link is the way out, and so the first on each path.
	Uplink bool

	witnesses [witnessSlots]Passage
	filled    uint64 // a bit for each
}

// Trail is what an Order keeps of one peer. The zero value is ready.
type Trail struct {
	overtakenAt time.Duration
	overtaken   bool
}

// Elsewhere reports that the peer's delays, and so its losses, come of a queue that is not the access link's.
func (t *Trail) Elsewhere() bool { return t.overtaken }

// ElsewhereSince reports that one of its datagrams has been overtaken since a time.
func (t *Trail) ElsewhereSince(at time.Duration) bool {
	return t.overtakenAt != 0 && t.overtakenAt > at
}

func slotOf(at time.Duration) uint64 { return uint64(at/witnessSlot) % witnessSlots }

// Witness takes in the passage of a peer that is believed, in any order.
func (o *Order) Witness(p Passage) {
	slot := slotOf(p.Entered)
	w := &o.witnesses[slot]
	if o.filled>>slot&1 == 0 || p.Entered-w.Entered > witnessSlot || p.Queue <= w.Queue {
		*w = p
		o.filled |= 1 << slot
	}
}

// Follow takes in a peer's passage, and reports whether that may have waited at the access link.
func (o *Order) Follow(t *Trail, p Passage) bool {
	if o.overtakes(p) {
		t.overtakenAt, t.overtaken = p.Entered+p.Queue, true
	} else if p.Entered-t.overtakenAt > overtakenFor {
		t.overtaken = false
	}
	return !t.overtaken
}

// waitElsewhere is how much of p's wait a witness shows to have been before the downlink, or after the uplink.
func (o *Order) waitElsewhere(p, w Passage) time.Duration {
	enteredLater, leftSooner := w.Entered-p.Entered, p.Entered+p.Queue-w.Entered-w.Queue
	switch {
	case enteredLater <= 0 || leftSooner < 0:
		return 0
	case o.Uplink:
		return leftSooner
	default:
		return enteredLater
	}
}

// overtakes reports that some witness was spared most of p's wait, and shows that a third of it was elsewhere.
func (o *Order) overtakes(p Passage) bool {
	if p.Queue <= OvertakingMargin {
		return false
	}
	for later := range min(p.Queue/witnessSlot+2, witnessSlots) {
		slot := slotOf(p.Entered + later*witnessSlot)
		if w := o.witnesses[slot]; o.filled>>slot&1 != 0 && p.Queue > 2*w.Queue+OvertakingMargin && o.waitElsewhere(p, w) > max(p.Queue/3, OvertakingMargin/2) {
			return true
		}
	}
	return false
}
