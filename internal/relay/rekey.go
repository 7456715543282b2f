package relay

import (
	"slices"

	"github.com/tessel-network/tessel/chain"
)

// Rekey goes over to the keys of a rules record, and forgets the headers and segments that it voids.
func (r *Relay) Rekey(next *chain.Genesis) {
	former := r.config.Genesis
	r.config.Genesis = next
	void := func(height uint64) bool { return !former.SequencerKey(height).Equal(next.SequencerKey(height)) }
	hs, w := r.headers, r.window
	voided := (r.best != nil && void(r.best.Height)) || slices.ContainsFunc(hs.relayed.order, func(hash chain.Hash) bool { return void(hs.relayed.values[hash].Height) })
	for _, a := range slices.Clone(w.attempts) {
		if void(a.parent.Height + 1) {
			voided = true
			w.drop(a)
		} else if h := a.header; h != nil && a.state == collecting {
			if body, diff := r.chain.Needs(h); !body && !diff { // stages that start again do not say what they have saved meanwhile
				w.close(a)
			}
		}
	}
	if voided { // a thief may have used up the names of true blocks, or any weight
		hs.relayed, hs.forgottenWeight = recentSet[chain.Hash, *chain.Header]{limit: hs.relayed.limit}, 0
		w.dropped, w.assembled, r.best = recentSet[uint64, bool]{limit: w.dropped.limit}, nil, nil
	}
}
