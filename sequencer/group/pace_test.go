package group

import (
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hashicorp/raft"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

// starved is a connection whose reader waits for a processor.
type starved struct {
	net.Conn
	wait *atomic.Int64
}

func (s starved) Read(p []byte) (int, error) {
	n, err := s.Conn.Read(p)
	time.Sleep(time.Duration(s.wait.Load()))
	return n, err
}

func TestBlocksAreConfirmedThoughEveryAnswerComesAfterTheTimeout(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	c, wait := newCluster(t, 3), new(atomic.Int64)
	for _, m := range c.machines {
		m.cfg.wrap = func(_ Member, conn net.Conn) net.Conn { return starved{conn, wait} }
	}
	c.found()
	wait.Store(int64(2 * c.timeout))
	c.commit(10)
	leader, others := c.roles()
	for _, m := range others { // a leader must also last if it is elected at the longest timeout
		p := &m.group().election.pace
		p.mu.Lock()
		p.doublings = maxDoublings
		p.mu.Unlock()
	}
	c.kill(leader)
	c.commit(3)
	wait.Store(0)
	c.settle()
}

func TestTheTimeoutGrowsOnlyWhileLeadersAreLostAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, term := newGroup(&core{cfg: Config{Timeout: DefaultTimeout, Log: slog.New(slog.DiscardHandler)}}), uint64(0)
		for _, step := range []struct {
			leads    int
			handover bool
			each     time.Duration
			timeouts time.Duration
		}{
			{9, false, 4 * time.Second, 1},
			{9, true, 0, 1},
			{3, false, 0, 1},
			{1, false, 0, 2},
			{9, false, 0, 16},
			{1, true, 5 * calmTime, 1},
		} {
			for range step.leads {
				term++
				g.election.noteElection(&raft.RequestVoteRequest{Term: term, LeadershipTransfer: step.handover}, false)
				for began := time.Now(); time.Since(began) <= step.each; time.Sleep(retryPause) {
					g.election.pace.noteLeader(false)
				}
			}
			if lease, silence := g.election.timeouts(); lease != step.timeouts*DefaultTimeout || silence != lease {
				t.Errorf("after %+v the timeouts are %s and %s", step, lease, silence)
			}
		}
	})
}
