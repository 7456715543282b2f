package group

import (
	"slices"
	"testing"
	"time"

	"github.com/hashicorp/raft"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

// Raft's own timer is that prompt about one time in five.
func TestAFollowerMissesItsLeaderAfterOneTimeoutAndNoSooner(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	s, prompt := newScripted(t), 0
	s.eventually("it is prompt seven times running", func() bool {
		began := time.Now()
		s.append(raft.AppendEntriesRequest{Term: 1, PrevLogEntry: 1, PrevLogTerm: 1})
		heard := time.Now()
		s.eventually("it misses its leader", func() bool { return !s.g.follows() })
		if time.Since(began) < s.timeout {
			t.Fatal("it gave up after", time.Since(began))
		}
		if prompt++; time.Since(heard) > s.timeout*13/10 {
			prompt = 0
		}
		return prompt == 7
	})
}

func TestOfCandidatesThatStandAtOnceOnlyTheBestGoesOnInTheFirstRound(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	best, second, voter := c.machines[0], c.machines[1], c.machines[2]
	if second.ID() < best.ID() {
		best, second = second, best
	}
	for _, m := range c.machines[:3] {
		m.cfg.Timeout = time.Hour
		c.start(m)
		m.group().recovery.setBound(0, logPosition{})
		m.group().election.hearLeader()
	}
	want := func(candidate, voter *machine, log uint64, want bool) {
		t.Helper()
		id, address := voter.server()
		var reply raft.RequestPreVoteResponse
		var err error
		c.eventually("the voter answers", func() bool {
			err = candidate.group().transport.RequestPreVote(id, address, &raft.RequestPreVoteRequest{RPCHeader: headerOf(candidate), Term: 1, LastLogIndex: log}, &reply)
			return err == nil || err.Error() == errOutranked.Error()
		})
		if granted := err == nil && reply.Granted; granted != want {
			t.Errorf("granted is %t: %v", granted, err)
		}
	}
	want(second, best, 0, false)
	want(best, second, 1, true)
	want(second, voter, 1, false) // which has not heard the best
	e := &second.group().election
	e.mu.Lock()
	e.heardAt = e.heardAt.Add(-2 * time.Hour)
	e.mu.Unlock()
	want(second, voter, 1, true)
}

// The leader is cut off before it has told of its last commit.
func TestAnElectedMemberClaimsTheLeadOnlyWithEveryConfirmedBlock(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	c := newCluster(t, 3)
	for _, m := range c.machines {
		m.cfg.FS = delayed(func() { time.Sleep(5 * time.Millisecond) })
	}
	c.found()
	old, others := c.roles()
	state, e := old.group().Journal().State(), c.nextEntry(old.group())
	select {
	case <-old.group().Append(e):
	case <-state.Changed:
	}
	c.isolate(old)
	shown := old.group().Journal().State().End
	c.eventually("another leads", func() bool {
		i := slices.IndexFunc(others, (*machine).leads)
		if i >= 0 && others[i].group().Journal().State().End.Count < shown.Count {
			t.Error("its journal lacks a block that may have been published")
		}
		return i >= 0
	})
}

// Raft's own word is not sent at all, and then comes late.
func TestAnHeirStandsOnceAtTheWordThatFollowsTheLastEntry(t *testing.T) {
	c := runningCluster(t, 3)
	c.eventually("an heir takes the lead and keeps it", func() bool {
		old, others := c.roles()
		heir, term := others[0].group(), old.group().raft.CurrentTerm()+1
		id, address := heir.self.server()
		old.group().succession.heir.Store(id)
		defer old.group().succession.heir.Store(raft.ServerID(""))
		c.eventually("an election", func() bool { return !old.leads() || old.group().raft.CurrentTerm() >= term })
		c.commit(1)
		err := old.group().transport.TimeoutNow(id, address, &raft.TimeoutNowRequest{RPCHeader: headerOf(old)}, new(raft.TimeoutNowResponse))
		c.commit(1)
		return err == nil && others[0].leads() && heir.raft.CurrentTerm() == term
	})
	c.settle()
}

func TestACandidateThatGetsADeadLeadersSnapshotMissesThatLeaderAgain(t *testing.T) {
	t.Parallel()
	s := newScripted(t)
	s.sendSnapshot(4)
	s.eventually("it stands", func() bool { return s.g.raft.State() == raft.Candidate })
	s.sendSnapshot(5)
	s.eventually("it votes for another", func() bool { return s.g.transport.spendVote(3, "another") == nil })
}
