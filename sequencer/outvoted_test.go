package sequencer_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/seal"
)

type nodeWithPeers struct {
	*treeNode
	peers api.PeerCounts
}

func (n nodeWithPeers) Status(ctx context.Context) (api.Status, error) {
	status, err := n.treeNode.Status(ctx)
	status.Peers = n.peers
	return status, err
}

func TestStandbysWhoseNodesHearOnlyEachOtherOustNoLeader(t *testing.T) {
	testmark.Slow(t)
	withGroup(t, false, func(g *fakeGroup, a, b, c *fakeMember) {
		valid := a.seal(2)
		g.wantNodesAt(a.seal(1))
		var made atomic.Int64
		for _, m := range []*fakeMember{b, c} {
			m.node.dropAbove(valid)
			m.cfg.Node = nodeWithPeers{m.node, api.PeerCounts{Inbound: 1}}
			m.restartWith(rotatedAt(3), nextKey)
			defer m.run(func(*seal.Sealed) { made.Add(1) })()
		}
		a.cfg.Node = nodeWithPeers{a.node, api.PeerCounts{Outbound: 8}}
		a.restartWith(a.cfg.Genesis, a.key)
		g.elect(a)
		defer a.run(func(*seal.Sealed) {})()
		if time.Sleep(40 * time.Second); made.Load() > 0 {
			g.Errorf("%d blocks have been signed in place of confirmed ones", made.Load())
		}
	})
}
