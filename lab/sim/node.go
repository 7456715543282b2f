package sim

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/peers/peerset"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/lab/adversary"
	"github.com/tessel-network/tessel/lab/check"
	"github.com/tessel-network/tessel/lab/record"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/lab/sim/gossipsub"
	"github.com/tessel-network/tessel/lab/simnet"
	tessel "github.com/tessel-network/tessel/node"
	"github.com/tessel-network/tessel/wire"
)

// node is one node of the plan, through all its lives. While hosts run, only
// its own host touches it.
type node struct {
	*scenario.Node
	sim      *simulation
	host     *simnet.Host
	rand     *rand.Rand
	log      *slog.Logger
	settings stages.Config

	disk    disk
	found   check.Disk // what the next start will find
	flipped bool       // bytes on its disk have been flipped at some time
	failing bool       // the disk has been made to fail, so stopping is right
	core    *core.Core // nil while it is down
	hostile *adversary.Adversary
	attack  *scenario.Attack // in place of the group's
	changes scenario.LinkChanges

	observer
}

func (s *simulation) newNode(placed *scenario.Node) (*node, error) {
	g := placed.Group
	n := &node{Node: placed, sim: s, host: s.net.Hosts[placed.Index], rand: rand.New(rand.NewPCG(s.plan.Seed, uint64(placed.Index)))}
	n.record = &record.Node{
		Index: n.Index, Group: g.Name, Region: s.plan.Network.Regions[n.Region].Name, NAT: n.NAT,
		UpMbit: float64(n.Link.Up) / 1e6, DownMbit: float64(n.Link.Down) / 1e6, UploadLimitMbit: g.UploadLimit.Mbit(),
		Hostile: !n.Honest(), Archive: g.History == scenario.Archive,
	}
	n.settings = stages.Config{Genesis: s.signer.Genesis, History: tessel.DefaultHistory, ExtraHistory: g.History == 0}
	if g.History != 0 {
		n.settings.History = uint64(max(g.History, 0))
	}
	n.settings.WindowBytes = int(g.Memory) // a real node's is about one and a half times its memory
	if !g.NoSlice {
		n.settings.Slice = stages.SliceFor(n.ID())
	}
	watched := check.NodeConfig{Index: n.Index, History: n.settings.History}
	if g.History == scenario.Archive {
		watched.History = 1 << 62
	}
	if g.Checkpoint > 0 {
		n.settings.Checkpoint = s.history[g.Checkpoint].Header.Ref()
		watched.Checkpoint = &n.settings.Checkpoint
	}
	if n.Honest() {
		n.check, n.host.Tap = s.checker.Node(watched), n.sent
	}
	if s.options.Log != nil {
		if handler := s.options.Log(n.Index); handler != nil {
			n.log = slog.New(virtualTime{handler, n.host}).With("node", n.Index)
		}
	}
	held := s.history[:len(s.history)-g.Behind]
	if g.Data == scenario.NoData {
		held = held[:1]
	}
	var err error
	n.disk, err = n.newDisk(held)
	return n, err
}

// virtualTime gives log records the scenario's time in place of the real one.
type virtualTime struct {
	slog.Handler
	host *simnet.Host
}

func (v virtualTime) Handle(ctx context.Context, r slog.Record) error {
	stamped := slog.NewRecord(time.Time{}, r.Level, r.Message, r.PC)
	stamped.AddAttrs(slog.String("t", fmt.Sprintf("%.3f", v.host.Now().Seconds())))
	r.Attrs(func(a slog.Attr) bool { stamped.AddAttrs(a); return true })
	return v.Handler.Handle(ctx, stamped)
}

func (v virtualTime) WithAttrs(attrs []slog.Attr) slog.Handler {
	return virtualTime{v.Handler.WithAttrs(attrs), v.host}
}

// now is the time as records give it.
func (n *node) now() time.Duration { return n.host.Now() + n.sim.plan.Warmup }

func (n *node) policies() core.Config {
	self := n.host.Address()
	cfg := core.Config{
		Peers:  peerset.Config{Self: self.ID, ListenPort: self.At.Port()},
		Stages: n.settings, Log: n.log,
		UploadBytesPerSecond: int(n.Group.UploadLimit / 8),
	}
	if n.sim.plan.Relay == scenario.GossipSub {
		cfg.Propagation = func(c *core.Core) core.Propagation { return gossipsub.New(c, n.sim.plan.Degree) }
	}
	if n.Honest() {
		cfg.Peers.OnBan, cfg.Passed = n.banned, n.passed
		for _, b := range n.Bootstraps {
			cfg.Peers.Bootstraps = append(cfg.Peers.Bootstraps, n.sim.net.Hosts[b].Address())
		}
	}
	return cfg
}

// start does nothing to a node that is running.
func (n *node) start() {
	if n.core != nil {
		return
	}
	n.began()
	cfg := n.policies()
	err := n.disk.open(&cfg)
	if !n.Honest() {
		cfg.Peers.Store = nil
	} else if adjust := n.sim.options.Adjust; adjust != nil && err == nil {
		adjust(n.Index, &cfg)
	}
	if err == nil {
		n.host.Start(func(env machine.Env) (m machine.Machine) {
			m, err = n.build(env, cfg)
			return m
		})
	}
	if err != nil {
		n.failed(fmt.Errorf("could not start: %w", err))
	}
}

func (n *node) build(env machine.Env, cfg core.Config) (m machine.Machine, err error) {
	honest := func(env machine.Env) machine.Machine {
		n.core, err = core.New(env, cfg)
		if err == nil {
			n.core.Stages.Listen(stages.Listener{Fatal: func(err error) { env.After(0, func() { n.failed(err) }) }})
		}
		return n.core
	}
	if n.Honest() {
		honest(timedCommits{env, n})
		if err != nil {
			return nil, err
		}
		return n.watch(env), nil
	}
	rotate := func() { env.After(0, n.rotate) }
	hostile, failure := adversary.New(env, adversary.Config{Roster: n.sim.roster, Index: n.Index, At: n.host.Address().At, Rotate: rotate}, honest)
	n.hostile = hostile
	if failure == nil && n.attack != nil {
		hostile.Set(*n.attack)
	}
	return hostile, failure
}

// rotate starts a hostile node again under a new identity.
func (n *node) rotate() {
	n.stop(killed)
	n.rename()
	n.start()
}

func (n *node) rename() {
	var seed [ed25519.SeedSize]byte
	binary.BigEndian.PutUint64(seed[:], n.rand.Uint64())
	n.host.Rename(wire.PeerID(ed25519.NewKeyFromSeed(seed[:]).Public().(ed25519.PublicKey)))
}

// ending is how a process ends.
type ending uint8

const (
	killed    ending = iota // the kernel still writes what it was given
	powerless               // what was not synced may be lost
)

// stop does nothing to a node that is down.
func (n *node) stop(how ending) {
	if n.core != nil {
		n.ended()
		n.halt(how)
	}
}

func (n *node) halt(how ending) {
	working := n.host.Working()
	n.host.Kill()
	n.disk.crash(how, working)
	n.core, n.hostile = nil, nil
}

// failed is a node's own decision to stop.
func (n *node) failed(cause error) {
	if n.log != nil {
		n.log.Error("stopped", "err", cause)
	}
	if n.Honest() && !n.failing {
		n.check.Crashed(n.now(), cause.Error())
	}
	n.ended()
	n.halt(killed)
}
