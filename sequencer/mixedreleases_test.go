package sequencer_test

import (
	"context"
	"testing"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/sequencer"
)

// oldNode is of release 3a3940b7, which names neither itself nor a peer.
type oldNode struct{ sequencer.Node }

func (n oldNode) Status(ctx context.Context) (api.Status, error) {
	status, err := n.Node.Status(ctx)
	status.Neighbours = nil
	return status, err
}

func TestAMembersNodeOfAnEarlierReleaseIsRefusedAndIsNoWitness(t *testing.T) {
	testmark.Slow(t)
	for _, old := range []int{1, 2, 3} {
		withGroup(t, false, func(g *fakeGroup, a, _, _ *fakeMember) {
			a.seal(2)
			heard := g.restartAmong(0, 1, 2, 9)
			for _, m := range g.members {
				m.leads() // each learns which nodes are the members'
			}
			for _, m := range g.members[:old] {
				m.cfg.Node = oldNode{m.cfg.Node}
			}
			g.restart()
			if made := confirms(30*time.Second, g.members...); made > 0 {
				g.Errorf("with %d such nodes, %d blocks were confirmed without a witness", old, made)
			}
			g.wantError(a.obstacle(), "older than release 28fb20fa")
			heard.Store(&[]byte{0, 1, 2, 9})
			if made := confirms(8*time.Second, g.members...); (made > 0) != (old < 3) {
				g.Errorf("with %d such nodes and a witness, %d blocks were confirmed", old, made)
			}
		})
	}
}
