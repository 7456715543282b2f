package check_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/blockstore"
	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/state"
	"github.com/tessel-network/tessel/lab/record"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/lab/sim"
)

// trials has something for each kind of broken node to trip over. Node 1 is the suspect.
const trials = `
storage: real
warmup: 10s
blocks: 40
nodes: [{name: suspect}, {count: 4}]
chain: {eras: [{bytes: 8KB}], finality_lag: 20}
queries: {per_second: 10, proofs: 0}
events:
  - {do: bad-block, at: 5s, defect: wrong-root}
  - {do: reorg, at: 21s, depth: 5}
  - {do: power-cut, at: 41s, for: 3s, group: suspect}`

func violationsOf(t *testing.T, spoil func(*core.Config)) []record.Violation {
	t.Helper()
	s, err := scenario.Parse([]byte(trials))
	if err != nil {
		t.Fatal(err)
	}
	run, err := sim.Run(t.Context(), s.Plan(1), sim.Options{Adjust: func(node int, cfg *core.Config) {
		if node == 1 {
			spoil(cfg)
		}
	}})
	if err != nil {
		t.Fatal(err)
	}
	return run.Violations
}

func TestASoundNodeIsNotAccused(t *testing.T) {
	if found := violationsOf(t, func(*core.Config) {}); len(found) > 0 {
		t.Fatal(found)
	}
}

func TestABrokenNodeIsCaughtForEachPromise(t *testing.T) {
	for _, c := range []struct {
		name    string
		promise int
		spoil   func(*core.Config)
	}{
		{"it lets a wrong root pass", 1, func(c *core.Config) { c.State = credulous{c.State} }},
		{"its disk only pretends to save", 2, func(c *core.Config) { c.Store = &forgetful{Store: c.Store} }},
		{"it answers before it has caught up", 3, func(c *core.Config) { c.Stages.AllowStaleStart = true }},
		{"its cache is not unwound", 4, func(c *core.Config) { c.State = &cached{State: c.State, values: map[string][]byte{}} }},
		{"it stops following the chain", 5, func(c *core.Config) { c.Stages.Rule = ceiling(28) }},
	} {
		t.Run(c.name, func(t *testing.T) {
			found := violationsOf(t, c.spoil)
			if !slices.ContainsFunc(found, func(v record.Violation) bool { return v.Promise == c.promise }) ||
				slices.ContainsFunc(found, func(v record.Violation) bool { return v.Node != 1 }) {
				t.Fatalf("want promise %d broken by node 1 alone, got %v", c.promise, found)
			}
		})
	}
}

func edited(blocks state.Blocks, edit func(*state.Block)) state.Blocks {
	return func(yield func(state.Block, error) bool) {
		for b, err := range blocks {
			if err == nil {
				edit(&b)
			}
			if !yield(b, err) {
				return
			}
		}
	}
}

type credulous struct{ stages.State }

func (c credulous) Apply(ctx context.Context, blocks state.Blocks) error {
	var last state.Block
	err := c.State.Apply(ctx, edited(blocks, func(b *state.Block) { last = *b }))
	if wrong, ok := errors.AsType[*state.WrongRootError](err); ok && wrong.Block == last.Ref {
		last.Root = wrong.Computed
		return c.State.Apply(ctx, state.Each(last))
	}
	return err
}

type forgetful struct {
	stages.Store
	commits int
}

func (f *forgetful) Commit(b *blockstore.Batch) error {
	if f.commits++; f.commits > 10 {
		return nil
	}
	return f.Store.Commit(b)
}

type cached struct {
	stages.State
	mu     sync.Mutex
	values map[string][]byte
}

func (c *cached) Apply(ctx context.Context, blocks state.Blocks) error {
	var diffs []*chain.Diff
	if err := c.State.Apply(ctx, edited(blocks, func(b *state.Block) { diffs = append(diffs, b.Diff) })); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, diff := range diffs {
		for w := range diff.Writes() {
			c.values[string(w.Key)] = w.Value
		}
	}
	return nil
}

func (c *cached) Read(at chain.Ref, keys [][]byte, prove bool) (values, proofs [][]byte, err error) {
	values, proofs, err = c.State.Read(at, keys, prove)
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := range values {
		if value, ok := c.values[string(keys[i])]; ok && at == c.Head() {
			values[i] = value
		}
	}
	return values, proofs, err
}

type ceiling uint64

func (c ceiling) Check(b *chain.Block) error {
	if b.Header.Height > uint64(c) {
		return errors.New("too high")
	}
	return nil
}
