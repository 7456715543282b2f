// Package finality knows which headers are final, and halts the node if that is contradicted.
//
// A signature does not show that a header is on the final chain: the sequencer
// signed the losing branches too. Only a path of hashes down from a certificate
// does. So each certificate starts a run of final headers, which grows downwards
// until it meets the run below. The first run holds the starting point.
//
// A final header is marked so on disk, where it can then be found by its height
// alone, and need not stay in memory. That is what bounds memory over any history;
// see paging.go.
package finality

import (
	"fmt"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages/blocktree"
	"github.com/tessel-network/tessel/internal/stages/loop"
	"github.com/tessel-network/tessel/internal/stages/saver"
	"github.com/tessel-network/tessel/internal/stages/window"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

const (
	// maxRuns bounds the certificates that wait for their headers. Leaving one
	// out loses nothing for long, as the highest implies it.
	maxRuns = 16
	// maxLookups bounds the disk reads that old certificates, sent again, can cause at once.
	maxLookups = 2
)

// Tracker owns the runs of final headers and the highest certificate.
//
// Invariants:
//   - there is at least one run, and they rise without overlapping;
//   - the certificate only moves up, and not at all after a conflict;
//   - a header in the tree that contradicts the end of a run is dead;
//   - a halt lasts until the node is started again.
type Tracker struct {
	loop       *loop.Loop
	store      storage.Store
	tree       *blocktree.Tree
	head       *blocktree.Head
	saver      *saver.Saver
	window     *window.Window
	genesis    chain.Hash
	checkpoint chain.Ref

	runs        []blockstore.Run
	earlier     []blockstore.Run // below runs, after a skip; shared with the saver, so never overwritten
	certificate *chain.Certificate
	conflict    *chain.Certificate
	halt        string
	haltSaved   saver.Barrier // all that led to the halt
	lookups     int           // under way

	leaving []*blocktree.Node // final, and too far from the head to stay in memory
	evicted Extent
	loading bool
	lost    *storage.LostHeaders // one stretch at a time
}

// New starts from the saver's durable progress. Call Resume once the saved headers are in the tree.
func New(l *loop.Loop, store storage.Store, tree *blocktree.Tree, head *blocktree.Head, sv *saver.Saver, w *window.Window, genesis chain.Hash) *Tracker {
	p := sv.Durable()
	return &Tracker{
		loop: l, store: store, tree: tree, head: head, saver: sv, window: w, genesis: genesis, checkpoint: p.Checkpoint,
		runs: slices.Clone(p.Final), earlier: p.Earlier, certificate: p.Certificate, conflict: p.Conflict,
	}
}

// Resume links the saved headers, and checks the checkpoint and the saved certificates against them.
func (t *Tracker) Resume() {
	t.Link()
	if t.checkpoint != (chain.Ref{}) {
		t.finalize(t.checkpoint, nil)
	}
	conflict := t.conflict
	t.conflict = nil // finalize sets it again if it still conflicts
	for _, c := range []*chain.Certificate{t.certificate, conflict} {
		if c != nil {
			t.finalize(c.Block, c)
		}
	}
}

// Record fills in the tracker's part of the progress.
func (t *Tracker) Record(p *blockstore.Progress) {
	p.Final = slices.Clone(t.runs)
	p.Earlier = t.earlier
	p.Checkpoint = t.checkpoint
	p.Certificate = t.certificate
	p.Conflict = t.conflict
}

// Offer takes a certificate whose signature the caller has checked, and reports
// whether it is the highest yet.
func (t *Tracker) Offer(c *chain.Certificate) bool {
	known := t.certificate != nil && t.certificate.Block == c.Block
	if t.loop.Stopped() || t.conflict != nil || known {
		return false
	}
	runs := len(t.runs)
	t.finalize(c.Block, c)
	higher := t.conflict == nil && (t.certificate == nil || c.Block.Height > t.certificate.Block.Height)
	if higher {
		t.certificate = c
	}
	if !higher && runs == len(t.runs) && t.conflict == nil {
		return false
	}
	t.saver.SaveProgress()
	if t.head.Node().Dead() || t.Halted() || c.Block.Height > t.head.Height()+blocktree.TipBlocks {
		t.saver.Hurry()
	}
	t.loop.React()
	return higher
}

// finalize takes a block as final, on the word of a certificate or, if that is
// nil, of the operator.
func (t *Tracker) finalize(block chain.Ref, c *chain.Certificate) {
	runs := t.runs
	i := slices.IndexFunc(runs, func(r blockstore.Run) bool { return block.Height <= r.Last })
	switch {
	case block.Height == 0:
		t.compare(block, t.genesis, c)
		return
	case i == 0 && block.Height < runs[0].First:
		return // below the starting point
	case i >= 0 && block.Height == runs[i].Last:
		t.compare(block, runs[i].Hash, c)
		return
	case i > 0 && block.Height == runs[i].First-1:
		t.compare(block, runs[i].Parent, c)
		return
	case i >= 0 && block.Height >= runs[i].First:
		t.lookUp(block, c)
		return
	case i >= 0 && len(runs) >= maxRuns/2:
		return // a higher certificate implies it
	case i < 0 && len(runs) >= maxRuns && runs[len(runs)-1].Empty():
		runs = runs[:len(runs)-1] // the new certificate implies the one that it replaces
	}
	if i < 0 {
		i = len(runs)
	}
	t.runs = slices.Insert(runs, i, blockstore.Run{First: block.Height + 1, Last: block.Height, Parent: block.Hash, Hash: block.Hash})
	t.saver.SaveProgress()
	t.tree.Exclude(block)
	t.Link()
}

// lookUp finds the final block at a height inside a run, and halts if it is not the one claimed.
func (t *Tracker) lookUp(block chain.Ref, c *chain.Certificate) {
	for n := range t.tree.At(block.Height) {
		if n.Notes.Final() {
			t.compare(block, n.Hash(), c)
			return
		}
	}
	run, ok := storage.RunAt(t.saver.Durable().Final, block.Height)
	if !ok || t.lookups >= maxLookups {
		return
	}
	t.lookups++
	var line []blockstore.Entry
	var err error
	t.loop.Do(machine.Read, machine.Cost{ReadBytes: chain.HeaderBytes}, func() {
		line, err = storage.ReadFinal(t.store, run, block.Height, block.Height)
	}, func() {
		t.lookups--
		if t.loop.Succeeded(err) {
			t.compare(block, line[0].Header.Hash(), c)
		}
	})
}

func (t *Tracker) compare(claimed chain.Ref, final chain.Hash, c *chain.Certificate) {
	if claimed.Hash == final {
		return
	}
	claimant := "the checkpoint"
	if c != nil {
		claimant = "a certificate"
		t.conflict = c
		t.saver.SaveProgress()
		t.saver.Hurry()
	}
	t.haltWith(fmt.Sprintf("%s makes block %s final, but %s is already final at that height; check --checkpoint and --genesis, and the parent chain",
		claimant, claimed, final.Short()))
}

// HaltOnInvalid halts the node because a final block is dead.
func (t *Tracker) HaltOnInvalid(n *blocktree.Node) {
	if t.checkpoint.Height > t.head.Height() {
		t.haltWith(fmt.Sprintf("block %s is final, but is invalid or not on one chain with the checkpoint %s; check --checkpoint", n.Ref(), t.checkpoint))
		return
	}
	t.haltWith(fmt.Sprintf("block %s is final, but is invalid or follows a block that is ruled out; the chain cannot go on without its operators", n.Ref()))
}

func (t *Tracker) haltOnContradiction(below, above blockstore.Run) {
	t.haltWith(fmt.Sprintf("finality contradicts itself at height %d, where both %s and %s are final; check --checkpoint, and the parent chain",
		below.Last, below.Hash.Short(), above.Parent.Short()))
}

func (t *Tracker) haltWith(reason string) {
	if t.halt == "" {
		t.halt = reason
		t.haltSaved = t.saver.Barrier()
		t.loop.Log.Error("the node has halted, and refuses queries", "reason", reason)
	}
}

// Halted reports whether finality has been contradicted.
func (t *Tracker) Halted() bool { return t.halt != "" }

// HaltIsSaved reports whether a restart would find the contradiction again. Until
// then the node refuses queries, but does not say that it has halted.
func (t *Tracker) HaltIsSaved() bool { return t.Halted() && t.saver.Passed(t.haltSaved) }

// HaltReason tells an operator what the contradiction is.
func (t *Tracker) HaltReason() string { return t.halt }

// Certificate is the highest that has been offered, or nil.
func (t *Tracker) Certificate() *chain.Certificate { return t.certificate }

// Checkpoint is the block that the operator knows to be final, or zero.
func (t *Tracker) Checkpoint() chain.Ref { return t.checkpoint }

// Reading reports whether a job is reading final headers from disk.
func (t *Tracker) Reading() bool { return t.loading || t.lookups > 0 }
