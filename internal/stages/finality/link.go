package finality

import (
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// linker grows and joins the runs. A header in the tree that contradicts the end of one is dead.
type linker struct {
	*basis
	*runList
	*halts
	*pager
}

// Link grows every run downwards over the headers that have arrived.
func (k *linker) Link() {
	waited := len(k.runs) > maxRuns
	k.linkRuns()
	if waited && len(k.runs) <= maxRuns {
		k.linkRuns()
	}
}

func (k *linker) linkRuns() {
	for i := len(k.runs) - 1; i > 0; i-- {
		run, below := &k.runs[i], &k.runs[i-1]
		for k.grows(i) && run.First-1 > below.Last {
			if !k.descend(run) {
				break
			}
		}
		switch {
		case run.First-1 > below.Last:
		case run.Parent != below.Hash:
			k.conflictBetween(*below, *run)
		case i+1 < len(k.runs) && k.runs[i+1].First-1 == run.Last:
			// The run above contradicts this one. Joined, it would be built on, and a wrong checkpoint could not be taken back.
		default:
			k.certify(run, below.Certified)
			k.certify(below, run.Certified)
			below.Last, below.Hash = run.Last, run.Hash
			k.runs = slices.Delete(k.runs, i, i+1)
			k.saver.SaveProgress()
		}
	}
}

// descend adds the header below a run to it, if that has arrived, and discards its rivals.
func (k *linker) descend(run *blockstore.Run) bool {
	want := chain.Ref{Height: run.First - 1, Hash: run.Parent}
	k.tree.Exclude(want)
	n := k.tree.Get(want)
	if !k.tree.Need(want.Height) || n == nil {
		return false
	}
	for rival := range k.tree.At(want.Height) {
		if rival != n {
			k.saver.Discard(rival.Ref())
			rival.Notes.Discard()
		}
	}
	n.Notes.MarkFinal()
	k.judge(n)
	for child := range k.tree.At(n.Height + 1) { // it may have been taken before its parent came
		if child.Notes.Final() {
			k.judge(child)
		}
	}
	if !n.Notes.Held().Has(blockstore.Final) {
		k.saver.Put(n, blockstore.Put{Header: n.Header, Parts: blockstore.Final})
	}
	if n.Height > k.window.Horizon() {
		k.leaving = append(k.leaving, n)
	}
	run.First, run.Parent = n.Height, n.Parent
	k.saver.SaveProgress()
	return true
}

// findInvalid halts if a run that is yet to be linked has a block that was found invalid,
// and that the checkpoint does not vouch for. Recovery looks in the first run.
func (k *linker) findInvalid() {
	for _, run := range k.runs[1:] {
		block, err := storage.FirstInvalid(k.store, max(run.First, k.terms.Checkpoint.Height+1), run.Last)
		if k.loop.Succeeded(err) && block.Height > 0 {
			k.HaltOnInvalid(block)
		}
	}
}

// SkipTo makes the run at an index the first. Those below it become earlier runs, and
// their lost headers no longer hold up the head.
func (k *linker) SkipTo(index int) {
	k.earlier = slices.Concat(k.earlier, k.runs[:index])
	k.runs = k.runs[index:]
	k.head.DoubtFormer(storage.Unconfirmed(k.earlier))
	k.lost = nil
	k.saver.SaveProgress()
	k.saver.Hurry()
}

// ForgetEarlier gives up the runs below the first, for a node that has applied no block. Their
// certificates are then still kept. A halted node keeps them, as they may be the evidence.
func (k *linker) ForgetEarlier() {
	if k.Halted() {
		return
	}
	k.earlier = nil
	k.saver.SaveProgress()
}

// ExtendDown adds to the first run the saved headers from lowest to a height, which
// the caller has linked to it by their hashes. They may be its own lowest header alone, to
// supply its parent. It joins the run to the earlier one if they meet and agree, and reports
// whether it took them.
func (k *linker) ExtendDown(lowest *chain.Header, last uint64) bool {
	run := k.runs[0]
	if lowest.Height > run.First || last+1 < run.First || (len(k.earlier) == 0 && !k.AboveCheckpoint()) {
		return false
	}
	run.First, run.Parent = lowest.Height, lowest.Parent
	if n := len(k.earlier); n > 0 && run.Below() == k.earlier[n-1].End() {
		below := k.earlier[n-1]
		run.First, run.Parent, run.Certified = below.First, below.Parent, max(below.Certified, run.Certified)
		k.earlier = k.earlier[:len(k.earlier)-1]
	}
	k.runs[0] = run
	k.saver.SaveProgress()
	k.compareWithEarlier()
	return true
}

// compareWithEarlier halts if the first run has come down to the earlier one, and does not follow it.
func (k *linker) compareWithEarlier() {
	if len(k.earlier) == 0 {
		return
	}
	below, run := k.earlier[len(k.earlier)-1], k.runs[0]
	if run.First-1 == below.Last && run.Parent != (chain.Hash{}) && run.Parent != below.Hash {
		k.conflictBetween(below, run)
	}
}
