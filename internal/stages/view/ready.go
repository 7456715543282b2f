package view

import (
	"fmt"
	"time"

	"github.com/tessel-network/tessel/chain"
)

// Staleness is why answers are stale. Package liveness decides it.
type Staleness uint8

const (
	NotStale    Staleness = iota
	Frozen                // see Status.Frozen
	Unproved              // see Status.Unproved
	OldHead               // the head is older than MaxHeadAge
	OldFinality           // the highest final block is older than the genesis allows
	Stalenesses           // how many there are
)

// Sighting is a header, and when the node first saw it in this run.
type Sighting struct {
	Header *chain.Header
	At     time.Time
}

// FinalDates is what shows the age of the highest final block whose header the node has held.
type FinalDates struct {
	Sighting
	Noted time.Time // when the node learnt that it is final
}

// Unready says why clients should be sent elsewhere, or nothing. Both /readyz and the diagnosis go by it.
func (s Status) Unready() string {
	switch {
	case s.Mode != Live:
		return fmt.Sprintf("%s: %s", s.Mode, s.Reason)
	case !s.Stale:
		return ""
	case s.Staleness == Frozen:
		return "stale: the node's event loop has stopped, so it hears of no new block"
	case s.Staleness == Unproved:
		return "stale: no block has proved, within --max-head-age, that the node has caught up"
	case s.Staleness == OldFinality:
		return fmt.Sprintf("stale: the highest final block, %s, is %s old, which is more than the genesis file's maxFinalAge", s.DatedFinal.Header.Ref(), s.FinalAge.Round(time.Second))
	}
	return fmt.Sprintf("stale: the head, block %s, is %s old", s.Head.Ref(), s.HeadAge.Round(time.Second))
}

// SetFrozen sets Status.Frozen. It is for a goroutine that watches the loop, since a loop that hangs publishes nothing.
func (v *View) SetFrozen(frozen bool) { v.frozen.Store(frozen) }

// aged is a picture's status with what depends on when a reader asks.
func (v *View) aged(p *Picture) Status {
	s, now, rules := p.Status, v.config.Now(), v.config.Freshness
	s.Frozen, s.HeadSeen = v.frozen.Load(), v.seen(p, p.Head)
	s.HeadAge = rules.Age(Sighting{p.Head, s.HeadSeen}, p.Pace, now)
	if final := s.DatedFinal; final.Header != nil {
		s.FinalAge = rules.FinalAge(final, now)
	}
	s.Staleness = rules.Staleness(s, now)
	s.Stale = s.Staleness != NotStale
	return s
}

// seen takes a block of the head's chain. One below Recent was seen no later than that.
func (v *View) seen(p *Picture, h *chain.Header) time.Time {
	return v.config.Start.Add(p.Seen[h.Height-min(h.Height, p.Recent[0].Height)])
}

func (v *View) age(p *Picture, h *chain.Header) time.Duration {
	return v.config.Freshness.Age(Sighting{h, v.seen(p, h)}, p.Pace, v.config.Now())
}
