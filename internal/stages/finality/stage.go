package finality

import (
	"bytes"
	"slices"

	"github.com/tessel-network/tessel/internal/stages/view"
	"github.com/tessel-network/tessel/internal/storage"
)

// Step reads the final headers that the head is nearing, and compares what waits to be.
func (t *Tracker) Step() {
	t.head.EndRebuild(t.Top().Height)
	t.Load()
	t.Check()
	t.reviewDoubts()
}

// Report adds what is final.
func (t *Tracker) Report(p *view.Picture) {
	saved := t.saver.Durable()
	p.Final, p.Unlinked, p.Unconfirmed = storage.LinkedRuns(saved), saved.Final[1:], storage.Unconfirmed(saved.Earlier)
	p.TopFinal = t.Top()
	c := saved.Certificate
	if !bytes.Equal(saved.FinalityKey, t.finalityKey) { // until the next commit; the record is saved already
		c = t.keys.Record().FinalityCertificate()
	}
	if c != nil {
		p.Certificate, p.Certified = c, c.Block
	}
	for _, run := range slices.Backward(p.Unlinked) {
		if run.Empty() && run.End() != saved.Checkpoint {
			p.UnseenCertified = run.End()
		}
	}
}
