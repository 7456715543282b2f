package main

import (
	"context"
	"errors"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
)

type backlogCommand struct {
	storeFlags
	Seed   uint64 `default:"1" help:"The seed of the history that the state holds."`
	Blocks int    `default:"900"`
	// Full is another workload and no gain. It is off because history's blocks are the usual case.
	// Turn it on for the worst. See journal/backlog.md.
	Full bool `help:"Full blocks, in place of the history's."`
}

// Run also times undoing the last block, which must not cost the whole backlog.
func (c *backlogCommand) Run() error {
	s, closeStore, err := c.open()
	if err != nil {
		return err
	}
	head := s.Head().Height
	workload := refchain.New(c.Seed, refchain.Reference)
	shape := refchain.History
	for range head {
		workload.Skip(shape)
	}
	if c.Full {
		shape = refchain.Full
	}
	diffs := generate(&workload, shape, c.Blocks)
	start := used()
	err = s.Produce(context.Background(), diffs, func(i int, _ chain.Hash) (chain.Ref, error) {
		return chain.Ref{Height: head + 1 + uint64(i)}, nil
	})
	report("backlog", slices.Concat([]any{"blocks", c.Blocks}, start.since(), sizes(s))...)
	start = used()
	if err == nil {
		err = s.Unwind(s.Head().Height - 1)
		report("unwind", append([]any{"blocks", 1}, start.since()...)...)
	}
	return errors.Join(err, closeStore())
}
