package recovery

import (
	"cmp"
	"context"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// awaitFinalHead holds up the next search until finality has reached a damaged state, or for long enough. It then goes on
// until something has been seen that can replace the state: the node's own blocks, a file, a peer's state, or a download that has begun.
func (r *Recovery) awaitFinalHead(height uint64, replayable bool) {
	k, wait := &r.repair, r.repairWait()
	k.awaited, k.waited, k.replayable, r.verdict = height, true, replayable, damaged
	replaying := r.state.ReplayBegun()
	unread := replayable && !r.offline && !replaying // a block may be bad though the scrub has not found it yet
	_, begun := r.state.Aside()
	var expire func()
	expire = func() {
		switch {
		case unread && r.loop.StateBusy():
			k.timer = r.loop.After(wait, expire)
		case unread:
			var err error
			saved := r.saver.Durable()
			saved.Applied = r.history.Applied()
			r.loop.DoState(machine.Cost{}, func() { err = CheckAppliedBlocks(r.loop.Context(), r.store, saved, r.state.Head()) }, func() {
				unread, k.replayable = false, err == nil
				expire()
			})
		case k.replayable || r.offline || (replaying && !begun):
			r.stopWaiting()
		case begun || r.snapshot.SeedReplacesState():
			r.turnToDownload()
		default:
			if !k.probing {
				k.probing = true
				r.snapshot.BeginProbe()
			}
			k.timer = r.loop.After(wait, expire)
		}
	}
	first := wait
	if replaying || (begun && !replayable) { // a restart carries on with it
		first = 0
	}
	k.timer = r.loop.After(first, expire)
	r.loop.Log.Warn("the damaged state can be read only at its head, and will be repaired once that is final", "height", height, "wait_at_most", wait)
}

// watchSources ends that wait once a peer has shown that it has a state.
func (r *Recovery) watchSources() {
	if r.repair.probing && r.snapshot.ProbeIsAnswered() {
		r.turnToDownload()
	}
	if r.AwaitsSource() {
		r.snapshot.SeedReplacesState() // so that the answer is known when the wait runs out
	}
}

// turnToDownload ends the wait, and leaves the next search no option of a replay.
func (r *Recovery) turnToDownload() {
	r.stopWaiting()
	r.snapshot.GiveUpRefill()
}

func (r *Recovery) stopWaiting() {
	k := &r.repair
	if k.timer != nil {
		k.timer.Stop()
	}
	if k.probing {
		r.snapshot.EndSample()
	}
	k.awaited, k.timer, k.probing = 0, nil, false
}

// AwaitsFinalHead reports that the wait of awaitFinalHead is under way.
func (r *Recovery) AwaitsFinalHead() bool { return r.repair.awaited > 0 && !r.loop.Stopped() }

// AwaitsSource reports that this wait may well go on, unless a seed can replace the state.
func (r *Recovery) AwaitsSource() bool {
	return r.AwaitsFinalHead() && !r.repair.replayable && !r.offline && (r.cutOff() || r.repair.probing)
}

// CheckAppliedBlocks reads every block from block 1 to the last head, final or not, and fails at one that is not whole.
// The saved record of that head may lag behind the state's own, which counts if the store knows its block.
// The final blocks below the state count in any case, as the record may have been lost with them.
func CheckAppliedBlocks(ctx context.Context, store storage.Store, p blockstore.Progress, stateHead chain.Ref) error {
	final, tip := min(max(p.Applied, stateHead.Height), p.Final[0].Last), p.Checked
	if stateHead.Height > final && stateHead.Height >= tip.Height {
		entries, err := store.Entries(stateHead.Height, stateHead.Height)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(entries, func(e blockstore.Entry) bool { return e.Header.Ref() == stateHead }) {
			tip = stateHead
		}
	}
	if err := checkBlocksAbove(ctx, store, tip, final); err != nil {
		return err
	}
	return storage.CheckFinalBlocks(ctx, store, p.Final[0], 1, final)
}

// checkBlocksAbove reads the blocks of a tip's chain that are above a height, and fails at one that is not whole.
func checkBlocksAbove(ctx context.Context, store storage.Store, tip chain.Ref, height uint64) error {
	_, err := walkDown(ctx, store, tip, height, func(e blockstore.Entry) error {
		_, err := storage.ReadBlock(store, e.Header, blockstore.Payload)
		return err
	})
	return err
}

// walkDown visits the saved headers of a tip's chain that are above a height, and names the block below them.
func walkDown(ctx context.Context, store storage.Store, tip chain.Ref, height uint64, visit func(blockstore.Entry) error) (chain.Ref, error) {
	for tip.Height > height {
		line, err := storage.ReadLine(store, tip, max(height, tip.Height-min(tip.Height, scanHeights))+1)
		for i := 0; i < len(line) && err == nil; i++ {
			err = visit(line[i])
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return tip, err
		}
		tip = line[0].Header.ParentRef()
	}
	return tip, nil
}
