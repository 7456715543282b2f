package history

import (
	"cmp"
	"errors"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// The base is the one block that can be the head without having been applied, so the repairer judges
// its payload, and a snapshot waits for that unless the checkpoint vouches for the block. While the base is
// the finalized block, the node wants that payload in any case, for peers that fetch the state from it.
//
// Nothing is saved but the payload: each start judges it by that start's terms, for as long as the node keeps
// the block after it. A lower checkpoint can so leave a base unjudged. It stays the base, since it has been
// reported, but no query is answered at it until it has passed.

// baseCheck is the repairer's work on the base.
type baseCheck struct {
	coming   *chain.Header // see judgeComingBase
	passed   chain.Ref
	failed   chain.Ref
	held     chain.Ref // it has passed, and is on disk
	absent   chain.Ref // it is not of this chain
	reading  bool
	wanted   *storage.LostPayload
	resumeAt uint64 // the count of commits at which what has arrived is saved
}

// KeepsBase reports whether the base's payload is still to be judged and kept. It always is while the base is the finalized block.
func (h *History) KeepsBase() bool { return h.base.Height > 0 && h.kept.From <= h.base.Height+1 }

// unjudged reports that the node keeps its base, and that this is neither known to be valid nor vouched for.
func (r *Repairer) unjudged() bool {
	base := r.history.base
	return r.keepsBase() && !r.finality.Vouches(base.Height) && r.base.passed != base
}

// keepsBase is History.KeepsBase for a node that has the state. One that has built that again may be at its base, whatever it has pruned.
func (r *Repairer) keepsBase() bool {
	base, final := r.history.base, r.head.Final()
	return r.head.HasState() && base.Height > 0 && (final.Ref() == base || (final.Height > base.Height && r.history.KeepsBase()))
}

// judgeComingBase has the block judged at which a snapshot is about to end, and reports whether it may be the head.
func (r *Repairer) judgeComingBase(h *chain.Header) bool {
	wasApplied := r.history.base.Height < h.Height && h.Height <= r.history.applied
	if wasApplied || r.finality.Vouches(h.Height) {
		return true
	}
	r.base.coming = h
	return r.base.passed == h.Ref()
}

// judgeBase reads the base if that is due, and wants from peers what it does not find.
func (r *Repairer) judgeBase() {
	c := &r.base
	if !r.head.Importing() {
		c.coming = nil
	}
	block, h := r.history.base, cmp.Or(c.coming, r.head.Final())
	if c.coming != nil {
		block = h.Ref()
	}
	due := c.coming != nil || r.unjudged() || (r.keepsBase() && h.Ref() == block) // as the finalized block, it is offered to peers
	due = due && c.held != block && c.absent != block && c.failed != block
	if c.wanted != nil && (!due || c.wanted.Header.Ref() != block) {
		c.wanted = nil
	}
	if !due || c.reading || c.wanted != nil || r.saver.Counters().Commits < c.resumeAt {
		return
	}
	run := r.saver.FinalRun()
	if h.Ref() != block && (block.Height < run.First || block.Height > run.Last) {
		return
	}
	c.reading = true
	var verdict, err error
	r.loop.Do(machine.Read, machine.Cost{ReadBytes: h.PayloadBytes()}, func() {
		if h.Ref() != block { // finality has passed it
			if h, err = storage.ReadFinalHeader(r.store, nil, run, block.Height); err != nil {
				return
			}
		}
		var b *chain.Block
		if b, err = storage.ReadBlock(r.store, h, blockstore.Payload); err == nil {
			verdict = r.check(b)
		}
	}, func() {
		c.reading = false
		switch lost, missing := errors.AsType[*storage.LostPayload](err); {
		case h != nil && h.Ref() != block: // the store's record of the base is not of this chain
			c.absent = block
		case missing:
			c.wanted = lost
		case !r.loop.Succeeded(err):
			c.resumeAt = r.saver.Counters().Commits + 1 // its header may then be back
		case verdict != nil:
			c.failed = block
			r.convict(block, verdict)
		default:
			c.passed, c.held = block, block
		}
	})
}

func (c *baseCheck) wantedParts(block chain.Ref) blockstore.Parts {
	if c.wanted == nil || c.wanted.Header.Ref() != block {
		return 0
	}
	return c.wanted.Parts
}

// takeBase reports whether a put is of the base, and wanted.
func (r *Repairer) takeBase(put blockstore.Put) bool {
	c := &r.base
	if c.wantedParts(put.Header.Ref()) == 0 {
		return false
	}
	c.wanted.Parts &^= put.Parts
	if c.wanted.Parts == 0 {
		c.wanted = nil
	}
	c.resumeAt = r.saver.Flush()
	return true
}
