package fetch

import (
	"slices"
	"time"
)

const (
	// A node first waits for soleAfter before it tries one supplier, and then gives that up to firstSoleTime.
	soleAfter     = 20 * time.Second
	firstSoleTime = 3 * time.Minute
	// Both double up to maxSoleDoublings times, after which the wait is a day.
	maxSoleDoublings = 12
	// leastPace, in bytes a second, is the least that the protocol bears with. A sole
	// supplier may fall short of it by soleSlack, since it begins on a link that has collapsed.
	leastPace = 64 << 10 / 60.0
	soleSlack = time.Minute
	// A Cancel takes effect within cancelTime, but for strayBytes, if it ever does.
	cancelTime = 10 * time.Second
	strayBytes = 4 << 10
)

// sole is the backstop for a link that is thinner than all other rules take a link to be.
//
// On such a link every answer seems late, so its block is asked of more peers, and more are dialled.
// Copies and handshakes then share the link, and no copy ends. From within, that looks just like peers
// that drip, for which more peers are the cure. So a node whose head stands still while little arrives
// tries both in turn. For a spell it takes everything from the peer that is furthest with the next
// block, withdraws all other requests, leaves the relay and does not dial. The spell goes on for as long
// as that brings the node closer to the tip.
//
// A spell that has not gained on the chain doubles the next, its patience and the time before it.
// So each cure is in the end given as long as it needs.
type sole struct {
	supplier *supplier // nil between spells
	beganAt  time.Time
	length   time.Duration
	until    time.Time // verified data puts it off
	dryAt    time.Time // any data does
	arrived  int64     // from the supplier, as dryAt has it
	intake   float64   // in bytes a second, before the spell
	futile   int       // spells in a row that have not gained on the chain

	head    uint64
	stillAt time.Time // since then the head has stood still, below its target, and outside a spell
}

func (o *sole) on() bool { return o.supplier != nil }

// earn prolongs a spell by the worth of what its supplier has brought.
func (o *sole) earn(s *supplier, worth time.Duration, now time.Time) {
	if s == o.supplier {
		o.until = now.Add(min(o.until.Sub(now)+worth, o.length))
	}
}

// SparesLink reports that the node's downlink may have no room for handshakes.
func (f *Fetcher) SparesLink() bool { return f.sole.on() }

func (r *round) reviewSole() {
	o, head := &r.sole, r.status.Head.Height
	behind := r.status.Target.Height > head && !r.chain.Busy() && r.pausedAt == 0
	if r.status.Target.Height <= head || (o.on() && r.now.Sub(o.beganAt) > o.length+soleSlack) {
		o.futile = 0
	}
	if head != o.head || !behind || o.on() || o.stillAt.IsZero() {
		o.head, o.stillAt = head, r.now
	}
	s, doublings := o.supplier, min(o.futile, maxSoleDoublings)
	if s == nil {
		if r.now.Sub(o.stillAt) > soleAfter<<doublings && r.choke.lately < thinnestLink/2 {
			r.beginSole(doublings)
		}
		return
	}
	earned := seconds(float64(s.arrived-o.arrived) / leastPace)
	o.dryAt, o.arrived = r.now.Add(min(o.dryAt.Sub(r.now)+earned, soleSlack<<doublings)), s.arrived
	quiet := r.now.Sub(later(s.heardAt, o.beganAt))
	idle := len(s.requests) == 0 && quiet > backlogTime
	stopped := s.gone || idle || quiet > chokeSilence<<doublings || r.now.After(o.dryAt)
	// If others brought much more, it is the peers that are slow, and they add up.
	narrow := r.now.Sub(o.beganAt) > soleSlack<<doublings && r.choke.lately < o.intake/4
	if !behind || stopped || narrow || r.now.After(o.until) {
		s.peer.Awaited = !s.peer.Unasked
		o.supplier = nil
		o.futile++
		return
	}
	r.hangUpOnCopies()
}

// beginSole does nothing unless copies of the next block are among what takes the link.
func (r *round) beginSole(doublings int) {
	var kept *request
	next, copies, others := r.firstMissing(), 0, 0
	for _, q := range r.requests {
		s := q.supplier
		if q.answered || q.cancelled {
			continue
		}
		if !q.asksFor(next) {
			if q.flows(r.now) && q == s.requests[0] {
				others++
			}
			continue
		}
		copies++
		sending := s.heardAt.After(q.sentAt) && r.now.Sub(s.heardAt) < chokeSilence
		if sending && (kept == nil || s.lacks(q) < kept.supplier.lacks(kept)) {
			kept = q
		}
	}
	if kept == nil || copies < max(2, others/2) {
		return
	}
	for _, q := range r.requests {
		if q != kept && !q.answered {
			q.excused = true
			r.release(q)
			r.cancel(q)
		}
	}
	for _, s := range r.suppliers {
		s.peer.Awaited = s == kept.supplier
	}
	o, length := &r.sole, firstSoleTime<<doublings
	o.supplier, o.arrived, o.length, o.intake = kept.supplier, kept.supplier.arrived, length, r.choke.lately
	o.beganAt, o.until, o.dryAt = r.now, r.now.Add(length), r.now.Add(soleSlack<<doublings)
	r.log.Info("blocks come very slowly: trying to take them from one peer alone", "peer", kept.supplier.peer.ID.String())
}

// hangUpOnCopies ends the connections that still bring answers. A stream cannot withdraw one that it has begun.
func (r *round) hangUpOnCopies() {
	for _, s := range slices.Clone(r.suppliers) {
		if s == r.sole.supplier {
			continue
		}
		r.listen(s, r.now)
		if r.now.Sub(r.sole.beganAt) < cancelTime {
			s.beforeSole = s.arrived
		} else if s.arrived-s.beforeSole > strayBytes {
			r.env.Close(s.peer)
		}
	}
}

// planSole gives out work to the sole supplier.
func (r *round) planSole() {
	r.missing = true
	s := r.sole.supplier
	awaited := slices.ContainsFunc(s.requests, func(q *request) bool { return !q.cancelled })
	if r.now.Before(s.restUntil) || (awaited && !s.ready(r.now)) {
		return
	}
	// The block of an overdue request counts as not asked for.
	if slices.ContainsFunc(s.requests, func(q *request) bool { return q.overdue && !q.cancelled }) {
		return
	}
	alone := round{Fetcher: r.Fetcher, now: r.now, status: r.status, ready: []*supplier{s}, listed: true, inTurn: true}
	alone.planHeaders()
	if len(alone.ready) > 0 {
		alone.askNextBlocks(false)
	}
}
