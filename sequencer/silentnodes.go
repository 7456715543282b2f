package sequencer

import (
	"slices"
	"sync"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/sequencer/journal"
)

// silentNodes remembers the best header of each member's node that has stopped answering while the journal is in doubt.
// It may be a confirmed block that only that node has. Any goroutine may read it.
type silentNodes struct {
	mu     sync.Mutex
	heard  map[chain.Hash]journal.Standing // by the node's key
	silent []journal.Standing
}

func (n *silentNodes) get() []journal.Standing {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Clone(n.silent)
}

// noteSilentNodes takes the status of the member's own node, which may be zero. It forgets a node once there
// is a later certificate than that had applied, since only that node could tell what this rules out.
func (m *member) noteSilentNodes(status api.Status) {
	answering, _ := m.log.Others()
	answering = append(answering, journal.Standing{Neighbours: status.Neighbours, Best: status.Best.Ref(), BestWeight: status.Best.Weight, Finalized: status.Finalized})
	current := m.log.Current()
	n := &m.silentNodes
	n.mu.Lock()
	defer n.mu.Unlock()
	before := n.heard
	n.heard, n.silent = map[chain.Hash]journal.Standing{}, nil
	if current {
		return
	}
	for _, s := range answering {
		if s.Neighbours != nil {
			n.heard[s.Neighbours.Self] = journal.Standing{Best: s.Best, BestWeight: s.BestWeight, Finalized: s.Finalized}
		}
	}
	for node, s := range before {
		if _, answers := n.heard[node]; !answers && s.Finalized.Height >= highestFinal(status).Height {
			n.heard[node], n.silent = s, append(n.silent, s)
		}
	}
}
