package sequencer

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tessel-network/tessel/chain"
)

// errContested is no reason to pass the lead on, since the next member might give up blocks that the network follows.
var errContested = errors.New("other members' genesis files disown blocks that the group has confirmed, so it confirms no more; " +
	"to keep those blocks restart the others with this member's file, and to give them up restart this member and its node with theirs")

// checkAgreed fails if another member's genesis file disowns this one's block at a height, and no majority is known to take it.
// Members save a block whatever their files say, so without this a majority could confirm one that it gives up at the next failover.
func (m *member) checkAgreed(height uint64) error {
	if m.cfg.AllowRivals {
		return nil
	}
	others, majority := m.log.Others()
	against, fit, contested := 0, 0, false
	for _, s := range others {
		if from, differs := firstDifference(m.cfg.Genesis, s.Sequencers); differs && from <= height {
			against, contested = against+1, contested || from < height
			if s.Fit && !s.Listening {
				fit++
			}
		}
	}
	switch now := m.journal.State(); {
	case against == 0 || 1+len(others)-against >= majority:
		return nil
	case contested && now.Tip != nil && now.Disowned == nil && (m.hasPeers || fit < majority):
		return errContested
	}
	return fmt.Errorf("the members' genesis files list different keys for block %d, and no majority has this member's; give every member and its node the same file", height)
}

// firstDifference is the lowest height for which the last keys of another genesis file are not those of one's own.
func firstDifference(own *chain.Genesis, keys []chain.Sequencer) (height uint64, differs bool) {
	if len(keys) == 0 {
		return 0, false
	}
	other := &chain.Genesis{Sequencers: keys}
	for _, s := range slices.Concat(own.Sequencers, keys) {
		if at := s.FromHeight; at >= keys[0].FromHeight && (!differs || at < height) && !own.SequencerKey(at).Equal(other.SequencerKey(at)) {
			height, differs = at, true
		}
	}
	return height, differs
}
