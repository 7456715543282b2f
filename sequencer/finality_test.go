package sequencer_test

import (
	"context"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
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
	wantFinalBlocksForgotten(t, func(m *fakeMember) { m.node.settling.Store(true) })
}

func wantFinalBlocksForgotten(t *testing.T, harm func(*fakeMember)) {
	withGroup(t, false, func(g *fakeGroup, a, b, _ *fakeMember) {
		for _, m := range g.members {
			m.cfg.Node = certifyingNode{m.node}
			m.reopen()
		}
		final := a.seal(3)
		harm(b)
		a.node.set(func() { a.node.final = final.Ref() })
		defer b.run(func(*seal.Sealed) {})()
		if a.seal(20); b.journal.Header(final.Ref()) != nil {
			g.Error("it keeps block", final.Ref())
		}
	})
}

func TestAMemberWhoseNodeIsDownStillForgetsFinalBlocks(t *testing.T) {
	wantFinalBlocksForgotten(t, func(m *fakeMember) {
		m.node.down.Store(true)
		m.journalFS.free.Store(10_000)
	})
}

func TestAMemberWhoseEngineIsDownStillForgetsFinalBlocks(t *testing.T) {
	wantFinalBlocksForgotten(t, func(m *fakeMember) {
		m.engine.down.Store(true)
		m.journalFS.free.Store(10_000)
	})
}

func TestAMemberLeadsOnceItsNodeIsBackWithTheBlocksThatThereWasNoRoomFor(t *testing.T) {
	for _, room := range []bool{true, false} {
		withGroup(t, false, func(g *fakeGroup, a, b, _ *fakeMember) {
			if b.node.down.Store(true); !room {
				b.journalFS.free.Store(10_000)
			}
			final := a.seal(3)
			a.node.set(func() { a.node.final = final.Ref() })
			tip := a.seal(8)
			b.leads()
			if b.node.down.Store(false); !room {
				a.node.set(func() { // it plays the peer
					for _, block := range a.node.chain()[1 : final.Height+1] {
						g.check(b.node.SubmitBlock(g.Context(), block))
					}
				})
			}
			time.Sleep(time.Second)
			g.wantNodesAt(tip)
			g.elect(b)
			g.wantNodesAt(b.seal(1))
		})
	}
}

func TestAMemberWhoseNodeIsCutOffWithAPeerStillForgetsFinalBlocks(t *testing.T) {
	wantFinalBlocksForgotten(t, func(*fakeMember) {})
}

// Each call to its node takes so long that finality has passed its own head by then.
func TestAMemberWhoseNodeHangsStillForgetsFinalBlocks(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, a, b, _ *fakeMember) {
		first := a.seal(1)
		b.node.hung.Store(true)
		b.journalFS.free.Store(10_000)
		defer b.run(func(*seal.Sealed) {})()
		for range 50 {
			final := a.seal(1)
			a.node.set(func() { a.node.final = final.Ref() })
		}
		if b.journal.Header(first.Ref()) != nil {
			g.Error("it keeps block", first.Ref())
		}
	})
}

func TestAMemberThatMissedARotationStillForgetsFinalBlocksAndLeadsWithTheNewFile(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, a, _, c *fakeMember) {
		a.seal(2)
		g.giveFiles(0b011)
		c.journalFS.free.Store(10_000)
		final := a.seal(3)
		a.node.set(func() { a.node.final = final.Ref() })
		tip := a.seal(8)
		if c.leads(); c.journal.Recall(final.Ref()) != nil {
			g.Fatal("it keeps block", final.Ref())
		}
		for range 2 {
			if g.elect(c); c.leads() || c.obstacle() == nil {
				g.Fatal("it would build with the old file")
			}
			c.restartWith(network.Genesis, c.key)
		}
		g.finalize(final)
		c.restartWith(rotatedAt(3), c.key)
		g.elect(c)
		if next := c.seal(1); next.ParentRef() != tip.Ref() {
			g.Error("it has built on block", next.ParentRef())
		}
	})
}
