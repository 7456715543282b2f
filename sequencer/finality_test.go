package sequencer_test

import (
	"context"
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/seal"
)

// certifyingNode has certificates.
type certifyingNode struct{ *treeNode }

func (n certifyingNode) Certificate(ctx context.Context) (*chain.Certificate, error) {
	status, err := n.Status(ctx)
	return chain.SignCertificate(network.Genesis.Network(), status.Certified, network.FinalityKey), err
}

func (n certifyingNode) ForceCertificate(_ context.Context, c *chain.Certificate) error {
	n.set(func() { n.final = c.Block })
	return nil
}

func TestAMemberWhoseNodeIsCutOffStillForgetsFinalBlocks(t *testing.T) {
	wantFinalBlocksForgotten(t, func(n *treeNode) { n.settling.Store(true) })
}

func wantFinalBlocksForgotten(t *testing.T, harm func(*treeNode)) {
	withGroup(t, false, func(g *fakeGroup, a, b, _ *fakeMember) {
		for _, m := range g.members {
			m.cfg.Node = certifyingNode{m.node}
			m.reopen()
		}
		final := a.seal(3)
		harm(b.node)
		a.node.set(func() { a.node.final = final.Ref() })
		defer b.run(func(*seal.Sealed) {})()
		if a.seal(20); b.journal.Header(final.Ref()) != nil {
			g.Error("it keeps block", final.Ref())
		}
	})
}

func TestAMemberWhoseNodeIsDownStillForgetsFinalBlocks(t *testing.T) {
	testmark.KnownBug(t, "B1061")
	wantFinalBlocksForgotten(t, func(n *treeNode) { n.down.Store(true) })
}

func TestAMemberWhoseNodeIsCutOffWithAPeerStillForgetsFinalBlocks(t *testing.T) {
	wantFinalBlocksForgotten(t, func(*treeNode) {})
}
