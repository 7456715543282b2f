package sequencer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
)

// The group starts with a file from before a rotation, as from an old backup. The holder of the
// retired key has given its nodes the true blocks, signed again, and it carries on from the fifth.
func TestAGroupThatCarriedOnFromAVoidSignatureGoesOnWithTheRightFile(t *testing.T) {
	for _, c := range []struct{ signed, length, final int }{{2, 5, 0}, {2, 5, 5}, {2, 6, 4}, {2, 9, 8}, {0, 5, 5}, {0, 6, 0}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			withGroup(t, false, func(g *fakeGroup, a, _, _ *fakeMember) {
				blocks := g.branchFrom(network.Genesis.Block().Header, c.length)
				for _, m := range g.members {
					m.hear(blocks[:5])
				}
				a.build()
				a.seal(c.signed)
				for _, m := range g.members {
					m.node = newTreeNode()
					for _, b := range blocks {
						if b.Header.Height >= 3 {
							b = &chain.Block{Header: b.Header.Fields.Sign(nextKey), Body: b.Body, Diff: b.Diff}
						}
						m.hear([]*chain.Block{b})
					}
					if m.cfg.Node = m.node; c.final > 0 {
						m.node.set(func() { m.node.final = blocks[c.final-1].Header.Ref() })
					}
					m.restartWith(rotatedAt(3), nextKey)
				}
				if g.elect(a); c.length > 5 && c.final < c.length { // the journal has never had the last blocks
					confirms(8*time.Second, g.members...)
					g.adoptNamed(last(blocks).Header)
				}
				if confirms(20*time.Second, g.members...) == 0 {
					g.Fatal("the chain does not go on:", a.obstacle())
				}
				<-g.last // or the entry would go to a journal that is being opened again
				for _, m := range g.members {
					m.restartWith(rotatedAt(3), nextKey)
					if m.leads(); m.obstacle() != nil {
						g.Error("a member cannot build:", m.obstacle())
					}
				}
				a.node.set(func() {
					if path := a.node.chain(); len(path) <= c.length+1 || path[c.length].Header.Ref() != last(blocks).Header.Ref() {
						g.Error("it has left the true chain")
					}
				})
			})
		})
	}
}
