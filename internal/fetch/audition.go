package fetch

import (
	"slices"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/wire"
)

// audition looks for the honest among many strangers. A short backlog has too
// few blocks to give each of them one, and those that withhold cost no bytes,
// so while little is arriving they are all asked, each for a copy.
func (r *round) audition() {
	if r.strangersFailed < strangersDoubted || r.inflow.inUse() || !r.available() {
		return
	}
	room := maxAuditions
	for _, q := range r.requests {
		if !q.overdue && !q.source.proven() {
			room--
		}
	}
	var needs []stages.Need
	for need := range r.ledger.MissingPayloads() {
		if len(needs) == maxAuditions || r.config.Relay.Deliver(need.Header) {
			break
		}
		needs = append(needs, need)
	}
	// Those that this node dialled come first: anyone can be a caller, many times over.
	for _, outbound := range []bool{true, false} {
		for _, s := range slices.Backward(r.sources) {
			if room <= 0 || len(needs) == 0 || !outbound && room <= maxAuditions/2 {
				return
			}
			need := needs[r.env.Rand().IntN(len(needs))]
			if s.peer.Outbound != outbound || s.proven() || s.strikes > 0 || len(s.requests) > 0 ||
				!s.ready(r.now) || r.fitFor(s, need.Header) == unfit {
				continue
			}
			q := &request{source: s, needs: []stages.Need{need}, bytes: needBytes(need)}
			r.open(q)
			want := wire.Want{Block: need.Header.Ref(), Body: need.Body, Diff: need.Diff}
			r.env.Send(s.peer, &wire.GetPayloads{ID: q.id, Wants: []wire.Want{want}, Insist: r.insisting(r.now)})
			room--
		}
	}
}

// asked reports whether s has yet to answer a request for a block.
func (s *source) asked(need stages.Need) bool {
	return slices.ContainsFunc(s.requests, func(q *request) bool { return q.wants(need) })
}

// askedOfProven reports whether a peer that has delivered is at work on a block.
func (r *round) askedOfProven(need stages.Need) bool {
	return slices.ContainsFunc(r.requests, func(q *request) bool { return !q.overdue && q.source.proven() && q.wants(need) })
}

func (q *request) wants(need stages.Need) bool {
	return slices.ContainsFunc(q.needs, func(n stages.Need) bool { return n.Header.Hash() == need.Header.Hash() })
}
