package recovery

import (
	"cmp"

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
	*node
	kept       way       // to the state that a skip has kept; zero if there is none to go back to
	blockBytes float64   // the mean of the blocks that were missed; zero until it is known
	sought     wire.Span // the heights that are being asked for, or zero
}

// way leads back to what the node had before a skip.
type way struct {
	first   uint64  // the lowest block that it needs
	share   float64 // how much of a state it has, from 0 to 1
	attempt *int    // its index, if it is a former attempt of the download in use
}

// take goes back that way on disk.
func (w *way) take(st storage.State) error {
	if w.attempt == nil {
		return st.TakeBack()
	}
	if _, importing := st.Importing(); !importing {
		return nil
	}
	return st.ResumeImport(*w.attempt)
}

// begin is called as a skip begins. A later skip, of that one's snapshot, leaves the way to the kept state as it is.
func (r *race) begin(target int, whole uint64) {
	r.seek(wire.Span{})
	if _, kept := r.State.Kept(); kept && target == 0 {
		return
	}
	r.kept, r.blockBytes, r.next.back = way{}, 0, nil
	if target > 0 || r.finality.Lost() != nil { // no saved headers lead from there
		return
	}
	r.kept, r.blockBytes = way{first: whole + 1, share: 1}, r.meanBlockBytes()
	if r.snapshot.Active() {
		r.kept.share = r.snapshot.Share()
	}
}

// seek stops asking for blocks, unless they are these.
func (r *race) seek(blocks wire.Span) {
	if blocks != r.sought {
		r.history.Repairer().EndBacklog()
		r.sought = blocks
	}
}

// watch asks for the blocks for as long as they can win.
func (r *race) watch() {
	if r.next.back != nil || !r.Head.Rooted() {
		return
	}
	if _, kept := r.State.Kept(); !kept || !r.Head.Importing() {
		r.kept = way{}
	}
	back := r.quickestWay()
	if back.first == 0 {
		r.seek(wire.Span{})
		return
	}
	r.seek(wire.Span{First: back.first, Last: r.snapshot.Floor()})
	// A former attempt would have fetched its blocks whatever the room, had they come in time.
	saved := r.history.Repairer().SeekBacklog(back.first, r.snapshot.Floor(), back.attempt == nil)
	if saved && !r.Loop.StateBusy() && !r.finality.Halted() && !r.givenUp() {
		r.Loop.Log.Info("the blocks that the node had missed have come, so it goes back to replaying them", "from", back.first)
		r.next.back = new(back)
		r.seek(wire.Span{})
		r.View.Freeze()
		r.snapshot.GiveUp()
		r.Head.Unroot()
	}
}

// quickestWay compares the replay of each way's blocks with the download that it would spare. It is zero if none is worth it.
func (r *race) quickestWay() (best way) {
	if !r.Head.Importing() || !r.snapshot.Active() {
		return way{}
	}
	share, floor := r.snapshot.Share(), r.snapshot.Floor()
	ways, onDisk := []way{r.kept}, share
	for i, former := range r.snapshot.Former() {
		w := way{former.Lowest + 1, storage.ShareWithout(former.Missing), new(i)}
		if onDisk = max(onDisk, w.share); former.Lowest >= r.Saver.FinalRun().First {
			ways, r.blockBytes = append(ways, w), cmp.Or(r.blockBytes, r.meanBlockBytes())
		}
	}
	_, fetched := r.State.Work()
	mostGained := 0.0
	for _, w := range ways {
		if share == 0 || w.first == 0 || floor < w.first {
			continue
		}
		if gained := (w.share-share)*float64(fetched)/onDisk - replayCost*r.blockBytes*float64(floor-w.first+1); gained > mostGained {
			best, mostGained = w, gained
		}
	}
	return best
}
