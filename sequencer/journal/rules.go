package journal

import (
	"slices"

	"github.com/tessel-network/tessel/chain"
)

// Rules are the keys by which the signers go. They never change once they are in an entry.
type Rules struct {
	Sequencers []chain.Sequencer `json:"sequencers"` // may lack the earliest
	// Record, unless nil, is the rules record that lists them. RulesKeys is the ID of the keys that have signed it and Offered.
	Record    *chain.Record `json:"record,omitzero"`
	RulesKeys chain.Hash    `json:"rulesKeys,omitzero"`
	// Offered is the best record that the signers have refused.
	Offered chain.RecordID `json:"offered,omitzero"`
	// Retired are the sequencer's keys and finality keys that a record has dropped.
	Retired []chain.Bytes `json:"retired,omitzero"`
}

// Genesis is the one that the journal was opened with, under the journal's rules record if that is better than its own.
func (j *Journal) Genesis() *chain.Genesis {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.index.genesis
}

// GenesisUnder is what Genesis is once the journal has some rules, which may be nil.
func (j *Journal) GenesisUnder(rules *Rules) *chain.Genesis {
	if rules == nil || rules.Record == nil || rules.RulesKeys != j.file.Rules.ID() {
		return j.file
	} else if current := j.Genesis(); current.Record().ID() == rules.Record.ID() {
		return current
	} else if next, err := j.file.With(rules.Record); err == nil {
		return next
	}
	return j.file
}

// Record is the journal's rules record. It is nil unless that is the one of Genesis.
func (j *Journal) Record() *chain.Record {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.record
}

// takeRules goes over to the genesis under them. The caller holds mu.
func (j *Journal) takeRules(next *chain.Genesis, rules *Rules) {
	if j.record, j.retired = nil, nil; rules != nil {
		if j.retired = rules.Retired; rules.Record != nil && rules.Record.ID() == next.Record().ID() {
			j.record = rules.Record
		}
	}
	from, changes := j.index.genesis.FirstChange(next)
	j.index.genesis = next
	if changes && slices.ContainsFunc(j.files, func(f *file) bool { return f.height >= from }) {
		j.index = newIndex(next) // since other headers are now disowned
		for _, f := range j.files {
			j.index.add(f)
		}
	}
}

// Unsigned reports whether no key that the journal knows of has signed a header of its chain. That key may be in a later genesis file.
func (j *Journal) Unsigned(h *chain.Header) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.unsigned(h)
}

func (j *Journal) unsigned(h *chain.Header) bool {
	genesis := j.index.genesis
	if h.Network != genesis.Network() || genesis.VerifyHeader(h) == nil {
		return false
	}
	return !slices.ContainsFunc(genesis.Sequencers, func(s chain.Sequencer) bool { return SignedBy(s.PublicKey, h) }) &&
		!slices.ContainsFunc(j.retired, func(key chain.Bytes) bool { return SignedBy(key, h) })
}
