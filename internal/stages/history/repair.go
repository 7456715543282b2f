package history

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/wire"
)

const (
	// repairHeights and repairBytes bound one step: the blocks that are asked for
	// at once, and the sound ones that are read before the next job may run.
	repairHeights = 256
	repairBytes   = 16 << 20
	// repairTimeout is how long a step waits for peers that send nothing, before
	// another part of the gaps has its turn.
	repairTimeout = 30 * time.Second
)

// Repairer owns the gaps: blocks up to the head that were damaged, or that the node
// skipped. Each step inspects a stretch, takes out of the gaps what is sound, and
// wants the rest from peers.
//
// Invariant: a height that is still kept leaves the gaps only once it has been read
// back. So nothing that is on disk is asked for, and nothing is promised too soon.
type Repairer struct {
	deps
	history *History
	check   func(*chain.Block) error // the rules, for blocks up to the base, which are never applied

	gaps     blockstore.Spans
	lost     blockstore.Spans // those of the gaps that were once saved
	next     uint64           // where the next step begins, if that is still in the gaps
	reading  bool
	supplied bool   // see TurnTo
	resumeAt uint64 // the count of commits at which what has arrived is saved

	headers  *storage.LostHeaders // wanted now
	foundBy  *inspection          // of headers
	payloads []storage.LostPayload
	timeout  machine.Timer // runs while anything is wanted

	base    baseCheck
	backlog *backlog // nil unless it is being sought

	lookingAhead bool
	reports      uint64
}

// Gaps lists the heights that have yet to be repaired.
func (r *Repairer) Gaps() blockstore.Spans { return r.gaps }

// WantedHeaders is the headers that the present step wants from peers, or nil. It must not be changed.
func (r *Repairer) WantedHeaders() *storage.LostHeaders { return r.headers }

// WantedPayloads is the same for payloads.
func (r *Repairer) WantedPayloads() []storage.LostPayload {
	wanted := r.payloads
	if r.backlog != nil { // so the node has no state, and repairs nothing
		wanted = r.backlog.wanted
	}
	if base := r.base.wanted; base != nil && r.find(base.Header.Ref()) < 0 && r.backlog.find(base.Header.Ref()) < 0 {
		return append([]storage.LostPayload{*base}, wanted...)
	}
	return wanted
}

// WantedParts is what is wanted of one block.
func (r *Repairer) WantedParts(block chain.Ref) blockstore.Parts {
	if i := r.backlog.find(block); i >= 0 {
		return r.backlog.wanted[i].Parts | r.base.wantedParts(block)
	}
	if i := r.find(block); i >= 0 {
		return r.payloads[i].Parts | r.base.wantedParts(block)
	}
	return r.base.wantedParts(block)
}

func (r *Repairer) find(block chain.Ref) int {
	return slices.IndexFunc(r.payloads, func(lost storage.LostPayload) bool { return lost.Header.Ref() == block })
}

func (r *Repairer) waiting() bool { return r.headers != nil || len(r.payloads) > 0 }

// StopWaiting ends the present step's wait for peers. The gaps stay.
func (r *Repairer) StopWaiting() {
	if r.timeout != nil {
		r.timeout.Stop()
	}
	r.headers, r.payloads, r.timeout = nil, nil, nil
}

// TurnTo has the next step begin at the highest gap that is not above a height, for a supplier
// of old blocks. From then on repairs do not wait for the node to reach the tip, as it may have no newer ones.
func (r *Repairer) TurnTo(height uint64) {
	r.StopWaiting()
	r.next, r.supplied = height, true
}

// AddGap notes heights at which something is lost.
func (r *Repairer) AddGap(first, last uint64) {
	r.lost = r.lost.With(first, last)
	r.addSkipped(first, last)
}

// addSkipped notes heights that the node has never had.
func (r *Repairer) addSkipped(first, last uint64) {
	r.gaps = r.gaps.With(first, last)
	r.next = last
	r.saver.SaveProgress()
}

func (r *Repairer) removeGap(first, last uint64) {
	if first > last || len(r.gaps) == 0 {
		return
	}
	r.gaps, r.lost = r.gaps.Without(first, last), r.lost.Without(first, last)
	r.saver.SaveProgress()
	if len(r.gaps) == 0 {
		r.loop.Log.Info("no saved block is missing any more")
	}
}

// Step takes the next step, once the last has ended.
func (r *Repairer) Step() {
	r.judgeBase()
	r.takeLosses()
	r.seekUnjudged()
	r.forgetUnwanted()
	due := len(r.gaps) > 0 || r.finality.AboveCheckpoint()
	hasTime := r.history.caughtUp() || (r.supplied && r.history.restored())
	if !due || r.reading || r.waiting() || r.saver.Counters().Commits < r.resumeAt || !hasTime {
		return
	}
	r.StopWaiting()
	if len(r.gaps) > 0 {
		r.removeGap(r.head.Height()+1, r.gaps[len(r.gaps)-1].Last) // those are fetched as any new block is
	}
	in := r.plan()
	if in == nil {
		return
	}
	r.reading, in.rule, in.base, in.unjudged = true, r.check, r.history.base.Height, r.finality.Unjudged()
	r.inspect(in, func(valid bool) {
		if !valid {
			r.loop.After(time.Second, func() { r.reading = false })
			return
		}
		r.reading = false
		r.repairFrom(in)
	})
}

// forgetUnwanted stops wanting the payloads that would not be kept anyway, and the headers of a
// chain that may have lost. At a final height, those would be saved as final.
func (r *Repairer) forgetUnwanted() {
	if r.headers != nil && r.mayHaveLost(r.foundBy) {
		r.headers = nil
	}
	r.payloads = slices.DeleteFunc(r.payloads, func(lost storage.LostPayload) bool {
		n := r.tree.Get(lost.Header.Ref())
		return (n != nil && n.Dead()) || !r.history.keeps(lost.Header.Height)
	})
}

// plan chooses the next step, or returns nil if the gaps turn out to be empty.
func (r *Repairer) plan() *inspection {
	if r.finality.AboveCheckpoint() { // no query is answered until then
		return r.linkingStep(r.finality.Checkpoint().Height, wire.MaxHeaders)
	}
	for len(r.gaps) > 0 {
		span := r.gaps[len(r.gaps)-1]
		for _, lower := range r.gaps {
			if lower.First <= r.next {
				span = blockstore.Span{First: lower.First, Last: min(lower.Last, r.next)}
			}
		}
		r.next = span.Last
		if in := r.history.newInspection(span.Last, min(span.Last-span.First+1, repairHeights), repairBytes); in != nil {
			return in
		}
		earlier := r.saver.Durable().Earlier
		if len(earlier) == 0 || span.Last < earlier[0].First {
			r.removeGap(span.First, span.Last) // below the node's first header
			continue
		}
		return r.linkingStep(1, repairHeights)
	}
	return nil
}

// linkingStep covers up to count headers just below the first run, down to a height or to the
// earlier run. They can only be linked from the top down.
func (r *Repairer) linkingStep(lowest, count uint64) *inspection {
	earlier, run := r.saver.Durable().Earlier, r.saver.FinalRun()
	if run.Parent == (chain.Hash{}) { // the run began with a checkpoint, whose header names it
		return &inspection{first: run.First, last: run.First, final: run, linking: true, maxBytes: repairBytes}
	}
	if len(earlier) > 0 {
		lowest = max(lowest, earlier[len(earlier)-1].Last+1)
	}
	below := blockstore.Run{First: max(lowest, run.First-min(run.First, count)), Last: run.First - 1, Hash: run.Parent}
	return &inspection{first: below.First, last: below.Last, final: below, linking: true, maxBytes: repairBytes}
}

// repairFrom acts on what a step has found.
func (r *Repairer) repairFrom(in *inspection) {
	halts := false
	for _, v := range in.verdicts {
		if r.convict(v.block, v.why) {
			halts = true
		}
	}
	if halts {
		return // they stay in the gap, so that a start under other terms judges them again
	}
	switch {
	case in.lostHeaders != nil:
		lost := *in.lostHeaders
		if !in.linking {
			lost.First = max(lost.First, lost.Last+1-min(lost.Last, repairHeights))
		}
		r.headers, r.foundBy = &lost, in
	case in.linking:
		r.linkDown(in)
	default:
		r.rewrite(in)
		sound := in.first
		for _, lost := range slices.Backward(in.lostPayloads) {
			if n := r.tree.Get(lost.Header.Ref()); n != nil && n != r.tree.Root() {
				r.saver.Lose(n, lost.Parts)
			}
			r.payloads = append(r.payloads, lost)
			r.noteSound(sound, lost.Header.Height-1)
			sound = lost.Header.Height + 1
		}
		r.noteSound(sound, in.last)
	}
	if r.waiting() {
		r.awaitPeers()
	}
}

// noteSound is for blocks that a step has read back and judged.
func (r *Repairer) noteSound(first, last uint64) {
	r.removeGap(first, last)
	r.finality.NoteJudged(first, last)
}

// convict saves the verdict on a block up to the base, and reports whether that halts the node.
func (r *Repairer) convict(block chain.Ref, why error) (halts bool) {
	if !r.finality.Vouches(block.Height) {
		r.loop.Log.Error("a final block that was skipped, or spared the rule, is invalid", "block", block, "err", why)
	} else {
		r.loop.Log.Warn("a block that the checkpoint vouches for is invalid, and is not served", "block", block, "err", why)
	}
	return r.finality.NoteInvalid(block)
}

// awaitPeers starts the timeout again. If it runs out, the next step is drawn at
// random, so that what nobody has cannot hold up the rest.
func (r *Repairer) awaitPeers() {
	if r.timeout != nil {
		r.timeout.Stop()
	}
	r.timeout = r.loop.After(repairTimeout, func() {
		r.StopWaiting()
		if len(r.gaps) > 0 {
			random := r.loop.Rand()
			span := r.gaps[random.IntN(len(r.gaps))]
			r.next = span.Last - uint64(random.IntN(2))*random.Uint64N(span.Last-span.First+1)
		}
	})
}

// awaitCommit holds the next step until all that has been put is saved.
func (r *Repairer) awaitCommit() { r.resumeAt = r.saver.Flush() }

// rewrite saves again what an inspection found missing on disk, but knows without a peer.
func (r *Repairer) rewrite(in *inspection) {
	for _, put := range in.rewrites {
		r.saver.Put(nil, put)
		r.awaitCommit()
	}
}

// linkDown adds the headers that an inspection has linked to the first run.
func (r *Repairer) linkDown(in *inspection) {
	if !r.finality.ExtendDown(in.lowest, in.last) {
		return
	}
	r.next = in.first - 1 // headers first: they may show a contradiction
	r.rewrite(in)
	r.saver.Discard(in.rivals...)
	r.awaitCommit()
}

// TakeHeaders saves those of the headers that are wanted, and counts them.
func (r *Repairer) TakeHeaders(headers []*chain.Header) (count int) {
	r.headers, count = r.finality.Resave(r.headers, headers)
	if count > 0 {
		r.awaitCommit()
		r.awaitPeers()
	}
	return count
}

// TakePayload reports whether a put is wanted. If so, the caller must queue it.
func (r *Repairer) TakePayload(put blockstore.Put) bool {
	isBase, isBacklog := r.takeBase(put), r.takeBacklog(put)
	i := r.find(put.Header.Ref())
	if i < 0 {
		return isBase || isBacklog
	}
	r.payloads[i].Parts &^= put.Parts
	if r.payloads[i].Parts == 0 {
		r.payloads = slices.Delete(r.payloads, i, i+1)
	}
	r.awaitCommit()
	r.awaitPeers()
	return true
}
