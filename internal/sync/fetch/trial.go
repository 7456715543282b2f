package fetch

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/wire"
)

// startTrials looks for the honest among peers that have not been tried. A short backlog
// has too few blocks to give each of them one, so each is asked for a copy.
//
// Those that withhold cost no bytes, so while nothing is arriving many are asked. Those
// that drip together look just like a thin link, which could not carry that. So when
// answers crawl a few are asked, and only for as long as it takes to see their pace.
func (r *round) startTrials() {
	withheld := r.strangersFailed >= strangersDoubted && !r.inflow.link.DownBusy && r.flowing(r.now) == 0
	// Defence: peers that drip in concert do not hide an honest one.
	if !withheld && !r.crawling() {
		return
	}
	places := maxTrials
	if !withheld {
		places, r.nextTrial = crawlTrials, r.now.Add(trialGap)
	}
	room := places
	for _, q := range r.requests {
		if withheld && !q.overdue && !q.supplier.proven() {
			room--
		}
	}
	var needs []stages.Need
	for need := range r.chain.MissingPayloads() {
		if len(needs) == maxTrials || r.config.Relay.Deliver(need.Header) {
			break
		}
		needs = append(needs, need)
	}
	toBeat := r.intakeWithoutTrials()
	// Those that this node dialled come first: anyone can connect to it, many times over.
	for _, outbound := range []bool{true, false} {
		for _, s := range slices.Backward(r.suppliers) {
			if room <= 0 || len(needs) == 0 || (!outbound && room <= places/2) {
				return
			}
			need := needs[r.env.Rand().IntN(len(needs))]
			tried := r.now.Sub(s.triedAt) < trialMemory
			if withheld {
				tried = s.proven() || s.strikes > 0
			}
			if s.peer.Outbound != outbound || tried || len(s.requests) > 0 || !s.ready(r.now) || r.fitFor(s, need.Header) == unfit {
				continue
			}
			s.triedAt = r.now
			q := &request{supplier: s, needs: []stages.Need{need}, bytes: needBytes(need)}
			if !withheld {
				q.toBeat = toBeat
			}
			r.open(q)
			want := wire.Want{Block: need.Header.Ref(), Body: need.Body, Diff: need.Diff}
			r.env.Send(s.peer, &wire.GetPayloads{ID: q.id, Wants: []wire.Want{want}, Insist: r.search.insisting(r.now)})
			room--
		}
	}
}

// intakeWithoutTrials leaves out what the peers that failed the last trial have sent.
// Their successors would only take their place, and the link would seem to be full.
func (r *round) intakeWithoutTrials() float64 {
	rate := r.inflow.rate(r.now)
	for _, s := range r.suppliers {
		failed := !slices.ContainsFunc(s.requests, func(q *request) bool { return !q.cancelled })
		if failed && r.now.Sub(s.triedAt) < 2*trialGap {
			rate -= s.inflow.rate(r.now)
		}
	}
	return max(rate, 1)
}

// crawling reports that an answer has long been on its way, and that the link may have room.
func (r *round) crawling() bool {
	// Rounds of trials that overlapped would share the link, and all lose.
	trying := slices.ContainsFunc(r.requests, func(q *request) bool { return q.toBeat > 0 })
	if trying || r.tight || r.now.Before(r.nextTrial) {
		return false
	}
	return slices.ContainsFunc(r.requests, func(q *request) bool { return !q.cancelled && q.flows(r.now) && r.now.Sub(q.sentAt) > crawlTime })
}

// judgeTrial withdraws a request whose peer is slower than the node's whole intake
// was without it. If the link is full, every peer is. The intake has then not risen
// either, so it is believed to be all that the link carries, and the next trial can wait.
func (f *Fetcher) judgeTrial(q *request, now time.Time) {
	s := q.supplier
	if q.toBeat == 0 || now.Sub(q.sentAt) < hedgeAfter+2*s.peer.RTT {
		return
	}
	if !q.answered && s.inflow.rate(now) < q.toBeat {
		f.release(q)
		f.cancel(q)
	}
	if f.inflow.rate(now) < noticeable*q.toBeat {
		f.nextTrial = now.Add(failedTrialGap)
		f.inflow.believe(min(f.inflow.believed, q.toBeat))
	}
	q.toBeat = 0
}

// asked reports whether s has yet to answer a request for a block.
func (s *supplier) asked(need stages.Need) bool {
	return slices.ContainsFunc(s.requests, func(q *request) bool { return q.wants(need) })
}

// askedOfProven reports whether a peer that has delivered is at work on a block.
func (r *round) askedOfProven(need stages.Need) bool {
	return slices.ContainsFunc(r.requests, func(q *request) bool { return !q.overdue && q.supplier.proven() && q.wants(need) })
}

func (q *request) wants(need stages.Need) bool {
	return slices.ContainsFunc(q.needs, func(n stages.Need) bool { return n.Header.Hash() == need.Header.Hash() })
}
