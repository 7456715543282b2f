package crawl_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/peers/crawl"
	"github.com/tessel-network/tessel/internal/peers/peerset"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/lab/simnet"
	"github.com/tessel-network/tessel/wire"
)

var first = refchain.NewNetwork(1).Genesis.Block().Header

// world is simulated peer sets, at height 100 unless adjusted. The first host is their bootstrap, and the second is for the crawler.
type world struct {
	*simnet.Network
	sets    map[*simnet.Host]*peerset.Set
	dialled []wire.Address // by the crawler
}

type noPart struct{}

func (noPart) Joined(*machine.Peer)                 {}
func (noPart) Received(*machine.Peer, wire.Message) {}
func (noPart) Left(*machine.Peer)                   {}

// liar is a peer set whose messages are changed on their way out.
type liar struct {
	machine.Env
	change func(wire.Message)
}

func (l liar) Send(p *machine.Peer, m wire.Message) {
	l.change(m)
	l.Env.Send(p, m)
}

func newWorld(t *testing.T, groups string, adjust func(*world, *simnet.Host, *peerset.Config) func(wire.Message)) *world {
	s, err := scenario.Parse([]byte("warmup: 2s\nnodes:\n  - {name: bootstrap, role: sequencer}\n  - {name: crawler}\n" + groups))
	if err != nil {
		t.Fatal(err)
	}
	w := &world{Network: simnet.New(s.Plan(1), simnet.Options{Workers: 1}), sets: map[*simnet.Host]*peerset.Set{}}
	for _, h := range slices.Delete(slices.Clone(w.Hosts), 1, 2) {
		cfg := peerset.Config{Self: h.Address().ID, Network: first.Hash(), ListenPort: h.Address().At.Port(), Version: "v1", Bootstraps: []wire.Address{w.Hosts[0].Address()}}
		change := adjust(w, h, &cfg)
		h.Start(func(env machine.Env) machine.Machine {
			if change != nil {
				env = liar{env, change}
			}
			cfg.Replaying = func() bool { return true } // or the still head would start a search
			set := peerset.New(env, cfg)
			set.HeadChanged(&chain.Header{Fields: chain.Fields{Height: 100, Weight: 107}})
			set.Start(noPart{})
			w.sets[h] = set
			return set
		})
		w.RunUntil(w.Now() + 20*time.Millisecond)
	}
	w.RunUntil(w.Now() + 30*time.Second)
	return w
}

type recorder struct {
	machine.Env
	w *world
}

func (r recorder) Dial(to wire.Address, done func(*machine.Peer, error)) {
	r.w.dialled = append(r.w.dialled, to)
	r.Env.Dial(to, done)
}

func (w *world) crawl(cfg crawl.Config) (census *crawl.Census) {
	cfg.Genesis, cfg.Bootstraps, w.dialled = first, []wire.Address{w.Hosts[0].Address()}, nil
	if cfg.Timeout == 0 {
		cfg.Timeout = 5 * time.Minute
	}
	w.Hosts[1].Start(func(env machine.Env) machine.Machine {
		return crawl.Start(recorder{env, w}, cfg, func(c *crawl.Census) { census = c })
	})
	for census == nil {
		w.RunUntil(w.Now() + time.Second)
	}
	return census
}

func (w *world) found(c *crawl.Census, group string) (nodes []crawl.Node) {
	for _, h := range w.Hosts {
		if i := slices.IndexFunc(c.Nodes, func(n crawl.Node) bool { return n.ID == h.Address().ID }); i >= 0 && h.Node.Group.Name == group {
			nodes = append(nodes, c.Nodes[i])
		}
	}
	return nodes
}

func TestACrawlFindsEveryNodeThatCanBeDialledAndNoOther(t *testing.T) {
	testmark.Slow(t)
	const open = 200
	groups := fmt.Sprintf("  - {name: open, count: %d, blocked_udp: 0.1}\n  - {name: nat, count: 40, nat: 1}\n  - {name: hidden, count: 10}\n", open)
	w := newWorld(t, groups, func(w *world, h *simnet.Host, cfg *peerset.Config) func(wire.Message) {
		if h.Node.Group.Name == "hidden" {
			cfg.Hidden, cfg.Pins = true, cfg.Bootstraps
		} else if h.Node.Index%2 == 1 {
			cfg.MaxPeers = 16 // so that it is full
		}
		return nil
	})
	c := w.crawl(crawl.Config{})
	if got := len(w.found(c, "open")); got != open || len(c.Nodes) != open+1 || !c.Complete {
		t.Errorf("it found %d of %d, and %d in all; complete: %v", got, open, len(c.Nodes), c.Complete)
	}
	if n := c.Nodes[0]; n.Version != "v1" || n.Height != 100 || n.Behind != 0 || n.Estimated {
		t.Errorf("the bootstrap is %+v", n)
	}
	if c := w.crawl(crawl.Config{Timeout: time.Second}); c.Complete || c.DurationMs > 1100 {
		t.Errorf("a crawl of 1 s took %d ms; complete: %v", c.DurationMs, c.Complete)
	}
}

func TestACrawlTakesNoSlotAndIsNotRemembered(t *testing.T) {
	w := newWorld(t, "  - {name: hidden, count: 8}\n", func(w *world, h *simnet.Host, cfg *peerset.Config) func(wire.Message) {
		if cfg.MaxPeers = 8; h.Node.Index > 0 {
			cfg.Hidden, cfg.Pins = true, cfg.Bootstraps
		}
		return nil
	})
	before := w.sets[w.Hosts[0]].Counters()
	c := w.crawl(crawl.Config{})
	if after := w.sets[w.Hosts[0]].Counters(); after != before || before.Inbound != 8 || len(c.Nodes) != 1 {
		t.Errorf("%d nodes; the full one went from %+v to %+v", len(c.Nodes), before, after)
	}
}

func TestACrawlDialsNothingOutsideTheAllowedNets(t *testing.T) {
	private := wire.Address{ID: wire.PeerID{1}, At: netip.MustParseAddrPort("192.168.0.1:7340")}
	w := newWorld(t, "  - {name: open, count: 10, subnets: own}\n", func(*world, *simnet.Host, *peerset.Config) func(wire.Message) {
		return func(m wire.Message) {
			if m, ok := m.(*wire.Addresses); ok {
				m.List = append(m.List, private)
			}
		}
	})
	if w.crawl(crawl.Config{}); len(w.dialled) != 11 {
		t.Errorf("it dialled %v", w.dialled)
	}
	if w.crawl(crawl.Config{AllowNets: []netip.Prefix{netip.PrefixFrom(w.Hosts[0].Address().At.Addr(), 32)}}); len(w.dialled) != 1 {
		t.Errorf("it dialled %v", w.dialled)
	}
}

func TestLiarsCostACrawlLittleAndHideNobody(t *testing.T) {
	const honest, liars = 30, 5
	for name, invent := range map[string]func(w *world, i int) wire.Address{
		"invented ids": func(_ *world, i int) wire.Address { return wire.Address{ID: wire.PeerID{1, byte(i), byte(i >> 8)}} },
		"an honest id": func(w *world, _ int) wire.Address { return w.Hosts[2+honest-1].Address() },
	} {
		t.Run(name, func(t *testing.T) {
			invented, lying := 0, false
			w := newWorld(t, fmt.Sprintf("  - {name: honest, count: %d}\n  - {name: liars, count: %d}\n", honest, liars), func(w *world, h *simnet.Host, _ *peerset.Config) func(wire.Message) {
				return func(m wire.Message) {
					lies := lying && h.Node.Group.Name == "liars"
					switch m := m.(type) {
					case *wire.Hello:
						if lies {
							m.Height, m.Version = 1<<63, []byte("\x1b[2J\n\xff")
						}
					case *wire.Addresses:
						if lying && h.Node.Index == 0 { // the honest id is named at its true address last
							m.List = slices.DeleteFunc(m.List, func(a wire.Address) bool { return a == invent(w, 0) })
						}
						if lies {
							m.List = nil
						}
						for ; lies && len(m.List) < wire.MaxAddresses; invented++ {
							a := invent(w, invented)
							a.At = netip.AddrPortFrom(netip.AddrFrom4([4]byte{203, 0, byte(invented >> 8), byte(invented)}), 7340)
							m.List = append(m.List, a)
						}
					}
				}
			})
			lying = true
			c := w.crawl(crawl.Config{})
			found, most := w.found(c, "honest"), map[string]int{"invented ids": 128, "an honest id": 2}[name]
			if len(found) != honest || c.Complete || len(w.dialled) > 1+honest+liars+most*liars || c.DurationMs > 60_000 {
				t.Errorf("it found %d in %d ms and %d dials; complete: %v", len(found), c.DurationMs, len(w.dialled), c.Complete)
			}
			if slices.ContainsFunc(found, func(n crawl.Node) bool { return n.Behind > 0 }) || w.found(c, "liars")[0].Version != "?[2J??" {
				t.Errorf("the liars' claims have spread: %+v", c.Nodes)
			}
		})
	}
}

func TestOneHostIsCountedForOnlySoManyNodes(t *testing.T) {
	testmark.Slow(t)
	w := newWorld(t, "  - {name: sybils, count: 400, identities: 400}\n  - {name: honest, count: 20}\n", func(w *world, h *simnet.Host, cfg *peerset.Config) func(wire.Message) {
		cfg.Bootstraps = nil
		named := h.Node.Index * 64
		return func(m wire.Message) {
			if m, ok := m.(*wire.Addresses); ok && (h.Node.Group.Name == "sybils" || h.Node.Index == 0) {
				for m.List = nil; len(m.List) < wire.MaxAddresses; named++ {
					m.List = append(m.List, w.Hosts[2+named%420].Address())
				}
			}
		}
	})
	if c := w.crawl(crawl.Config{}); len(w.found(c, "sybils")) > 300 || len(w.found(c, "honest")) != 20 || c.Complete {
		t.Errorf("it counted %d at one host, and %d others", len(w.found(c, "sybils")), len(w.found(c, "honest")))
	}
}

func TestTheHeightOfANodeOfTheReleaseIsWorkedOutFromItsWeight(t *testing.T) {
	w := newWorld(t, "  - {name: new, count: 3}\n  - {name: old}\n", func(_ *world, h *simnet.Host, _ *peerset.Config) func(wire.Message) {
		return func(m wire.Message) {
			if m, ok := m.(*wire.Hello); ok && h.Node.Group.Name == "old" {
				m.Version, m.Height, m.HeadTimeMs, m.Weight = nil, 0, 0, m.Weight-30
			}
		}
	})
	ask := func(_ *machine.Peer, done func(string)) { w.Hosts[1].Call(func() { done("v0") }) }
	old := w.found(w.crawl(crawl.Config{AskVersion: ask}), "old")
	if len(old) != 1 || old[0].Version != "v0" || old[0].Height != 70 || old[0].Behind != 30 || !old[0].Estimated || old[0].HeadAgeMs != nil {
		t.Errorf("it is %+v", old)
	}
}
