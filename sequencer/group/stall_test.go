package group

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

func TestTheStatusNamesAFollowerWhoseDiskHangs(t *testing.T) {
	testmark.Slow(t)
	c, hung := hangingCluster(t)
	leader, others := c.roles()
	hung.Store(others[0])
	c.commit(1)
	c.says(leader, others[0].Address+" cannot build")
	c.says(leader, "a write to its disk has hung")
	hung.Store(nil)
	c.awaitHealthy(leader)
}

func (c *cluster) awaitHealthy(m *machine) {
	c.Helper()
	c.eventually("the status names no problem", func() bool {
		status, err := m.group().Status(c.Context())
		return err == nil && status.Problem == ""
	})
}

func TestTheStatusNamesAFollowerThatFallsEverFurtherBehind(t *testing.T) {
	testmark.Slow(t)
	c, slow := slowingCluster(t, 500*time.Millisecond)
	leader, others := c.roles()
	slow.Store(others[0])
	c.commit(100)
	c.says(leader, "it lacks blocks that were confirmed")
	c.says(leader, others[0].Address+" cannot build")
	slow.Store(nil)
	c.awaitHealthy(leader)
}

func TestALeaderWhoseDiskHangsStopsClaimingTheLead(t *testing.T) {
	testmark.Slow(t)
	c, hung := hangingCluster(t)
	leader, _ := c.roles()
	hung.Store(leader)
	leader.group().Append(c.nextEntry(leader.group()))
	c.eventually("it denies that it leads", func() bool { return !leader.leads() && !leader.group().report().Leads })
}

// slowingCluster runs, and each sync takes some time on whichever machine is put in slow.
func slowingCluster(t *testing.T, sync time.Duration) (c *cluster, slow *atomic.Pointer[machine]) {
	t.Parallel()
	c, slow = newCluster(t, 3), new(atomic.Pointer[machine])
	t.Cleanup(func() { slow.Store(nil) })
	for _, m := range c.machines {
		m.cfg.FS = delayed(func() {
			if slow.Load() == m {
				time.Sleep(sync)
			}
		})
	}
	c.found()
	return c, slow
}

// A vote takes twelve timeouts. The slow member lacks blocks, so only its vote can elect a leader.
func TestAVoteCountsHoweverLongItsDiskTakes(t *testing.T) {
	testmark.Slow(t)
	c, slow := slowingCluster(t, 300*time.Millisecond)
	leader, others := c.roles()
	c.isolate(others[0])
	c.commit(1)
	slow.Store(others[0])
	c.kill(leader)
	c.cuts.Clear()
	c.commit(1)
}
