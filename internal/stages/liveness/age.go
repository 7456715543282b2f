package liveness

import (
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages/stage"
	"github.com/tessel-network/tessel/internal/stages/view"
)

// Age is how old a block is. Its date alone would not do: one that is dated
// ahead of this machine's clock would stay new for as long, even if no other followed.
func (Config) Age(h *chain.Header, firstSeen, now time.Time) time.Duration {
	signed := time.UnixMilli(int64(min(h.TimeMs, 1<<53)))
	return max(now.Sub(signed), now.Sub(firstSeen), 0)
}

// Staleness is the whole rule for when answers are stale, and why.
func (c Config) Staleness(s view.Status, now time.Time) view.Staleness {
	switch {
	case s.Frozen:
		return view.Frozen
	case s.Unproved:
		return view.Unproved
	// A proof excuses only the head's date, which either clock may have spoilt.
	case s.HeadAge > c.MaxHeadAge && (now.Sub(s.HeadSeen) > c.MaxHeadAge || now.Sub(s.ProvedFrom) > c.MaxHeadAge):
		return view.OldHead
	// The thief of a retired key can sign proofs, but no certificate.
	case c.MaxFinalAge > 0 && s.FinalAge > c.MaxFinalAge:
		return view.OldFinality
	}
	return view.NotStale
}

// noteFinal follows the highest final block whose header the node has held. While a higher one's
// is missing the older date stands, so withholding a header never makes finality look newer.
func (m *Monitor) noteFinal() {
	for _, n := range []*stage.Node{m.tree.Root(), m.tree.Get(m.finality.Top())} {
		if n != nil && (m.final.Header == nil || n.Height > m.final.Header.Height) {
			m.final = view.Sighting{Header: n.Header, At: m.seenAt(n)}
		}
	}
}

func (m *Monitor) seenAt(n *stage.Node) time.Time { return m.loop.Start.Add(n.Notes.Seen()) }

// misdated reports that the head has come lately, but that its date makes answers stale or soon will. Only then
// can a proof help, so nodes whose chain has stopped ask for none. The lag with which any block comes is no wrong date.
func (m *Monitor) misdated() bool {
	head, now, limit := m.head.Node(), m.loop.Now(), m.config.MaxHeadAge
	age, held := m.config.Age(head.Header, m.seenAt(head), now), now.Sub(m.seenAt(head))
	return held <= limit && (age-held > limit/2 || (age > limit && age-held > limit/8))
}

// wantsRenewal reports whether a node that has had its first proof should ask for another. It asks
// halfway through the life of the last, so that it is not stale in between.
func (m *Monitor) wantsRenewal(provedFrom time.Time) bool {
	if !m.isLive || !m.misdated() {
		return false
	}
	if m.renewal == nil {
		m.renewal = m.loop.After(m.config.MaxHeadAge/8, func() { m.renewal = nil })
	}
	return m.loop.Now().Sub(provedFrom) > m.config.MaxHeadAge/2
}

// WatchAge wakes the loop when the head or finality grows stale, and at least once in MaxHeadAge.
// So listeners hear of that, and damage that readers have found is taken up, while
// nothing else is happening.
func (m *Monitor) WatchAge() {
	wait, head, now := m.config.MaxHeadAge, m.head.Node(), m.loop.Now()
	if left := wait - m.config.Age(head.Header, m.seenAt(head), now); left >= 0 {
		wait = min(wait, left+time.Millisecond)
	}
	if left := m.config.MaxFinalAge - m.config.Age(m.final.Header, m.final.At, now); left > 0 {
		wait = min(wait, left+time.Millisecond)
	}
	m.loop.After(wait, m.WatchAge)
}
