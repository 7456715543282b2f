package adversary_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/report"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/lab/sim"
	"github.com/tessel-network/tessel/lab/simnet"
	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/wire"
)

// evidence is what hostile nodes were seen to send to honest ones.
type evidence struct {
	kinds    [256]int
	falseTip bool
	boasts   int
	greed    int    // subscriptions to every stripe
	misled   uint64 // dials that led nowhere
	orphans  int    // announced after the reorg
	ids      map[wire.PeerID]bool
	bans     int
	earliest time.Duration // the least age of a header on arrival
}

// witness wraps a node's propagation, which hears every admitted message.
type witness struct {
	core.Propagation
	env    machine.Env
	honest map[wire.PeerID]bool
	weight uint64
	*evidence
}

func (w *witness) Received(p *machine.Peer, m wire.Message) {
	w.Propagation.Received(p, m)
	if a, ok := m.(*wire.Announce); ok {
		w.weight = max(w.weight, a.Header.Weight)
	}
	if w.honest[p.ID] {
		return
	}
	w.ids[p.ID] = true
	w.kinds[m.Kind()]++
	switch m := m.(type) {
	case *wire.Announce:
		w.earliest = min(w.earliest, w.env.Now().Sub(time.UnixMilli(int64(m.Header.TimeMs))))
		if m.Header.Weight+2 < w.weight {
			w.orphans++
		}
	case *wire.Status:
		w.falseTip = w.falseTip || m.Headers.Last > 1<<40
	case *wire.Offer:
		if m.Spare == segment.Chunks && m.Load == 0 && m.UploadKbps == 2_000_000 {
			w.boasts++
		}
	case *wire.Subscribe:
		if m.Stripes == segment.All {
			w.greed++
		}
	}
}

func attack(t *testing.T, behaviours string) *evidence {
	s, err := scenario.Parse(fmt.Appendf(nil, `
warmup: 20s
blocks: 10
settle: 6s
chain: {eras: [{bytes: 64KiB}]}
nodes:
  - {count: 7}
  - {role: hostile, count: 4, bootstraps: 4, attack: {behaviours: [%s], delay: 900ms, rate: 50kbit}}
events: [{do: reorg, at: 5s, depth: 2}]`, behaviours))
	if err != nil {
		t.Fatal(err)
	}
	plan, seen, honest := s.Plan(1), &evidence{earliest: time.Hour, ids: map[wire.PeerID]bool{}}, map[wire.PeerID]bool{}
	for _, n := range plan.Nodes {
		honest[n.ID()] = n.Honest()
	}
	run, err := sim.Run(t.Context(), plan, sim.Options{
		Network: simnet.Options{Workers: 1, Reencode: true},
		Adjust: func(_ int, cfg *core.Config) {
			cfg.Propagation = func(c *core.Core) core.Propagation {
				return &witness{Propagation: core.Relay(c), env: c.Env, honest: honest, evidence: seen}
			}
		},
		Watch: func(_ time.Duration, cores []*core.Core) {
			if c := cores[plan.Sequencer]; c != nil {
				seen.misled = c.Peers.Counters().DialFailures
			}
		},
	})
	if err == nil {
		err = report.New(run, s).Err()
	}
	if err != nil {
		t.Fatal(err)
	}
	seen.bans = len(run.Bans)
	return seen
}

func TestEachBehaviourShowsOnTheWireAndBreaksNoPromise(t *testing.T) {
	testmark.Slow(t)
	calm := attack(t, "relay")
	for behaviours, shows := range map[string]func(e *evidence) bool{
		"withhold":          func(e *evidence) bool { return e.kinds[wire.KindAnnounce]+e.kinds[wire.KindChunk] == 0 },
		"announce-withhold": func(e *evidence) bool { return e.kinds[wire.KindOffer] > 0 && e.kinds[wire.KindChunk] == 0 },
		"skimp":             func(e *evidence) bool { return e.kinds[wire.KindChunk] < calm.kinds[wire.KindChunk]*3/4 },
		"delay": func(e *evidence) bool {
			return e.kinds[wire.KindAnnounce] > 0 && e.earliest > calm.earliest+800*time.Millisecond
		},
		"drip":                    func(e *evidence) bool { return e.kinds[wire.KindChunk] < calm.kinds[wire.KindChunk]*3/4 },
		"corrupt":                 func(e *evidence) bool { return e.bans > 0 },
		"replay":                  func(e *evidence) bool { return e.orphans > 100 },
		"false-tip":               func(e *evidence) bool { return e.falseTip },
		"false-capacity":          func(e *evidence) bool { return e.boasts > 50 },
		"feign-publisher":         func(e *evidence) bool { return e.kinds[wire.KindChunk] > 2*calm.kinds[wire.KindChunk] },
		"push-up":                 func(e *evidence) bool { return e.kinds[wire.KindChunk] > calm.kinds[wire.KindChunk]*11/10 },
		"leech":                   func(e *evidence) bool { return e.greed > 0 },
		"orphaned-branch":         func(e *evidence) bool { return e.orphans > 20 },
		"poison-addresses":        func(e *evidence) bool { return e.misled > calm.misled },
		"flood":                   func(e *evidence) bool { return e.kinds[wire.KindGetHeaders] > 50 },
		"rotate-identity":         func(e *evidence) bool { return len(e.ids) > 4 },
		"fill-slots, churn-slots": func(e *evidence) bool { return e.kinds[wire.KindStatus] > calm.kinds[wire.KindStatus]+20 },
	} {
		t.Run(behaviours, func(t *testing.T) {
			t.Parallel()
			e := attack(t, behaviours)
			if !shows(e) || shows(calm) {
				t.Errorf("it shows under attack: %v; with honest relaying: %v", shows(e), shows(calm))
			}
			if e.bans > 0 && behaviours != "corrupt" {
				t.Errorf("%d bans for what is not a provable lie", e.bans)
			}
		})
	}
}
