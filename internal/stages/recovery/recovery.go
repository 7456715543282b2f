// Package recovery gets a node a state that it can build on, whenever it has none.
//
// The store and the state are never written in step. The store is the truth, and after a crash
// the state may be behind it, on a branch that has lost, or on a block whose fsync never ended.
//
//	path     is for a state that                         and                                       see
//	resume   is sound                                    takes it back to a block that is saved    resume.go, undo.go
//	patch    has lost parts whose hashes it has          fetches those, and stays at the head      patch.go
//	repair   has any other damage                        keeps what verifies, at a final block     repair.go, finalhead.go
//	replace  cannot go on                                replays or fetches another beside it      replace.go
//	skip     has a checkpoint, and gets no next block    fetches a later one beside it             skip.go, pace.go, race.go
//
// Every path ends in the first. It gives up the state, and leaves orders. A search then carries those out
// on disk, in a job, and says how the node goes on: see search.go. A restart loses nothing but the orders.
package recovery

import (
	"fmt"
	"time"

	"github.com/tessel-network/tessel/internal/stages/applier"
	"github.com/tessel-network/tessel/internal/stages/finality"
	"github.com/tessel-network/tessel/internal/stages/headers"
	"github.com/tessel-network/tessel/internal/stages/history"
	"github.com/tessel-network/tessel/internal/stages/liveness"
	"github.com/tessel-network/tessel/internal/stages/snapshot"
	"github.com/tessel-network/tessel/internal/stages/stage"
	"github.com/tessel-network/tessel/internal/stages/view"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// Recovery is the stage. It drives the paths, and does the resuming itself.
//
// Invariant: the head is placed only at a block that is attached to a final header
// through saved blocks, or at the final header itself.
type Recovery struct {
	stage.Defaults
	*node
	repair      repair
	headWait    headWait
	replacement replacement
	skip        skip

	wasMissing bool // the state, at the start
}

// node is what all paths work on.
type node struct {
	*stage.Shared
	finality *finality.Tracker
	history  *history.History
	headers  *headers.Stage
	applier  *applier.Applier
	snapshot *snapshot.Syncer
	liveness *liveness.Monitor

	offline bool      // no peer will ever be heard
	heardAt time.Time // any peer, last
	next    orders
}

// New makes a Recovery. Call Resume once the saved headers are in the tree.
func New(s *stage.Shared, f *finality.Tracker, h *history.History, hs *headers.Stage, a *applier.Applier, snap *snapshot.Syncer, l *liveness.Monitor, offline bool) *Recovery {
	n := &node{Shared: s, finality: f, history: h, headers: hs, applier: a, snapshot: snap, liveness: l, offline: offline}
	r := &Recovery{node: n, repair: repair{node: n}, headWait: headWait{node: n}, replacement: replacement{node: n}}
	r.skip = skip{node: n, replacement: &r.replacement, pace: pace{node: n}, race: race{node: n}, rest: skipRest{node: n}}
	return r
}

// Step gives each path its turn, and lets the store drop what no recovery needs.
func (r *Recovery) Step() {
	r.keepLosingBlocks()
	r.skip.race.watch()
	r.replacement.watchKept()
	r.repair.watch()
	r.headWait.watch()
	r.searchIfDue()
	r.replacement.watchReplay()
	r.skip.watch()
	r.headers.SeekNext(r.skip.wait.overdue && r.Head.HasState())
	if r.Head.Recovered() && !r.givenUp() { // a salvage takes long, and would hold up the start
		r.snapshot.Salvage()
	}
	r.Saver.Compact()
}

// KeepsReserve implements stage.Pruner. A state that is being replaced leaves the blocks their room, and gives way before they lack it.
func (r *Recovery) KeepsReserve() bool {
	_, replacing := r.State.Kept()
	_, downloading := r.State.Aside()
	return r.Head.HasState() && !replacing && !downloading
}

// ReplayFloor implements stage.Pruner.
func (r *Recovery) ReplayFloor() uint64 {
	if !r.Head.HasState() {
		return 0 // a restart may go back to the last checkpoint of the state that is being salvaged or replaced
	}
	if base := r.history.Base(); r.history.KeepsBase() || (base.Height > 0 && base == r.Head.Final().Ref()) {
		return min(r.applier.ReplayFloor(), base.Height-1) // the next start will judge it
	}
	return r.applier.ReplayFloor()
}

// UsesState reports that the node is building on the state as it is, so that damage to it is news.
func (r *Recovery) UsesState() bool {
	return !r.givenUp() && (r.Head.HasState() || (r.Head.Importing() && !r.snapshot.Salvaging()))
}

// StateDamaged leaves a state that has failed a check. The next Step has it repaired.
func (r *Recovery) StateDamaged(err error) {
	switch {
	case r.repair.failedTwice():
		r.giveUpState(replaceState, err)
	case r.State.Damage() != nil:
		r.giveUpState(repairState, err)
	default: // the error wraps nothing, so that no repair is tried again
		r.Loop.Fail(fmt.Errorf("the state on disk cannot be used, and has been left as it is: %v; "+
			"if another start fails too, run `tessel db reset`, and the node will build or fetch it again", err))
	}
}

// StateUnfit leaves a state that cannot go on, and the next Step has it replaced. If it is
// damaged too, that may be what has misled the caller, and so it is repaired first.
func (r *Recovery) StateUnfit(why error) {
	if r.State.Damage() != nil {
		r.StateDamaged(why)
		return
	}
	r.giveUpState(replaceState, why)
}

func (r *Recovery) giveUpState(first step, why error) {
	r.history.Repairer().Report(why)
	r.next.first = first
	r.headWait.spent = r.headWait.spent && !r.Head.HasState()
	r.Head.LoseState()
	r.Saver.SaveProgress() // with the last block that was checked
}

// outageTime is several polls of a quiet network. A wait for peers does not count if none was heard for so long.
const outageTime = 15 * time.Second

func (n *node) cutOff() bool { return n.Loop.Now().Sub(n.heardAt) > outageTime }

// Heard notes that some peer has sent something, whatever it was. After an outage, the waits for peers begin again.
func (r *Recovery) Heard() {
	outage := r.cutOff()
	r.heardAt = r.Loop.Now()
	if outage && (r.skip.endOutage() || r.snapshot.Refilling() || r.snapshot.AwaitsLaterChunks()) {
		r.Loop.React()
	}
}

// Record keeps a tool's note of damage until that has been repaired; see SalvageOffline.
func (r *Recovery) Record(p *blockstore.Progress) {
	if left := r.Saver.Durable().LeftDamage; left != nil && (r.State.Damage() != nil || !r.Head.HasState()) {
		p.LeftDamage = left
	}
}

// Report adds what a state that cannot be used is waiting for.
func (r *Recovery) Report(p *view.Picture) {
	p.Doing.Repair, p.LacksRoomBytes = r.describe(), r.replacement.room.lackingBytes
	if !p.HasState && r.next.aheadAt > r.headWait.height { // a search is due at the higher of the two
		p.Doing.Repair = fmt.Sprintf("the state is ahead of the saved blocks, and waits for a certificate at height %d or above; if it is not this node's, run `tessel db reset`", r.next.aheadAt)
	}
	if r.wasMissing { // which counts only if nothing else does, as a report may be of the same
		p.Counters.Damaged = 1
	}
}

// describe tells an operator what a repair or a replacement is waiting for. It is empty if nothing.
func (r *Recovery) describe() string {
	switch room := r.replacement.room; {
	case room.lackingBytes > 0 && !r.Head.HasState():
		return room.describe()
	case r.headWait.height > 0:
		return fmt.Sprintf("waiting for a certificate at height %d, at which the damaged state can be read", r.headWait.height)
	}
	return r.replacement.describeReplay()
}
