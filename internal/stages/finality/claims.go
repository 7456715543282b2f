package finality

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// A block that is said to be final may lie inside a run, and must then be the block that
// the run has there. An old certificate that a peer sends is compared at once if that is cheap, or else kept (uncompared.go). The
// claims that the node starts with, its checkpoint and its saved certificates, are tried
// until they have been compared, and no query is answered before.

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

// Submission is what has become of a certificate from the node's own signer.
type Submission struct {
	*chain.Certificate
	Reading  bool // the final header at its height is being read
	Compared bool // with the final block at its height, which is its own if it has begun a run
}

// Submit is Offer for the node's own signer, whose certificate is compared however many others are.
func (t *Tracker) Submit(c *chain.Certificate) *Submission {
	s := &Submission{Certificate: c}
	t.offer(c, false)
	if t.loop.Stopped() || t.conflict != nil {
		return s
	}
	s.Reading = true
	started := t.lookUp(claim{c.Block, c}, func(compared bool) { s.Reading, s.Compared = false, compared })
	if !started {
		s.Reading = false
	}
	return s
}

// Unchecked says, for an operator, what has yet to be checked against the head's chain
// before any query is answered. It is empty if nothing has.
func (t *Tracker) Unchecked() string {
	switch {
	case t.AboveCheckpoint():
		return fmt.Sprintf("linking its headers, which begin at block %d, down to the checkpoint %s; that needs a peer that has those between", t.runs[0].First, t.checkpoint)
	case len(t.open) > 0:
		return fmt.Sprintf("checking that the final block %s is on its chain", t.open[0].block)
	case t.owesComparison():
		return "comparing old certificates with its headers"
	}
	return ""
}

// Confirmed is the checkpoint if it has been found in the first run, and otherwise zero.
func (t *Tracker) Confirmed() chain.Ref {
	if t.Halted() || t.AboveCheckpoint() || len(t.open) > 0 || t.checkpoint.Height > t.runs[0].Last {
		return chain.Ref{}
	}
	return t.checkpoint
}

// AboveCheckpoint reports that the first run has yet to be extended down to the checkpoint.
func (t *Tracker) AboveCheckpoint() bool {
	return t.checkpoint.Height > 0 && t.checkpoint.Height < t.runs[0].First
}

// Check compares the open claims whose heights are in a saved run.
func (t *Tracker) Check() {
	t.open = slices.DeleteFunc(t.open, func(o *openClaim) bool {
		if _, kept := storage.RunAt(t.earlier, o.block.Height); kept && o.certificate == t.openConflict {
			return false
		}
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

// lookUp finds the final block at the height of a claim, and halts if it is another. Unless
// that height is in no saved run, it reports true and calls done, now or later.
func (t *Tracker) lookUp(c claim, done func(compared bool)) bool {
	height := c.block.Height
	if final, ok := t.knownFor(c); ok {
		t.compare(c, final)
		done(true)
		return true
	}
	run, ok := storage.RunAt(t.saver.Durable().Final, height)
	if !ok && c.certificate != nil { // see knownFor
		run, ok = storage.RunAt(t.saver.Durable().Earlier, height)
	}
	if !ok {
		return false
	}
	t.lookups++
	var final chain.Ref
	var err error
	t.loop.Do(machine.Read, machine.Cost{ReadBytes: chain.HeaderBytes}, func() { final, err = readFinal(t.store, run, height) }, func() {
		t.lookups--
		t.loop.Succeeded(err)
		if final.Height == height {
			t.compare(c, final.Hash)
		}
		done(final.Height == height)
	})
	return true
}

// readFinal names the block at a height in a saved run. With an error, it may still do so, or name a higher one.
func readFinal(store storage.Store, run blockstore.Run, height uint64) (chain.Ref, error) {
	h, err := storage.ReadFinalHeader(store, nil, run, height)
	if lost, ok := errors.AsType[*storage.LostHeaders](err); ok {
		return lost.Tip, err // which the header above it names
	} else if err != nil {
		return chain.Ref{}, err
	}
	return h.Ref(), nil
}

// knownFor is KnownAt for a claim. A certificate is compared with the earlier runs too. The
// checkpoint is not, since it has to be found on the chain that the state builds on.
func (t *Tracker) knownFor(c claim) (_ chain.Hash, ok bool) {
	for _, run := range t.earlier {
		if c.certificate != nil && c.block.Height == run.Last {
			return run.Hash, true
		}
	}
	return t.KnownAt(c.block.Height)
}

// KnownAt is the hash of the final block at a height, if that is known without the disk.
func (t *Tracker) KnownAt(height uint64) (_ chain.Hash, ok bool) {
	if height == 0 {
		return t.genesis, true
	}
	for i, run := range t.runs {
		if height == run.Last {
			return run.Hash, true
		}
		if i > 0 && height == run.First-1 {
			return run.Parent, true
		}
	}
	for n := range t.tree.At(height) {
		if n.Notes.Final() {
			return n.Hash(), true
		}
	}
	return chain.Hash{}, false
}

// compareWithCertificate halts if the highest certificate names another block at the same height. No run need hold that height.
func (t *Tracker) compareWithCertificate(c *chain.Certificate) {
	if own := t.certificate; own != nil && own.Block.Height == c.Block.Height && own.Block != c.Block {
		t.compare(claim{c.Block, c}, own.Block.Hash)
		t.haltOnTwo(c.Block.Height)
	}
}

func (t *Tracker) compare(c claim, final chain.Hash) {
	if c.block.Hash == final {
		if c.certificate != nil {
			t.noteCertified(c.block)
		}
		return
	}
	claimant := "the checkpoint"
	if c.certificate != nil {
		claimant = "a certificate"
		if t.conflict == nil || (!t.conflictIsLasting() && (c.block.Height == 0 || c.block.Height > t.conflict.Block.Height)) {
			t.conflict = c.certificate // the highest, as a start begins a run with it. The others are kept
		}
		t.saver.SaveProgress()
		t.saver.Hurry()
	}
	t.haltWith(fmt.Sprintf("%s makes block %s final, but %s is already final at that height; check --checkpoint and --genesis, and the parent chain",
		claimant, c.block, final.Short()))
	if c.certificate == nil || t.onlyCheckpointNames(chain.Ref{Height: c.block.Height, Hash: final}) {
		t.dispute(c.block.Height)
	} else {
		t.haltOnTwo(c.block.Height)
	}
}
