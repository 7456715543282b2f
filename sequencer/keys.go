package sequencer

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/sequencer/journal"
)

// The journal records the keys by which the signers go, so a block needs no word from the other members but that they have saved it.
// The keys change with a rules record (rules.go). Until there is one, they change when a majority runs with another genesis file. See journal/recorded-keys.md.

// groupKeys are those of a majority of the members that answer, or else the last that the journal has recorded.
func (m *member) groupKeys() []chain.Sequencer {
	others, majority := m.log.Others()
	all := append(others, journal.Standing{Sequencers: m.cfg.Genesis.Sequencers})
	for _, s := range all {
		if countOf(all, func(t journal.Standing) bool { return sameKeys(s.Sequencers, t.Sequencers) }) >= majority {
			return s.Sequencers
		}
	}
	return m.recordedKeys(m.journal.State().Decisions)
}

// recordedKeys are the founder's until an entry says otherwise.
func (m *member) recordedKeys(d journal.Decisions) []chain.Sequencer {
	if d.Rules == nil {
		return m.cfg.Genesis.Sequencers[:1]
	}
	return d.Rules.Sequencers
}

// recordKeys has a leader propose the group's keys, if they have changed and every member can read such an entry.
func (m *member) recordKeys() {
	keys := m.groupKeys()
	m.next.lock()
	defer m.next.unlock()
	d := m.next.Decisions
	if rules := *cmp.Or(d.Rules, new(journal.Rules)); rules.Record == nil && !sameKeys(keys, m.recordedKeys(d)) && m.log.CheckFormat(journal.RulesFormat) == nil {
		rules.Sequencers, d.Rules = keys, &rules
		m.proposeDecisions(d)
	}
}

// checkAgreed fails unless this member's genesis file has the group's keys for the blocks up to a height that are not final.
// It also fails while the members that it has heard leave open whether a majority has gone over to another file.
func (m *member) checkAgreed(height uint64) error {
	if rules := m.journal.State().Rules; rules != nil && rules.Record != nil {
		if rules.RulesKeys != m.cfg.Genesis.Rules.ID() && rules.Record.ID() != m.cfg.Genesis.Record().ID() {
			return errOtherRulesKeys
		}
		return nil
	}
	own, final := m.cfg.Genesis, m.checkedFinal.Height
	lead, _ := m.log.Lead()
	others, majority := m.log.Others()
	if 1+len(others) >= majority {
		m.heardTerm = lead.Term + 1
	} else if lead.Mine && m.heardTerm <= lead.Term {
		return fmt.Errorf("%w to say which keys their genesis files list", errAwaitsOthers)
	}
	for _, s := range others {
		final = max(final, s.Finalized.Height)
	}
	lowest := min(final+1, height)
	agrees := func(keys []chain.Sequencer) bool {
		at, differs := firstDifference(own.Sequencers, keys, lowest)
		return !differs || at > height
	}
	rotatesAway := func(s journal.Standing) bool {
		return slices.ContainsFunc(s.Sequencers, func(key chain.Sequencer) bool {
			return lowest <= key.FromHeight && key.FromHeight <= height && !bytes.Equal(key.PublicKey, own.SequencerKey(key.FromHeight))
		})
	}
	outvoted := 1+countOf(others, func(s journal.Standing) bool { return agrees(s.Sequencers) }) < majority
	if !agrees(m.groupKeys()) || (outvoted && slices.ContainsFunc(append(others, m.log.Absent()...), rotatesAway)) {
		return fmt.Errorf("the members' genesis files list different keys for block %d, and no majority has this member's; give every member and its node the same file", height)
	}
	return nil
}

// checkDisowned fails unless a committed block may be given up for its signature or its network.
// Any member's genesis file may be the wrong one, so that takes a majority, and no objection from a member that the network may follow.
func (m *member) checkDisowned(h *chain.Header, hearsPeers bool) error {
	if err := m.checkSigned(h); err != nil || (m.journal.Record() != nil && h.Network == m.cfg.Genesis.Network()) { // a record that voids it was forced
		return err
	}
	others, majority := m.log.Others()
	if 1+countOf(others, func(s journal.Standing) bool { return s.Disowned == h.Ref() }) < majority {
		return fmt.Errorf("%w to find too that block %s is of a retired key or of another chain; give them all the same genesis file", errAwaitsOthers, h.Ref())
	}
	if slices.ContainsFunc(others, func(s journal.Standing) bool {
		isolated := s.Neighbours != nil && !s.HasPeers // which only a node that has answered can show
		return takes(m.cfg.Genesis, s.Sequencers, h) && (!isolated || !hearsPeers)
	}) {
		return &Conflict{h.Ref(), fmt.Errorf("%w, since another member's genesis file takes confirmed block %s, which this member's disowns; "+
			"restart every member and its node with the file that is right", errAwaitsOthers, h.Ref())}
	}
	return nil
}

// takes reports whether a header of a chain has the signature that a list of keys asks for.
func takes(genesis *chain.Genesis, keys []chain.Sequencer, h *chain.Header) bool {
	return h.Network == genesis.Network() && journal.SignedBy((&chain.Genesis{Sequencers: keys}).SequencerKey(h.Height), h)
}

// checkSigned fails for a disowned header, which may be nil, that a later genesis file might make valid.
func (m *member) checkSigned(h *chain.Header) error {
	if h == nil || !m.journal.Unsigned(h) || journal.TakenBack(m.genesis(), h.Height) {
		return nil
	}
	return &Conflict{h.Ref(), fmt.Errorf("no key in the genesis has signed the group's block %s; after a rotation, restart with the new genesis file", h.Ref())}
}

func sameKeys(a, b []chain.Sequencer) bool {
	_, differs := firstDifference(a, b, 0)
	return !differs
}

// firstDifference is the first height, from the lowest given, for which two lists have different keys. Either may lack its earliest entries.
func firstDifference(a, b []chain.Sequencer, lowest uint64) (height uint64, differs bool) {
	ours, theirs := &chain.Genesis{Sequencers: a}, &chain.Genesis{Sequencers: b}
	for _, s := range slices.Concat(a, b) {
		if at := max(s.FromHeight, lowest, a[0].FromHeight, b[0].FromHeight); (!differs || at < height) && !ours.SequencerKey(at).Equal(theirs.SequencerKey(at)) {
			height, differs = at, true
		}
	}
	return height, differs
}

func countOf[T any](list []T, counts func(T) bool) (n int) {
	for _, item := range list {
		if counts(item) {
			n++
		}
	}
	return n
}
