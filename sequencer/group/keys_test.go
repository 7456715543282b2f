package group

import (
	"slices"
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/sequencer/journal"
)

func TestALeaderKnowsARestartedMembersFileBeforeThatSavesAnEntry(t *testing.T) {
	testmark.Slow(t)
	c, old := runningCluster(t, 3), network.Genesis
	for round := range uint64(4) {
		file := &chain.Genesis{ChainID: old.ChainID, Block0: old.Block0, FinalityKey: old.FinalityKey}
		file.Sequencers = append(slices.Clone(old.Sequencers), chain.Sequencer{FromHeight: 1000 + round, PublicKey: file.FinalityKey})
		leader, others := c.roles()
		c.eventually("the leader hears both others", func() bool { heard, _ := leader.group().Others(); return len(heard) == 2 })
		restarted := others[0]
		c.kill(restarted)
		restarted.cfg.Genesis = file
		c.start(restarted)
		c.eventually("it takes part", func() bool { _, known := restarted.group().recovery.bound(); return known })
		heard, _ := leader.group().Others()
		if !slices.ContainsFunc(heard, func(s journal.Standing) bool { return digestOf(s.Sequencers) == digestOf(file.Sequencers) }) {
			t.Fatal("the leader still goes by the old file")
		}
		c.commit(1)
		c.settle()
	}
}

func TestTheFileOfAMemberThatIsAwayIsRemembered(t *testing.T) {
	testmark.Slow(t)
	c := runningCluster(t, 3)
	g := c.machines[0].group()
	c.kill(c.machines[1])
	c.eventually("one member is heard and one is absent", func() bool {
		others, _ := g.Others()
		absent := g.Absent()
		return len(others) == 1 && len(absent) == 1 && digestOf(absent[0].Sequencers) == digestOf(network.Genesis.Sequencers)
	})
}
