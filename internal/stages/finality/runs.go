package finality

import (
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages/blocktree"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// maxRuns bounds the runs that grow. One more waits above them, empty, for the highest
// certificate. Leaving any other out loses nothing for long, as the highest implies it.
const maxRuns = 16

// Runs lists the runs of final headers, lowest first, saved or not. The slice must not be changed.
func (t *Tracker) Runs() []blockstore.Run { return t.runs }

func (t *Tracker) allRuns() []blockstore.Run { return slices.Concat(t.earlier, t.runs) }

// runsThrough lists the runs that have a final block, or name it as their parent.
func (t *Tracker) runsThrough(final chain.Ref) (through []*blockstore.Run) {
	for _, runs := range [][]blockstore.Run{t.earlier, t.runs} {
		for i, r := range runs {
			if r.End() == final || r.Below() == final || (r.Has(final.Height) && final.Height < r.Last) {
				through = append(through, &runs[i])
			}
		}
	}
	return through
}

// Growing is Runs without those that wait, until there is room, to be linked.
func (t *Tracker) Growing() []blockstore.Run {
	if len(t.runs) <= maxRuns {
		return t.runs
	}
	var runs []blockstore.Run
	for i, run := range t.runs {
		if t.grows(i) {
			runs = append(runs, run)
		}
	}
	return runs
}

func (t *Tracker) grows(index int) bool {
	// Defence: replayed certificates cannot begin runs without bound.
	return index < maxRuns || t.runs[index].Last == t.terms.Checkpoint.Height
}

// Top is the highest block that is known to be final.
func (t *Tracker) Top() chain.Ref { return t.runs[len(t.runs)-1].End() }

// Settled reports whether the tree has no use for a new header at a height.
func (t *Tracker) Settled(height uint64) bool {
	_, final := storage.RunAt(t.runs, height)
	return final || height <= max(t.runs[0].Last, t.tree.Root().Height)
}

// Awaits reports whether a block is the next that some run needs.
func (t *Tracker) Awaits(block chain.Ref) bool {
	return slices.ContainsFunc(t.Growing()[1:], func(r blockstore.Run) bool { return r.Below() == block })
}

// Excludes reports whether a header contradicts the end of a run.
func (t *Tracker) Excludes(h *chain.Header) bool {
	for i, r := range t.runs {
		if h.Height == r.Last+1 && h.Parent != r.Hash {
			return true
		}
		if i > 0 && h.Height == r.First-1 && h.Hash() != r.Parent {
			return true
		}
	}
	return false
}

// Add puts a header in the tree, with the parts that are saved. It is dead from the
// start if it is marked invalid, or if finality excludes it.
func (t *Tracker) Add(e blockstore.Entry) *blocktree.Node {
	n := t.tree.Add(e.Header)
	n.Notes.SetSeen(t.loop.Now().Sub(t.loop.Start))
	if t.Excludes(e.Header) {
		t.tree.Kill(n)
	}
	t.head.NoteSaved(n, e.Parts)
	return n
}

// Link grows every run downwards over the headers that have arrived.
func (t *Tracker) Link() {
	waited := len(t.runs) > maxRuns
	t.linkRuns()
	if waited && len(t.runs) <= maxRuns {
		t.linkRuns()
	}
}

func (t *Tracker) linkRuns() {
	for i := len(t.runs) - 1; i > 0; i-- {
		run, below := &t.runs[i], &t.runs[i-1]
		for t.grows(i) && run.First-1 > below.Last {
			if !t.descend(run) {
				break
			}
		}
		switch {
		case run.First-1 > below.Last:
		case run.Parent != below.Hash:
			t.conflictBetween(*below, *run)
		case i+1 < len(t.runs) && t.runs[i+1].First-1 == run.Last:
			// The run above contradicts this one. Joined, it would be built on, and a wrong checkpoint could not be taken back.
		default:
			t.certify(run, below.Certified)
			t.certify(below, run.Certified)
			below.Last, below.Hash = run.Last, run.Hash
			t.runs = slices.Delete(t.runs, i, i+1)
			t.saver.SaveProgress()
		}
	}
}

// conflictBetween records that a run has come down to the one below, and does not follow it.
func (t *Tracker) conflictBetween(below, above blockstore.Run) {
	onCheckpoint := restsOn(t.terms.Checkpoint, below, below.Last) || restsOn(t.terms.Checkpoint, above, below.Last)
	t.contradict(blockstore.ChainsConflict, below.End(), above.Parent, onCheckpoint)
}

// descend adds the header below a run to it, if that has arrived, and discards its rivals.
func (t *Tracker) descend(run *blockstore.Run) bool {
	want := chain.Ref{Height: run.First - 1, Hash: run.Parent}
	t.tree.Exclude(want)
	n := t.tree.Get(want)
	if !t.tree.Need(want.Height) || n == nil {
		return false
	}
	for rival := range t.tree.At(want.Height) {
		if rival != n {
			t.saver.Discard(rival.Ref())
			rival.Notes.Discard()
		}
	}
	n.Notes.MarkFinal()
	t.judge(n)
	for child := range t.tree.At(n.Height + 1) { // it may have been taken before its parent came
		if child.Notes.Final() {
			t.judge(child)
		}
	}
	if !n.Notes.Held().Has(blockstore.Final) {
		t.saver.Put(n, blockstore.Put{Header: n.Header, Parts: blockstore.Final})
	}
	if n.Height > t.window.Horizon() {
		t.leaving = append(t.leaving, n)
	}
	run.First, run.Parent = n.Height, n.Parent
	t.saver.SaveProgress()
	return true
}

// judge halts if a final block is dead. If its header breaks a rule it is marked invalid
// on disk too, as a later start may not have it in memory beside its parent.
func (t *Tracker) judge(n *blocktree.Node) {
	if !n.Dead() {
		return
	}
	why := n.CheckLimits()
	if parent := n.Previous(); parent != nil {
		why = n.CheckParent(parent.Header)
	}
	if why != nil && !n.Notes.Held().Has(blockstore.Invalid) {
		t.saver.Put(n, blockstore.Put{Header: n.Header, Parts: blockstore.Invalid})
	}
	t.HaltOnInvalid(n.Ref())
}

// SkipTo makes the run at an index the first. Those below it become earlier runs, and
// their lost headers no longer hold up the head.
func (t *Tracker) SkipTo(index int) {
	t.earlier = slices.Concat(t.earlier, t.runs[:index])
	t.runs = t.runs[index:]
	t.head.DoubtFormer(storage.Unconfirmed(t.earlier))
	t.lost = nil
	t.saver.SaveProgress()
	t.saver.Hurry()
}

// AddEarlier begins the earlier runs with a block that is known to be an ancestor of the first run. There must be none yet.
func (t *Tracker) AddEarlier(block chain.Ref) {
	t.earlier = []blockstore.Run{runOf(block)}
	t.saver.SaveProgress()
}

// runOf is the run of one block.
func runOf(block chain.Ref) blockstore.Run {
	return blockstore.Run{First: block.Height, Last: block.Height, Hash: block.Hash}
}

// HasEarlier reports whether a skip has left runs below the first.
func (t *Tracker) HasEarlier() bool { return len(t.earlier) > 0 }

// ForgetEarlier gives up the runs below the first, for a node that has applied no block. Their
// certificates are then still kept. A halted node keeps them, as they may be the evidence.
func (t *Tracker) ForgetEarlier() {
	if t.Halted() {
		return
	}
	t.earlier = nil
	t.saver.SaveProgress()
}

// ExtendDown adds to the first run the saved headers from lowest to a height, which
// the caller has linked to it by their hashes. They may be its own lowest header alone, to
// supply its parent. It joins the run to the earlier one if they meet and agree, and reports
// whether it took them.
func (t *Tracker) ExtendDown(lowest *chain.Header, last uint64) bool {
	run := t.runs[0]
	if lowest.Height > run.First || last+1 < run.First || (len(t.earlier) == 0 && !t.AboveCheckpoint()) {
		return false
	}
	run.First, run.Parent = lowest.Height, lowest.Parent
	if n := len(t.earlier); n > 0 && run.Below() == t.earlier[n-1].End() {
		below := t.earlier[n-1]
		run.First, run.Parent, run.Certified = below.First, below.Parent, max(below.Certified, run.Certified)
		t.earlier = t.earlier[:len(t.earlier)-1]
	}
	t.runs[0] = run
	t.saver.SaveProgress()
	t.compareWithEarlier()
	return true
}

// compareWithEarlier halts if the first run has come down to the earlier one, and does not follow it.
func (t *Tracker) compareWithEarlier() {
	if len(t.earlier) == 0 {
		return
	}
	below, run := t.earlier[len(t.earlier)-1], t.runs[0]
	if run.First-1 == below.Last && run.Parent != (chain.Hash{}) && run.Parent != below.Hash {
		t.conflictBetween(below, run)
	}
}
