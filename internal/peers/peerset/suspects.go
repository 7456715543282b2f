package peerset

import (
	"net/netip"
	"slices"
	"time"

	"github.com/tessel-network/tessel/wire"
)

const (
	// suspectFor is how long a suspect is refused before it may connect again.
	suspectFor = time.Minute
	// maxSuspects is above the peers that a node has. One that is pushed out has
	// escaped a ban, as it could have with a new identity.
	maxSuspects = 512
)

// suspects are the peers that seemed to lie, and whose genesis lists other
// sequencer keys than this node's. If this node has missed a key rotation, every
// honest peer is one. So they are not banned until the node has accepted a block
// signed well after the lie, which shows that its own keys are in force. Claiming
// other keys thus delays a ban by some seconds. Suspects are never saved.
type suspects struct{ list []suspect } // oldest first

type suspect struct {
	id     wire.PeerID
	remote netip.AddrPort
	reason string
	at     time.Time
}

func (s *suspects) add(new suspect) {
	s.list = slices.DeleteFunc(s.list, func(old suspect) bool { return old.id == new.id })
	s.list = appendRecent(s.list, new, maxSuspects)
}

func (s *suspects) refuses(now time.Time, id wire.PeerID) bool {
	return slices.ContainsFunc(s.list, func(x suspect) bool { return x.id == id && now.Sub(x.at) < suspectFor })
}

// convict removes and returns those that lied well before a valid block was signed.
func (s *suspects) convict(signed time.Time) (liars []suspect) {
	count := 0
	// Defence: claiming other keys only delays a ban.
	for count < len(s.list) && signed.Sub(s.list[count].at) > oldHead {
		count++
	}
	liars, s.list = s.list[:count], s.list[count:]
	return liars
}
