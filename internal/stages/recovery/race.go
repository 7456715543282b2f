package recovery

import (
	"github.com/tessel-network/tessel/internal/stages/blocktree"
)

// A skip is a guess that the blocks will not come. So the node goes on asking for them while it fetches the state, and goes back
// to what it has kept if they all come while that is still the quicker way. Only the last of them takes it back, so
// no peer can make it go to and fro, and by then it needs nobody to get as far as the download began.

// replayCost is how many bytes of state come in the time that a byte of blocks takes to replay, at the least.
const replayCost = 2

// race describes the state or the snapshot that a skip has kept. It is zero if there is none to go back to.
type race struct {
	first      uint64  // the block that did not come
	share      float64 // how much of a state it is, from 0 to 1
	blockBytes float64 // the mean of those that follow
	won        bool    // by the blocks, and the next search is to go back
}

// beginRace is called as a skip begins. A later skip, of that one's snapshot, leaves the race as it is.
func (r *Recovery) beginRace(target int, whole uint64) {
	r.repairer.EndBacklog()
	if _, kept := r.state.Kept(); kept && target == 0 {
		return
	}
	r.race = race{}
	if target > 0 || r.finality.Lost() != nil { // no saved headers lead from there
		return
	}
	r.race = race{first: whole + 1, share: 1, blockBytes: r.meanBlockBytes()}
	if r.snapshot.Active() {
		r.race.share = r.snapshot.Share()
	}
}

// meanBlockBytes is of the blocks that the node lacks, as far as their headers are in memory.
func (r *Recovery) meanBlockBytes() float64 {
	from, to := r.lastWhole(), r.tree.Best()
	if from == nil || to.Height <= from.Height {
		return blocktree.UsualBlockBytes
	}
	return float64(to.BytesSince(from)) / float64(to.Height-from.Height)
}

// watchRace asks for the blocks for as long as they can win.
func (r *Recovery) watchRace() {
	k := &r.race
	if k.first == 0 || k.won || !r.head.Rooted() {
		return
	}
	if _, kept := r.state.Kept(); !kept || !r.head.Importing() {
		*k = race{}
	}
	switch {
	case k.first == 0 || !r.blocksAreQuicker():
		r.repairer.EndBacklog()
	case r.repairer.SeekBacklog(k.first, r.snapshot.Floor()) && !r.loop.StateBusy() && !r.finality.Halted() && !r.corrupt():
		r.loop.Log.Info("the blocks that the node had missed have come, so it goes back to replaying them", "from", k.first)
		k.won = true
		r.repairer.EndBacklog()
		r.snapshot.GiveUp()
		r.head.Unroot()
	}
}

// blocksAreQuicker compares the rest of the download with the replay, and with what the kept state lacks.
func (r *Recovery) blocksAreQuicker() bool {
	k, share, floor := r.race, r.snapshot.Share(), r.snapshot.Floor()
	if share == 0 || floor < k.first {
		return false
	}
	_, fetched := r.state.Work()
	return replayCost*k.blockBytes*float64(floor-k.first+1) < (k.share-share)*float64(fetched)/share
}
