package sequencer

import (
	"errors"
	"time"

	"github.com/tessel-network/tessel/chain"
)

// outvotedTime is how long a leader goes on against a majority's genesis. Members whose
// nodes are alone with their file lose their peers within that time, and no longer count.
const outvotedTime = 2*patience + settleTime

var errOutvoted = errors.New("a majority of the members has a genesis file that disowns the group's last blocks; after a rotation, restart it and its node with the new file")

// noteOutvoted looks for a majority that could build, and that disowns a block which this member takes for valid.
func (m *member) noteOutvoted() {
	others, majority := m.log.Others()
	votes := map[chain.Ref]int{}
	for _, s := range others {
		if s.Fit && s.Disowned != (chain.Ref{}) && m.isOwn(s.Disowned) {
			if votes[s.Disowned]++; votes[s.Disowned] >= majority {
				m.outvotedAt.CompareAndSwap(nil, new(time.Now()))
				return
			}
		}
	}
	m.outvotedAt.Store(nil)
}

// checkOutvoted fails if that has been so for some time. Any goroutine may call it.
func (m *member) checkOutvoted(lasting time.Duration) error {
	if at := m.outvotedAt.Load(); at != nil && time.Since(*at) >= lasting {
		return errOutvoted
	}
	return nil
}
