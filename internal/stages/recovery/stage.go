package recovery

import (
	"fmt"

	"github.com/tessel-network/tessel/internal/stages/view"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/proof"
)

// Step finds a state that has been lost, gives up one that cannot go on, and lets the store drop what no recovery needs.
func (r *Recovery) Step() {
	r.keepLosingBlocks()
	r.watchRace()
	r.findState()
	r.watchReplay()
	r.WatchNextBlock()
	r.headers.SeekNext(r.nextBlockOverdue())
	if r.head.Recovered() && !r.corrupt() { // a salvage takes long, and would hold up the start
		r.snapshot.Salvage()
	}
	r.saver.Compact(r.replayFloor)
}

// replayFloor is the height above which a recovery could need the diffs.
func (r *Recovery) replayFloor() uint64 {
	if r.snapshot.Active() {
		return max(r.snapshot.Floor(), 1) - 1 // that block may be the base
	}
	if base := r.history.Base(); r.history.KeepsBase() || (base.Height > 0 && base == r.head.Final().Ref()) {
		return min(r.applier.ReplayFloor(), base.Height-1) // the next start will judge it
	}
	return r.applier.ReplayFloor()
}

// Record keeps a tool's note of damage until that has been repaired.
func (r *Recovery) Record(p *blockstore.Progress) {
	if left := r.saver.Durable().LeftDamage; left != nil && (r.state.Damage() != nil || !r.head.HasState()) {
		p.LeftDamage = left
	}
}

// findLeftDamage reads where that note says. The state records what it meets, and is then repaired as usual.
func (r *Recovery) findLeftDamage() {
	if part := r.saver.Durable().LeftDamage; part != nil {
		_ = r.state.CheckHistory(r.state.Oldest())
		_, _ = r.state.Export(r.state.Head(), *part, proof.MaxChunkBytes)
	}
}

// Report adds what a state that cannot be used is waiting for.
func (r *Recovery) Report(p *view.Picture) {
	p.Doing.Repair, p.LacksRoomBytes = r.describeRepair(), r.room.lackingBytes
	if !p.HasState && r.awaited > r.repair.awaited { // a search is due at the higher of the two
		p.Doing.Repair = fmt.Sprintf("the state is ahead of the saved blocks, and waits for a certificate at height %d or above; if it is not this node's, run `tessel db reset`", r.awaited)
	}
	if r.wasMissing { // which counts only if nothing else does, as a report may be of the same
		p.Counters.Damaged = 1
	}
}

// reportMissingState logs the one loss that neither the store nor the state can see by itself.
func (r *Recovery) reportMissingState(saved blockstore.Progress) {
	reached := max(saved.Applied, saved.Checked.Height)
	opened := r.view.Latest() == nil // or else the stages have been made again for a rules record, and the state has been built since
	if r.wasMissing = opened && r.state.WasAbsent() && reached > 0; r.wasMissing {
		r.loop.Log.Error("the state on disk is missing, and will be built again; unless it was deleted, check the disk", "reached", reached)
	}
}
