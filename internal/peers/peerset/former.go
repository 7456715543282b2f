package peerset

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// rememberedPeers exceeds the size of any group of signers, so its own nodes cannot crowd out all others.
const rememberedPeers = 8

// Present is a peer that has joined, and has not left.
type Present struct {
	Peer              *machine.Peer
	JoinedAt, HeardAt time.Time
}

// Present yields each such peer.
func (s *Set) Present(yield func(Present) bool) {
	for _, c := range s.table.peers {
		if !yield(Present{c.Peer, c.since, c.activity.heard}) {
			return
		}
	}
}

// LastJoined is the last few nodes that have joined, also before a restart. The caller must not change it.
func (s *Set) LastJoined() []wire.Address { return s.table.lastJoined }

// remember forgets any other identity at the same endpoint, which was that of a node that has lost its disk.
// It makes a new list, since a save may be reading the old one.
func (t *table) remember(peer wire.Address) {
	kept := slices.DeleteFunc(slices.Clone(t.lastJoined), func(a wire.Address) bool { return a.ID == peer.ID || a.At == peer.At })
	t.lastJoined = append(kept[max(0, len(kept)+1-rememberedPeers):], peer)
}
