package sequencer_test

import (
	"context"
	"testing"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
)

// laggingNode has nonces that have waited for long, and takes no certificate.
type laggingNode struct{ *treeNode }

func (n laggingNode) Status(ctx context.Context) (api.Status, error) {
	status, err := n.treeNode.Status(ctx)
	status.AgedChallenge = status.Challenge
	return status, err
}

func TestALeadersOwnChallengeIsTakenOnlyWithTheOtherMembersFinality(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, a, b, _ *fakeMember) {
		a.cfg.Node, b.cfg.Node = laggingNode{a.node}, certifyingNode{b.node}
		a.reopen()
		b.reopen()
		final := a.seal(3)
		g.wantNodesAt(final)
		b.node.set(func() { b.node.final = final.Ref() })
		time.Sleep(time.Second)
		b.leads()
		a.reopen()
		if a.seal(1).Challenge != (chain.Challenge{}) {
			g.Error("it has proved old finality")
		}
		a.node.set(func() { a.node.final = final.Ref() })
		if a.seal(1).Challenge != challenge {
			g.Error("it proves nothing, though its node has the certificate")
		}
	})
}
