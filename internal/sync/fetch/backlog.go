package fetch

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
)

const (
	// outrunCopies of the chain's rate is more than a node behind a jam gets, or one that wastes its link on copies of new blocks.
	outrunCopies = 3
	// outrunMemory bridges the gaps between answers, and the dips after a loss.
	outrunMemory = 4 * time.Second
)

// worksOffBacklog reports that the node is late only because its backlog has blocks that take its link long.
// No block may then be whole for half a minute, though the node gains on the chain with every byte.
// Looking for another cause would throw those bytes away.
//
// Peers can bring this about by sending junk. That takes several times the chain's rate for as long
// as they keep it up, and does not stop the rota.
func (r *round) worksOffBacklog() bool {
	_, chainRate := r.scheduler.forecast.rates()
	rate := r.inflow.rate(r.now)
	if chainRate > 0 && rate > outrunCopies*chainRate && float64(r.flowing(r.now)) > rate*lateAge.Seconds() {
		r.outranAt = r.now
	}
	return r.outranLately(r.now)
}

func (f *Fetcher) outranLately(now time.Time) bool { return now.Sub(f.outranAt) < outrunMemory }

// worthACopy leaves out the blocks that are on their way over a full link which has other work waiting.
// A second copy could only take the place of that. Once all is asked for, they are judged like any other.
func (r *round) worthACopy(waiting []stages.Need) []stages.Need {
	if !r.worksOffBacklog() || r.inflow.rate(r.now) < r.inflow.room()/2 {
		return waiting
	}
	return slices.DeleteFunc(waiting, func(need stages.Need) bool { return r.asked[need.Header.Hash()].latest.flows(r.now) })
}
