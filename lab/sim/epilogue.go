package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/lab/record"
	"github.com/tessel-network/tessel/lab/steady"
)

// epilogueTime is how long a certificate may take to reach a node and be saved there.
const epilogueTime = 5 * time.Second

// epilogue settles whether a node that ends in the wait for finality waits for nothing else. Such a node has lost
// the record of its former head, and may not answer before a new block is final, which a short run need not reach.
// So the tip is certified after the end. Only a node that then answers is excused, and no other gains time.
func (s *simulation) epilogue() {
	var waiting []*node
	for _, n := range s.nodes {
		if n.Honest() && n.awaitsFinality() && n.keptPace() {
			waiting = append(waiting, n)
		}
	}
	if len(waiting) == 0 {
		return
	}
	steps := map[*record.Node]int{}
	for _, r := range s.run.Nodes {
		steps[r] = len(r.Steps)
	}
	// The last blocks may be on their way, as to any node. It must get them without the certificate, out of the same time.
	deadline := s.net.Now() + epilogueTime
	isBehind := func(n *node) bool { return !n.isAtTip() }
	for slices.ContainsFunc(waiting, isBehind) && s.net.Now() < deadline {
		s.net.RunUntil(min(deadline, s.net.Now()+100*time.Millisecond))
	}
	waiting = slices.DeleteFunc(waiting, isBehind)
	certificate := chain.SignCertificate(s.signer.Genesis.Network(), s.signer.Tip().Ref(), s.signer.FinalityKey)
	s.checker.Certified(certificate)
	s.submit(certificateCall(certificate))
	s.net.RunUntil(deadline)
	for _, n := range waiting {
		if n.core != nil {
			status := n.core.Stages.Status()
			n.record.AwaitedFinality = status.Mode == stages.Live && status.Head.Ref() == certificate.Block
		}
	}
	for r, count := range steps {
		r.Steps = r.Steps[:count]
	}
}

// awaitsFinality takes the node's word only if its disk was harmed and may lack its proof, it has not
// answered since its start, and nothing signed since its start is final.
func (n *node) awaitsFinality() bool {
	if !n.flipped || n.proven || n.wasLive || n.core == nil || n.sim.publisher.core == nil {
		return false
	}
	if c := n.sim.signer.Certificate(); c != nil {
		for _, b := range n.sim.run.Blocks {
			if b.Ref == c.Block && b.SignedAt > n.startedAt {
				return false
			}
		}
	}
	return strings.Contains(n.core.Stages.Status().Reason, "waiting for a new block to become final")
}

// isAtTip lets a node lack the last block.
func (n *node) isAtTip() bool {
	if n.core == nil {
		return false
	}
	head, tip := n.core.Stages.Status().Head, n.sim.signer.Tip()
	return head.Ref() == tip.Ref() || head.Hash() == tip.Parent
}

// keptPace bounds the lag at the end itself. The chain stops there, so even a node that had not followed it could catch up.
func (n *node) keptPace() bool {
	run, head := n.sim.run, n.head()
	return n.isAtTip() || !slices.ContainsFunc(run.Blocks, func(b record.Block) bool {
		return !b.Invalid && b.Height > head.Height && b.SignedAt < run.End-steady.MaxLag
	})
}
