// Package trunk looks after the head's chain where it is not final and yet has left memory.
//
// If finality stalls for long, the tree's root slides up behind the head without being final.
// The blocks between the finalized one and the root are the trunk. Their headers are on disk, and
// the state, which can undo them all, names the block at each height. The tree cannot see
// what happens down there, so this package does, a page of heights at a time:
//
//	final.go   links certificates down through those heights, and compares them with the trunk
//	rival.go   fetches a heavier chain that forks there
//	survey.go  finds such chains among the saved headers
//	inspect.go finds one that is saved whole, while another waits for peers
//	leave.go   validates that chain, and moves the state to it or to the final one
//	walk.go    reads a chain downwards, and asks peers for what the disk lacks
//
// While finality keeps up there is no trunk, and none of this runs.
package trunk

import (
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages/applier"
	"github.com/tessel-network/tessel/internal/stages/blocktree"
	"github.com/tessel-network/tessel/internal/stages/finality"
	"github.com/tessel-network/tessel/internal/stages/headers"
	"github.com/tessel-network/tessel/internal/stages/history"
	"github.com/tessel-network/tessel/internal/stages/liveness"
	"github.com/tessel-network/tessel/internal/stages/loop"
	"github.com/tessel-network/tessel/internal/stages/payloads"
	"github.com/tessel-network/tessel/internal/stages/saver"
	"github.com/tessel-network/tessel/internal/stages/view"
	"github.com/tessel-network/tessel/internal/stages/window"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/statedb"
)

// retryTime is the wait after a read has failed, so that one which keeps failing takes little time.
const retryTime = time.Second

// Keeper owns what is known about the trunk and its rivals.
//
// Invariants: queries are refused while a final block at a height of the trunk has yet to be
// compared with it. The state leaves the trunk only for a chain that is saved, has been
// validated and wins, or once the finality that rules it out is saved.
type Keeper struct {
	loop     *loop.Loop
	store    storage.Store
	state    storage.State
	tree     *blocktree.Tree
	head     *blocktree.Head
	saver    *saver.Saver
	window   *window.Window
	finality *finality.Tracker
	history  *history.History
	headers  *headers.Stage
	liveness *liveness.Monitor
	view     *view.Writer
	applier  *applier.Applier

	linking    []*walk // of runs of final headers, lowest first
	agreement  *agreement
	rivals     rivals
	survey     survey
	inspection inspection
	pursuit    *pursuit // may be nil

	reads  int  // jobs under way
	left   bool // the state has left a trunk, and the new head has yet to be saved as the tip
	warned bool // that there is a trunk
}

// New makes a Keeper.
func New(l *loop.Loop, store storage.Store, st storage.State, tree *blocktree.Tree, head *blocktree.Head, sv *saver.Saver, w *window.Window,
	f *finality.Tracker, hist *history.History, h *headers.Stage, live *liveness.Monitor, v *view.Writer, a *applier.Applier) *Keeper {
	return &Keeper{
		loop: l, store: store, state: st, tree: tree, head: head, saver: sv, window: w,
		finality: f, history: hist, headers: h, liveness: live, view: v, applier: a, agreement: new(agreement),
	}
}

// Step starts whatever reading is due.
func (k *Keeper) Step() {
	if k.head.HasTrunk() && !k.warned {
		k.loop.Log.Warn("finality is far below the head, and the disk fills with what is needed to undo the blocks between; check that certificates are being signed",
			"final", k.head.Final().Height)
	}
	k.warned = k.head.HasTrunk()
	if k.finality.Halted() {
		k.linking = nil
		k.dropPursuit()
		return
	}
	k.link()
	if !k.head.HasState() {
		k.agreement = new(agreement)
		k.dropPursuit()
		return
	}
	if k.left {
		k.left = false
		k.saver.SaveProgress()
		k.saver.Barrier()
	}
	k.agree()
	k.surveyPage()
	k.pursue()
}

// Reading reports whether a job is reading for the Keeper.
func (k *Keeper) Reading() bool { return k.reads > 0 }

// Spans reports whether a height is not final, and too low for the tree.
func (k *Keeper) Spans(height uint64) bool {
	_, final := storage.RunAt(k.finality.Runs(), height)
	return k.head.Final().Height < height && height <= k.tree.Root().Height && !final
}

// Refusal says why queries must be refused, besides RuledOut. It is empty if they need not be.
func (k *Keeper) Refusal() string {
	switch {
	case k.claimed() > k.agreed():
		return "checking that the latest certificate is on its chain"
	case k.pursuit != nil && k.pursuit.refuses():
		return "fetching a heavier chain"
	}
	return ""
}

// Heaviest is a header, or the tip of the rival that is being pursued if that beats it.
func (k *Keeper) Heaviest(h *chain.Header) *chain.Header {
	if k.pursuit != nil && k.pursuit.tip.Beats(h) {
		return k.pursuit.tip
	}
	return h
}

// read runs a job while busy is set. If it succeeds, then follows.
func (k *Keeper) read(busy *bool, heights uint64, run func() error, then func()) {
	*busy = true
	k.reads++
	var err error
	k.loop.Do(machine.Read, machine.Cost{ReadBytes: int(heights) * chain.HeaderBytes}, func() { err = run() }, func() {
		k.reads--
		overtaken := errors.Is(err, statedb.ErrNotRetained) // by finality or a reorg
		if overtaken || !k.loop.Succeeded(err) {
			k.loop.After(retryTime, func() { *busy = false })
			return
		}
		*busy = false
		then()
	})
}

// Offer takes signed headers that the tree may have no place for. It counts those that were
// asked for, and reports whether the loop must react.
func (k *Keeper) Offer(offered []*chain.Header) (taken int, news bool) {
	if k.loop.Stopped() || len(offered) == 0 {
		return 0, false
	}
	for _, w := range k.linking {
		taken += w.take(offered)
	}
	if k.pursuit != nil {
		if count := k.pursuit.walk.take(offered); count > 0 {
			taken += count
			k.progressed()
		}
	}
	if last := offered[len(offered)-1]; taken == 0 && k.Spans(last.Height) && last.Beats(k.head.Applied().Header) {
		return 0, k.rivals.offer(last)
	}
	return taken, taken > 0
}

// Save saves a block at a height that the Keeper Spans, whether or not it has been before.
func (k *Keeper) Save(b *chain.Block) {
	k.saver.Put(nil, blockstore.Put{Header: b.Header, Parts: blockstore.Whole, Body: b.Body, Diff: b.Diff})
	// It may be what some walk lacks, or complete some rival, and no peer need have it.
	saved := k.saver.Barrier()
	for _, w := range k.linking {
		w.readAgain(saved)
	}
	if k.pursuit != nil {
		k.pursuit.walk.readAgain(saved)
	}
	if w := k.findWanted(b.Header.Ref()); w != nil {
		w.Parts = 0
	}
	if b.Header.Beats(k.head.Node().Header) || k.survey.overflowed {
		k.survey.reopen(b.Header.Height)
	}
	k.survey.saved, k.rivals.review = saved, true
}

// WithGaps adds the Keeper's gaps to the tree's. If a peer's best header is given, it adds only those that this peer should have.
func (k *Keeper) WithGaps(gaps []headers.Gap, best *chain.Ref) []headers.Gap {
	if k.loop.Stopped() {
		return gaps
	}
	for _, w := range slices.Backward(k.linking) {
		if gap, ok := w.gap(); ok {
			gaps = slices.Concat([]headers.Gap{gap}, gaps)
		}
	}
	if k.leadsTo(best) {
		if gap, ok := k.pursuit.walk.gap(); ok {
			gap.Loose = true
			gaps = append(slices.Clip(gaps), gap)
		}
	}
	return gaps
}

// WithNeeds is WithGaps for payloads.
func (k *Keeper) WithNeeds(needs iter.Seq[payloads.Need], best *chain.Ref) iter.Seq[payloads.Need] {
	if k.loop.Stopped() || !k.leadsTo(best) {
		return needs
	}
	return func(yield func(payloads.Need) bool) {
		for need := range needs {
			if !yield(need) {
				return
			}
		}
		for _, w := range k.pursuit.wanted {
			parts := k.lacking(w)
			if parts != 0 && !yield(payloads.Need{Header: w.Header, Body: parts.Has(blockstore.Body), Diff: parts.Has(blockstore.Diff)}) {
				return
			}
		}
	}
}

// leadsTo reports whether a chain is being pursued that may lead to a block, which is nil for any.
func (k *Keeper) leadsTo(best *chain.Ref) bool {
	if k.pursuit == nil || best == nil {
		return k.pursuit != nil
	}
	n := k.tree.Get(*best)
	return best.Height >= k.pursuit.tip.Height && (n == nil || !n.Attached())
}
