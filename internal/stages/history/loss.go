package history

import (
	"fmt"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages/stage"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// Report counts and logs damage on disk.
func (r *Repairer) Report(err error) {
	r.reports++
	r.loop.Log.Error("data on disk is damaged and will be fetched or built again; check the disk", "err", err)
}

// reportHeaders is Report, unless their key has changed. The store reports any damage there by itself.
func (r *Repairer) reportHeaders(lost *storage.LostHeaders) {
	if !r.saver.Durable().Rekeyed.Has(lost.Last) {
		r.Report(lost)
	}
}

// takeLosses adds to the gaps whatever the store has found damaged up to the head. Above
// that, a loss is met by the stage that needs the block.
func (r *Repairer) takeLosses() {
	if !r.head.HasState() {
		return
	}
	for _, span := range r.store.TakeLost() {
		span.Last = min(span.Last, r.head.Height())
		if span.First <= span.Last && r.lost.With(span.First, span.Last).Count() > r.lost.Count() {
			r.Report(fmt.Errorf("blocks %s are %w", span, blockstore.ErrDamaged))
			r.AddGap(span.First, span.Last)
		}
	}
}

// seekUnjudged keeps in the gaps the blocks up to the head that have yet to meet the rule.
func (r *Repairer) seekUnjudged() {
	for _, span := range r.finality.Unjudged() {
		last := min(span.Last, r.head.Height())
		if r.head.HasState() && r.gaps.With(span.First, last).Count() > r.gaps.Count() {
			r.AddGap(span.First, last)
		}
	}
}

// LoseHeaders has final headers fetched again: as a gap if the head has passed them,
// and otherwise at once.
func (r *Repairer) LoseHeaders(lost *storage.LostHeaders) {
	switch {
	case r.head.HasState() && lost.Last <= r.head.Recent()[0].Height:
		r.LoseApplied(lost)
	case !r.finality.Unreadable():
		if lost.Tip != r.finality.Checkpoint() { // that header has never been here
			r.reportHeaders(lost)
		}
		r.finality.Lose(*lost)
	}
}

// LoseApplied has headers of the head's chain fetched again, as a gap.
func (r *Repairer) LoseApplied(lost *storage.LostHeaders) {
	if !r.gaps.Has(lost.Last) {
		r.reportHeaders(lost)
		r.AddGap(lost.First, lost.Last)
	}
}

// LosePayload has a payload fetched again: as any missing one if it has yet to be
// applied, and otherwise as a gap.
func (r *Repairer) LosePayload(lost storage.LostPayload) {
	h := lost.Header
	if h.Ref() == r.base.held {
		r.base.held = chain.Ref{} // so judgeBase reads it again, and wants what is gone
	}
	n := r.tree.Get(h.Ref())
	switch {
	case n == nil && r.tree.Folded(h.Height) && h.Height <= r.head.Height(): // the gap is checked before anything is fetched
	case n == nil && h.Height > r.tree.Root().Height:
		return
	case n != nil && n != r.tree.Root():
		if n.Dead() || !r.saver.Lose(n, lost.Parts) {
			return
		}
		if r.tree.Ancestor(r.head.Applied(), n.Height) != n {
			r.Report(&lost)
			r.tree.SetWhole(n, false)
			r.lookAhead(n)
			return
		}
	}
	if r.history.keeps(h.Height) && !r.gaps.Has(h.Height) {
		r.Report(&lost)
		r.AddGap(h.Height, h.Height)
	}
}

// lookAhead checks the saved blocks after a lost one. Losses come in runs, and a
// replay that met them one by one would wait a round trip and an fsync for each.
func (r *Repairer) lookAhead(lost *stage.Node) {
	if r.lookingAhead || !r.tree.OnBest(lost) {
		return
	}
	in := &inspection{first: lost.Height + 1, last: lost.Height, maxBytes: repairHeights * chain.MaxPayloadBytes}
	for len(in.recent) < repairHeights {
		n := r.tree.BestAt(in.last + 1)
		if n == nil || !n.Notes.Saved().Has(blockstore.Whole) {
			break
		}
		in.recent = append(in.recent, n.Header)
		in.last = n.Height
	}
	if len(in.recent) == 0 {
		return
	}
	r.lookingAhead = true
	r.inspect(in, func(valid bool) {
		if valid || !r.head.HasState() { // a snapshot that is being rolled forward needs them too
			for _, lost := range in.lostPayloads {
				r.LosePayload(lost)
			}
		}
		r.lookingAhead = false
	})
}
