package fetch

import (
	"time"

	"github.com/tessel-network/tessel/internal/machine"
)

const (
	// Nearer peers than streamTrip are held back by their uplinks instead.
	streamTrip = 30 * time.Millisecond
	// Paths are never all in use, and must also make up for a backlog, so spareCopies of the chain are wanted.
	spareCopies = 3
)

// LacksPaths reports that the node is late, and has only TCP connections, too few to be sure of carrying the chain. It needs more peers.
func (f *Fetcher) LacksPaths() bool {
	if !f.rotas[blockWork].isLate() {
		return false
	}
	var rate float64
	for _, s := range f.suppliers {
		if !s.peer.TCP {
			return false
		}
		rate += machine.StreamWindowBytes / max(s.peer.RTT, streamTrip).Seconds()
	}
	return rate < spareCopies*f.follow.ChainRate()
}
