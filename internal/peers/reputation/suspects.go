package reputation

import (
	"net/netip"
	"slices"
	"time"

	"github.com/tessel-network/tessel/wire"
)

// Lie is something that a peer sent and no honest node would.
type Lie struct {
	ID     wire.PeerID
	Remote netip.AddrPort
	Reason string
	At     time.Time
}

// Suspects are the peers that seemed to lie, and whose genesis lists other
// sequencer keys than this node's. If this node has missed a key rotation, every
// honest peer is one. So they are not banned until the node has accepted a block
// signed well after the lie, which shows that its own keys are in force. Claiming
// other keys thus delays a ban by some seconds. Suspects are never saved.
type Suspects struct {
	lies []Lie // the latest of each peer, oldest first
}

// Add replaces any earlier lie of the same peer.
func (s *Suspects) Add(lie Lie) {
	s.lies = slices.DeleteFunc(s.lies, func(old Lie) bool { return old.ID == lie.ID })
	if len(s.lies) == maxSuspects {
		s.lies = s.lies[1:]
	}
	s.lies = append(s.lies, lie)
}

// Len counts the suspects.
func (s *Suspects) Len() int { return len(s.lies) }

// Refuses reports whether a peer became a suspect too recently to connect again.
func (s *Suspects) Refuses(now time.Time, id wire.PeerID) bool {
	return slices.ContainsFunc(s.lies, func(lie Lie) bool { return lie.ID == id && now.Sub(lie.At) < suspectFor })
}

// Convict removes and returns the lies that were told well before a valid block was signed.
func (s *Suspects) Convict(signed time.Time) (lies []Lie) {
	count := 0
	// Defence: claiming other keys only delays a ban.
	for count < len(s.lies) && signed.Sub(s.lies[count].At) > convictAfter {
		count++
	}
	lies, s.lies = s.lies[:count], s.lies[count:]
	return lies
}
