package recovery

import (
	"cmp"

	"github.com/tessel-network/tessel/internal/stages/blocktree"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/wire"
)

// A skip is a guess that the blocks will not come. So the node goes on asking for them while it fetches the state, and goes back
// to what it has kept if they all come while that is still the quicker way. Only the last of them takes it back, so
// no peer can make it go to and fro, and by then it needs nobody to get as far as the download began.
// What it has kept is its old state, or the parts of an earlier attempt at this download.

// replayCost is how many bytes of state come in the time that a byte of blocks takes to replay, at the least.
const replayCost = 2

// race is between a download and the blocks that lead up to it.
type race struct {
	kept       way       // to the state that a skip has kept; zero if there is none to go back to
	blockBytes float64   // the mean of the blocks that were missed; zero until it is known
	sought     wire.Span // the heights that are being asked for, or zero
	won        *way      // by the blocks, and the next search is to go back
}

// way leads back to what the node had before a skip.
type way struct {
	first   uint64  // the lowest block that it needs
	share   float64 // how much of a state it has, from 0 to 1
	attempt *int    // its index, if it is a former attempt of the download in use
}

// beginRace is called as a skip begins. A later skip, of that one's snapshot, leaves the way to the kept state as it is.
func (r *Recovery) beginRace(target int, whole uint64) {
	r.seek(wire.Span{})
	if _, kept := r.state.Kept(); kept && target == 0 {
		return
	}
	r.race = race{}
	if target > 0 || r.finality.Lost() != nil { // no saved headers lead from there
		return
	}
	r.race = race{kept: way{first: whole + 1, share: 1}, blockBytes: r.meanBlockBytes()}
	if r.snapshot.Active() {
		r.race.kept.share = r.snapshot.Share()
	}
}

// seek stops asking for blocks, unless they are these.
func (r *Recovery) seek(blocks wire.Span) {
	if blocks != r.race.sought {
		r.repairer.EndBacklog()
		r.race.sought = blocks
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
	if k.won != nil || !r.head.Rooted() {
		return
	}
	if _, kept := r.state.Kept(); !kept || !r.head.Importing() {
		k.kept = way{}
	}
	back := r.quickestWay()
	if back.first == 0 {
		r.seek(wire.Span{})
		return
	}
	r.seek(wire.Span{First: back.first, Last: r.snapshot.Floor()})
	// A former attempt would have fetched its blocks whatever the room, had they come in time.
	saved := r.repairer.SeekBacklog(back.first, r.snapshot.Floor(), back.attempt == nil)
	if saved && !r.loop.StateBusy() && !r.finality.Halted() && !r.corrupt() {
		r.loop.Log.Info("the blocks that the node had missed have come, so it goes back to replaying them", "from", back.first)
		k.won = new(back)
		r.seek(wire.Span{})
		r.view.Freeze()
		r.snapshot.GiveUp()
		r.head.Unroot()
	}
}

// quickestWay compares the replay of each way's blocks with the download that it would spare. It is zero if none is worth it.
func (r *Recovery) quickestWay() (best way) {
	if !r.head.Importing() || !r.snapshot.Active() {
		return way{}
	}
	k, share, floor := &r.race, r.snapshot.Share(), r.snapshot.Floor()
	ways, onDisk := []way{k.kept}, share
	for i, former := range r.snapshot.Former() {
		w := way{former.Lowest + 1, storage.ShareWithout(former.Missing), new(i)}
		if onDisk = max(onDisk, w.share); former.Lowest >= r.saver.FinalRun().First {
			ways, k.blockBytes = append(ways, w), cmp.Or(k.blockBytes, r.meanBlockBytes())
		}
	}
	_, fetched := r.state.Work()
	mostGained := 0.0
	for _, w := range ways {
		if share == 0 || w.first == 0 || floor < w.first {
			continue
		}
		if gained := (w.share-share)*float64(fetched)/onDisk - replayCost*k.blockBytes*float64(floor-w.first+1); gained > mostGained {
			best, mostGained = w, gained
		}
	}
	return best
}
