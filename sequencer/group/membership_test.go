package group

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/util/testmark"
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
			return !asked.isMember(old.ID())
		})
		if g := old.group(); g != nil {
			_, err := g.call(t.Context(), c.machines[i+1].Member, request{Op: opReport})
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
		_, err := m.group().call(t.Context(), a.Member, request{Op: opReport})
		c.refused(err, "")
		_, err = a.group().call(t.Context(), gone.Member, request{Op: opReport})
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

func TestAMemberCanMove(t *testing.T) {
	c := runningCluster(t, 3)
	moved := c.machines[0]
	c.kill(moved)
	moved.Address = c.subnet + "99:26000"
	moved.cfg.Members = membersOf(c.machines...)
	c.eventually("its address is changed", func() bool { return c.machines[1].group().Add(t.Context(), moved.Member) == nil })
	c.start(moved)
	c.commit(1)
	c.settle()
}
