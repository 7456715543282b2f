package group

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/sequencer/journal"
)

// commitSettled commits Decisions that settle a block.
func (c *cluster) commitSettled(block chain.Ref) {
	c.eventually("a block is settled", func() bool {
		leader, _ := c.roles()
		g := leader.group()
		return <-g.Append(journal.Entry{After: g.Journal().State().End, Decisions: &journal.Decisions{Settled: block}}) == nil
	})
}

func (c *cluster) check(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

// copyOver puts a backup's files into a member's directories, and deletes none.
func (c *cluster) copyOver(backup, disk vfs.FS, dirs ...string) {
	for _, dir := range dirs {
		names, err := backup.List(dir)
		c.check(err)
		for _, name := range names {
			c.check(vfs.CopyAcrossFS(backup, dir+"/"+name, disk, dir+"/"+name))
		}
	}
}

func TestOneMembersDiskTakesNoSettledBlockBack(t *testing.T) {
	testmark.Slow(t)
	for name, harm := range map[string]func(c *cluster, backup, disk vfs.FS){
		"a backup is copied over it":          func(c *cluster, backup, disk vfs.FS) { c.copyOver(backup, disk, "member/journal", "member/log") },
		"a backup is copied over its journal": func(c *cluster, backup, disk vfs.FS) { c.copyOver(backup, disk, "member/journal") },
		"both files are lost": func(c *cluster, _, disk vfs.FS) {
			c.check(disk.Remove("member/journal/18446744073709551615-0.moved"))
			c.check(disk.Remove("member/journal/18446744073709551614-0.moved"))
		},
	} {
		for _, later := range []int{1, 3 * keptEntries} { // so that the log has the entry, or has forgotten it
			t.Run(fmt.Sprint(name, " after ", later), func(t *testing.T) {
				c := runningCluster(t, 3)
				m := c.machines[0]
				c.commitSettled(c.confirmed[0].Ref())
				c.settle()
				backup, settled := m.backup(), c.confirmed[2].Ref()
				c.commit(1)
				c.commitSettled(settled)
				if c.commit(later); later > keptEntries {
					c.awaitCompaction()
				}
				c.settle()
				c.kill(m)
				harm(c, backup, m.cfg.FS)
				c.start(m)
				c.eventually("it leads", func() bool { return m.group().Handover(t.Context(), m.Address) == nil && m.leads() })
				if got := m.group().Journal().State().Settled; got != settled {
					t.Errorf("it has block %s as settled, and not %s", got, settled)
				}
			})
		}
	}
}

func TestAMemberThatHasLostAFileIsNamedAndLeavesTheLeadToOthers(t *testing.T) {
	testmark.Slow(t)
	for name, lost := range map[string]int{"the oldest that is not settled": 1, "one in the middle": 3} {
		t.Run(name, func(t *testing.T) {
			c := runningCluster(t, 3)
			m := c.machines[0]
			c.commit(3)
			c.commitSettled(c.confirmed[0].Ref())
			c.settle()
			c.kill(m)
			names, err := m.cfg.FS.List("member/journal")
			c.check(err)
			for _, name := range names {
				if strings.HasSuffix(name, fmt.Sprintf("-%d.signed", c.confirmed[lost].Height)) {
					c.check(m.cfg.FS.Remove("member/journal/" + name))
				}
			}
			c.start(m)
			c.says(c.machines[1], "its journal has lost the file")
			if status, _ := m.group().Status(t.Context()); status.Unadopted != "" {
				t.Error("it says:", status.Unadopted)
			}
			c.eventually("it is given the lead", func() bool { return c.machines[1].group().Handover(t.Context(), m.Address) == nil })
			c.eventually("another leads", func() bool { return c.machines[1].leads() || c.machines[2].leads() })

			c.commit(1)
			c.commitSettled(c.confirmed[len(c.confirmed)-1].Ref())
			c.awaitHealthy(m)
		})
	}
}

// Decisions follow the move, so the journal's count does not show the loss.
func TestAMemberThatHasLostTheFileOfAnUnwindNeverLeadsFromTheOldTip(t *testing.T) {
	testmark.Slow(t)
	for _, settles := range []int{1, keptEntries} { // so that the move is after the snapshot, or before it
		t.Run(fmt.Sprint(settles), func(t *testing.T) {
			c := runningCluster(t, 3)
			m, to := c.machines[0], c.confirmed[1]
			c.eventually("it unwinds", func() bool {
				leader, _ := c.roles()
				return <-leader.group().Append(journal.Entry{After: leader.group().Journal().State().End, MoveTo: to}) == nil
			})
			for range settles {
				c.commitSettled(c.confirmed[0].Ref())
			}
			c.settle()
			c.eventually("a snapshot is saved if one is due", func() bool {
				snapshot, _, _ := m.group().store.Open(stateName)
				return settles == 1 || snapshot.Index > keptEntries/2
			})
			moved := m.group().Journal().State().TipEntries - 1
			c.kill(m)
			c.check(m.cfg.FS.Remove(fmt.Sprintf("member/journal/%020d-%d.moved", moved, to.Height)))
			g, err := Open(m.cfg)
			if err != nil {
				c.refused(err, "has lost the file of entry")
				return
			}
			g.ShowObstacle(func() error { return nil })
			m.running.Store(g)
			c.eventually("it leads", func() bool { return g.Handover(t.Context(), m.Address) == nil && m.leads() })
			if tip := g.Journal().State().Tip; tip.Ref() != to.Ref() {
				t.Error("it would build on block", tip.Ref())
			}
		})
	}
}

func TestAMemberThatHasLostItsTipStopsThoughItsSnapshotIsOfAnEarlierRelease(t *testing.T) {
	testmark.Slow(t)
	c := runningCluster(t, 3)
	m := c.machines[0]
	for range keptEntries {
		c.commitSettled(c.confirmed[0].Ref())
	}
	c.settle()
	c.eventually("a snapshot has the tip", func() bool {
		snapshot, _, _ := m.group().store.Open(stateName)
		return snapshot.Index > keptEntries/2
	})
	tip := m.group().Journal().State()
	owner := fmt.Sprintf("member %s on chain %s", m.ID(), network.Genesis.Network().GenesisHash)
	c.kill(m)
	s, err := readStore(m.cfg.FS, "member/log", owner)
	c.check(err)
	c.check(s.saveState(func(v *savedState) { v.TipEntries, v.Decisions = 0, nil }))
	c.check(m.cfg.FS.Remove(fmt.Sprintf("member/journal/%020d-%d.signed", tip.TipEntries-1, tip.Tip.Height)))
	c.start(m)
	c.eventually("it stops", func() bool { return m.group().Err() != nil })
	c.refused(m.running.Swap(nil).Close(), "has lost the file of entry")
}
