package group

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/hashicorp/raft"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/sequencer/journal"
)

// twinOf is a new machine with a member's key, and a list that names it beside some others.
func (c *cluster) twinOf(old *machine, others ...*machine) *machine {
	twin := c.newMachine()
	twin.Key, twin.cfg.Key = old.Key, old.cfg.Key
	twin.cfg.Members = append(membersOf(others...), twin.Member)
	return twin
}

func (c *cluster) add(at, m *machine) {
	c.Helper()
	c.eventually(m.Address+" is added", func() bool { return at.group().Add(c.Context(), m.Member) == nil })
}

func (c *cluster) remove(at, m *machine) {
	c.Helper()
	c.eventually(m.Address+" is removed", func() bool {
		err := at.group().Remove(c.Context(), m.Address)
		return err == nil || strings.Contains(err.Error(), "is not a member")
	})
}

// awaitVote waits until a machine's own log gives it a vote.
func (c *cluster) awaitVote(m *machine) {
	c.Helper()
	c.eventually(m.Address+" votes", func() bool {
		own := m.group().report()
		return own.caughtUp() && own.Entries > 0 && own.Roster.voters().index(m.String()) >= 0
	})
}

// keepsRefusing repeats a command that may meet an election, until it fails for the given reason. It must never succeed.
func (c *cluster) keepsRefusing(words string, command func() error) {
	c.Helper()
	c.eventually("a command is refused with: "+words, func() bool {
		err := command()
		c.refused(err, "")
		return strings.Contains(err.Error(), words)
	})
}

func TestNoOtherMemberChangesWhileOneHasNoVote(t *testing.T) {
	testmark.Slow(t)
	c := runningCluster(t, 5)
	at, first, second, third := c.machines[0], c.machines[1], c.machines[2], c.machines[3]
	c.kill(first)
	c.add(at, c.twinOf(first))
	c.kill(second)
	for _, m := range []*machine{c.twinOf(second), c.newMachine()} {
		c.keepsRefusing("one at a time", func() error { return at.group().Add(t.Context(), m.Member) })
	}
	c.keepsRefusing("one at a time", func() error { return at.group().Remove(t.Context(), second.Address) })
	c.add(at, c.twinOf(first)) // a mistaken address can still be corrected
	c.commit(1)
	c.kill(third)
	for _, m := range []*machine{at, c.machines[4]} {
		c.refused(<-m.group().Append(c.nextEntry(m.group())), "")
	}
}

func TestNoMemberOfFourIsMoved(t *testing.T) {
	c := runningCluster(t, 5)
	at, twin := c.machines[0], c.twinOf(c.machines[2])
	c.remove(at, c.machines[1])
	c.kill(c.machines[1], c.machines[2])
	c.keepsRefusing("finish adding or removing", func() error { return at.group().Add(t.Context(), twin.Member) })
}

func TestALogThatWasLeftWithOneVoterConfirmsNothingUntilAnotherJoins(t *testing.T) {
	testmark.Slow(t)
	c := runningCluster(t, 3)
	var last *machine
	c.eventually("one voter is left, as after two moves by an earlier release", func() bool {
		last, _ = c.roles()
		g := last.group()
		for _, s := range g.ownRoster() {
			if id, _ := s.Member.server(); s.Member.Address != last.Address {
				_ = g.await(g.raft.DemoteVoter(id, 0, 0))
			}
		}
		c.kill(c.machines...)
		c.start(last)
		if len(last.group().ownRoster().voters()) == 1 {
			return true
		}
		c.kill(last)
		c.start(c.machines...)
		return false
	})
	c.eventually("Raft elects it", func() bool { return last.group().raft.State() == raft.Leader })
	c.staysLeaderless(last)
	if err := <-last.group().Append(c.nextEntry(last.group())); !errors.Is(err, journal.ErrRejected) {
		t.Fatal("the outcome is", err)
	}
	c.start(slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool { return m == last })...)
	c.commit(1)
	c.settle()
}

// The witness knows of the move. Whether or not it knows of the new machine's vote, only that one has the last blocks.
func TestAMovedMembersOldMachineVouchesForNoBackup(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	for _, sawVote := range []bool{true, false} {
		t.Run(fmt.Sprint("the witness saw the vote: ", sawVote), func(t *testing.T) {
			c := runningCluster(t, 3)
			witness, restored, old := c.machines[0], c.machines[1], c.machines[2]
			backup, twin := restored.backup(), c.twinOf(old, witness, restored)
			c.kill(old)
			c.add(witness, twin)
			witnessed := witness.backup()
			c.start(twin)
			c.awaitVote(twin)
			c.commit(1)
			if c.settle(); sawVote {
				witnessed, restored.cfg.Members = witness.backup(), twin.cfg.Members
			}
			c.kill(witness)
			c.commit(3)
			c.kill(twin)
			c.restartOn(restored, backup)
			c.restartOn(witness, witnessed)
			c.start(old)
			c.says(restored, "until it hears "+twin.Address)
			c.staysLeaderless(witness, restored, old)
			c.says(old, "the group has it at "+twin.Address)
			c.start(twin)
			c.commit(1)
			c.kill(old)
			c.settle()
		})
	}
}

func TestARemovedMemberOnAnEmptyDiskVouchesForNoBackup(t *testing.T) {
	testmark.Slow(t)
	c := runningCluster(t, 3)
	removed, restored, absent, added := c.machines[0], c.machines[1], c.machines[2], c.newMachine()
	backup := restored.backup()
	c.kill(absent)
	for _, m := range c.machines[1:] {
		m.cfg.Members = membersOf(c.machines[1:]...)
	}
	c.start(added)
	c.add(restored, added)
	c.remove(restored, removed)
	c.commit(3)
	c.kill(c.machines...)
	c.restartOn(removed, vfs.NewCrashableMem())
	c.restartOn(restored, backup)
	c.start(absent)
	c.staysLeaderless(removed, restored, absent)
	c.says(restored, "until it hears "+added.Address)
	c.kill(removed)
	c.start(added)
	c.commit(1)
	c.settle()
}

func TestAWholeGroupRestartsWithListsThatStillNameARemovedMember(t *testing.T) {
	testmark.Slow(t)
	c := runningCluster(t, 3)
	added := c.newMachine()
	added.cfg.Members = membersOf(c.machines[1:]...)
	c.start(added)
	c.add(c.machines[1], added)
	c.remove(c.machines[1], c.machines[0])
	c.kill(c.machines...)
	c.start(c.machines[1:]...)
	c.commit(1)
	c.settle()
}

// Nobody whom the absent member knows is left to tell it of the new one.
func TestAMemberThatWasCutOffDuringAReplacementMakesAMajorityWithTheNewOne(t *testing.T) {
	testmark.Slow(t)
	c := runningCluster(t, 3)
	lost, old, absent, added := c.machines[0], c.machines[1], c.machines[2], c.newMachine()
	c.isolate(absent)
	added.cfg.Members = membersOf(lost, absent, added)
	c.start(added)
	c.add(lost, added)
	c.remove(lost, old)
	c.commit(3)
	c.kill(old, lost)
	c.cuts.Clear()
	c.commit(1)
	c.settle()
}

func TestARemovedMemberIsSentNoBlock(t *testing.T) {
	testmark.Slow(t)
	c := runningCluster(t, 5)
	c.keepSetting(func(r *rate) { r.mbit = leastMbit })
	c.awaitRates()
	removed := c.machines[0]
	c.remove(c.machines[1], removed)
	c.blockBytes = 4 * leastBurstBytes
	c.eventually("a leader confirms a block", func() bool {
		leader, _ := c.roles()
		g := leader.group()
		e := c.nextEntry(g)
		err := <-g.Append(e)
		g.bursts.mu.Lock()
		defer g.bursts.mu.Unlock()
		if r := g.bursts.receivers[removed.ID()]; r != nil && slices.ContainsFunc(r.kept, func(b *burst) bool { return slices.Equal(b.entry, e.Encode()) }) {
			t.Error("the block was sent to the removed member")
		}
		return err == nil
	})
}

func TestAMemberOfThreeThatIsLostInItsMoveIsReplaced(t *testing.T) {
	testmark.Slow(t)
	c := runningCluster(t, 3)
	at, other, lost, added := c.machines[0], c.machines[1], c.twinOf(c.machines[2]), c.newMachine()
	c.kill(c.machines[2])
	c.add(at, lost)
	c.remove(at, lost)
	c.keepsRefusing("needs three voters", func() error { return at.group().Remove(t.Context(), other.Address) })
	c.commit(1)
	added.cfg.Members = membersOf(at, other, added)
	c.start(added)
	c.add(at, added)
	c.awaitVote(added)
	c.commit(1)
	c.settle()
	c.kill(other)
	c.commit(1)
}
