package monitor

import (
	"fmt"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// missedRotation reports that the head stands still while peers that list other
// sequencer keys send what this node cannot verify.
func (e evidence) missedRotation() bool {
	return e.Peers.Suspects > 0 && (e.peers() == 0 || e.headAge() >= settleTime)
}

// oldGenesis does not wait for the head to stand still, since whoever holds the old key can keep that moving.
// A list of keys is only a peer's word, so strangers that have dialled in raise only a warning, unless they are half of the present peers.
func oldGenesis(e evidence) *api.Finding {
	p := e.Peers
	if p.Suspects+p.Differing == 0 {
		return nil
	}
	severity, summary := api.Warning, fmt.Sprintf("The genesis file may be out of date: %d of the nodes met list other sequencer keys", max(p.Suspects, p.Differing))
	if p.Suspects > 0 {
		summary += ", and one side cannot verify the other's blocks"
	}
	chosen, overdue := p.DifferingDialled+p.SuspectsDialled > 0, e.At.Sub(e.unseenSince) >= settleTime
	if block := e.Chain.UnseenCertified; p.Suspects > 0 && block != (chain.Ref{}) && (chosen || overdue) {
		severity, summary = api.Problem, summary+fmt.Sprintf(". The finality key has certified block %s, for which it has no header that its keys accept", block)
	} else if e.missedRotation() || chosen || 2*p.Differing >= e.peers() {
		severity = api.Problem
	}
	return finding(severity, "old-genesis", summary+".",
		"Ask the chain's operator whether the sequencer's key has been rotated. If so, the node may be following whoever holds the old key: "+
			"restart it with the current genesis file, and keep the data directory.")
}

// disowned is the saved, final blocks whose key the genesis has changed, if no peer supplies their headers under the new one.
func (e evidence) disowned() (spans blockstore.Spans) {
	if e.Fetch.Stuck == "" || e.peers() == 0 {
		return nil
	}
	for _, rekeyed := range e.Chain.Rekeyed {
		for _, gap := range e.Chain.Gaps {
			if first, last := max(gap.First, rekeyed.First), min(gap.Last, rekeyed.Last); first <= last {
				spans = spans.With(first, last)
			}
		}
	}
	return spans
}

// wrongKeys is for a file that lists a rotation which the chain has not made. To such a node all others
// seem to have missed one, so their lists alone show nothing.
func wrongKeys(e evidence) *api.Finding {
	const advice = "Compare the `sequencers` of --genesis with the file that the chain's operator publishes. If they differ, restart the node with that one, " +
		"and keep the data directory. If not, `tessel peers add` a node that has the same file."
	if spans := e.disowned(); len(spans) > 0 {
		return finding(api.Problem, "wrong-keys", fmt.Sprintf("The genesis file has changed the key of saved, final blocks between heights %d and %d, and no peer supplies them under the key that it lists.",
			spans[0].First, spans[len(spans)-1].Last), advice)
	}
	if e.Peers.LateSuspects > 0 && e.certifiedIsUnknown() {
		return finding(api.Problem, "wrong-keys", fmt.Sprintf("The genesis file lists a key rotation that %d of the nodes met lack, and the node has no header of certified block %s that its keys accept.",
			e.Peers.LateSuspects, e.Chain.UnseenCertified), advice)
	}
	return nil
}
