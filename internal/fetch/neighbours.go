package fetch

import (
	"slices"
	"time"
)

// nearRTT is above the round trip within one site, and below that between most cities.
const nearRTT = 10 * time.Millisecond

// neighbours shares a download among the nodes of one site. If they all fall behind, they
// all want the same oldest blocks, and the site's link may not carry a copy for each.
// So while answers are slow each passes over most blocks, and they swap what they get.
//
// A block that is passed over is drawn again in the next plan, so a near peer that only
// pretends to be behind can delay a request by one planTick on average.
type neighbours struct {
	crowded bool // an answer has been on its way for longer than the budget allows
	behind  int  // near peers that are not at the tip
}

func (f *Fetcher) neighbours(now time.Time) (n neighbours) {
	n.crowded = slices.ContainsFunc(f.requests, func(q *request) bool {
		return !q.source.near() && q.flows(now) && now.Sub(q.sentAt) > budgetTime
	})
	for _, s := range f.sources {
		if s.near() && !s.following {
			n.behind++
		}
	}
	return n
}

func (s *source) near() bool { return s.peer.RTT < nearRTT }

// spares reports that s can be asked beyond the budget, as it is not behind what is full.
func (n neighbours) spares(s *source) bool { return n.crowded && s.near() }

// passesOver draws whether to leave a block to the neighbours rather than ask s.
func (r *round) passesOver(s *source) bool {
	return r.site.crowded && !s.near() && r.env.Rand().IntN(1+r.site.behind) > 0
}
