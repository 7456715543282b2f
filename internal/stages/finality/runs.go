package finality

import (
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages/stage"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// maxRuns bounds the runs that grow. One more waits above them, empty, for the highest
// certificate. Leaving any other out loses nothing for long, as the highest implies it.
const maxRuns = 16

// runList is the runs of final headers, and what can be told from them alone.
// There is at least one run, and they rise without overlapping.
type runList struct {
	*basis
	runs, earlier []blockstore.Run
}

// Runs lists the runs of final headers, lowest first, saved or not. The slice must not be changed.
func (l *runList) Runs() []blockstore.Run { return l.runs }

func (l *runList) allRuns() []blockstore.Run { return slices.Concat(l.earlier, l.runs) }

// runsThrough lists the runs that have a final block, or name it as their parent.
func (l *runList) runsThrough(final chain.Ref) (through []*blockstore.Run) {
	for _, runs := range [][]blockstore.Run{l.earlier, l.runs} {
		for i, r := range runs {
			if r.End() == final || r.Below() == final || (r.Has(final.Height) && final.Height < r.Last) {
				through = append(through, &runs[i])
			}
		}
	}
	return through
}

// Growing is Runs without those that wait, until there is room, to be linked.
func (l *runList) Growing() []blockstore.Run {
	if len(l.runs) <= maxRuns {
		return l.runs
	}
	var runs []blockstore.Run
	for i, run := range l.runs {
		if l.grows(i) {
			runs = append(runs, run)
		}
	}
	return runs
}

func (l *runList) grows(index int) bool {
	// Defence: replayed certificates cannot begin runs without bound.
	return index < maxRuns || l.runs[index].Last == l.terms.Checkpoint.Height
}

// Top is the highest block that is known to be final.
func (l *runList) Top() chain.Ref { return l.runs[len(l.runs)-1].End() }

// Settled reports whether the tree has no use for a new header at a height.
func (l *runList) Settled(height uint64) bool {
	_, final := storage.RunAt(l.runs, height)
	return final || height <= max(l.runs[0].Last, l.tree.Root().Height)
}

// Awaits reports whether a block is the next that some run needs.
func (l *runList) Awaits(block chain.Ref) bool {
	return slices.ContainsFunc(l.Growing()[1:], func(r blockstore.Run) bool { return r.Below() == block })
}

// Excludes reports whether a header contradicts the end of a run.
func (l *runList) Excludes(h *chain.Header) bool {
	for i, r := range l.runs {
		if h.Height == r.Last+1 && h.Parent != r.Hash {
			return true
		}
		if i > 0 && h.Height == r.First-1 && h.Hash() != r.Parent {
			return true
		}
	}
	return false
}

// EndsRun reports whether a final block has no final child yet. The chain of a higher certificate may still turn out to pass it by.
func (l *runList) EndsRun(block chain.Ref) bool {
	return slices.ContainsFunc(l.allRuns(), func(r blockstore.Run) bool { return r.End() == block })
}

// AboveCheckpoint reports that the first run has yet to be extended down to the checkpoint.
func (l *runList) AboveCheckpoint() bool {
	return l.terms.Checkpoint.Height > 0 && l.terms.Checkpoint.Height < l.runs[0].First
}

// KnownAt is the hash of the final block at a height, if that is known without the disk.
func (l *runList) KnownAt(height uint64) (_ chain.Hash, ok bool) {
	if height == 0 {
		return l.genesis, true
	}
	for i, run := range l.runs {
		if height == run.Last {
			return run.Hash, true
		}
		if i > 0 && height == run.First-1 {
			return run.Parent, true
		}
	}
	for n := range l.tree.At(height) {
		if n.Notes.Final() {
			return n.Hash(), true
		}
	}
	return chain.Hash{}, false
}

// knownFor is KnownAt for a claim. A certificate is compared with the earlier runs too. The
// checkpoint is not, since it has to be found on the chain that the state builds on.
func (l *runList) knownFor(c claim) (_ chain.Hash, ok bool) {
	for _, run := range l.earlier {
		if c.certificate != nil && c.block.Height == run.Last {
			return run.Hash, true
		}
	}
	return l.KnownAt(c.block.Height)
}

// Add puts a header in the tree, with the parts that are saved. It is dead from the
// start if it is marked invalid, or if finality excludes it.
func (l *runList) Add(e blockstore.Entry) *stage.Node {
	n := l.tree.Add(e.Header)
	n.Notes.SetSeen(l.loop.Now().Sub(l.loop.Start))
	if l.Excludes(e.Header) {
		l.tree.Kill(n)
	}
	l.head.NoteSaved(n, e.Parts)
	return n
}

// AddEarlier begins the earlier runs with a block that is known to be an ancestor of the first run. There must be none yet.
func (l *runList) AddEarlier(block chain.Ref) {
	l.earlier = []blockstore.Run{runOf(block)}
	l.saver.SaveProgress()
}

// HasEarlier reports whether a skip has left runs below the first.
func (l *runList) HasEarlier() bool { return len(l.earlier) > 0 }

// runOf is the run of one block.
func runOf(block chain.Ref) blockstore.Run {
	return blockstore.Run{First: block.Height, Last: block.Height, Hash: block.Hash}
}
