package sim

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/blockstore"
	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/state"
	"github.com/tessel-network/tessel/lab/record"
)

// trusting takes whatever root it computes for the signed one.
type trusting struct{ *stages.OnDisk }

func (s trusting) Apply(ctx context.Context, blocks state.Blocks) error {
	for b, err := range blocks {
		if err == nil {
			b.Root, _ = s.RootAfter(b.Diff)
			err = s.OnDisk.Apply(ctx, state.Each(b))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// hasty reports a batch as saved, and writes it only when the next one comes.
type hasty struct {
	stages.Store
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
	stages.State
	careful bool
	values  map[string][]byte
}

func (s caching) Apply(ctx context.Context, blocks state.Blocks) error {
	for b, err := range blocks {
		if err == nil && s.careful {
			for w := range b.Diff.Writes() {
				s.values[string(w.Key)] = w.Value
			}
		}
	}
	return s.State.Apply(ctx, blocks)
}

func (s caching) Read(at chain.Ref, keys [][]byte, prove bool) (values, proofs [][]byte, err error) {
	values, proofs, err = s.State.Read(at, keys, prove)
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

// picky finds fault with every block above a height.
type picky uint64

func (p picky) Check(b *chain.Block) error {
	if b.Header.Height > uint64(p) {
		return errors.New("too high")
	}
	return nil
}

func TestABrokenNodeIsCaughtForEachPromiseAndAWholeOneIsNot(t *testing.T) {
	const suspect = 1
	cache := func(careful bool) func(*core.Config) {
		return func(c *core.Config) { c.State = caching{c.State, careful, make(map[string][]byte)} }
	}
	for _, c := range []struct {
		name    string
		promise int
		event   string
		spoil   func(*core.Config)
	}{
		{"skips the root check", 1, "{do: bad-block, at: 3s}", func(c *core.Config) { c.State = trusting{c.State.(*stages.OnDisk)} }},
		{"reports before it saves", 2, "{do: power-cut, at: 5s, for: 1s}", func(c *core.Config) { c.Store = &hasty{Store: c.Store} }},
		{"answers from an old cache", 3, "", cache(false)},
		{"answers before it is live", 3, "{do: kill, at: 3s, for: 4s}", func(c *core.Config) { c.Stages.AllowStaleStart = true }},
		{"keeps a cache through a reorg", 4, "{do: reorg, at: 5s, depth: 4}", cache(true)},
		{"stops following", 5, "", func(c *core.Config) { c.Stages.Rule = picky(4) }},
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
			if _, r := simulate(t, text, Options{}); r.Err() != nil {
				t.Fatalf("whole nodes: %v: %v", r.Err(), r.Violations)
			}
			_, r := simulate(t, text, Options{Adjust: func(node int, cfg *core.Config) {
				if node == suspect {
					c.spoil(cfg)
				}
			}})
			if !slices.ContainsFunc(r.Violations, func(v record.Violation) bool { return v.Node == suspect && v.Promise == c.promise }) {
				t.Errorf("promise %d was not found broken: %v", c.promise, r.Violations)
			}
		})
	}
}
