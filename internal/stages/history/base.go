package history

import (
	"cmp"
	"errors"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// The base is the one block that can be the head without having been applied, and a snapshot
// need not read its payload. So for as long as it is the finalized block, the repairer judges that
// payload, and wants it from peers unless the checkpoint vouches for it. Until it has passed, the node
// answers no query with the base as its head. It does with a successor, so a payload that nobody has holds up
// only a chain that has stopped there. Nothing is saved but the payload: each start judges it by that start's terms.
//
// Only a snapshot's wait keeps a block from becoming the base. Once it is, it is reported whatever
// is known of it: it may have been before, and no restart or change of terms may take that back.

// baseCheck is the repairer's work on the base.
type baseCheck struct {
	coming   *chain.Header // see judgeComingBase
	passed   chain.Ref
	failed   chain.Ref
	held     chain.Ref // it has passed, and is on disk
	absent   chain.Ref // it is not on disk, and need not be judged
	reading  bool
	wanted   *storage.LostPayload
	resumeAt uint64 // the count of commits at which what has arrived is saved
}

// Unjudged reports that a block is the base, and is neither known to be valid nor vouched for.
func (r *Repairer) Unjudged(h *chain.Header) bool {
	base := r.history.base
	return h.Height == base.Height && base.Height > r.finality.Checkpoint().Height && r.base.passed != base
}

// judgeComingBase has the block judged at which a snapshot is about to end, and reports whether it may be the head.
func (r *Repairer) judgeComingBase(h *chain.Header) bool {
	if h.Height <= max(r.finality.Checkpoint().Height, r.history.applied) {
		return true
	}
	r.base.coming = h
	return r.base.passed == h.Ref()
}

// JudgingBase reports whether a job is reading the base.
func (r *Repairer) JudgingBase() bool { return r.base.reading }

// judgeBase reads the base if that is due, and wants from peers what it does not find.
func (r *Repairer) judgeBase() {
	c := &r.base
	if !r.head.Importing() {
		c.coming = nil
	}
	h := cmp.Or(c.coming, r.head.Final())
	isBase := r.head.HasState() && h.Height > 0 && h.Ref() == r.history.base
	due := c.coming != nil || (isBase && (r.Unjudged(h) || r.head.Height() == h.Height)) // as the head, it is offered to peers
	due = due && c.held != h.Ref() && c.absent != h.Ref() && c.failed != h.Ref()
	if c.wanted != nil && (!due || c.wanted.Header.Ref() != h.Ref()) {
		c.wanted = nil
	}
	if !due || c.reading || c.wanted != nil || r.saver.Counters().Commits < c.resumeAt {
		return
	}
	c.reading = true
	needed := c.coming != nil || r.Unjudged(h)
	var verdict, err error
	r.loop.Do(machine.Read, machine.Cost{ReadBytes: h.PayloadBytes()}, func() {
		var b *chain.Block
		if b, err = storage.ReadBlock(r.store, h, blockstore.Payload); err == nil && r.check != nil {
			verdict = r.check(b)
		}
	}, func() {
		c.reading = false
		switch lost, missing := errors.AsType[*storage.LostPayload](err); {
		case missing && needed:
			c.wanted = lost
		case missing:
			c.absent = h.Ref()
		case !r.loop.Succeeded(err):
		case verdict != nil:
			c.failed = h.Ref()
			r.convict(h.Ref(), verdict)
		default:
			c.passed, c.held = h.Ref(), h.Ref()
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
