package sequencer_test

import (
	"crypto/ed25519"
	"slices"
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

// The first member leads, the second is away, and the third has missed a rotation that is final.
func TestAMemberThatMissedAFinalRotationOutvotesNoMemberThatIsAway(t *testing.T) {
	for name, c := range map[string]struct {
		haveNext []int // the members whose files list the next rotation
		heard    bool  // the second has run with its file before it left
	}{
		"only the one that is away lists the next rotation": {[]int{1}, true},
		"only the leader lists it":                          {[]int{0}, true},
		"only the leader lacks it":                          {[]int{1, 2}, false},
	} {
		t.Run(name, func(t *testing.T) {
			withGroup(t, false, func(g *fakeGroup, a, b, _ *fakeMember) {
				a.seal(2)
				g.giveFiles(0b011)
				final, third := a.seal(3), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
				g.finalize(final)
				next := chain.Sequencer{FromHeight: final.Height + 2, PublicKey: chain.Bytes(third.Public().(ed25519.PublicKey))}
				if !c.heard {
					a.seal(1)
				}
				for _, i := range c.haveNext {
					old := g.members[i].cfg.Genesis
					file := chain.Genesis{ChainID: old.ChainID, Block0: old.Block0, FinalityKey: old.FinalityKey, Sequencers: append(slices.Clone(old.Sequencers), next)}
					g.members[i].restartWith(&file, third)
				}
				if c.heard {
					a.seal(1)
				}
				g.check(b.Close())
				defer b.open()
				if made := confirms(5*time.Second, a); made > 0 {
					g.Errorf("%d blocks were confirmed with a key that one file of three lists", made)
				}
			})
		})
	}
}
