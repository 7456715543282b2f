package applier

import (
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages/stage"
	"github.com/tessel-network/tessel/segment"
)

const (
	// maxAttempts are followed at once, each on another parent. A node at the tip
	// needs no more, and with maxAttemptBytes it bounds the writes that wait.
	maxAttempts = stage.TipBlocks + 1
	// maxAttemptBytes of one attempt's writes are taken, which is all that an honest
	// sequencer streams. The rest waits for the signed block.
	maxAttemptBytes = segment.MaxAttemptBytes
	// maxSpeculatedBytes are applied to one state, over all attempts. It bounds the
	// CPU, and the garbage on disk, that a sequencer causes by never signing.
	maxSpeculatedBytes = 2 * maxAttemptBytes
	// passWrites is what it costs, in writes, to go through the top of the tree once
	// more, as measured on full blocks.
	passWrites = 250
	// minPassBytes are worth that cost. Fewer wait for more, or for the block.
	minPassBytes = passWrites * usualWriteBytes
)

// speculator holds the writes of blocks that are still being built or are on their
// way, and decides when the state should begin on them. No reader sees that work,
// and nothing is saved, until the signed block has passed the same checks as any
// other. So a wrong decision here costs only time.
type speculator struct {
	attempts []*attempt // oldest first, and at most one for each parent

	base       chain.Ref // the state's block at the last pass
	spentBytes int       // given to the state at base
}

// attempt is a sequencer's attempt to build a child of a block.
type attempt struct {
	parent      chain.Ref
	id          uint64
	nextIndex   int // lower ones are replays
	takenBytes  int // waiting or given to the state
	waiting     pass
	givenWrites int
}

// pass is writes that the state is given together.
type pass struct {
	runs          [][]byte
	bytes, writes int
}

// Speculate takes the writes of one segment; see stages.Stages.Speculate.
func (a *Applier) Speculate(parent chain.Ref, attempt uint64, index int, writes []byte) {
	at := a.head.Applied()
	near := parent.Height >= at.Height && parent.Height <= at.Height+stage.TipBlocks
	if a.loop.Stopped() || !near {
		return
	}
	a.speculator.add(parent, attempt, index, writes)
	if a.speculator.due(at.Ref()) != nil {
		a.loop.React()
	}
}

// startSpeculation gives the state the writes that wait, and reports whether it did.
func (a *Applier) startSpeculation() bool {
	attempt := a.speculator.due(a.head.Applied().Ref())
	if attempt == nil {
		return false
	}
	id := attempt.id
	p := a.speculator.take(attempt)
	cost := machine.Cost{StateWrites: p.writes + passWrites}
	a.loop.DoState(cost, func() { a.state.Speculate(id, p.runs...) }, func() {})
	return true
}

// add keeps a segment's writes. Of the attempts on one parent, the one that began
// last is followed, so that rivals which interleave cannot undo each other's work.
func (sp *speculator) add(parent chain.Ref, id uint64, index int, writes []byte) {
	a := sp.on(parent)
	if a == nil || a.id != id {
		if index != 0 {
			return
		}
		a = sp.begin(parent, id)
	}
	if index < a.nextIndex || a.takenBytes+len(writes) > maxAttemptBytes {
		return
	}
	a.nextIndex = index + 1
	if len(writes) == 0 {
		return
	}
	a.takenBytes += len(writes)
	a.waiting.runs = append(a.waiting.runs, writes)
	a.waiting.bytes += len(writes)
	for range chain.WritesOf(writes) {
		a.waiting.writes++
	}
}

func (sp *speculator) begin(parent chain.Ref, id uint64) *attempt {
	sp.attempts = slices.DeleteFunc(sp.attempts, func(a *attempt) bool {
		return a.parent == parent || a.parent.Height < sp.base.Height
	})
	if len(sp.attempts) == maxAttempts {
		sp.attempts = slices.Delete(sp.attempts, 0, 1)
	}
	a := &attempt{parent: parent, id: id}
	sp.attempts = append(sp.attempts, a)
	return a
}

// on returns the attempt on a parent, or nil.
func (sp *speculator) on(parent chain.Ref) *attempt {
	for _, a := range sp.attempts {
		if a.parent == parent {
			return a
		}
	}
	return nil
}

// due returns the attempt that is worth a pass on the state at a block, or nil.
func (sp *speculator) due(at chain.Ref) *attempt {
	a := sp.on(at)
	if a == nil || a.waiting.bytes < minPassBytes {
		return nil
	}
	if sp.base == at && sp.spentBytes+a.waiting.bytes > maxSpeculatedBytes {
		return nil
	}
	return a
}

// take returns an attempt's waiting writes, and counts them as applied.
func (sp *speculator) take(a *attempt) pass {
	if sp.base != a.parent {
		sp.base = a.parent
		sp.spentBytes = 0
	}
	p := a.waiting
	a.waiting = pass{}
	a.givenWrites += p.writes
	sp.spentBytes += p.bytes
	return p
}

// writesLeft estimates, for the simulator, what a block of so many writes costs
// after the passes that were made. It trusts the header to name its attempt.
func (sp *speculator) writesLeft(h *chain.Header, writes int) int {
	a := sp.on(h.ParentRef())
	if a == nil || a.id != h.Attempt || a.givenWrites == 0 || a.parent != sp.base {
		return writes
	}
	return max(a.waiting.writes, writes-a.givenWrites) + passWrites
}
