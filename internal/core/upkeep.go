package core

import (
	"time"

	"github.com/tessel-network/tessel/internal/machine"
)

// sharing is the Env of the policies that cannot keep their upkeep on the near side of a link
// that the node's site shares. Their budget shrinks with the queue there, as with one at the uplink.
type sharing struct {
	machine.Env
	siteQueue func() time.Duration
}

func (s sharing) Link() machine.Link {
	link := s.Env.Link()
	link.Crowding = max(link.Crowding, s.siteQueue())
	return link
}
