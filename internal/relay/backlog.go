package relay

import (
	"time"

	"github.com/tessel-network/tessel/segment"
)

// This file is how a node works through a long backlog, such as a deep reorg. While that fills its downlink, which
// stripes are late does not matter, and only chunks that come twice cost time. Once it no longer does, all
// that is left is on the late stripes. See journal/reorg-at-link-speed.md.

// saturated reports that a long backlog fills the downlink. The node then takes few spare stripes, and moves only those that fail or are silent.
func (r *repair) saturated() bool {
	if len(r.watched) <= longBacklog {
		return false
	}
	link := r.env.Link()
	// Defence: parents that only claim to fill the downlink can be left.
	return link.DownBusy && r.inflow.within(r.env.Now(), tickEvery) > saturatedShare*link.Down
}

// isSilent reports that a slot's stripe is wanted, and has stopped coming. A full downlink does not explain
// that, as each parent has its share. And moving it wastes nothing, since no chunk can come twice.
func (m *mesh) isSilent(s *slot) bool {
	lacking := m.window.find(m.repair.firstLacking(segment.Only(s.stripe)))
	return lacking != nil && m.env.Now().Sub(later(later(m.cameAt[s.stripe], s.since), lacking.noticedAt)) > m.grace()+s.parent.RTT
}

// isLeftOver reports that a segment was part of such a backlog. Late stripes drip into it, so it never seems to pause.
func (r *repair) isLeftOver(pt *part) bool { return pt.noticedAt.Before(r.saturatedAt) }

// leftOvers lists the oldest of those, as many as the downlink could complete in sweepTime.
func (r *repair) leftOvers() []*part {
	room := r.env.Link().Down * sweepTime.Seconds() / r.traffic.chunkBytes()
	for i, pt := range r.watched {
		if room -= float64(segment.Needed - pt.held.Len()); room < 0 || !r.isLeftOver(pt) {
			return r.watched[:i]
		}
	}
	return r.watched
}

// within is the rate of a meter whose memory is under a second.
func (m *meter) within(now time.Time, memory time.Duration) float64 {
	m.add(now, 0, memory)
	return m.bytes / memory.Seconds()
}
