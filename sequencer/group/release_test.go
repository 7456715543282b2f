package group

import (
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

func (c *cluster) release(at *machine) {
	c.Helper()
	cutShort := false // such a try may have been enough
	c.eventually("the group is released", func() bool {
		err := at.group().Release(c.Context())
		if err == nil {
			return true
		}
		cutShort = cutShort || strings.Contains(err.Error(), "no answer") || strings.Contains(err.Error(), "others may have been")
		return cutShort && slices.ContainsFunc(c.machines, (*machine).leads)
	})
}

func TestAReleaseFindsAWholeGroupAtNewAddresses(t *testing.T) {
	testmark.Slow(t)
	c := runningCluster(t, 3)
	c.kill(c.machines...)
	for i, m := range c.machines {
		m.Address = c.address(100 + i)
	}
	for _, m := range c.machines {
		m.cfg.Members = membersOf(c.machines...)
	}
	c.start(c.machines...)
	c.staysLeaderless(c.machines...) // the old machines may only be cut off
	c.release(c.machines[0])
	c.commit(1)
	c.kill(c.machines...)
	c.start(c.machines...)
	c.commit(1)
	c.settle()
}

func TestAReleaseGivesAMovedMemberTheVoteThatAMajorityNeeds(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	for _, fate := range []string{"moved", "gone"} {
		t.Run("a second is "+fate, func(t *testing.T) {
			c := runningCluster(t, 3)
			at, first, second := c.machines[0], c.machines[1], c.machines[2]
			twin := c.twinOf(first, at, second)
			c.kill(first)
			c.add(at, twin)
			c.kill(second)
			c.eventually("the leader steps down", func() bool { return !at.group().report().Leads })
			c.start(twin)
			if fate == "moved" {
				c.restartOn(c.twinOf(second, at, twin), second.backup())
				c.says(at, "the group has it at "+second.Address)
			}
			c.says(at, "tessel group release")
			c.release(at)
			c.commit(1)
			c.settle()
		})
	}
}

func TestAReleaseFoundsTheGroupAgainOnAMajorityOfEmptyDisks(t *testing.T) {
	c := runningCluster(t, 3)
	term := c.machines[0].group().raft.CurrentTerm()
	c.kill(c.machines...)
	c.restartOn(c.machines[1], vfs.NewCrashableMem())
	c.refused(c.machines[1].group().Release(t.Context()), "needs a majority")
	c.restartOn(c.machines[2], vfs.NewCrashableMem())
	c.release(c.machines[1])
	c.confirmed = nil // a sequencer takes those from its node
	c.commit(1)
	if last := c.machines[1].group().store.last(); last.Term <= term {
		t.Errorf("the missing member's log, of term %d, could outrank the new one at %v", term, last)
	}
	c.restartOn(c.machines[0], vfs.NewCrashableMem())
	c.settle()
}

func TestAReleaseGoesOnFromAJournalWhoseTransferWasCut(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			c := runningCluster(t, size)
			ahead, wiped, source := c.machines[0], c.machines[1], c.machines[size-1]
			c.kill(ahead)
			c.commit(3)
			c.kill(c.machines[2 : size/2+1]...) // among five, one has a better log and a shorter journal
			c.commit(3)
			c.settle()
			entries, _ := source.group().Journal().Export(0)
			c.kill(c.machines...)
			c.start(ahead)
			if err := ahead.group().Journal().Import(entries); err != nil {
				t.Fatal(err)
			}
			wiped.cfg.FS = vfs.NewCrashableMem()
			c.start(c.machines[1 : size/2+1]...)
			c.release(wiped)
			c.commit(1)
			c.settle()
		})
	}
}

func TestInitCanBeRepeatedAfterACrashThatSavedOnlyItsTerm(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.start(c.machines...)
	for _, m := range c.machines {
		_ = m.group().store.SetUint64([]byte("CurrentTerm"), 1)
	}
	c.kill(c.machines...)
	c.found()
}

func TestAReleaseGivesAJoiningMemberAVoteOnlyIfTheGroupNeedsIt(t *testing.T) {
	for name, c := range map[string]struct {
		voters, silent int
		entries        uint64 // of the joining member; a voter has 10
		votes          bool
	}{
		"it is behind":               {3, 1, 5, false},
		"it is behind, among five":   {5, 2, 5, false},
		"it has what the rest lack":  {3, 1, 11, true},
		"it completes the majority":  {2, 1, 5, true},
		"it completes three of five": {4, 2, 5, true},
	} {
		var members roster
		heard := answers{}
		for i := range c.voters + 1 {
			s, entries := seat{Member{[]byte{byte(i)}, fmt.Sprint("member:", i)}, i < c.voters}, uint64(10)
			if members = append(members, s); !s.Voter {
				entries = c.entries
			}
			if i >= c.silent {
				heard[s.Member.String()] = answer{report: report{Last: logPosition{1, entries}, Entries: entries}}
			}
		}
		if wanted, err := members.reseated(heard); err != nil || wanted[c.voters].Voter != c.votes {
			t.Errorf("%s: the roster is %v, with error %v", name, wanted, err)
		}
	}
}

func TestAGroupCountsAsReleasedOnlyUntilItsNextEntry(t *testing.T) {
	testmark.Slow(t)
	c := runningCluster(t, 3)
	gone, restarted, steady := c.machines[0], c.machines[1], c.machines[2]
	c.commit(1)
	c.settle()
	c.kill(gone, restarted)
	c.start(restarted)
	c.says(restarted, "tessel group release")
	if steady.group().Released() || restarted.group().Released() {
		t.Error("it counts as released before the command")
	}
	c.release(steady)
	c.eventually("both know of the release", func() bool { return steady.group().Released() && restarted.group().Released() })
	c.commit(1)
	c.eventually("the release is over", func() bool { return !steady.group().Released() && !restarted.group().Released() })
}

func TestTwoOfThreeAreReleasedIfALostMembersReplacementIsLostToo(t *testing.T) {
	testmark.Slow(t)
	c := runningCluster(t, 3)
	a, b, lost, replacement := c.machines[0], c.machines[1], c.machines[2], c.newMachine()
	c.kill(lost)
	replacement.cfg.Members = membersOf(a, b, replacement)
	c.start(replacement)
	c.add(a, replacement)
	c.eventually("it votes", func() bool { return len(a.group().ownRoster().voters()) == 4 })
	c.commit(2)
	c.kill(replacement)
	c.eventually("the leader steps down", func() bool { return !a.group().report().Leads && !b.group().report().Leads })
	c.release(b)
	c.commit(1)
	c.restartOn(lost, vfs.NewCrashableMem())
	c.settle()
}

func TestAReleaseSucceedsOnlyIfItHasReachedAMajority(t *testing.T) {
	testmark.Slow(t)
	for trial := range 12 {
		t.Run(fmt.Sprint(trial), func(t *testing.T) {
			c := runningCluster(t, 3)
			c.kill(c.machines...)
			at, other := c.machines[1], c.machines[2]
			var released atomic.Bool
			at.cfg.wrap = func(_ Member, conn net.Conn) net.Conn {
				if g := at.group(); g != nil && g.raft.CurrentTerm() > termGap && !released.Load() && rand.N(2) == 0 {
					conn.Close()
				}
				return conn
			}
			c.restartOn(at, vfs.NewCrashableMem())
			c.restartOn(other, vfs.NewCrashableMem())
			c.release(at)
			released.Store(true)
			if _, known := other.group().recovery.bound(); !known {
				t.Error("the other member still waits")
			}
		})
	}
}
