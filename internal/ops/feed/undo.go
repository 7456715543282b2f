package feed

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/ops/jsonrpc"
	"github.com/tessel-network/tessel/internal/stages"
)

const (
	// valuesPerStep is how many values are read before other callers have a turn.
	valuesPerStep = 8
	// What a plan keeps for each block, and for each write beside its bytes.
	undoBlockBytes = 512
	undoWriteBytes = 4 * sliceBytes
	// A plan takes on no further block once it has planBytes. That is all keys of a few
	// full blocks, or a few keys of thousands. If memory is short it has a planShrinkage'th of the steps.
	planBytes     = 8 << 20
	planShrinkage = 4
	// A step that needs more than maxStepBytes is not planned, if it can be sent in pieces. An ordinary full block needs less.
	maxStepBytes = 6 << 20
)

// undoPlan takes a subscriber back along the newest part of a branch that a reorg has removed.
//
// The node keeps no state for that branch. But what a block overwrote was either written
// earlier on the branch, or is still in the state at the fork. A plan covers as many blocks as
// it may, since each plan reads the whole branch, and finality may soon pass the fork.
type undoPlan struct {
	fork  *chain.Header
	steps []*undoStep // newest first
}

type undoStep struct {
	block, parent *chain.Header
	restored      []api.Write
	payloadBytes  int // of the keys and values in restored
}

func (s *undoStep) keptBytes() int {
	return undoBlockBytes + undoWriteBytes*len(s.restored) + s.payloadBytes
}

func (s *undoStep) eventBytes() int {
	return eventBytesPerByte*s.payloadBytes + eventBytesPerWrite*len(s.restored)
}

// bytes is the memory for the plan and for any one of its events. A subscriber takes it
// all at once, as two that each held a part and waited for the rest would block each other.
func (p *undoPlan) bytes() int {
	kept, event := 0, 0
	for _, step := range p.steps {
		kept += step.keptBytes()
		event = max(event, step.eventBytes())
	}
	return kept + event
}

// pop takes off the newest step.
func (p *undoPlan) pop() *undoStep {
	step := p.steps[0]
	p.steps[0] = nil
	p.steps = p.steps[1:]
	return step
}

// planUndo returns a plan of at least one step, for whose memory the subscriber has paid.
// It never waits for memory, and fails with errNoRoom if not even one step fits.
func (c *Changes) planUndo(ctx context.Context) (undoPlan, error) {
	for steps := math.MaxInt; ; {
		p := planner{Changes: c, maxSteps: steps, open: map[string]openWrite{}}
		err := p.run(ctx)
		if !errors.Is(err, errNoRoom) || len(p.plan.steps) == 1 {
			return p.plan, c.feed.whyNoUndo(err, c.at, p.plan.fork)
		}
		steps = max(1, len(p.plan.steps)/planShrinkage)
	}
}

// whyNoUndo explains a failure to read what a block overwrote. After errNoState, source is the block whose state was wanted.
func (f *Feed) whyNoUndo(err error, block, source *chain.Header) error {
	if !errors.Is(err, stages.ErrPruned) {
		return err
	}
	if errors.Is(err, errNoState) {
		canonical, _ := f.isCanonical(source)
		if !canonical || source.Height >= f.chain.Status().Finalized.Height {
			return errNoEvent // the state has left the fork for another reorg
		}
	}
	return fmt.Errorf("%w: a reorg removed block %s, and what it overwrote is no longer kept; resume with after", stages.ErrPruned, block.Ref())
}

var errNoState = errors.New("the state is not at hand")

func (f *Feed) values(at *chain.Header, keys [][]byte) ([][]byte, error) {
	values, err := f.chain.Values(at.Ref(), keys)
	if errors.Is(err, stages.ErrPruned) {
		return nil, errors.Join(errNoState, err)
	}
	return values, err
}

var errNoRoom = errors.New("there is no memory for the plan now")

// planner is one try at a plan. It walks from the subscriber's block down to the fork.
type planner struct {
	*Changes
	maxSteps int

	plan undoPlan
	full bool
	open map[string]openWrite // by key
}

// openWrite is an entry of a step whose value has yet to be found.
type openWrite struct {
	step  *undoStep
	write *api.Write
}

func (w openWrite) fill(value []byte) {
	w.write.Value = api.OrNull(value)
	w.step.payloadBytes += len(value)
}

func (p *planner) run(ctx context.Context) error {
	for block := p.at; ; {
		canonical, err := p.feed.isCanonical(block)
		if err != nil {
			return err
		}
		if canonical {
			p.plan.fork = block
			return p.fillFromFork(ctx)
		}
		parent, err := p.feed.chain.Parent(block)
		if err != nil {
			return err
		}
		err = p.visit(block, parent)
		if err != nil {
			return err
		}
		err = p.pay(ctx)
		if err != nil {
			return err
		}
		block = parent
	}
}

// visit gives a block's writes to the newer steps that overwrote them, and adds its own step if it may.
func (p *planner) visit(block, parent *chain.Header) error {
	if p.full && len(p.open) == 0 {
		return nil
	}
	writes, err := p.matches(block)
	if err != nil {
		return err
	}
	for _, w := range writes {
		if newer, found := p.open[string(w.Key)]; found {
			newer.fill(bytes.Clone(valueOf(w.Value)))
			delete(p.open, string(w.Key))
		}
	}
	if p.full {
		return nil
	}
	step := &undoStep{block: block, parent: parent, restored: make([]api.Write, len(writes))}
	for i, w := range writes {
		step.restored[i].Key = bytes.Clone(w.Key)
		step.payloadBytes += len(w.Key)
		p.open[string(w.Key)] = openWrite{step, &step.restored[i]}
	}
	p.plan.steps = append(p.plan.steps, step)
	p.full = p.plan.bytes() >= planBytes || len(p.plan.steps) == p.maxSteps
	return nil
}

func (p *planner) fillFromFork(ctx context.Context) error {
	if len(p.plan.steps) == 0 {
		return errNoEvent // a second reorg has brought the subscriber's block back
	}
	for some := range slices.Chunk(slices.Collect(maps.Values(p.open)), valuesPerStep) {
		keys := make([][]byte, len(some))
		for i, w := range some {
			keys[i] = w.write.Key
		}
		values, err := p.feed.values(p.plan.fork, keys)
		if err != nil {
			return err
		}
		for i, w := range some {
			w.fill(values[i])
		}
		err = p.pay(ctx)
		if err != nil {
			return err
		}
	}
	return nil
}

// pay charges for the plan as it stands, and lets others have their turn. It never waits for memory.
func (p *planner) pay(ctx context.Context) error {
	tooLarge := func(s *undoStep) bool { return s.keptBytes()+s.eventBytes() > maxStepBytes }
	if p.inPieces && slices.ContainsFunc(p.plan.steps, tooLarge) {
		return errNoRoom
	}
	if !jsonrpc.TryKeep(ctx, p.plan.bytes()) {
		return errNoRoom
	}
	return jsonrpc.Yield(ctx)
}

func valueOf(orNull *chain.Bytes) []byte {
	if orNull == nil {
		return nil
	}
	return *orNull
}
