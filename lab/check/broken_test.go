package check_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/record"
	"github.com/tessel-network/tessel/lab/report"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/lab/sim"
)

// trials has something for each kind of broken node to trip over.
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

const suspect = 1

func whole(*core.Config) {}

// simulate runs a scenario in which one node is spoilt.
func simulate(t *testing.T, text string, spoil func(*core.Config)) (*record.Run, *scenario.Scenario) {
	t.Helper()
	s, err := scenario.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	run, err := sim.Run(t.Context(), s.Plan(1), sim.Options{Adjust: func(node int, cfg *core.Config) {
		if node == suspect {
			spoil(cfg)
		}
	}})
	if err != nil {
		t.Fatal(err)
	}
	return run, s
}

func TestASoundNodeIsNotAccused(t *testing.T) {
	testmark.Slow(t)
	if run, _ := simulate(t, trials, whole); len(run.Violations) > 0 {
		t.Fatal(run.Violations)
	}
}

func TestABrokenNodeIsCaughtForEachPromise(t *testing.T) {
	testmark.Slow(t)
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
			run, _ := simulate(t, trials, c.spoil)
			found := run.Violations
			if !slices.ContainsFunc(found, func(v record.Violation) bool { return v.Promise == c.promise }) ||
				slices.ContainsFunc(found, func(v record.Violation) bool { return v.Node != suspect }) {
				t.Fatalf("want promise %d broken by node 1 alone, got %v", c.promise, found)
			}
		})
	}
}

func TestABrokenNodeIsCaughtByOneFaultAloneAndAWholeOneIsNot(t *testing.T) {
	testmark.Slow(t)
	cache := func(careful bool) func(*core.Config) {
		return func(c *core.Config) { c.State = caching{c.State, careful, make(map[string][]byte)} }
	}
	for _, c := range []struct {
		name    string
		promise int
		event   string
		spoil   func(*core.Config)
	}{
		{"skips the root check", 1, "{do: bad-block, at: 3s}", func(c *core.Config) { c.State = credulous{c.State} }},
		{"reports before it saves", 2, "{do: power-cut, at: 5s, for: 1s}", func(c *core.Config) { c.Store = &hasty{Store: c.Store} }},
		{"answers from an old cache", 3, "", cache(false)},
		{"answers before it is live", 3, "{do: kill, at: 3s, for: 4s}", func(c *core.Config) { c.Stages.AllowStaleStart = true }},
		{"keeps a cache through a reorg", 4, "{do: reorg, at: 5s, depth: 4}", cache(true)},
		{"stops following", 5, "", func(c *core.Config) { c.Stages.Rule = ceiling(4) }},
	} {
		t.Run(c.name, func(t *testing.T) {
			text := `
storage: real
warmup: 6s
blocks: 5
settle: 40s
queries: {per_second: 5, proofs: 0}
chain: {eras: [{bytes: 4KB}]}
nodes: [{count: 2}]
events: [` + c.event + "]"
			if r := report.New(simulate(t, text, whole)); r.Err() != nil {
				t.Fatalf("whole nodes: %v: %v", r.Err(), r.Violations)
			}
			r := report.New(simulate(t, text, c.spoil))
			if !slices.ContainsFunc(r.Violations, func(v record.Violation) bool { return v.Node == suspect && v.Promise == c.promise }) {
				t.Errorf("promise %d was not found broken: %v", c.promise, r.Violations)
			}
		})
	}
}

func edited(blocks statedb.Blocks, edit func(*statedb.Block)) statedb.Blocks {
	return func(yield func(statedb.Block, error) bool) {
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

type credulous struct{ storage.State }

func (c credulous) Apply(ctx context.Context, blocks statedb.Blocks) error {
	var last statedb.Block
	err := c.State.Apply(ctx, edited(blocks, func(b *statedb.Block) { last = *b }))
	if wrong, ok := errors.AsType[*statedb.WrongRootError](err); ok && wrong.Block == last.Ref {
		last.Root = wrong.Computed
		return c.State.Apply(ctx, statedb.Each(last))
	}
	return err
}

type forgetful struct {
	storage.Store
	commits int
}

func (f *forgetful) Commit(b *blockstore.Batch) error {
	f.commits++
	if f.commits > 10 {
		return nil
	}
	return f.Store.Commit(b)
}

type cached struct {
	storage.State
	mu     sync.Mutex
	values map[string][]byte
}

func (c *cached) Apply(ctx context.Context, blocks statedb.Blocks) error {
	var diffs []*chain.Diff
	if err := c.State.Apply(ctx, edited(blocks, func(b *statedb.Block) { diffs = append(diffs, b.Diff) })); err != nil {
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

func (c *cached) Read(at chain.Ref, keys [][]byte, prove bool, waiter statedb.Waiter) (values, proofs [][]byte, err error) {
	values, proofs, err = c.State.Read(at, keys, prove, waiter)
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

// hasty reports a batch as saved, and writes it only when the next one comes.
type hasty struct {
	storage.Store
	waiting *blockstore.Batch
}

func (s *hasty) Commit(b *blockstore.Batch) (err error) {
	if s.waiting != nil {
		err = s.Store.Commit(s.waiting)
	}
	s.waiting = &blockstore.Batch{Puts: slices.Clone(b.Puts), Progress: b.Progress}
	return err
}

// caching answers with the first value that it read for a key. If it is
// careful it notices the writes of later blocks, but never an unwind.
type caching struct {
	storage.State
	careful bool
	values  map[string][]byte
}

func (s caching) Apply(ctx context.Context, blocks statedb.Blocks) error {
	for b, err := range blocks {
		if err == nil && s.careful {
			for w := range b.Diff.Writes() {
				s.values[string(w.Key)] = w.Value
			}
		}
	}
	return s.State.Apply(ctx, blocks)
}

func (s caching) Read(at chain.Ref, keys [][]byte, prove bool, waiter statedb.Waiter) (values, proofs [][]byte, err error) {
	values, proofs, err = s.State.Read(at, keys, prove, waiter)
	if err != nil || at != s.Head() {
		return values, proofs, err
	}
	for i, key := range keys {
		if known, ok := s.values[string(key)]; ok {
			values[i] = known
		}
		s.values[string(key)] = values[i]
	}
	return values, proofs, nil
}
