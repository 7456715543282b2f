package group

import (
	"errors"
	"slices"
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/sequencer/journal"
)

func TestAnEntryIsProposedOnlyWhileAMajorityRunsWithAFileThatTakesIt(t *testing.T) {
	testmark.Slow(t)
	c, old := runningCluster(t, 3), network.Genesis
	rotated := chain.Genesis{ChainID: old.ChainID, Block0: old.Block0, FinalityKey: old.FinalityKey}
	rotated.Sequencers = append(slices.Clone(old.Sequencers), chain.Sequencer{FromHeight: 1000, PublicKey: rotated.FinalityKey})
	var rejected []chain.Ref
	// decide tries until the files have decided the outcome, and not a change of leader.
	decide := func(files ...[]chain.Sequencer) (err error) {
		c.eventually("an entry is decided", func() bool {
			leader, _ := c.roles()
			e := c.nextEntry(leader.group())
			e.Files = files
			if err = c.record(e, leader.group().Append(e)); errors.Is(err, journal.ErrRejected) {
				rejected = append(rejected, e.Tip().Ref())
			}
			return err == nil || (errors.Is(err, errOtherFiles) && errors.Is(err, journal.ErrRejected))
		})
		return err
	}
	restart := func(m *machine) {
		c.kill(m)
		m.cfg.Genesis = &rotated
		c.start(m)
	}

	restart(c.machines[0])
	c.eventually("two of three confirm a block", func() bool { return decide(network.Genesis.Sequencers) == nil })
	restart(c.machines[1])
	if decide(network.Genesis.Sequencers) == nil {
		t.Fatal("a block was confirmed that one file of three takes")
	}
	c.eventually("a block that both files take is confirmed", func() bool { return decide(network.Genesis.Sequencers, rotated.Sequencers) == nil })
	c.settle()
	for _, block := range rejected {
		if c.machines[2].group().Journal().Recall(block) != nil {
			t.Error("the journal has the rejected block", block)
		}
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
