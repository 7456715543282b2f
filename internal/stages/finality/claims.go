package finality

import (
	"fmt"
	"slices"
	"sort"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages/stage"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// A block that is said to be final may lie inside a run, and must then be the block that
// the run has there. An old certificate that a peer sends is compared at once if that is cheap, or else kept (uncompared.go). The
// claims that the node starts with, its checkpoint and its saved certificates, are tried
// until they have been compared, and no query is answered before.

// maxLookups bounds the disk reads that old certificates, sent again, can cause at once.
const maxLookups = 2

// claim is a block that a certificate or, if that is nil, the operator says is final.
type claim struct {
	block       chain.Ref
	certificate *chain.Certificate
}

// openClaim is one that the node has started with, and has yet to compare.
type openClaim struct {
	claim
	reading bool
	retryAt uint64 // the count of commits at which a header that was lost may be back
}

// Offer takes a certificate whose signature the caller has checked, and reports
// whether it is the highest yet.
func (t *Tracker) Offer(c *chain.Certificate) bool { return t.offer(c, t.lookups < maxLookups) }

func (t *Tracker) offer(c *chain.Certificate, mayRead bool) bool {
	if t.loop.Stopped() || t.evidence.Finding.Permanent() || names(t.certificate, c.Block) {
		return false
	}
	runs := len(t.runs)
	if inside := t.take(c); inside {
		keepUnless := func(compared bool) {
			if !compared {
				t.keep(c)
			}
		}
		keepUnless(mayRead && t.lookUp(claim{c.Block, c}, keepUnless))
	}
	t.compareKept()
	if t.certificate != c && runs == len(t.runs) && !t.Halted() {
		return false
	}
	t.saver.SaveProgress()
	if t.head.Node().Dead() || t.Halted() || c.Block.Height > t.head.Height()+stage.TipBlocks {
		t.saver.Hurry()
	}
	t.loop.React()
	return t.certificate == c
}

// names reports whether a certificate, which may be nil, is for a block.
func names(c *chain.Certificate, block chain.Ref) bool { return c != nil && c.Block == block }

// take is finalize for a certificate. Of that and the highest so far, the lower is kept and the other is the highest.
func (t *Tracker) take(c *chain.Certificate) (inside bool) {
	inside = t.finalize(claim{c.Block, c})
	own := t.certificate
	if own != nil && own.Block.Height == c.Block.Height && own.Block != c.Block { // no run need hold that height
		t.conflict(c, own.Block.Hash, false)
	}
	if own == nil || own.Block.Height < c.Block.Height {
		t.certificate, c = c, own
		t.saver.SaveProgress()
	}
	if c != t.certificate {
		t.keepUnlessBuiltOn(c)
	}
	return inside
}

// finalize takes a block as final. It reports whether that is inside a run, and
// can be compared only by reading the disk.
func (t *Tracker) finalize(c claim) (inside bool) {
	block, runs := c.block, t.runs
	if final, ok := t.knownFor(c); ok {
		t.compare(c, final)
		return false
	}
	if _, inside := storage.RunAt(t.allRuns(), block.Height); inside {
		return true
	}
	i := sort.Search(len(runs), func(i int) bool { return block.Height <= runs[i].Last })
	switch top := runs[len(runs)-1]; {
	case i == 0: // it is below the starting point, or in a gap
		t.keep(c.certificate)
		return false
	case c.certificate == nil: // the checkpoint is implied by nothing
	case i < len(runs) && len(runs) >= maxRuns/2:
		t.keep(c.certificate) // a higher certificate implies it, unless the two conflict
		return false
	case i == len(runs) && len(runs) >= maxRuns && top.Empty() && top.Last != t.terms.Checkpoint.Height:
		i--
		runs = runs[:i] // likewise the one that it replaces
	}
	run := blockstore.Run{First: block.Height + 1, Last: block.Height, Parent: block.Hash, Hash: block.Hash}
	if c.certificate != nil {
		run.Certified = block.Height
	}
	t.runs = slices.Insert(runs, i, run)
	t.saver.SaveProgress()
	t.tree.Exclude(block)
	t.Link()
	return false
}

// resumeClaims takes the checkpoint and the certificates of the progress again.
func (t *Tracker) resumeClaims() {
	saved := []*chain.Certificate{t.certificate, t.evidence.Conflict}
	if !t.evidence.Finding.Permanent() { // it is recorded again if it still conflicts
		t.keep(t.evidence.Conflict)
		t.evidence.Conflict = nil
	}
	if checkpoint := (claim{block: t.terms.Checkpoint}); checkpoint.block != (chain.Ref{}) {
		t.finalize(checkpoint)
		t.open = append(t.open, &openClaim{claim: checkpoint})
	}
	for _, c := range saved {
		if c != nil && t.take(c) {
			t.open = append(t.open, &openClaim{claim: claim{c.Block, c}})
		}
	}
}

// Unchecked says, for an operator, what has yet to be checked against the head's chain
// before any query is answered. It is empty if nothing has.
func (t *Tracker) Unchecked() string {
	switch {
	case t.Doubts():
		return "linking the headers that the former finality key had certified to a certificate of the new one"
	case t.AboveCheckpoint():
		return fmt.Sprintf("linking its headers, which begin at block %d, down to the checkpoint %s; that needs a peer that has those between", t.runs[0].First, t.terms.Checkpoint)
	case len(t.open) > 0:
		return fmt.Sprintf("checking that the final block %s is on its chain", t.open[0].block)
	case t.owesComparison():
		return "comparing old certificates with its headers"
	case len(t.unjudged) > 0:
		return fmt.Sprintf("fetching block %d again, which is damaged and has yet to meet its rule; if no peer has it, give a checkpoint at or above it that is known to", t.unjudged[len(t.unjudged)-1].Last)
	}
	return ""
}

// Confirmed is the checkpoint if it has been found in the first run, and otherwise zero.
func (t *Tracker) Confirmed() chain.Ref {
	if t.Halted() || t.AboveCheckpoint() || len(t.open) > 0 || t.terms.Checkpoint.Height > t.runs[0].Last {
		return chain.Ref{}
	}
	return t.terms.Checkpoint
}

// Check compares the open claims whose heights are in a saved run.
func (t *Tracker) Check() {
	t.open = slices.DeleteFunc(t.open, func(o *openClaim) bool {
		skipped := o.certificate != nil && o.block.Height < t.runs[0].First
		if skipped {
			t.keep(o.certificate)
		}
		return skipped
	})
	if len(t.uncompared.owed) > 0 && t.Unchecked() == "" {
		t.uncompared.owed = nil // the rest are in gaps, which a node fills while it answers
	}
	t.compareKept()
	for _, o := range slices.Clone(t.open) {
		if o.reading || t.saver.Counters().Commits < o.retryAt || t.Unreadable() {
			continue
		}
		o.reading = true
		started := t.lookUp(o.claim, func(compared bool) {
			o.reading, o.retryAt = false, t.saver.Counters().Commits+1
			if compared {
				t.open = slices.DeleteFunc(t.open, func(other *openClaim) bool { return other == o })
			}
		})
		if !started {
			o.reading = false
		}
	}
}
