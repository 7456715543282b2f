package node

import (
	"context"
	"sync"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
)

const (
	// settleTime is how long a node listens after its first peer, which may be behind, before a
	// sequencer may go by what it knows. No wait can exclude an honest peer that is slower still.
	settleTime = 5 * time.Second
	// A connection outlives a cut by half a minute, so silence counts sooner. Before that
	// every peer is asked, or mute ones could hide the one that would answer. A quiet chain's own
	// polls come more often than askAfter, and the thinnest peer answers within maxSilence.
	askAfter   = 7 * time.Second
	maxSilence = 10 * time.Second
	// backlogTime is how long after a pause a node may still be reading what has waited in its sockets.
	backlogTime = 2 * time.Second

	hearingTick = 500 * time.Millisecond
	// shownPeers exceeds the size of any group of signers.
	shownPeers = 8
)

// hearing follows whether the node would have heard of a block that was signed elsewhere. Only
// the node can tell: a sequencer sees nothing of a restart or a cut between two of its calls.
// A node with pins must hear a majority of them, so that no two nodes with the same pins can
// sign on different sides of a cut. Without pins one honest peer is enough, whatever the others do.
type hearing struct {
	wireIn    uint64
	heardAt   time.Time // when wireIn last grew
	broken    bool
	settlesAt time.Time

	notedAt             time.Time
	pausedAt, resumedAt time.Time // when the process last stood still for over settleTime
}

// heardWithin reports whether something that was read at a time is sure to have arrived no longer ago than a limit.
func (h *hearing) heardWithin(limit time.Duration, readAt, now time.Time) bool {
	if readAt.After(h.pausedAt) && readAt.Before(h.resumedAt.Add(backlogTime)) {
		readAt = h.pausedAt
	}
	return now.Sub(readAt) <= limit
}

func (h *hearing) notePause(now time.Time) {
	if !h.notedAt.IsZero() && now.Sub(h.notedAt) > settleTime {
		if h.notedAt.Sub(h.resumedAt) > backlogTime { // or else the last pause goes on
			h.pausedAt = h.notedAt
		}
		h.resumedAt = now
	}
	h.notedAt = now
}

// note takes what holds now. A node that is alone has never known of another, and has nobody to hear.
func (h *hearing) note(now time.Time, alone, tooFewPeers bool, wireIn uint64) {
	h.notePause(now)
	if alone {
		*h = hearing{wireIn: wireIn, heardAt: now}
		return
	}
	// The silence is judged first, since what waited for a frozen process may be old.
	broken := tooFewPeers || now.Sub(h.heardAt) > maxSilence
	if h.broken && !broken {
		h.settlesAt = now.Add(settleTime)
	}
	h.broken = broken
	if wireIn > h.wireIn {
		h.wireIn, h.heardAt = wireIn, now
	}
}

func (h *hearing) settling(now time.Time) bool {
	return h.broken || now.Before(h.settlesAt) || !h.heardWithin(maxSilence, h.heardAt, h.notedAt)
}

// standing is api.Status.Isolated and Settling. It is called within a turn.
func (n *Node) standing() (isolated, settling bool) {
	now := time.Now()
	isolated = n.noteHearing(now, n.hearing.wireIn)
	surelyHeard := func(readAt time.Time) bool { return n.hearing.heardWithin(maxSilence, readAt, now) }
	return isolated, n.hearing.settling(now) || !n.hearsPins(surelyHeard)
}

func (n *Node) noteHearing(now time.Time, wireIn uint64) (isolated bool) {
	alone := n.alone()
	isolated = !alone && !n.core.Fetcher.HasHeardTip()
	readOfLate := func(readAt time.Time) bool { return now.Sub(readAt) <= maxSilence }
	n.hearing.note(now, alone, isolated || !n.hearsPins(readOfLate), wireIn)
	return isolated
}

func (n *Node) alone() bool { return !n.core.Peers.KnowsAnyone() && !n.core.Peers.HasKnownOthers() }

// hearsPins reports whether a majority of the pins have told their tips and are not silent, or there are none.
func (n *Node) hearsPins(recent func(readAt time.Time) bool) bool {
	pins, needed := n.core.Peers.Pins()
	for _, pin := range pins {
		if n.core.Fetcher.HasHeardTipOf(pin.Peer) && recent(pin.HeardAt) {
			needed--
		}
	}
	return needed <= 0
}

// neighbours is called within a turn.
func (n *Node) neighbours() *api.Neighbours {
	near := &api.Neighbours{Self: chain.Hash(n.network.Self().ID), Proved: !n.core.Stages.Status().Unproved}
	for _, a := range n.core.Peers.LastJoined() {
		near.Known = append(near.Known, chain.Hash(a.ID))
	}
	for p := range n.core.Peers.Present {
		heard := n.core.Fetcher.HasHeardTipOf(p.Peer) && n.hearing.heardWithin(maxSilence, p.HeardAt, time.Now())
		if heard && len(near.Heard) < shownPeers && time.Since(p.JoinedAt) >= settleTime {
			near.Heard = append(near.Heard, chain.Hash(p.Peer.ID))
		}
	}
	return near
}

// askTheSilent has peers say something before their silence counts. It is called within a turn.
func (n *Node) askTheSilent(now time.Time) {
	if !n.hearing.heardWithin(askAfter, n.hearing.heardAt, now) {
		n.core.Fetcher.PollAll()
	}
	pins, _ := n.core.Peers.Pins()
	for _, pin := range pins {
		if !n.hearing.heardWithin(askAfter, pin.HeardAt, now) {
			n.core.Fetcher.Poll(pin.Peer)
		}
	}
}

// watchHearing keeps n.hearing up to date until the node stops.
func (n *Node) watchHearing() {
	ctx, cancel := context.WithCancel(n.ctx)
	var running sync.WaitGroup
	running.Go(func() {
		for ticks := time.Tick(hearingTick); ; {
			wireIn := n.network.Traffic().WireIn
			_ = n.call(func() error {
				now := time.Now()
				n.noteHearing(now, wireIn)
				n.askTheSilent(now)
				n.core.Peers.SaveKnownOthers()
				return nil
			})
			select {
			case <-ctx.Done():
				return
			case <-ticks:
			}
		}
	})
	n.onClose(func() {
		cancel()
		running.Wait()
	})
}
