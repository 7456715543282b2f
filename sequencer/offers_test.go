package sequencer_test

import (
	"context"
	"testing"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/seal"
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

// unchallengedNode has no nonces waiting.
type unchallengedNode struct{ certifyingNode }

func (n unchallengedNode) Status(ctx context.Context) (api.Status, error) {
	status, err := n.treeNode.Status(ctx)
	status.Challenge = chain.Challenge{}
	return status, err
}

func TestALeaderWhoseNodeLagsInFinalityCoversNoncesThoughBlocksAreSparse(t *testing.T) {
	for lag, want := range map[time.Duration]chain.Challenge{3 * time.Second: challenge, 12 * time.Second: {}} {
		withGroup(t, false, func(g *fakeGroup, a, b, _ *fakeMember) {
			b.cfg.Node = unchallengedNode{certifyingNode{b.node}}
			b.reopen()
			a.cfg.Node = laggingNode{a.node}
			a.reopen()
			final := a.seal(3).Ref()
			defer b.run(func(*seal.Sealed) { g.Error("the lead has moved") })()
			time.Sleep(15*time.Second - lag)
			b.node.set(func() { b.node.final = final })
			time.Sleep(lag)
			if got := a.seal(1).Challenge; got != want {
				g.Errorf("its node has lacked a certificate for %s, and the block carries %v", lag, got)
			}
		})
	}
}
