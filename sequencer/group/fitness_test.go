package group

import (
	"slices"
	"testing"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/sequencer/journal"
)

func TestAGroupIsNotCurrentFromAMajoritysRestartUntilItsNextEntry(t *testing.T) {
	c := runningCluster(t, 3)
	c.commit(1)
	c.kill(c.machines[:2]...)
	c.start(c.machines[:2]...)
	for _, m := range c.machines[:2] {
		c.eventually("it has caught up and heard the others", func() bool {
			others, _ := m.group().Others()
			return len(others) == 2 && m.group().report().caughtUp()
		})
		if m.group().Current() {
			t.Error("a member vouches for disks that may be old")
		}
	}
	c.commit(1)
	for _, m := range c.machines {
		c.eventually("the group is current", m.group().Current)
	}
}

// A leader commits an Overrule before it has checked its journal against the network.
func TestDecisionsDoNotMakeARestartedMemberCurrent(t *testing.T) {
	testmark.Slow(t)
	c := runningCluster(t, 3)
	c.commit(1)
	c.kill(c.machines...)
	c.start(c.machines...)
	c.wantSettled(c.settleBlock(c.machines[0]), c.machines...)
	for _, m := range c.machines {
		if own, _ := m.group().standing(); own.Current {
			t.Error("a member vouches for disks that may be old")
		}
	}
}

// While it catches up, its journal may end at a block that the group has since given up.
func TestAStandbyThatHasRestartedIsNotCurrentThoughTheOthersAre(t *testing.T) {
	c := runningCluster(t, 3)
	m := c.machines[0]
	c.restartOn(m, m.backup())
	var current bool
	c.eventually("it hears that the others are current", func() bool {
		g := m.group()
		_ = g.PassLead(t.Context())
		others, _ := g.Others()
		term, follows := g.raft.CurrentTerm(), g.follows()
		current = g.Current()
		return follows && g.raft.CurrentTerm() == term && len(others) == 2 && others[0].Current && others[1].Current
	})
	if current {
		t.Error("it would publish its journal's tip without asking its node")
	}
}

func TestAStandbyThatNeverRestartedIsInDoubtUntilItHasTheEntryThatMadeTheOthersCurrent(t *testing.T) {
	testmark.Slow(t)
	c := runningCluster(t, 3)
	leader, other, standby := c.machines[0], c.machines[1], c.machines[2]
	c.kill(leader, other)
	c.eventually("the standby is in doubt", func() bool { return !standby.group().Current() })
	c.start(leader, other)
	c.eventually("a restarted member leads", func() bool { return leader.group().Handover(c.Context(), leader.Address) == nil && leader.leads() })
	c.settle()
	c.cut(leader, standby)
	c.cut(standby, leader)
	c.commit(1)
	g := standby.group()
	c.eventually("the standby hears of a current member", func() bool {
		others, _ := g.Others()
		return slices.ContainsFunc(others, func(s journal.Standing) bool { return s.Current })
	})
	if g.Current() && g.Journal().Header(c.confirmed[len(c.confirmed)-1].Ref()) == nil {
		t.Error("it vouches for a tip that the group may have left")
	}
	c.cuts.Clear()
	c.eventually("the standby is current", g.Current)
}
