package sequencer_test

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
)

func TestAMemberThatMissedAFinalRotationMakesNoMajorityForALeaderThatMissedTheNext(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, a, b, _ *fakeMember) {
		a.seal(2)
		g.giveFiles(0b011)
		tip := a.seal(3)
		g.finalize(tip)
		third, twice := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), rotatedAt(3)
		twice.Sequencers = append(twice.Sequencers, chain.Sequencer{FromHeight: tip.Height + 1, PublicKey: chain.Bytes(third.Public().(ed25519.PublicKey))})
		b.restartWith(twice, third)
		if made := confirms(2*time.Second, a); made > 0 {
			g.Errorf("%d blocks were confirmed with a key that one file of three lists", made)
		}
	})
}

func TestAMemberThatHasRestartedDoesNotCountWithItsOldFile(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, a, b, c *fakeMember) {
		b.restartWith(rotatedAt(3), nextKey)
		a.seal(2)
		a.deaf.Store(true) // until the next survey
		c.restartWith(rotatedAt(3), nextKey)
		if made := confirms(time.Second, a); made > 0 {
			g.Errorf("%d blocks were confirmed that a majority disowns", made)
		}
	})
}
