package finality

import (
	"fmt"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// HasCertificate reports whether a certificate that the node holds is known, without the disk, to make a block final.
func (t *Tracker) HasCertificate(block chain.Ref) bool {
	final, known := t.KnownAt(block.Height)
	overtaken := known && final == block.Hash && block.Height > t.terms.Checkpoint.Height && !t.Halted()
	return overtaken || names(t.certificate, block) || names(t.saver.Durable().Conflict, block)
}

// Submission is what has become of a certificate from the node's own signer.
type Submission struct {
	*chain.Certificate
	tracker  *Tracker // that took it, or nil
	reading  bool     // the final header at its height is being read
	compared bool     // with the final block at its height, which is its own if it has begun a run
}

// Submit is Offer for the node's own signer, whose certificate is compared however many others are.
func (t *Tracker) Submit(c *chain.Certificate) *Submission {
	s := &Submission{Certificate: c, tracker: t}
	t.offer(c, false)
	if t.loop.Stopped() || t.evidence.Finding.Permanent() {
		return s
	}
	s.reading = true
	started := t.lookUp(claim{c.Block, c}, func(compared bool) { s.reading, s.compared = false, compared })
	if !started {
		s.reading = false
	}
	return s
}

// Saved reports whether a certificate that was submitted is durable, or its block is
// on the final chain and that is durable. If not, it hurries the next commit. It fails if the
// certificate has been neither kept nor found to agree with a higher one.
func (t *Tracker) Saved(c *Submission) (bool, error) {
	durable, height := t.saver.Durable(), c.Block.Height
	reaches := func(r blockstore.Run) bool { return r.First <= height+1 && height <= r.Last }
	switch {
	case c.reading && c.tracker == t:
	case names(durable.Conflict, c.Block), names(durable.Certificate, c.Block):
		return true, nil
	case names(t.evidence.Conflict, c.Block), names(t.certificate, c.Block):
	case t.Halted() && (t.evidence.Conflict != nil || !c.compared):
		return false, fmt.Errorf("the node has halted: %s", t.halt)
	case !c.compared || !slices.ContainsFunc(t.runs, reaches):
		return false, fmt.Errorf("the certificate for block %s is not confirmed: the node has a higher one, and lacks the headers to compare them; "+
			"submit it again once the node has caught up, or to a node whose headers go back to that block", c.Block)
	case slices.ContainsFunc(durable.Final, reaches) && durable.Certificate != nil && durable.Certificate.Block.Height >= height:
		return true, nil
	}
	if t.saver.HurryQueued() {
		t.loop.React()
	}
	return false, nil
}
