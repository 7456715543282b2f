package group

import (
	"testing"

	"github.com/hashicorp/raft"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

// commitsLateEntry stops all members but a standby, which then gets the messages that the leader had sent, one for
// each word. The first has an entry. It reports whether they commit that.
func commitsLateEntry(t *testing.T, size int, words []string, meanwhile func(c *cluster, leader, standby *machine)) bool {
	c := runningCluster(t, size)
	var leader, standby *machine
	var term uint64
	c.eventually("a standby is left in its leader's term", func() bool {
		for _, m := range c.machines {
			if m.group() == nil {
				c.start(m)
			}
		}
		c.commit(1)
		c.settle()
		var others []*machine
		leader, others = c.roles()
		standby, term = others[0], leader.group().raft.CurrentTerm()
		if standby.group().surveyor.survey(t.Context()); !standby.group().learner.remembers(leader.ID(), term) {
			return false
		}
		for _, m := range append(others[1:], leader) {
			c.kill(m)
		}
		return standby.group().raft.CurrentTerm() == term && standby.group().store.last().Term == term
	})
	meanwhile(c, leader, standby)
	g := standby.group()
	last, e, answered := g.store.last(), c.nextEntry(g), make(chan raft.RPCResponse, 1)
	m := raft.AppendEntriesRequest{
		RPCHeader: raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, ID: []byte(leader.ID()), Addr: []byte(leader.String())},
		Term:      term, PrevLogEntry: last.Index, PrevLogTerm: last.Term, LeaderCommitIndex: last.Index,
		Entries: []*raft.Log{{Index: last.Index + 1, Term: term, Data: e.Encode()}},
	}
	for _, word := range words {
		*wordOf(&m) = []byte(word)
		if err := g.transport.admit(raft.RPC{RespChan: answered, Command: new(m)}); err != nil {
			t.Fatal(err)
		}
		if reply := <-answered; reply.Error != nil || !reply.Response.(*raft.AppendEntriesResponse).Success {
			t.Fatalf("the standby has answered %+v", reply)
		}
		m.PrevLogEntry, m.Entries = last.Index+1, nil
	}
	if g.raft.CommitIndex() <= last.Index {
		return false
	}
	c.eventually("its journal has the entry", func() bool { return g.Journal().State().End == e.End() })
	return true
}

func TestAStandbyCommitsWhatItHasSavedOnlyIfItAndItsLeaderAreAMajority(t *testing.T) {
	testmark.Slow(t)
	for size, want := range map[int]bool{3: true, 5: false} {
		t.Run("", func(t *testing.T) {
			if got := commitsLateEntry(t, size, []string{""}, func(*cluster, *machine, *machine) {}); got != want {
				t.Errorf("a standby of %d has committed: %t", size, got)
			}
		})
	}
}

func TestAStandbyCommitsAnUnsavedEntryOnlyOnceItsLeaderHasSavedIt(t *testing.T) {
	testmark.Slow(t)
	for last, want := range map[string]bool{"": false, savedWord: true} {
		t.Run(last, func(t *testing.T) {
			if got := commitsLateEntry(t, 3, []string{unsavedWord, last}, func(*cluster, *machine, *machine) {}); got != want {
				t.Errorf("it has committed: %t", got)
			}
		})
	}
}

func TestAStandbyDoesNotCommitWhatItsLeaderMayHaveForgotten(t *testing.T) {
	testmark.Slow(t)
	if commitsLateEntry(t, 3, []string{""}, func(c *cluster, leader, standby *machine) {
		c.start(leader)
		c.eventually("the leader has the standby's report", func() bool {
			_, heard := leader.group().surveyor.heard.Load().from(standby.Member)
			return heard
		})
	}) {
		t.Error("it has committed an entry of which the restarted leader has not heard")
	}
}
