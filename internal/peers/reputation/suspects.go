package reputation

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/wire"
)

// Suspects are the peers that have sent a signature which this node cannot verify, and whose
// genesis lists other sequencer keys. If either has missed a key rotation, both may be honest.
// So a suspect is not banned, but muted while it is connected, and not dialled again for a while.
// Suspects are never saved.
type Suspects struct {
	list []suspect // one for each peer, oldest first
}

type suspect struct {
	id      wire.PeerID
	at      time.Time
	late    bool
	dialled bool
}

// Add notes a suspect. Late says that the peer is known to be the one that has missed a rotation, and dialled that this node chose it.
func (s *Suspects) Add(now time.Time, id wire.PeerID, late, dialled bool) {
	s.Clear(id)
	if len(s.list) == maxSuspects {
		s.list = s.list[1:]
	}
	s.list = append(s.list, suspect{id, now, late, dialled})
}

// Clear forgets a peer.
func (s *Suspects) Clear(id wire.PeerID) {
	s.list = slices.DeleteFunc(s.list, func(old suspect) bool { return old.id == id })
}

// Expire forgets the peers that are no longer avoided.
func (s *Suspects) Expire(now time.Time) {
	for len(s.list) > 0 && now.Sub(s.list[0].at) >= suspectFor {
		s.list = s.list[1:]
	}
}

// Count says how many suspects have a genesis that may be a later one than this node's, how many of those it dialled, and how many have an earlier one.
func (s *Suspects) Count() (maybeNewer, dialled, late int) {
	for _, one := range s.list {
		switch {
		case one.late:
			late++
		case one.dialled:
			dialled++
		}
	}
	return len(s.list) - late, dialled, late
}

// Avoids reports whether a peer became a suspect too recently to be dialled again.
//
// A node that has missed a rotation needs such peers for their certificates. So the wait is short
// for a peer that is known to be such a node, and for any peer while there are few others to dial.
func (s *Suspects) Avoids(now time.Time, id wire.PeerID, fewOthers bool) bool {
	return slices.ContainsFunc(s.list, func(one suspect) bool {
		wait := suspectFor
		if one.late || fewOthers {
			wait = lateSuspectFor
		}
		return one.id == id && now.Sub(one.at) < wait
	})
}
