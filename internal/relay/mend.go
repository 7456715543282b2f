package relay

import (
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/segment"
)

// This file lets a node that has been handed a block finish a segment of it that was half sent. One chunk
// has the signature, and the rest follows from the block. So it needs no signer, and does not wait for an election.

// keep holds on to a block from this node's signer while its segments are still on their way.
func (w *window) keep(b *chain.Block) {
	a := w.byID[w.runOf(b.Header).Attempt]
	if a != nil && a.header != nil && a.header.Hash() == b.Header.Hash() && a.block == nil && !a.isWhole() {
		a.block, a.keptAt = b, w.env.Now()
		w.charge(a, b.Header.PayloadBytes())
		w.mend()
	}
}

// mend codes again the segments of kept blocks whose chunks have stopped coming.
func (w *window) mend() {
	now := w.env.Now()
	for _, a := range slices.Clone(w.attempts) {
		if a.block == nil {
			continue
		}
		for _, pt := range a.parts {
			if pt.manifest != nil && !pt.complete() && !pt.recoded && now.Sub(a.chunkAt) > judgeAfter {
				w.recode(pt, a.block)
			}
		}
		if a.isWhole() || now.Sub(a.keptAt) > stallTimeout {
			w.charge(a, -a.header.PayloadBytes())
			a.block = nil
		}
	}
}

func (w *window) recode(pt *part, b *chain.Block) {
	pt.recoded = true
	var whole *segment.Segment
	manifest := pt.manifest
	job := machine.Job{Queue: machine.Compute, Cost: machine.Cost{CodedBytes: manifest.Bytes()}}
	job.Run = func() { whole = segment.Recode(manifest, b) }
	w.env.Do(job, func() {
		if pt.mended = whole != nil && !pt.complete(); pt.mended {
			pt.completeAt = w.env.Now()
			w.repair.stop(pt)
			w.holdWhole(pt, whole)
		}
	})
}

// hasCome reports that the relay has brought all of a segment, or that it was published here.
func (pt *part) hasCome() bool { return pt.whole != nil && !pt.mended }
