package liveness

import (
	"time"

	"github.com/tessel-network/tessel/internal/stages/stage"
	"github.com/tessel-network/tessel/internal/stages/view"
)

// Age is how old a block is. Its date alone would not do, since the signer's clock may be ahead of this machine's. The block would
// then be new whenever it came, and stay so. But the signer's clock has run on since it dated pace, which may be zero.
func (c Config) Age(block, pace view.Sighting, now time.Time) time.Duration {
	signed := dateOf(block.Header.TimeMs)
	age := max(now.Sub(signed), c.Sleep.Between(block.At, now), 0)
	if pace.Header != nil && pace.Header.Height < block.Header.Height && pace.Header.TimeMs < block.Header.TimeMs {
		age = max(age, c.Sleep.Between(pace.At, now)-signed.Sub(dateOf(pace.Header.TimeMs)))
	}
	return age
}

func dateOf(ms uint64) time.Time { return time.UnixMilli(int64(min(ms, 1<<53))) }

// paceSlack is how much older than its date the pace may make a head that has just come, before the node asks for a proof.
const paceSlack = time.Second

// notePace keeps the head that has come soonest after its date. It begins again at a head that is dated before the last, and
// at each prompt proof. A clock that is set right makes later heads look late, and the node then asks for one; see outpaced.
func (m *Monitor) notePace() {
	head, last := view.Sighting{Header: m.head.Node().Header, At: m.seenAt(m.head.Node())}, m.lastDateMs
	if head.Header.IsFirst() || !m.head.HasState() || head.At.Before(m.pacedFrom) {
		return
	}
	if m.lastDateMs = head.Header.TimeMs; m.pace.Header == nil || head.Header.TimeMs < last ||
		dateOf(head.Header.TimeMs).Sub(dateOf(m.pace.Header.TimeMs)) > m.since(m.pace.At)-m.since(head.At) {
		m.pace = head
	}
}

// outpaced reports that the head has come lately, and is old only by the pace. Either it was late, or a clock has been set.
func (m *Monitor) outpaced() bool {
	head, now := view.Sighting{Header: m.head.Node().Header, At: m.seenAt(m.head.Node())}, m.loop.Now()
	return m.since(head.At) <= m.config.MaxHeadAge && m.headAge(now)-m.config.Age(head, view.Sighting{}, now) > paceSlack
}

// Staleness is the whole rule for when answers are stale, and why.
func (c Config) Staleness(s view.Status, now time.Time) view.Staleness {
	switch {
	case s.Frozen:
		return view.Frozen
	case s.Unproved:
		return view.Unproved
	// A proof excuses only the head's date, which either clock may have spoilt.
	case s.HeadAge > c.MaxHeadAge && max(c.Sleep.Between(s.HeadSeen, now), c.Sleep.Between(s.ProvedFrom, now)) > c.MaxHeadAge:
		return view.OldHead
	// The thief of a retired key can sign proofs, but no certificate.
	case c.MaxFinalAge > 0 && s.FinalAge > c.MaxFinalAge:
		return view.OldFinality
	}
	return view.NotStale
}

func (m *Monitor) since(then time.Time) time.Duration {
	return m.config.Sleep.Between(then, m.loop.Now())
}

func (m *Monitor) headAge(now time.Time) time.Duration {
	return m.config.Age(view.Sighting{Header: m.head.Node().Header, At: m.seenAt(m.head.Node())}, m.pace, now)
}

func (m *Monitor) seenAt(n *stage.Node) time.Time { return m.loop.Start.Add(n.Notes.Seen()) }

// misdated reports that the head has come lately, but that its date makes answers stale or soon will. Only then
// can a proof help, so nodes whose chain has stopped ask for none. The lag with which any block comes is no wrong date.
func (m *Monitor) misdated() bool {
	head, now, limit := m.head.Node(), m.loop.Now(), m.config.MaxHeadAge
	age, held := m.headAge(now), m.since(m.seenAt(head))
	return held <= limit && (age-held > limit/2 || (age > limit && age-held > limit/8))
}

// wantsRenewal reports whether a node that has had its first proof should ask for another. It asks
// halfway through the life of the last, so that it is not stale in between.
func (m *Monitor) wantsRenewal(provedFrom time.Time) bool {
	pause := m.config.MaxHeadAge / 2
	if m.isLive && m.outpaced() {
		pause /= 4
	} else if !m.isLive || !m.misdated() {
		return false
	}
	if m.renewal == nil {
		m.renewal = m.loop.After(m.config.MaxHeadAge/8, func() { m.renewal = nil })
	}
	return m.since(provedFrom) > pause
}

// WatchAge wakes the loop when the head or finality grows stale, and at least once in MaxHeadAge.
// So listeners hear of that, and damage that readers have found is taken up, while
// nothing else is happening.
func (m *Monitor) WatchAge() {
	wait, now := m.config.MaxHeadAge, m.loop.Now()
	if left := wait - m.headAge(now); left >= 0 {
		wait = min(wait, left+time.Millisecond)
	}
	if m.final.Header != nil {
		if left := m.config.MaxFinalAge - m.config.FinalAge(m.final.FinalDates, now); left > 0 {
			wait = min(wait, left+time.Millisecond)
		}
	}
	m.loop.After(wait, m.WatchAge)
}
