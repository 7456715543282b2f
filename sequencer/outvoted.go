package sequencer

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/sequencer/journal"
)

// errContested is no reason to pass the lead on, since the next member might give up blocks that the network follows.
var errContested = errors.New("other members' genesis files disown blocks that the group has confirmed, so it confirms no more; " +
	"to keep those blocks restart the others with this member's file, and to give them up restart this member and its node with theirs")

// quorum is what the other members said when a majority was last heard.
type quorum struct {
	term   uint64
	others []journal.Standing
}

// checkAgreed fails unless a majority has been heard, in this term, to stand by this member's block at a height.
// Members save a block whatever their files say, so without this a majority could confirm one that it gives up at the next failover.
// A member may have restarted since it was heard, so the log checks the files again once the block is signed.
// A standby signs nothing, so it fails only for a difference that it knows of.
func (m *member) checkAgreed(height uint64) error {
	lead, _ := m.log.Lead()
	others, majority := m.log.Others()
	if 1+len(others) >= majority {
		m.quorum = quorum{lead.Term, others}
	} else if m.quorum.term == lead.Term && len(m.opponents(others, height)) == 0 {
		others = m.quorum.others
	}
	against := m.opponents(others, height)
	agreeing := 1 + len(others) - len(against)
	switch {
	case agreeing >= majority, len(against) == 0 && !lead.Mine && m.reign.Load() == nil:
		m.relyOn(slices.DeleteFunc(slices.Clone(others), func(s journal.Standing) bool { return m.opposes(s, height) }))
		return nil
	case len(against) == 0:
		return fmt.Errorf("%w to say which key their genesis files list for block %d", errAwaitsOthers, height)
	}

	final := m.finalHeader()
	refuted, fit, contested := 0, 0, false
	for _, s := range against {
		from, _ := m.openDifference(s, height)
		contested = contested || from < height
		if m.refutes(final, s) {
			if contested = true; !m.opposes(m.corrected(final, s), height) {
				refuted++
			}
		}
		if s.Fit && !s.Listening {
			fit++
		}
	}
	// Refuted members can never build by their files, so they stand in for absent ones that agreed, and for no others.
	absent := m.log.Absent()
	standIns := min(refuted, len(absent)-len(m.opponents(absent, height)))
	switch now := m.journal.State(); {
	case refuted == len(against) && agreeing+standIns >= majority:
		m.relyOn(others)
		return nil
	case contested && now.Tip != nil && now.Disowned == nil && (m.hasPeers || fit < majority):
		return errContested
	}
	return fmt.Errorf("the members' genesis files list different keys for block %d, and no majority has this member's; give every member and its node the same file", height)
}

// opponents are those of some members whose files would have them give up this member's block at a height.
func (m *member) opponents(others []journal.Standing, height uint64) (against []journal.Standing) {
	for _, s := range others {
		if m.opposes(s, height) {
			against = append(against, s)
		}
	}
	return against
}

func (m *member) opposes(s journal.Standing, height uint64) bool {
	from, differs := m.openDifference(s, height)
	return differs && from <= height
}

// relyOn has the next entries go only to a majority that still has this member's file, or that of one of some others.
func (m *member) relyOn(others []journal.Standing) {
	m.files = [][]chain.Sequencer{m.cfg.Genesis.Sequencers}
	for _, s := range others {
		m.files = append(m.files, s.Sequencers)
	}
}

// openDifference is where another member's file first differs, leaving out the final blocks below a height, which nobody can give up.
func (m *member) openDifference(s journal.Standing, height uint64) (from uint64, differs bool) {
	final := max(m.checkedFinal.Height, s.Finalized.Height)
	return firstDifference(m.cfg.Genesis, s.Sequencers, min(final+1, height))
}

// refutes reports whether a final header, which may be nil, is valid by this member's file and not by another's.
// That its node has finalized it is not enough, since the node may have a third file.
func (m *member) refutes(final *chain.Header, s journal.Standing) bool {
	if final == nil {
		return false
	}
	from, differs := firstDifference(m.cfg.Genesis, s.Sequencers, final.Height)
	return differs && from == final.Height && m.cfg.Genesis.VerifyHeader(final) == nil
}

// corrected is another member with this one's keys up to a final header, and its own rotations above that.
func (m *member) corrected(final *chain.Header, s journal.Standing) journal.Standing {
	above := func(key chain.Sequencer) bool { return key.FromHeight > final.Height }
	keys := slices.DeleteFunc(slices.Clone(m.cfg.Genesis.Sequencers), above)
	if i := slices.IndexFunc(s.Sequencers, above); i >= 0 {
		keys = append(keys, s.Sequencers[i:]...)
	}
	s.Sequencers = keys
	return s
}

// finalHeader is that of the node's finalized block. If the node does not give it, it is an earlier one, or nil.
func (m *member) finalHeader() *chain.Header {
	if m.lastFinal == nil || m.lastFinal.Height < m.checkedFinal.Height {
		if h, err := m.nodeHeader(m.ctx, m.checkedFinal); err == nil {
			m.lastFinal = h
		}
	}
	return m.lastFinal
}

// firstDifference is the first height, from the lowest given, for which the last keys of another genesis file are not those of one's own.
func firstDifference(own *chain.Genesis, keys []chain.Sequencer, lowest uint64) (height uint64, differs bool) {
	other := &chain.Genesis{Sequencers: keys}
	for _, s := range slices.Concat(own.Sequencers, keys) {
		if at := max(s.FromHeight, lowest); at >= keys[0].FromHeight && (!differs || at < height) && !own.SequencerKey(at).Equal(other.SequencerKey(at)) {
			height, differs = at, true
		}
	}
	return height, differs
}
