package group

import "testing"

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
