package p2p

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/wire"
)

// The answers that a node sends have a share of the memory budget, and the machine begins one
// only if there is room for it. Peers that take nothing could so keep all others waiting. This file
// ends a few of those when the share is full. It begins with the latest, so however slow an honest
// herd is, the answers that were begun first are finished.
const (
	// The share is full once it has less than fullRoomBytes free. Stalled peers are then
	// ended until it has clearedRoomBytes.
	fullRoomBytes    = 3 * wire.MaxAnswerBytes
	clearedRoomBytes = 8 * wire.MaxAnswerBytes
	// A peer is stalled if it takes less than writePiece in stallTime, which is 100 kbit/s.
	stallTime = 5 * time.Second
	// It is no peer's fault that it gets little while the uplink has busyBacklog to send, or answers
	// take busyShare of it. The share is small, since the estimate of an uplink can be several times too high.
	busyBacklog = 250 * time.Millisecond
	busyShare   = 1.0 / 8
)

// taking is how a peer takes its answers. It belongs to the turn.
type taking struct {
	since time.Time // when it was sent one after having none
	taken int64     // bytes in all, at the last look
	owed  bool      // whether it had any left to take then
}

// answers is the bytes of answers that are held for the peer, and those that it has ever taken.
func (c *conn) answers() (held int, taken int64) {
	held, taken = c.carrier.link.Answers()
	return held + c.streams[wire.Bulk].queued(), taken + c.streams[wire.Bulk].written.Load()
}

// beginAnswer is called before an answer is queued for c.
func (n *Network) beginAnswer(c *conn) {
	if held, _ := c.answers(); held == 0 {
		c.taking.since, c.taking.owed = time.Now(), false
	}
	if !n.watchingAnswers {
		n.watchingAnswers = true
		n.After(stallTime, n.endStalled)
	}
}

// endStalled runs for as long as any answer waits.
func (n *Network) endStalled() {
	var stalled []*conn
	var takenByAll int64
	for _, c := range n.conns {
		held, taken := c.answers()
		if c.taking.owed && held > 0 && taken-c.taking.taken < writePiece {
			stalled = append(stalled, c)
		}
		takenByAll += taken - c.taking.taken
		c.taking.taken, c.taking.owed = taken, held > 0
	}
	link := n.Link()
	n.watchingAnswers = link.BulkHeld > 0
	if n.watchingAnswers {
		n.After(stallTime, n.endStalled)
	}
	room := link.BulkLimit - link.BulkHeld
	uplinkBusy := link.BulkBacklog > busyBacklog || float64(takenByAll) >= busyShare*link.SureUp()*stallTime.Seconds()
	// Defence: peers that do not take their answers give way to those that wait.
	if room >= fullRoomBytes || uplinkBusy {
		return
	}
	slices.SortFunc(stalled, func(a, b *conn) int { return b.taking.since.Compare(a.taking.since) })
	for _, c := range stalled {
		if room >= clearedRoomBytes {
			break
		}
		held, _ := c.answers()
		room += held
		c.account.close(errSlow)
	}
}
