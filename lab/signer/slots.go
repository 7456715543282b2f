package signer

import (
	"iter"
	"time"

	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/lab/scenario"
)

// Slot is a block that the plan asks of a real group of signers. Its contents do not depend on
// whether earlier slots were filled, so any member can take over at any one.
type Slot struct {
	At       time.Duration
	Workload refchain.Workload // before the block
	shape    refchain.Shape
}

// Payload makes the block's contents.
func (s Slot) Payload() refchain.Payload { return s.Workload.NextPayload(s.shape) }

// Slots yields those of the whole run.
func Slots(plan *scenario.Plan) iter.Seq[Slot] {
	return func(yield func(Slot) bool) {
		w, sizes := newWorkload(plan), plan.Rand("signer")
		for i := range plan.Chain.HistoryBlocks() {
			w.Skip(shapeOf(scenario.SizeOf(plan.Chain.History, i, sizes.Float64())))
		}
		for at := range plan.Signings() {
			shape := shapeOf(plan.Chain.BlockSize(plan.LastBlockBy(at), sizes.Float64()))
			if !yield(Slot{at, w, shape}) {
				return
			}
			w.Skip(shape)
		}
	}
}

func newWorkload(plan *scenario.Plan) refchain.Workload {
	c := plan.Chain
	return refchain.New(plan.Seed, refchain.Params{
		CreateShare: 1 - c.Overwrites - c.Deletes, DeleteShare: c.Deletes, Skew: c.KeySkew,
		MinValueBytes: c.MinValue, MaxValueBytes: c.MaxValue,
	})
}
