package sequencer

import (
	"errors"

	"github.com/tessel-network/tessel/chain"
)

var errOutvoted = errors.New("a majority of the members has a genesis file that disowns the group's last blocks; after a rotation, restart it and its node with the new file")

// noteOutvoted looks for a majority that could build, and that disowns a block which this member takes for valid.
func (m *member) noteOutvoted() {
	others, majority := m.log.Others()
	votes := map[chain.Ref]int{}
	for _, s := range others {
		if s.Fit && s.Disowned != (chain.Ref{}) && m.isOwn(s.Disowned) {
			if votes[s.Disowned]++; votes[s.Disowned] >= majority {
				m.outvoted.Store(true)
				return
			}
		}
	}
	m.outvoted.Store(false)
}

// checkOutvoted is only for the status. The majority's file may be the wrong one, so the lead
// stays until the operator has decided. Any goroutine may call it.
func (m *member) checkOutvoted() error {
	if m.outvoted.Load() {
		return errOutvoted
	}
	return nil
}
