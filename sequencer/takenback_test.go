package sequencer_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tessel-network/tessel/chain"
)

// rotateAndGoOn has the next key sign 70 blocks from height 3, and returns block 2.
func (g *fakeGroup) rotateAndGoOn(signer *fakeMember) *chain.Header {
	for _, m := range g.members {
		m.cfg.NextKey = nextKey
		m.restartWith(rotatedAt(3), m.key)
	}
	below := signer.seal(2)
	signer.seal(70)
	synctest.Wait()
	return below
}

func TestTheOldKeyCarriesOnOnceARotationIsTakenBack(t *testing.T) {
	back := rotatedAt(3)
	back.Sequencers[1].PublicKey = back.Sequencers[0].PublicKey
	withEachSigner(t, false, func(g *fakeGroup, a *fakeMember) {
		below := g.rotateAndGoOn(a)
		for _, m := range g.members {
			m.node.dropAbove(below)
			m.restartWith(back, m.key)
		}
		g.members[1].leads()
		g.elect(a)
		if next := a.seal(1); next.ParentRef() != below.Ref() {
			g.Fatal("it has built on block", next.ParentRef())
		}
		for _, more := range []int{10, 56} { // finality leaves many of the withdrawn key's blocks in the journal, and then one
			final := a.seal(more)
			a.node.set(func() { a.node.final = final.Ref() })
			a.seal(2)
			a.Finalize(final.Height)
			a.restartWith(back, a.key)
		}
	})
}

func TestAStandbyThatMissedARotationAsksForTheFileAndCallsNothingDamaged(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, a, b, _ *fakeMember) {
		g.rotateAndGoOn(a)
		b.restartWith(network.Genesis, b.key)
		a.seal(1)
		if b.leads(); b.journal.ReadErr() != nil || !strings.Contains(fmt.Sprint(b.obstacle()), "new genesis file") {
			g.Errorf("the journal reports %v, and the obstacle is %v", b.journal.ReadErr(), b.obstacle())
		}
	})
}
