package main

import (
	"context"
	"fmt"
)

// devAPI is served beside the engine's own methods, with the prefix dev_.
type devAPI struct{ rollup *rollup }

// Reorg replaces the last blocks with one that is heavier than all of them. Their transactions go into that and the next.
func (d devAPI) Reorg(ctx context.Context, depth uint64) error {
	return d.rollup.order(ctx, func(ctx context.Context) error {
		if err := d.rollup.unwind(ctx, depth); err != nil {
			return err
		}
		return d.rollup.advance(ctx)
	})
}

// Handover has another signer lead.
func (d devAPI) Handover(ctx context.Context) error {
	return d.rollup.order(ctx, d.rollup.sequencer.PassLead)
}

// Crash stops the leader for good, with no handover. The other two elect one of themselves.
func (d devAPI) Crash(ctx context.Context) error {
	return d.rollup.order(ctx, func(context.Context) error { return d.rollup.crash() })
}

func (r *rollup) crash() error {
	r.up.Store(false)
	return r.member.Close()
}

// order has run call f between two blocks, once this signer leads.
func (r *rollup) order(ctx context.Context, f func(context.Context) error) error {
	done := make(chan error)
	select {
	case r.orders <- func() { done <- f(ctx) }:
		return <-done
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (r *rollup) unwind(ctx context.Context, depth uint64) error {
	status, err := r.node.Status(ctx)
	if err != nil {
		return err
	}
	head := r.sequencer.Head().Height
	if unsettled := head - status.Certified.Height; depth < 1 || depth > unsettled {
		return fmt.Errorf("the depth must be from 1 to %d, since older blocks are final", unsettled)
	}
	return r.requeue.Unwind(ctx, numberAt(max(head-depth, heightOf(0))), func() error {
		if err := r.sequencer.Unwind(r.applied[head-depth]); err != nil {
			return err
		}
		return r.sequencer.Lead(ctx) // which rewinds the engine
	})
}
