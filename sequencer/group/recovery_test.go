package group

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/hashicorp/raft"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/sequencer/journal"
)

func TestAMemberThatForgotABlockDoesNotElectOneThatLacksIt(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	for name, disk := range map[string]func(*machine) vfs.FS{
		"empty": func(*machine) vfs.FS { return vfs.NewCrashableMem() },
		"old":   (*machine).backup,
	} {
		t.Run(name, func(t *testing.T) {
			c := runningCluster(t, 3)
			holder, forgetful, absent := c.machines[0], c.machines[1], c.machines[2]
			earlier := disk(forgetful)
			c.isolate(absent)
			c.commit(3)
			c.kill(holder)
			c.restartOn(forgetful, earlier)
			c.cuts.Clear()
			c.says(absent, "until it hears "+holder.Address)
			c.staysLeaderless(forgetful, absent)
			c.start(holder)
			c.commit(1)
			c.settle()
		})
	}
}

// strand has a member restart while only the leader has its last entry, and then gives the leader an old disk.
// The member's disk is old too if that entry was confirmed.
func strand(t *testing.T, confirmed bool) *cluster {
	t.Parallel()
	c := newCluster(t, 3)
	leader, member := c.machines[0], c.machines[1]
	for _, m := range c.machines {
		m.cfg.Timeout = time.Hour // so that the test plays the leader's part
		c.start(m)
	}
	for _, m := range c.machines {
		c.eventually("it takes part", func() bool { return m.group().report().Bounded })
	}
	give := func(to *machine, entry raft.Log, committed uint64) {
		scripted{c, to.group(), headerOf(leader)}.append(raft.AppendEntriesRequest{
			Term: 1, PrevLogEntry: entry.Index - 1, PrevLogTerm: 1, Entries: []*raft.Log{&entry}, LeaderCommitIndex: committed,
		})
	}
	for _, m := range c.machines {
		give(m, raft.Log{Index: 1, Term: 1, Type: raft.LogConfiguration, Data: raft.EncodeConfiguration(configurationOf(m.cfg.Members))}, 1)
	}
	leadersDisk, membersDisk := leader.backup(), member.backup()
	give(leader, raft.Log{Index: 2, Term: 1, Data: c.nextEntry(leader.group()).Encode()}, map[bool]uint64{false: 1, true: 2}[confirmed])
	member.cfg.Timeout = c.timeout
	c.restartOn(member, membersDisk)
	c.says(member, "catching up to entry 2")
	for _, m := range []*machine{leader, c.machines[2]} {
		m.cfg.Timeout = c.timeout
		c.restartOn(m, map[bool]vfs.FS{true: leadersDisk, false: m.backup()}[m == leader])
		c.eventually("it takes part", func() bool { return m.group().report().Bounded })
	}
	return c
}

func TestNoMemberWaitsForAnEntryThatWasNeverCommittedAndIsOnNoDisk(t *testing.T) {
	testmark.Slow(t)
	c := strand(t, false)
	c.commit(1)
	c.settle()
}

func TestAGroupThatHasLostACommittedEntryWaitsForTheOperator(t *testing.T) {
	testmark.Slow(t)
	c := strand(t, true)
	c.staysLeaderless(c.machines...)
	c.eventually("it is released", func() bool { return c.machines[0].group().Release(t.Context()) == nil })
	c.commit(1)
}

// votesFor asks a member for its vote, as a candidate would in a handover.
func votesFor(candidate, voter *machine, term uint64, log logPosition) (bool, error) {
	id, address := voter.server()
	var reply raft.RequestVoteResponse
	err := candidate.group().transport.urgent.RequestVote(id, address, &raft.RequestVoteRequest{
		RPCHeader: headerOf(candidate),
		Term:      term, LastLogTerm: log.Term, LastLogIndex: log.Index, LeadershipTransfer: true,
	}, &reply)
	return reply.Granted, err
}

func TestAMemberVotesOnlyAfterTheTermAndTheLogThatItMayHaveForgotten(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	voter, candidate := c.machines[0], c.machines[1]
	c.start(voter, candidate)
	voter.group().recovery.setBound(7, logPosition{6, 20})
	for _, try := range []struct {
		term uint64
		log  logPosition
		want bool
	}{{7, logPosition{6, 20}, false}, {8, logPosition{6, 19}, false}, {8, logPosition{5, 99}, false}, {8, logPosition{6, 20}, true}} {
		c.eventually("the voter answers", func() bool {
			granted, err := votesFor(candidate, voter, try.term, try.log)
			answered := err == nil || err.Error() == errNotVoting.Error()
			if answered && granted != try.want {
				t.Errorf("%+v: granted is %v", try, granted)
			}
			return answered
		})
	}
}

func TestAWipedMemberDoesNotVoteTwiceInATerm(t *testing.T) {
	c := runningCluster(t, 3)
	leader, others := c.roles()
	term := leader.group().raft.CurrentTerm()
	c.restartOn(others[0], vfs.NewCrashableMem())
	c.settle()
	c.eventually("the member answers", func() bool {
		granted, err := votesFor(others[1], others[0], term, logPosition{Term: math.MaxUint64})
		if granted {
			t.Error("it voted again")
		}
		return err == nil
	})
}

func TestAWholeGroupComesBackFromAPowerCut(t *testing.T) {
	c := runningCluster(t, 3)
	c.commit(2 * keptEntries)
	c.awaitCompaction()
	c.commit(3)
	c.kill(c.machines...)
	c.start(c.machines...)
	c.commit(1)
	c.settle()
}

// The leader remembers how far a follower had come, and on an idle chain has nothing new to send.
func TestALeaderRefillsAFollowerWhoseLogHasShrunk(t *testing.T) {
	c := runningCluster(t, 3)
	_, others := c.roles()
	old := others[0].backup()
	c.commit(10)
	for _, disk := range []vfs.FS{old, vfs.NewCrashableMem()} {
		c.settle()
		c.restartOn(others[0], disk)
	}
	c.settle()
	c.kill(others[1])
	c.commit(1)
	c.settle()
}

func TestOneOfFiveRecoversThroughTheLeaderWhileAnotherIsGone(t *testing.T) {
	c := runningCluster(t, 5)
	c.kill(c.machines[0])
	c.restartOn(c.machines[1], vfs.NewCrashableMem())
	c.settle()
	c.kill(c.machines[2])
	c.commit(1)
	c.settle()
}

func TestTheOperatorReleasesAGroupThatWaitsForALostMember(t *testing.T) {
	c := runningCluster(t, 3)
	c.refused(c.machines[1].group().Release(t.Context()), "no member that answers is waiting")
	c.kill(c.machines...)
	c.start(c.machines[1])
	c.refused(c.machines[1].group().Release(t.Context()), "needs a majority")
	c.start(c.machines[2])
	c.says(c.machines[1], "tessel group release")
	c.staysLeaderless(c.machines...)
	c.eventually("it is released", func() bool { return c.machines[1].group().Release(t.Context()) == nil })
	c.commit(1)
	c.settle()
}

func TestAWipedMajorityFoundsNoSecondGroup(t *testing.T) {
	c := runningCluster(t, 3)
	wiped := c.machines[1:]
	c.kill(c.machines...)
	for _, m := range wiped {
		c.restartOn(m, vfs.NewCrashableMem())
	}
	c.refused(wiped[0].group().Init(t.Context()), "every member must run")
	c.start(c.machines[0])
	c.says(wiped[0], "a majority has lost its disks")
	c.refused(wiped[0].group().Init(t.Context()), "exists already")
	c.staysLeaderless(c.machines...)
	c.eventually("it is released", func() bool { return wiped[0].group().Release(t.Context()) == nil })
	c.settle()
}

// No time need pass on the candidate's clock, as in a machine that was suspended.
func TestACandidateDiscardsAVoteThatMayHaveBeenForgottenSince(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	candidate, first, second := c.machines[0], c.machines[1], c.machines[2]
	for _, m := range c.machines[:3] {
		m.cfg.Timeout = time.Hour
		c.start(m)
		m.group().recovery.setBound(0, logPosition{})
	}
	ask := func(voter *machine, term uint64) error {
		id, address := voter.server()
		m := &raft.RequestVoteRequest{RPCHeader: headerOf(candidate), Term: term}
		return candidate.group().transport.RequestVote(id, address, m, new(raft.RequestVoteResponse))
	}
	if err := errors.Join(ask(first, 4), ask(second, 4), ask(first, 5)); err != nil {
		t.Fatal(err)
	}
	c.restartOn(first, vfs.NewCrashableMem())
	first.group().recovery.setBound(4, logPosition{})
	c.eventually("it answers", func() bool { return candidate.group().transport.ping(first.Member, 0) == nil })
	c.refused(ask(second, 5), "may have been forgotten")
}

func headerOf(m *machine) raft.RPCHeader {
	return raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, ID: []byte(m.ID()), Addr: []byte(m.String())}
}

// scripted is a follower whose leader is played by the test. Its log has three entries of term 1 that were never committed.
type scripted struct {
	*cluster
	g      *Group
	leader raft.RPCHeader
}

func newScripted(t *testing.T) scripted {
	c := newCluster(t, 3)
	c.start(c.machines[0])
	s := scripted{c, c.machines[0].group(), headerOf(c.machines[1])}
	s.g.recovery.setBound(0, logPosition{})
	s.append(raft.AppendEntriesRequest{Term: 1, Entries: []*raft.Log{
		{Index: 1, Term: 1, Type: raft.LogNoop}, {Index: 2, Term: 1, Data: s.nextEntry(s.g).Encode()}, {Index: 3, Term: 1, Type: raft.LogNoop},
	}})
	return s
}

func (s scripted) send(command any, stream io.Reader) any {
	s.Helper()
	reply := make(chan raft.RPCResponse, 1)
	if err := s.g.transport.admit(raft.RPC{Command: command, Reader: stream, RespChan: reply}); err != nil {
		s.Fatal(err)
	}
	return (<-reply).Response
}

func (s scripted) append(m raft.AppendEntriesRequest) {
	s.Helper()
	m.RPCHeader = s.leader
	if !s.send(&m, nil).(*raft.AppendEntriesResponse).Success {
		s.Fatal("the follower has rejected", m)
	}
}

// sendSnapshot is of an empty journal, in term 2.
func (s scripted) sendSnapshot(index uint64) {
	contents, _ := binary.Append(nil, binary.BigEndian, journal.Position{})
	s.send(&raft.InstallSnapshotRequest{
		RPCHeader: s.leader, SnapshotVersion: 1, Term: 2, LastLogIndex: index, LastLogTerm: 2,
		Configuration: raft.EncodeConfiguration(configurationOf(s.g.cfg.Members)), ConfigurationIndex: 1,
	}, bytes.NewReader(contents))
}

func TestAnOldDisksTailIsNotTakenForCommitted(t *testing.T) {
	s := newScripted(t)
	s.append(raft.AppendEntriesRequest{Term: 2, PrevLogEntry: 1, PrevLogTerm: 1, LeaderCommitIndex: 9})
	if committed := s.g.raft.CommitIndex(); committed != 1 {
		t.Error("it has committed up to entry", committed)
	}
}

func TestAFollowerGoesOnFromASnapshotWhereverItsOldTailEnds(t *testing.T) {
	for index := uint64(2); index <= 4; index++ {
		s := newScripted(t)
		s.sendSnapshot(index)
		s.append(raft.AppendEntriesRequest{Term: 2, PrevLogEntry: index, PrevLogTerm: 2, Entries: []*raft.Log{{Index: index + 1, Term: 2, Type: raft.LogNoop}}})
		if first, last := s.g.store.span(); first != index+1 || last != first {
			t.Errorf("after a snapshot at %d its log is from %d to %d", index, first, last)
		}
	}
}

// This is a limit; see docs/limits.md. To the two that run, it is the same as TestAMemberThatForgotABlockDoesNotElectOneThatLacksIt.
func TestWithOneGoneAndOneRestartedThreeMembersWaitForARelease(t *testing.T) {
	testmark.Slow(t)
	c := runningCluster(t, 3)
	c.kill(c.machines[:2]...)
	c.start(c.machines[1])
	c.says(c.machines[1], "tessel group release")
	c.staysLeaderless(c.machines[1:]...)
	c.eventually("they are released", func() bool { return c.machines[1].group().Release(t.Context()) == nil })
	c.commit(1)
	c.settle()
}

func TestWithOneGoneAndOneRestartedFiveMembersGoOn(t *testing.T) {
	testmark.Slow(t)
	for _, leaderIsGone := range []bool{false, true} {
		t.Run(fmt.Sprint(leaderIsGone), func(t *testing.T) {
			c := runningCluster(t, 5)
			restarted, others := c.roles()
			gone := others[0]
			if leaderIsGone {
				gone, restarted = restarted, gone
			}
			c.kill(gone, restarted)
			c.start(restarted)
			c.commit(1)
			c.settle()
		})
	}
}

// This is a limit; see docs/limits.md. To all three, it is the same as TestAWholeGroupComesBackFromAPowerCut.
func TestAMajorityOnOldDisksLosesOnlyTheBlocksThatNoMemberHas(t *testing.T) {
	testmark.Slow(t)
	for _, thirdHasThem := range []bool{false, true} {
		t.Run(fmt.Sprint(thirdHasThem), func(t *testing.T) {
			c := runningCluster(t, 3)
			if !thirdHasThem {
				c.kill(c.machines[2])
			}
			old, kept := []vfs.FS{c.machines[0].backup(), c.machines[1].backup()}, len(c.confirmed)
			c.commit(3)
			c.settle()
			c.kill(c.machines...)
			c.machines[0].cfg.FS, c.machines[1].cfg.FS = old[0], old[1]
			later := c.confirmed[kept]
			if !thirdHasThem {
				c.confirmed = c.confirmed[:kept]
			}
			c.start(c.machines...)
			c.commit(1)
			c.settle()
			if _, held := c.machines[0].group().Journal().Find(later.Ref()); held != thirdHasThem {
				t.Errorf("block %s is held: %t", later.Ref(), held)
			}
		})
	}
}
