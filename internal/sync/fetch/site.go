package fetch

import (
	"bytes"
	"slices"
	"time"
)

const (
	// A peer may be at the node's site if the median peer at the tip is siteFactor times as far away.
	siteFactor = 2
	// The site is jammed if leastMates such peers are behind, and the node has not gained for jammedAfter.
	leastMates  = 2
	jammedAfter = 4 * time.Second
	// In a jam the node must gain on the tip in each jamShareTimeout, which lets the queues drain
	// first. Otherwise it asks everyone again for as long, and then for twice as long each time.
	jamShareTimeout = 30 * time.Second
	// After a second jam it stays with its mates at the tip for up to jamStay, and longer after
	// each further one. So they return to the relay one by one, and find parents among each other.
	jamStay = 30 * time.Second
)

// site lets nodes behind one bottleneck fetch about one copy between them.
//
// A node cannot see that bottleneck. It sees that it is behind with an idle link, that its
// nearest peers are behind too, and that the others are not. Those near peers become its
// mates, and all leave the relay. A node with a mate of a greater id then asks only its
// mates, so the few with the greatest ids have the bottleneck to themselves.
//
// Near peers that lie can take half of the time of a node that was falling behind in any
// case, and a smaller share each time. To take more they must supply it with blocks.
type site struct {
	jammed    bool
	deferring bool // to a mate with a greater id

	lag     uint64 // in blocks
	notedAt time.Time

	returnAt  time.Time // to the relay; zero until the node has been at the tip in this jam
	nextStay  time.Duration
	barredFor time.Duration
	barredAt  time.Time
}

// reviewSite begins and ends a jam. Old says that the node is seconds behind.
func (r *round) reviewSite(old bool) {
	t := &r.site
	lag := r.status.Target.Height - min(r.status.Saved.Diffs, r.status.Target.Height)
	var judged bool
	if t.jammed {
		judged = r.judgeJam(old, lag < t.lag)
	} else {
		judged = r.lookForJam(!old || lag < t.lag)
	}
	if judged {
		t.lag, t.notedAt = lag, r.now
	}
	t.deferring = t.jammed && slices.ContainsFunc(r.suppliers, r.leads)
}

// lookForJam reports false while it is too early to say.
func (r *round) lookForJam(gaining bool) bool {
	t := &r.site
	ownFault := r.chain.Busy() || r.inflow.rate(r.now) > fullShare*r.scheduler.downlink
	if gaining || ownFault || t.notedAt.IsZero() || r.now.Sub(t.barredAt) < t.barredFor {
		return true
	}
	if r.now.Sub(t.notedAt) < jammedAfter {
		return false
	}
	if !r.findMates() {
		return true
	}
	t.jammed, t.returnAt = true, time.Time{}
	r.log.Info("this node and its nearest peers are behind, perhaps at a bottleneck; they will share one download")
	for _, q := range r.requests {
		if len(q.needs) > 0 && !q.supplier.mate {
			r.release(q)
			r.cancel(q)
		}
	}
	return true
}

// judgeJam reports false while it is too early to say.
func (r *round) judgeJam(old, gained bool) bool {
	t := &r.site
	if !old && t.returnAt.IsZero() {
		t.returnAt = r.now.Add(time.Duration(r.env.Rand().Float64() * float64(t.nextStay)))
		t.nextStay = min(2*t.nextStay+jamStay, maxHoldOff)
	}
	switch {
	case !old && !t.deferring, !t.returnAt.IsZero() && r.now.After(t.returnAt):
		t.jammed = false
	case !old:
	case r.now.Sub(t.notedAt) < jamShareTimeout:
		return false
	case !gained:
		t.jammed = false
		t.barredAt, t.barredFor = r.now, min(max(2*t.barredFor, jamShareTimeout), maxHoldOff)
	}
	return true
}

// findMates marks the near peers that are behind, and reports whether they point to a jam.
func (r *round) findMates() bool {
	var atTip, behind []time.Duration // round trips
	for _, s := range r.suppliers {
		if s.following {
			atTip = append(atTip, s.peer.RTT)
		}
	}
	if len(atTip) == 0 {
		return false
	}
	slices.Sort(atTip)
	for _, s := range r.suppliers {
		s.mate = siteFactor*s.peer.RTT < atTip[len(atTip)/2] && (s.mate || !s.following)
		if s.mate && !s.following {
			behind = append(behind, s.peer.RTT)
		}
	}
	farAndBehind := len(r.suppliers) - len(atTip) - len(behind)
	if len(behind) < leastMates || farAndBehind >= len(atTip) {
		return false
	}
	// If as many peers that are just as near have kept up, the site is not to blame.
	slices.Sort(behind)
	keptUp, _ := slices.BinarySearch(atTip, siteFactor*behind[(len(behind)-1)/2])
	return keptUp < len(behind)
}

func (r *round) leads(s *supplier) bool {
	return s.mate && bytes.Compare(s.peer.ID[:], r.config.Self[:]) > 0
}
