package serve

import "time"

const (
	// A peer's request passes the rules for a full uplink while it is owed leastArrears.
	leastArrears = 256 << 10
	// A peer that was turned away counts as waiting for waitsOn, which is above an asker's longest rest.
	waitsOn = 15 * time.Second
)

// arrears is what a peer that is turned away is owed. Headers and final blocks do not wait for a full
// uplink, so peers that ask for those could keep it full, and recent blocks from everyone, for good.
//
// Invariant: no more is owed in all than those other answers have had.
type arrears struct {
	turnedAwayAt time.Time
	bytes        int
}

func (a *arrears) due() bool { return a.bytes >= leastArrears }

// passedOver gives each waiting peer an equal share of the bytes of an answer that did not have to wait.
func (s *Server) passedOver(now time.Time, bytes int) {
	for _, c := range s.clients {
		if a := &c.arrears; now.Sub(a.turnedAwayAt) < waitsOn {
			a.bytes = min(a.bytes+bytes/len(s.clients), 2*leastArrears)
		}
	}
}
