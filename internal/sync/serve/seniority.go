package serve

import (
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/util/tokenbucket"
)

const (
	// seniorShare of the uplink may go to answers that pass the rules for a full one. The transport sends
	// them sooner than that, so they never keep it full, and a new peer is not shut out.
	seniorShare = 1.0 / 3
	// seniorBurst covers the blocks that a peer may ask for at once.
	seniorBurst = 4 * time.Second
)

// seniority keeps a stream of new connections from crowding out those that stay; see machine.Peer.Senior.
// A node that comes back under a new name asks for the same blocks again, and leaves before it has
// passed them on. Rationing would keep those blocks from everyone else.
type seniority struct{ bytes tokenbucket.Bucket }

// hasRoom reports that a senior peer's next request passes the rules for a full uplink.
func (s *seniority) hasRoom(now time.Time, link machine.Link) bool {
	rate := seniorShare * link.Up
	// Defence: senior peers do not take a whole uplink.
	return s.bytes.Available(tokenbucket.At(now), tokenbucket.Limit{Rate: rate, Burst: rate * seniorBurst.Seconds()}) >= 0
}

func (s *seniority) charge(bytes int) { s.bytes.Spend(float64(bytes)) }
