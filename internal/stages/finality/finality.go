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
	"strings"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages/blocktree"
	"github.com/tessel-network/tessel/internal/stages/loop"
	"github.com/tessel-network/tessel/internal/stages/saver"
	"github.com/tessel-network/tessel/internal/stages/window"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

const (
	// maxRuns bounds the runs that grow. One more waits above them, empty, for the highest
	// certificate. Leaving any other out loses nothing for long, as the highest implies it.
	maxRuns = 16
	// maxLookups bounds the disk reads that old certificates, sent again, can cause at once.
	maxLookups = 2
)

// Tracker owns the runs of final headers and the highest certificate.
//
// Invariants:
//   - there is at least one run, and they rise without overlapping;
//   - the certificate only moves up, and not at all after a conflict that no checkpoint can end;
//   - one that has been saved leaves the progress only once it is in its file, or its height is applied and in a run;
//   - a header in the tree that contradicts the end of a run is dead;
//   - the checkpoint is never dropped, and is compared with the first run before any answer;
//   - a halt is saved before it is reported, and outlasts a restart. Only a start under other
//     terms (see package recovery) judges the saved evidence again, and only if the halt
//     may rest on those terms; see contradicted.go.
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
	lostHalt    *chain.Ref    // see blockstore.Progress
	haltSaved   saver.Barrier // all that led to the halt
	lookups     int           // under way

	invalidInGap   chain.Ref        // see blockstore.Progress
	invalidBelow   []chain.Ref      // likewise
	certifiedTwice uint64           // likewise
	backed         uint64           // likewise
	unbacked       blockstore.Spans // likewise
	disputed       uint64           // the lowest contradicted block that only the checkpoint makes final, or zero

	uncompared uncompared

	open         []*openClaim
	openConflict *chain.Certificate // as it was saved; it stays so while any claim is open

	leaving []*blocktree.Node // final, and too far from the head to stay in memory
	evicted Extent
	loading bool
	lost    *storage.LostHeaders // one stretch at a time
}

// New starts from the saver's durable progress. Call Resume once the saved headers are in the tree.
func New(l *loop.Loop, store storage.Store, tree *blocktree.Tree, head *blocktree.Head, sv *saver.Saver, w *window.Window, genesis chain.Hash) *Tracker {
	p := sv.Durable()
	if p.LostHalt != nil {
		p.Halt = "it had halted before its blocks were lost or replaced, and the evidence went with them; check --checkpoint and the parent chain, and then start it on an empty directory"
	}
	return &Tracker{
		loop: l, store: store, tree: tree, head: head, saver: sv, window: w, genesis: genesis, checkpoint: p.Checkpoint,
		runs: slices.Clone(p.Final), earlier: p.Earlier, certificate: p.Certificate, conflict: p.Conflict, halt: p.Halt, lostHalt: p.LostHalt,
		invalidInGap: p.InvalidInGap, invalidBelow: p.InvalidBelow, certifiedTwice: p.CertifiedTwice, backed: p.Backed, unbacked: p.Unbacked,
		uncompared: uncompared{queue: slices.Clone(p.Overtaken)},
	}
}

// Resume links the saved headers, and checks the checkpoint and the saved certificates against them.
func (t *Tracker) Resume() {
	if t.Halted() {
		t.logHalt()
	}
	t.Link()
	t.compareWithEarlier()
	t.findInvalid()
	if t.checkpoint != (chain.Ref{}) {
		t.finalize(claim{block: t.checkpoint})
		t.open = append(t.open, &openClaim{claim: claim{block: t.checkpoint}})
	}
	t.openConflict, t.conflict = t.conflict, nil // it is set again if it still conflicts
	for _, c := range []*chain.Certificate{t.certificate, t.openConflict} {
		if c != nil && t.finalize(claim{c.Block, c}) {
			t.open = append(t.open, &openClaim{claim: claim{c.Block, c}})
		}
	}
	if t.openConflict != nil {
		t.compareWithCertificate(t.openConflict)
		t.keepUnlessBuiltOn(t.openConflict)
	}
	t.resumeUncompared()
	if t.openConflict != nil && !t.Halted() { // only a former checkpoint may have stood against it
		t.raise(t.openConflict)
	}
	t.Check()
}

// findInvalid halts if a gap, or a run that is yet to be linked, has a block that was found invalid,
// and that the checkpoint does not vouch for. Recovery looks in the first run.
func (t *Tracker) findInvalid() {
	if t.invalidInGap.Height > t.checkpoint.Height {
		t.HaltOnInvalid(t.invalidInGap)
	}
	for _, run := range t.runs[1:] {
		block, err := storage.FirstInvalid(t.store, max(run.First, t.checkpoint.Height+1), run.Last)
		if t.loop.Succeeded(err) && block.Height > 0 {
			t.HaltOnInvalid(block)
		}
	}
}

// Record fills in the tracker's part of the progress.
func (t *Tracker) Record(p *blockstore.Progress) {
	p.Final = slices.Clone(t.runs)
	p.Earlier = t.earlier
	p.Checkpoint = t.checkpoint
	p.Certificate = t.certificate
	p.Halt, p.LostHalt = t.halt, t.lostHalt
	p.InvalidInGap, p.InvalidBelow, p.CertifiedTwice = t.invalidInGap, t.invalidBelow, t.certifiedTwice
	p.Backed, p.Unbacked = t.backed, t.unbacked
	p.Conflict = t.conflict
	if t.conflict == nil && len(t.open) > 0 {
		p.Conflict = t.openConflict
	}
	p.Overtaken = t.unfiled(p.Certificate, p.Conflict)
}

// Offer takes a certificate whose signature the caller has checked, and reports
// whether it is the highest yet.
func (t *Tracker) Offer(c *chain.Certificate) bool { return t.offer(c, t.lookups < maxLookups) }

func (t *Tracker) offer(c *chain.Certificate, mayRead bool) bool {
	known := t.certificate != nil && t.certificate.Block == c.Block
	if t.loop.Stopped() || t.conflictIsLasting() || known {
		return false
	}
	runs := len(t.runs)
	if inside := t.finalize(claim{c.Block, c}); inside {
		keepUnless := func(compared bool) {
			if !compared {
				t.keep(c)
			}
		}
		keepUnless(mayRead && t.lookUp(claim{c.Block, c}, keepUnless))
	}
	t.compareWithCertificate(c)
	higher := t.raise(c)
	if !higher || t.uncompared.mayHave(c.Block.Height) {
		t.keepUnlessBuiltOn(c)
	}
	t.compareKept()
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

// raise makes a certificate the highest if it is, and reports that.
func (t *Tracker) raise(c *chain.Certificate) bool {
	above := func(other *chain.Certificate) bool { return other == nil || c.Block.Height > other.Block.Height }
	if t.conflictIsLasting() || !above(t.conflict) || !above(t.certificate) {
		return false
	}
	t.keepUnlessBuiltOn(t.certificate)
	t.certificate = c
	t.saver.SaveProgress()
	return true
}

// finalize takes a block as final. It reports whether that is inside a run, and
// can be compared only by reading the disk.
func (t *Tracker) finalize(c claim) (inside bool) {
	block, runs := c.block, t.runs
	if final, ok := t.knownFor(c); ok {
		t.compare(c, final)
		return false
	}
	i := slices.IndexFunc(runs, func(r blockstore.Run) bool { return block.Height <= r.Last })
	top := runs[len(runs)-1]
	switch {
	case i >= 0 && block.Height >= runs[i].First:
		return true
	case i == 0:
		if _, inside = storage.RunAt(t.earlier, block.Height); !inside { // it is below the starting point, or in a gap
			t.keep(c.certificate)
		}
		return inside
	case c.certificate == nil: // the checkpoint is implied by nothing
	case i > 0 && len(runs) >= maxRuns/2:
		t.keep(c.certificate) // a higher certificate implies it, unless the two conflict
		return false
	case i < 0 && len(runs) >= maxRuns && top.Empty() && top.Last != t.checkpoint.Height:
		runs = runs[:len(runs)-1] // likewise the one that it replaces
		t.keep(t.certificate)
	}
	if i < 0 {
		i = len(runs)
	}
	t.runs = slices.Insert(runs, i, blockstore.Run{First: block.Height + 1, Last: block.Height, Parent: block.Hash, Hash: block.Hash})
	t.saver.SaveProgress()
	t.tree.Exclude(block)
	t.Link()
	return false
}

const finalButInvalid = "is final, but is invalid"

// RestsOnVerdict reports whether the reason for a halt is one that HaltOnInvalid gives.
func RestsOnVerdict(reason string) bool { return strings.Contains(reason, finalButInvalid) }

// HaltOnInvalid halts the node because a final block is dead.
func (t *Tracker) HaltOnInvalid(block chain.Ref) {
	if t.checkpoint.Height > t.head.Height() {
		t.haltWith(fmt.Sprintf("block %s "+finalButInvalid+" or not on one chain with the checkpoint %s; check --checkpoint", block, t.checkpoint))
		return
	}
	t.haltWith(fmt.Sprintf("block %s "+finalButInvalid+" or follows a block that is ruled out; the chain cannot go on without its operators", block))
}

// NoteInvalid saves the verdict on a block up to the base, which may be gone before it is read again. The checkpoint
// decides only whether the node halts, which this reports: a later start may have a lower one.
func (t *Tracker) NoteInvalid(block chain.Ref) (halts bool) {
	if highest, below := blockstore.AddVerdict(t.invalidInGap, t.invalidBelow, block); highest != t.invalidInGap || !slices.Equal(below, t.invalidBelow) {
		t.invalidInGap, t.invalidBelow = highest, below
		t.saver.SaveProgress()
		t.saver.Hurry()
	}
	if block.Height <= t.checkpoint.Height {
		return false
	}
	t.HaltOnInvalid(block)
	return true
}

func (t *Tracker) haltOnContradiction(below, above blockstore.Run) {
	t.haltWith(fmt.Sprintf("finality contradicts itself at height %d, where both %s and %s are final; check --checkpoint, and the parent chain",
		below.Last, below.Hash.Short(), above.Parent.Short()))
	if t.restsOnCheckpoint(below, below.Last) || t.restsOnCheckpoint(above, below.Last) {
		t.dispute(below.Last)
	} else {
		t.haltOnTwo(below.Last)
	}
}

func (t *Tracker) haltWith(reason string) {
	if t.halt == "" {
		t.halt = reason
		t.saver.SaveProgress()
		t.haltSaved = t.saver.Barrier()
		t.logHalt()
	}
}

func (t *Tracker) logHalt() {
	t.loop.Log.Error("the node has halted, and refuses queries", "reason", t.halt)
}

// Halted reports whether finality has been contradicted.
func (t *Tracker) Halted() bool { return t.halt != "" }

// HaltIsSaved reports whether a restart would find the node halted. Until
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
