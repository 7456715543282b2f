package group

import (
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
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

// No sync counts as hung. But the chain goes on, so an entry waits for one transfer of the journal and then takes another, which outlasts lagLimit.
func TestTheStatusNamesAFollowerThatFallsEverFurtherBehind(t *testing.T) {
	testmark.Slow(t)
	c, slow := slowingCluster(t, stallLimit*2/3)
	leader, others := c.roles()
	slow.Store(others[0])
	c.commit(100)
	c.eventually("the status says that it lacks blocks, and cannot build", func() bool {
		c.commit(1)
		status, _ := leader.group().Status(c.Context())
		said := fmt.Sprint(status)
		return strings.Contains(said, "it lacks blocks that were confirmed") && strings.Contains(said, others[0].Address+" cannot build")
	})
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

func TestMembersWhoseLogsHangStillElectAndPassTheLead(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	c := newCluster(t, 3)
	unread, log := io.Pipe()
	defer unread.Close()
	defer time.AfterFunc(patience, func() {
		t.Error("the members wait for their logs")
		unread.Close()
	}).Stop()
	for _, m := range c.machines {
		m.cfg.Log = slog.New(slog.NewTextHandler(log, nil))
	}
	c.found()
	leader, others := c.roles()
	c.eventually("the lead is passed", func() bool { return leader.group().Handover(t.Context(), others[0].Address) == nil })
	c.commit(1)
}

func TestALongTimeoutDoesNotMakeAFailedHandoverLookStuck(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	c := newCluster(t, 3)
	var hung atomic.Pointer[machine]
	defer hung.Store(nil)
	for _, m := range c.machines {
		m.cfg.Timeout, m.cfg.FS = 3*time.Second, hangingDisk(m, &hung)
	}
	c.found()
	leader, others := c.roles()
	hung.Store(others[0])
	c.commit(1)
	c.refused(leader.group().Handover(t.Context(), others[0].Address), "")
	c.eventually("it leads again, or stops", func() bool { return leader.leads() || others[1].leads() || leader.group().Err() != nil })
	if err := leader.group().Err(); err != nil {
		t.Fatal(err)
	}
	c.commit(1)
}

func TestAMemberWhosePortIsClosedDoesNotCallTheGroupHealthy(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	c := newCluster(t, 3)
	walled := c.machines[0]
	for _, m := range c.machines { // only the connections to it are cut
		m.cfg.wrap = func(to Member, conn net.Conn) net.Conn { return cuttable{conn, c, to.Address, to.Address} }
	}
	c.found()
	c.eventually("another leads", func() bool { return walled.group().Handover(t.Context(), c.machines[1].Address) == nil })
	c.cut(walled, walled)
	c.eventually("its status says so", func() bool {
		_ = walled.group().PassLead(t.Context())
		status, _ := walled.group().Status(t.Context())
		return status.Problem == "the leader does not reach this member"
	})
}
