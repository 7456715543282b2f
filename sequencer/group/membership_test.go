package group

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/sequencer/journal"
)

func TestTheLeadComesToEveryMemberInTurn(t *testing.T) {
	c := runningCluster(t, 3)
	led := map[*machine]bool{}
	c.eventually("all have led", func() bool {
		leader, _ := c.roles()
		led[leader] = true
		c.commit(1)
		_ = leader.group().PassLead(t.Context())
		return len(led) == 3
	})
	_, others := c.roles()
	c.eventually("the named member leads", func() bool {
		return others[0].group().Handover(t.Context(), others[1].Address) == nil && others[1].leads()
	})
	c.settle()
}

func TestEveryMemberCanBeReplaced(t *testing.T) {
	testmark.Slow(t)
	c := runningCluster(t, 3)
	c.refused(c.machines[0].group().Remove(t.Context(), c.machines[1].Address), "needs three voters")
	for i, old := range slices.Clone(c.machines) {
		if i == 0 {
			c.kill(old)
		}
		added, asked := c.newMachine(), c.machines[i+1].group()
		added.cfg.Members = membersOf(c.machines[i+1:]...)
		c.start(added)
		c.eventually("it is added", func() bool { return asked.Add(t.Context(), added.Member) == nil })
		c.eventually("the old one is removed", func() bool {
			_ = asked.Remove(t.Context(), old.Address)
			return !asked.surveyor.isMember(old.ID())
		})
		if g := old.group(); g != nil {
			_, err := g.surveyor.call(t.Context(), c.machines[i+1].Member, request{Op: opReport})
			c.refused(err, "")
		}
		c.kill(old)
		c.commit(1)
		c.settle()
	}
}

func TestOnlyPinnedKeysOfTheSameChainConnect(t *testing.T) {
	c := runningCluster(t, 3)
	a, b, gone := c.machines[0], c.machines[1], c.machines[2]
	c.kill(gone)
	stranger := c.newMachine()
	stranger.Address = gone.Address
	stranger.cfg.Members = membersOf(a, b, stranger)
	gone.cfg.Genesis, gone.cfg.FS = refchain.NewNetwork(2).Genesis, vfs.NewCrashableMem()
	for _, m := range []*machine{stranger, gone} {
		c.start(m)
		_, err := m.group().surveyor.call(t.Context(), a.Member, request{Op: opReport})
		c.refused(err, "")
		_, err = a.group().surveyor.call(t.Context(), gone.Member, request{Op: opReport})
		c.refused(err, "")
		c.kill(m)
	}
}

func TestWrongSettingsAreRefused(t *testing.T) {
	c := newCluster(t, 5)
	m := c.machines[0]
	c.start(m)
	_, err := Open(m.cfg)
	c.refused(err, "another signer may be using")
	c.kill(m)
	all := m.cfg.Members
	for words, edit := range map[string]func(*Config){
		"three or five members, not 1": func(cfg *Config) { cfg.Members = all[:1] },
		"three or five members, not 4": func(cfg *Config) { cfg.Members = all[:4] },
		"not among the members":        func(cfg *Config) { cfg.Members = all[1:4] },
		"the key or the address of":    func(cfg *Config) { cfg.Members = []Member{all[0], all[1], all[1]} },
		"must be KEY@HOST:PORT":        func(cfg *Config) { cfg.Members = []Member{all[0], all[1], {all[2].Key, "127.0.0.1"}} },
		"belongs to member " + m.ID():  func(cfg *Config) { cfg.Key = c.machines[1].cfg.Key },
		"on chain":                     func(cfg *Config) { cfg.Genesis = refchain.NewNetwork(2).Genesis },
	} {
		cfg := m.cfg
		edit(&cfg)
		_, err := Open(cfg)
		c.refused(err, words)
	}
}

func TestMetricsShowASilentMember(t *testing.T) {
	c := runningCluster(t, 3)
	registry := prometheus.NewPedanticRegistry()
	registry.MustRegister(c.machines[0].group().Metrics())
	healthy := func() bool {
		families, err := registry.Gather()
		if err != nil {
			t.Fatal(err)
		}
		for _, f := range families {
			if f.GetName() == "tessel_group_healthy" {
				return f.Metric[0].Gauge.GetValue() == 1
			}
		}
		return false
	}
	c.eventually("the group is healthy", healthy)
	c.kill(c.machines[1])
	c.eventually("the group is unhealthy", func() bool { return !healthy() })
	c.says(c.machines[0], "only 2 of 3 members vote")
}

func TestTheStatusNamesAMemberThatCannotBuild(t *testing.T) {
	c := runningCluster(t, 3)
	c.machines[1].group().ShowObstacle(func() error { return errors.New("its engine is down") })
	c.says(c.machines[0], c.machines[1].Address+" cannot build")
	c.says(c.machines[0], "its engine is down")
}

func TestAMemberCanMove(t *testing.T) {
	c := runningCluster(t, 3)
	moved := c.machines[0]
	c.kill(moved)
	moved.Address = c.address(99)
	moved.cfg.Members = membersOf(c.machines...)
	c.eventually("its address is changed", func() bool { return c.machines[1].group().Add(t.Context(), moved.Member) == nil })
	c.start(moved)
	c.commit(1)
	c.settle()
}

// Both machines have the key, and each hears two other members.
// It runs without the race detector, since Raft logs a failed send's address without the lock under which a move changes that.
func TestAMemberThatWasMovedWhileCutOffMakesNoSecondMajority(t *testing.T) {
	testmark.Long(t)
	c := runningCluster(t, 5)
	leader, others := c.roles()
	old, twin := others[0], c.newMachine()
	twin.Key, twin.cfg.Key = old.Key, old.cfg.Key
	twin.cfg.Members = membersOf(leader, twin, others[1], others[2], others[3])
	c.isolate(old)
	c.eventually("it is moved", func() bool { return leader.group().Add(t.Context(), twin.Member) == nil })
	if voters := leader.group().ownRoster().voters(); voters.index(twin.String()) >= 0 {
		t.Fatal("the new machine has the vote that the old one may still cast")
	}
	c.start(twin)
	c.eventually("it votes", func() bool {
		return twin.group().ownRoster().voters().index(twin.String()) >= 0 && twin.group().report().caughtUp()
	})
	c.cuts.Clear()
	for _, a := range []*machine{leader, twin, others[1]} {
		for _, b := range []*machine{old, others[2], others[3]} {
			c.cut(a, b)
			c.cut(b, a)
		}
	}
	c.eventually("the old side has no leader", func() bool { return !others[2].leads() && !others[3].leads() })
	c.staysLeaderless(old, others[2], others[3])
}

func TestAMemberThatStillRunsIsNotMoved(t *testing.T) {
	c := runningCluster(t, 3)
	for _, m := range c.machines {
		c.eventually("the move is refused", func() bool {
			err := m.group().Add(t.Context(), Member{m.Key, c.address(99)})
			c.refused(err, "")
			return strings.Contains(err.Error(), "still runs at "+m.Address)
		})
	}
}

func TestTwoOfFiveOnDisksFromWhenTheyWereThreeElectNobody(t *testing.T) {
	testmark.Slow(t)
	c := runningCluster(t, 3)
	a, b, absent, added := c.machines[0], c.machines[1], c.machines[2], []*machine{c.newMachine(), c.newMachine()}
	oldA, oldB := a.backup(), b.backup()
	c.isolate(absent)
	for _, m := range c.machines {
		m.cfg.Members = membersOf(c.machines...)
	}
	for _, m := range added {
		c.start(m)
		c.eventually("it is added", func() bool { return a.group().Add(t.Context(), m.Member) == nil })
	}
	c.eventually("five vote", func() bool { return len(a.group().ownRoster().voters()) == 5 })
	c.commit(3)
	c.kill(append(added, a, b)...)
	c.restartOn(a, oldA)
	c.restartOn(b, oldB)
	c.cuts.Clear()
	c.says(absent, "until it hears")
	c.staysLeaderless(a, b, absent)
	c.start(added...)
	c.commit(1)
	c.settle()
}

// Only the new member has the blocks, and the other's log does not name it.
func TestAMemberThatMissedAReplacementVotesForTheNewOne(t *testing.T) {
	testmark.Slow(t)
	c := runningCluster(t, 3)
	lost, old, absent, added := c.machines[0], c.machines[1], c.machines[2], c.newMachine()
	c.kill(absent)
	added.cfg.Members = membersOf(lost, absent, added)
	absent.cfg.Members = added.cfg.Members
	c.start(added)
	c.eventually("it is added", func() bool { return lost.group().Add(t.Context(), added.Member) == nil })
	c.eventually("the old one is removed", func() bool {
		_ = lost.group().Remove(t.Context(), old.Address)
		return lost.group().ownRoster().index(old.ID()) < 0
	})
	c.commit(3)
	c.kill(old, lost)
	c.start(absent)
	c.eventually("it is released", func() bool { return absent.group().Release(t.Context()) == nil })
	c.commit(1)
	c.settle()
}

func TestALeaderWhoseHandoverIsStuckStops(t *testing.T) {
	testmark.Slow(t)
	c := runningCluster(t, 3)
	gone := c.machines[0]
	c.kill(gone)
	c.eventually("a leader stops", func() bool {
		for _, m := range c.machines[1:] {
			if g := m.group(); g.Err() != nil {
				c.refused(m.running.Swap(nil).Close(), "handover of the lead is stuck")
				return true
			} else if m.leads() { // as passLeadTo would, without its checks
				_ = g.await(g.raft.LeadershipTransferToServer(gone.server()))
				g.leadership.announce(journal.Lead{})
			}
		}
		return false
	})
}

// A leader that is elected again while it is stuck has announced its lead, so only a refused entry can show that.
func TestALeaderWhoseHandoverIsStuckStopsThoughItKeepsLosingTheLead(t *testing.T) {
	testmark.Slow(t)
	c := runningCluster(t, 3)
	gone := c.machines[0]
	c.kill(gone)
	cutAt := time.Now()
	c.eventually("a leader stops", func() bool {
		for _, m := range c.machines[1:] {
			if g := m.group(); g.Err() != nil {
				c.refused(m.running.Swap(nil).Close(), "handover of the lead is stuck")
				return true
			} else if m.leads() {
				_ = g.await(g.raft.LeadershipTransferToServer(gone.server()))
				e := c.nextEntry(g)
				_ = c.record(e, g.Append(e))
			}
		}
		if time.Since(cutAt) > commitTimeout/2 {
			c.isolate(c.machines[1])
			time.Sleep(4 * c.timeout)
			c.cuts.Clear()
			cutAt = time.Now()
		}
		return false
	})
}

func TestNoConfirmedBlockIsLostWhileMembersAreReplacedAmidFaults(t *testing.T) {
	testmark.Slow(t)
	c, chance := runningCluster(t, 3), rand.New(rand.NewPCG(1, 0))
	for range 6 {
		c.newMachine()
	}
	stop := c.load()
	defer stop()
	for i, added := range c.machines[3:] {
		old, staying := c.machines[i], c.machines[i+1:i+4]
		// disturbed has a command race with a fault of the leader, and then repeats it until it has had its effect.
		disturbed := func(command func(*Group), done func(roster) bool) {
			leader, _ := c.roles()
			g, disk := leader.group(), leader.backup()
			var racing sync.WaitGroup
			racing.Go(func() { command(g) })
			time.Sleep(time.Duration(chance.IntN(8000)) * time.Microsecond)
			if c.isolate(leader); i%2 == 0 {
				c.restartOn(leader, disk)
			}
			racing.Wait()
			time.Sleep(time.Duration(chance.IntN(4)) * c.timeout)
			c.cuts.Clear()
			c.eventually("the members have changed", func() bool {
				leader, _ := c.roles()
				command(leader.group())
				return !slices.ContainsFunc(staying, func(m *machine) bool { return !m.group().report().caughtUp() || !done(m.group().ownRoster()) })
			})
		}
		added.cfg.Members = membersOf(staying...)
		c.start(added)
		disturbed(func(g *Group) { _ = g.Add(t.Context(), added.Member) }, func(r roster) bool { return len(r.voters()) == 4 && r.index(added.ID()) >= 0 })
		disturbed(func(g *Group) { _ = g.Remove(t.Context(), old.Address) }, func(r roster) bool { return r.index(old.ID()) < 0 })
		c.kill(old)
	}
	stop()
	c.commit(1)
	c.settle()
}
