package labnode

import (
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/internal/net/p2p"
	"github.com/tessel-network/tessel/internal/seams"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/lab/adversary"
	"github.com/tessel-network/tessel/lab/faultfs"
	"github.com/tessel-network/tessel/lab/netem"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/lab/signer"
	"github.com/tessel-network/tessel/lab/stock"
	"github.com/tessel-network/tessel/node"
	"github.com/tessel-network/tessel/wire"
)

// process is the state of the one node that this process runs.
type process struct {
	Spec
	plan *scenario.Plan
	self *scenario.Node
	ids  map[wire.PeerID]int

	network network
	disk    *faultfs.FS
	conn    *netem.Conn
	p2p     *p2p.Network
	skew    atomic.Int64

	adversary atomic.Pointer[adversary.Adversary]
	attack    scenario.Attack // in force

	noting sync.Mutex
	notes  *gob.Encoder
	timer  *timer
}

// Serve runs a node until its orders end or it fails. The caller must then end
// the process, which is what stops the goroutine that reads the orders.
func Serve(in io.Reader, out io.Writer) error {
	orders, p := gob.NewDecoder(in), &process{notes: gob.NewEncoder(out), ids: make(map[wire.PeerID]int)}
	if err := orders.Decode(&p.Spec); err != nil {
		return fmt.Errorf("this command is for the lab's own use, and found no node described on its input: %w", err)
	}
	err := p.run(orders)
	if err != nil {
		p.note(Note{Failed: err.Error()})
	}
	return err
}

func (p *process) run(orders *gob.Decoder) (err error) {
	p.plan = p.Scenario.Plan(p.Seed)
	p.self = &p.plan.Nodes[p.Index]
	for i := range p.plan.Nodes {
		p.ids[p.plan.Nodes[i].ID()] = i
	}
	p.network.plan, p.network.self, p.network.layout = p.plan, p.self, p.Layout
	disk := faultfs.Options{SyncDelay: p.self.Group.Fsync}
	losesWrites := func(e scenario.Event) bool {
		return (e.Do == scenario.PowerCut || e.Do == scenario.FailFsync) && (!e.Leader || p.self.Group.Signer)
	}
	if slices.ContainsFunc(p.plan.Events, losesWrites) {
		disk.Root = p.DataDir
	}
	p.disk, err = faultfs.New(disk)
	if err != nil {
		return err
	}
	p.attack = p.Faults.Attack
	p.obey(Order{World: p.World, Faults: p.Faults})
	ended := make(chan struct{})
	go p.takeOrders(orders, ended) // from now on, so that the power can fail during recovery
	if p.Shipped != "" && !p.Alone {
		return p.runShipped(ended)
	}

	p.timer = newTimer(p.Zero, p.plan.Chain.Interval)
	n, err := node.Start(p.config())
	if err != nil {
		return p.failed(err)
	}
	p.note(Note{Listening: cmp.Or(n.RPCURL(), "-"), Submit: n.SubmitURL()})
	running, stop := context.WithCancelCause(context.Background())
	defer stop(nil)
	go func() { <-n.Done(); stop(nil) }()
	if p.self.Group.Signer && !p.Alone {
		go func() { stop(p.sign(running, n.SubmitURL())) }()
	}
	go p.timer.meter(running, p.usage())
	p.countUntil(ended, running.Done(), p.totals)
	if cause := context.Cause(running); !errors.Is(cause, context.Canceled) {
		err = cause
	}
	return p.failed(errors.Join(err, n.Close()))
}

// failed drops what a failed fsync left in the page cache, as Linux does.
func (p *process) failed(err error) error {
	if err != nil && p.disk.FailSync.Load() {
		return errors.Join(err, p.cutPower())
	}
	return err
}

func (p *process) cutPower() error {
	return p.disk.CutPower(rand.New(rand.NewPCG(p.Seed, uint64(p.now()))))
}

func (p *process) config() node.Config {
	g := p.self.Group
	at := p.Layout.address(p.self, p.World.Moves[p.Index])
	cfg := seams.With(node.Config{
		Genesis: signer.NetworkOf(p.plan).Genesis, DataDir: p.DataDir, Key: p.key(), Checkpoint: p.Checkpoint,
		Listen: fmt.Sprintf("/ip4/%s/udp/%d/quic-v1", at.Addr(), at.Port()), NoTCP: true,
		AllowNet: p.Layout.allowed(), GroupFile: p.GroupFile, RPC: "127.0.0.1:0", Submit: "127.0.0.1:0", History: uint64(g.History),
		UploadBytesPerSecond: int(g.UploadLimit / 8),
	}, seams.Seams{FS: p.disk, ListenUDP: p.listen, Machine: p.machine, Policies: p.policies})
	if p.Layout.Bare != "" {
		seams.Of(&cfg).ListenUDP, cfg.NoTCP, cfg.NoUDP = nil, p.Layout.Bare == QUIC, p.Layout.Bare == TCP
	}
	level := map[bool]slog.Level{true: slog.LevelDebug, false: slog.LevelInfo}[p.Verbose]
	cfg.Log = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: level}))
	if g.History == scenario.Archive || p.Alone {
		cfg.History = node.AllHistory
	}
	if p.Alone {
		return cfg
	}
	for _, i := range p.self.Bootstraps {
		b := &p.plan.Nodes[i]
		quic, _ := p2p.Multiaddrs(wire.Address{ID: b.ID(), At: p.Layout.address(b, 0)})
		cfg.Bootstrap = append(cfg.Bootstrap, quic)
	}
	runtime.GOMAXPROCS(min(g.Cores, runtime.GOMAXPROCS(0)))
	if g.Memory > 0 { // what an operator would set on a machine of that size
		cfg.MemoryBytes = int(g.Memory) * 2 / 3
		pin(p.Index, g.Cores)
	}
	if g.StateMemory > 0 {
		seams.Of(&cfg).State = func(o *statedb.Options) { o.MemoryBytes, o.PageCacheBytes, o.Grant = int(g.StateMemory), 1, nil }
	}
	cfg.TuneRuntime()
	return cfg
}

func (p *process) listen(at netip.AddrPort) (_ net.PacketConn, err error) {
	if net := &p.plan.Network; net.Regions[p.self.Region].Bottleneck > 0 && len(p.Layout.Hosts) == 1 {
		name := filepath.Join(filepath.Dir(p.GroupFile), fmt.Sprint("site-", p.self.Region))
		if p.network.site, err = netem.OpenSite(name, net.Regions[p.self.Region].Bottleneck.Mbit(), net.Queue); err != nil {
			return nil, err
		}
	}
	p.conn, err = netem.Listen(netem.Config{
		Addr: at, Carrier: p.Layout.carrier(p.Index), CarrierMTU: p.Layout.CarrierMTU,
		Network: &p.network, Seed: p.Seed<<32 + uint64(p.Index),
	})
	return p.conn, err
}

func (p *process) policies(cfg *core.Config, network *p2p.Network) {
	p.p2p = network
	own := cfg.Passed
	cfg.Passed = func(step core.Step, h *chain.Header) {
		own(step, h)
		if step == core.Saved {
			p.note(Note{Fed: true})
		}
		p.timer.passed(step, h)
	}
	cfg.Propagation = nil
	if p.plan.Relay == scenario.GossipSub {
		cfg.Propagation = stock.Over(network, p.plan.Degree)
	}
	if p.hostile() { // it dials for itself
		cfg.Peers.Bootstraps, cfg.Peers.Store = nil, nil
	}
	cfg.Peers.OnBan = func(id wire.PeerID, reason string) {
		if target, ok := p.ids[id]; ok {
			p.note(Note{Ban: &Ban{target, reason}})
		}
	}
}

func (p *process) takeOrders(orders *gob.Decoder, ended chan<- struct{}) {
	defer close(ended)
	for {
		var o Order
		if orders.Decode(&o) != nil {
			return
		}
		if o.CutPower {
			if err := p.cutPower(); err != nil {
				p.note(Note{Failed: "the lab could not cut the power: " + err.Error()})
				os.Exit(1)
			}
			os.Exit(0)
		}
		p.obey(o)
	}
}

func (p *process) obey(o Order) {
	p.network.set(o.World, o.Faults.Link)
	p.disk.Full.Store(o.Faults.FullDisk)
	p.disk.FailSync.Store(o.Faults.FailFsync)
	p.skew.Store(int64(o.Faults.Skew))
	p.switchAttack(o.Faults.Attack)
}

func (p *process) now() time.Duration { return time.Since(p.Zero) }

// note writes at once, so that a request is on record even if the process is
// killed straight after it.
func (p *process) note(n Note) {
	n.At = p.now()
	p.noting.Lock()
	defer p.noting.Unlock()
	_ = p.notes.Encode(n) // if the lab has gone, the orders end too
}
