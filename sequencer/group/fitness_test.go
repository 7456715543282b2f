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
