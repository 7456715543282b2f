package history

import "github.com/tessel-network/tessel/internal/stages/view"

// Step repairs, and scrubs in the time that is left.
func (h *History) Step() {
	h.repairer.Step()
	h.scrubber.Step()
}

// Resuming reports that the base is being judged.
func (h *History) Resuming() bool { return h.repairer.base.reading }

// Report adds which blocks the node has.
func (h *History) Report(p *view.Picture) {
	p.Start, p.Kept, p.Gaps, p.Applied = h.start, h.kept, h.repairer.gaps, h.applied
	if p.Rekeyed = h.saver.Durable().Rekeyed; h.kept.From > h.start+1 {
		p.PrunedBelow = h.kept.From
	}
	p.HeldBase, p.BaseUnjudged = h.HeldBase(), h.repairer.unjudged()
	if p.HasState && h.base.Height > 0 {
		p.Base = h.base
	}
	p.Counters.Damaged, p.Counters.BytesScrubbed = max(p.Counters.Damaged, h.repairer.reports), h.scrubber.bytes
}
