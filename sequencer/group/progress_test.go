package group

import (
	"net"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

// narrow is a connection whose large writes first wait for a function.
type narrow struct {
	net.Conn
	await func() error
}

func (n narrow) Write(p []byte) (int, error) {
	if len(p) > 4000 { // which only a block has, even in the short records of a new TLS connection
		if err := n.await(); err != nil {
			return 0, err
		}
	}
	return n.Conn.Write(p)
}

// narrowCluster runs, with blocks that are too small for a burst. Each waits for a function of its sender.
func narrowCluster(t *testing.T, await func(from *machine) error) *cluster {
	t.Parallel()
	c := newCluster(t, 3)
	for _, m := range c.machines {
		m.cfg.wrap = func(_ Member, conn net.Conn) net.Conn { return narrow{conn, func() error { return await(m) }} }
	}
	c.found()
	c.blockBytes = 13_000
	return c
}

func TestALeaderThatCanSendHeartbeatsButNoBlockIsReplaced(t *testing.T) {
	testmark.Slow(t)
	var faulty atomic.Pointer[machine]
	c := narrowCluster(t, func(from *machine) error {
		if from == faulty.Load() {
			time.Sleep(time.Second)
			return os.ErrDeadlineExceeded
		}
		return nil
	})
	leader, _ := c.roles()
	faulty.Store(leader)
	c.commit(3)
}

func TestTheStatusSaysWhyALeaderHasResigned(t *testing.T) {
	testmark.Slow(t)
	var faulty atomic.Bool
	c := narrowCluster(t, func(*machine) error {
		if faulty.Load() {
			time.Sleep(time.Second)
			return os.ErrDeadlineExceeded
		}
		return nil
	})
	faulty.Store(true)
	stop := c.load()
	c.says(c.machines[0], "no majority had saved its entry")
	faulty.Store(false)
	stop()
	c.commit(1)
	c.awaitHealthy(c.machines[0])
}

func TestALeaderWhoseBlocksTakeSecondsCanHandOver(t *testing.T) {
	testmark.Slow(t)
	var thin atomic.Pointer[machine]
	c := narrowCluster(t, func(from *machine) error {
		if from == thin.Load() {
			time.Sleep(stallLimit / 2)
		}
		return nil
	})
	leader, _ := c.roles()
	thin.Store(leader)
	var stopped atomic.Bool
	done := make(chan struct{})
	go func() {
		defer close(done)
		for ; !stopped.Load(); time.Sleep(time.Millisecond) {
			if e := c.nextEntry(leader.group()); leader.leads() {
				_ = c.record(e, leader.group().Append(e)) // the handover may end one
			}
		}
	}()
	defer func() { stopped.Store(true); <-done }()
	c.eventually("it has timed a slow commit, or is deposed", func() bool { return leader.group().ranking.lastCommit() > stallLimit/4 || !leader.leads() })
	c.eventually("the lead is passed", func() bool {
		return !leader.leads() && leader.group().follows() || leader.group().succession.passLead(t.Context(), "", true) == nil
	})
}

func TestMembersShareTheDoublingOfTheLimitAndThenForgetIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var first, second progress
		if first.note(stallLimit, 0, 0) || !first.note(stallLimit+1, 0, 0) || first.checkResigned() == nil {
			t.Fatal("the first leader does not resign at the limit")
		}
		for range 10 { // commits stay slow for minutes
			if second.note(2*stallLimit, first.backoff(), 0) {
				t.Fatal("its successor resigns as soon")
			}
			time.Sleep(backoffTime / 2)
		}
		time.Sleep(backoffTime)
		if first.checkResigned() != nil || !first.note(stallLimit+1, second.backoff(), 0) {
			t.Error("the limit stays long")
		}
	})
}
