package sequencer

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/sequencer/journal"
)

var errNoWitness = fmt.Errorf("%w: a majority of the group has restarted, so its disks may be old, and its nodes hear only each other, though they have had other peers; "+
	"bring those back, or if no disk was restored, start any other node or open with AllowIsolated", ErrNodeBehind)

// checkWitnesses is for a journal that may lack confirmed blocks, as a majority may be back on old disks.
// Only the network can show that. So this node must have heard its peers, and the other members' nodes get some time to hear theirs.
// One of them must hear a node outside the group, however long that takes, unless they have never had such a peer, or none has restarted.
func (m *member) checkWitnesses(status api.Status) error {
	m.noteOwnNodes(status)
	m.noteSilentNodes(status)
	if !m.hearsPeers(status) && !(m.hasListened() && m.log.Released()) { // the machines that were given up may be among its pins
		return errNoContact
	}
	if status.Best.Ref() != status.Head && m.mayBeLost(status.Best) {
		return stopBeside(status.Best.Ref(), fmt.Errorf("%w: it knows of block %s, which the journal lacks, and has not applied it", ErrNodeBehind, status.Best.Ref()))
	}
	others, majority := m.log.Others()
	mayWait := m.mayWait()
	if err := m.checkOtherNodes(status, slices.Concat(others, m.silentNodes.get()), mayWait); err != nil {
		return err
	}
	mostPeers := peerCount(status)
	for _, s := range others {
		mostPeers = max(mostPeers, s.Peers)
	}
	if mayWait && mostPeers > 0 && mostPeers <= len(others) && !m.log.Released() {
		return fmt.Errorf("%w, whose nodes may have heard only each other", errAwaitsOthers)
	}
	if m.needsContact() && !m.log.Released() && m.missesTheNetwork(append(others, journal.Standing{Neighbours: status.Neighbours}), 2*majority-1) {
		return errNoWitness
	}
	return nil
}

// checkOtherNodes fails if another member's node knows of a better block that the journal lacks, or may soon hear of one.
func (m *member) checkOtherNodes(status api.Status, others []journal.Standing, mayWait bool) error {
	for _, s := range others {
		best := bestOf(s)
		switch {
		case best.Beats(status.Best) && m.mayBeLost(best):
			return stopBeside(s.Best, fmt.Errorf("%w: another member's node knows of block %s, which the journal lacks", ErrNodeBehind, s.Best))
		case s.Listening && mayWait:
			return fmt.Errorf("%w, whose nodes have yet to hear their peers", errAwaitsOthers)
		}
	}
	return nil
}

// mayWait reports whether the other members' nodes still get time to hear their peers.
func (m *member) mayWait() bool {
	return m.needsContact() && time.Since(m.openedAt) < patience+settleTime
}

func peerCount(status api.Status) int { return status.Peers.Inbound + status.Peers.Outbound }

// missesTheNetwork reports whether the nodes of some members of a group hear no node but each other, and are sure to have had another peer.
// Blocks leave the group only through its nodes, so no other peer is missed if they have all run since before the last one.
func (m *member) missesTheNetwork(members []journal.Standing, size int) bool {
	var heard []chain.Hash
	own, strangers, proved := maps.Clone(m.ownNodes), map[chain.Hash]bool{}, 0
	for _, s := range members {
		if n := s.Neighbours; n != nil {
			own[n.Self], heard = true, append(heard, n.Heard...)
			for _, id := range n.Known {
				strangers[id] = true
			}
			if n.Proved {
				proved++
			}
		}
	}
	for id := range own {
		delete(strangers, id)
	}
	unnamed := max(size-len(own), 0) // so many of the strangers may be the other members' nodes
	return proved < max(size, len(members)) && len(strangers) > unnamed && !slices.ContainsFunc(heard, func(id chain.Hash) bool { return !own[id] })
}
