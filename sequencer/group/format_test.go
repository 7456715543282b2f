package group

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/hashicorp/raft"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/sequencer/journal"
)

// settler stands for a leader's sequencer.
type settler struct {
	journal.Commands
	*Group
}

func (s settler) Settle(_ context.Context, block chain.Ref) error {
	return <-s.Append(journal.Entry{After: s.Journal().State().End, Decisions: &journal.Decisions{Settled: block}})
}

// settleAt gives a member the command, for the last confirmed block.
func (c *cluster) settleAt(m *machine) (chain.Ref, error) {
	leader, _ := c.roles()
	leader.group().Obey(settler{Group: leader.group()})
	block := c.confirmed[len(c.confirmed)-1].Ref()
	return block, m.group().Settle(c.Context(), block)
}

func (c *cluster) settleBlock(m *machine) (block chain.Ref) {
	c.Helper()
	c.eventually("a block is settled", func() bool {
		var err error
		block, err = c.settleAt(m)
		return err == nil
	})
	return block
}

func (c *cluster) wantSettled(block chain.Ref, machines ...*machine) {
	c.Helper()
	for _, m := range machines {
		c.eventually(m.Address+" has the settled block", func() bool { return m.group().Journal().State().Settled == block })
	}
}

func (c *cluster) upgrade(m *machine) {
	m.cfg.knows = 0
	c.restartOn(m, m.backup())
	c.commit(1)
	c.settle()
}

func oldCluster(t *testing.T) *cluster {
	testmark.Slow(t)
	t.Parallel()
	c := newCluster(t, 3)
	for _, m := range c.machines {
		m.cfg.knows = 1
	}
	c.found()
	return c
}

func TestANewKindOfEntryWaitsForEveryMemberAndThenAnOlderOneIsRefused(t *testing.T) {
	c := oldCluster(t)
	first, last := c.machines[0], c.machines[2]
	oldDisk := last.backup()
	c.upgrade(first)
	c.upgrade(c.machines[1])
	_, err := c.settleAt(first)
	if c.refused(err, last.Address); !errors.Is(err, journal.ErrRejected) {
		t.Fatal("it does not say that nothing has changed:", err)
	}
	leader, _ := c.roles()
	if leader.cfg.knows == 0 {
		c.refused(settler{Group: leader.group()}.Settle(t.Context(), chain.Ref{}), "it needs format 2")
	}
	c.upgrade(last)
	c.wantSettled(c.settleBlock(first), c.machines...)
	for _, m := range c.machines {
		if s, err := readStore(m.backup(), "member/log", m.group().store.state.Owner); err != nil || s.state.Format < 2 {
			t.Fatal("release 28fb20fa, which reads only format 1, would open the directory of", m.Address, err)
		}
	}

	last.cfg.knows = 1
	c.restartOn(last, oldDisk)
	c.says(first, "such as 28fb20fa, and is refused")
	c.commit(3)
	if r := last.group().report(); r.Bounded || r.Entries > 3 {
		t.Fatalf("the old program takes part: %+v", r)
	}
}

func TestAJoiningMemberOfAnOlderReleaseHoldsBackANewKindOfEntry(t *testing.T) {
	c := oldCluster(t)
	voters := c.machines[:3:3]
	joining := c.newMachine()
	c.eventually("it is added", func() bool { return voters[0].group().Add(t.Context(), joining.Member) == nil })
	for _, m := range voters {
		c.upgrade(m)
	}
	for _, m := range voters {
		m.group().surveyor.survey(t.Context())
		_, err := c.settleAt(m)
		c.refused(err, joining.Address)
	}
	c.eventually("it is removed", func() bool { return voters[0].group().Remove(t.Context(), joining.Address) == nil })
	c.wantSettled(c.settleBlock(voters[0]), voters...)
}

func TestAnOpenConnectionToAnOlderMemberEndsWhenTheFormatRises(t *testing.T) {
	c := oldCluster(t)
	m := c.machines[0]
	c.upgrade(m)
	conn, err := m.group().links.calls.dial(t.Context(), c.machines[1].Member)
	if err = errors.Join(err, m.group().raiseFormat(journal.Format)); err != nil {
		t.Fatal(err)
	}
	_, err = exchange(t.Context(), conn, request{Op: opReport, From: &m.Member})
	c.refused(err, "does not know format 3")
}

func TestASettledBlockOutlastsSnapshotsForgettingPowerCutsAndEveryDisk(t *testing.T) {
	testmark.Slow(t)
	c := runningCluster(t, 3)
	_, others := c.roles()
	block := c.settleBlock(others[0])
	c.commit(2 * keptEntries)
	c.settle()
	c.confirmed = nil
	for _, m := range c.machines {
		c.eventually("the log drops the entry", func() bool { first, _ := m.group().store.span(); return first > keptEntries/4 })
		m.group().Journal().Forget(2 * keptEntries)
	}
	for _, m := range c.machines {
		c.restartOn(m, vfs.NewCrashableMem())
		c.commit(1)
		c.settle()
	}
	c.kill(c.machines...)
	c.start(c.machines...)
	c.commit(1)
	c.settle()
	c.wantSettled(block, c.machines...)
}

func TestALeaderThatIsCutOffSettlesNothing(t *testing.T) {
	testmark.Slow(t)
	c := runningCluster(t, 3)
	c.settleBlock(c.machines[0])
	leader, _ := c.roles()
	leader.group().Obey(settler{Group: leader.group()})
	c.isolate(leader)
	if err := leader.group().Settle(t.Context(), c.confirmed[0].Ref()); !errors.Is(err, journal.ErrUnknown) && !errors.Is(err, journal.ErrRejected) {
		t.Fatal("it has answered", err)
	}
}

// A member of 3a3940b7 names no keys in its report, and no caller in its calls.
func TestAMemberOfAReleaseBefore28fb20faIsRefusedByName(t *testing.T) {
	c := oldCluster(t)
	m, old := c.machines[0], c.machines[2]
	c.upgrade(m)
	c.kill(old)
	ctx, cancel := context.WithCancel(t.Context())
	old.cfg.Listen = old.Address
	l, err := listen(ctx, old.cfg)
	if err != nil {
		t.Fatal(err)
	}
	var serving sync.WaitGroup
	defer serving.Wait()
	defer l.listener.Close()
	defer cancel()
	serving.Go(func() { l.accept(func(string, []*x509.Certificate) bool { return true }) })
	serving.Go(func() {
		serve(l.calls, answerer(ctx, func(context.Context, request) (response, error) { return response{Report: report{Bounded: true}}, nil }))
	})
	c.says(m, "such as 3a3940b7, and is refused")

	conn, err := l.calls.dial(ctx, m.Member)
	if err == nil {
		_, err = exchange(ctx, conn, request{Op: opReport})
	}
	c.refused(err, "such as 3a3940b7")
	c.eventually("its messages are refused", func() bool {
		ping := &raft.AppendEntriesRequest{RPCHeader: raft.RPCHeader{ID: []byte(old.ID())}}
		return m.group().transport.admit(raft.RPC{Command: ping, RespChan: make(chan raft.RPCResponse, 1)}) == errTooOld
	})
}

func TestAGroupThatIsReleasedOnEmptyDisksWaitsForTheFormatOfNoMissingMember(t *testing.T) {
	testmark.Slow(t)
	for _, knows := range []int{0, 1} { // by one that runs
		t.Run(fmt.Sprint(knows), func(t *testing.T) {
			c := runningCluster(t, 3)
			c.kill(c.machines...)
			c.machines[2].cfg.knows = knows
			for _, m := range c.machines[1:] {
				c.restartOn(m, vfs.NewCrashableMem())
			}
			c.release(c.machines[1])
			c.confirmed = nil
			c.commit(1)
			if err := c.machines[1].group().CheckFormat(journal.RulesFormat); (err == nil) != (knows == 0) {
				t.Errorf("beside a member that knows format %d: %v", knows, err)
			}
		})
	}
}
