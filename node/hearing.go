package node

import (
	"context"
	"sync"
	"time"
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

	hearingTick = 500 * time.Millisecond
)

// hearing follows whether the node would have heard of a block that was signed elsewhere. Only
// the node can tell: a sequencer sees nothing of a restart or a cut between two of its calls.
// One honest peer is enough, whatever the others do.
type hearing struct {
	wireIn    uint64
	heardAt   time.Time // when wireIn last grew
	broken    bool
	settlesAt time.Time
}

// note takes what holds now. A node that is alone knows of no other, and has nobody to hear.
func (h *hearing) note(now time.Time, alone, isolated bool, wireIn uint64) {
	if alone {
		*h = hearing{wireIn: wireIn, heardAt: now}
		return
	}
	// The silence is judged first, since what waited for a frozen process may be old.
	broken := isolated || now.Sub(h.heardAt) > maxSilence
	if h.broken && !broken {
		h.settlesAt = now.Add(settleTime)
	}
	h.broken = broken
	if wireIn > h.wireIn {
		h.wireIn, h.heardAt = wireIn, now
	}
}

func (h *hearing) settling(now time.Time) bool { return h.broken || now.Before(h.settlesAt) }

// standing is api.Status.Isolated and Settling. It is called within a turn.
func (n *Node) standing() (isolated, settling bool) {
	now := time.Now()
	isolated = n.noteHearing(now, n.hearing.wireIn)
	return isolated, n.hearing.settling(now)
}

func (n *Node) noteHearing(now time.Time, wireIn uint64) (isolated bool) {
	c := n.core.Peers.Counters()
	alone := len(n.cfg.Bootstrap)+len(n.cfg.Pinned)+c.NewAddresses+c.TriedAddresses+c.Inbound+c.Outbound == 0
	isolated = !alone && !n.core.Fetcher.HasHeardTip()
	n.hearing.note(now, alone, isolated, wireIn)
	return isolated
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
				if now.Sub(n.hearing.heardAt) > askAfter {
					n.core.Fetcher.PollAll()
				}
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
