package node

import (
	"context"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/internal/net/p2p"
	"github.com/tessel-network/tessel/internal/ops/forward"
	"github.com/tessel-network/tessel/internal/ops/jsonrpc"
	"github.com/tessel-network/tessel/internal/ops/monitor"
	"github.com/tessel-network/tessel/internal/ops/rpc"
	"github.com/tessel-network/tessel/internal/relay"
	"github.com/tessel-network/tessel/internal/seams"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/util/sysres"
	"github.com/tessel-network/tessel/internal/util/unixsock"
	"github.com/tessel-network/tessel/internal/util/version"
)

// servePorts answers on the ports from the start, so that a supervisor sees the node
// alive however long it takes to recover. Calls wait for serve.
func (n *Node) servePorts(descriptors int) *rpc.Server {
	n.metrics.MustRegister(&n.starting)
	server := rpc.New(rpc.Config{
		Backend:     n,
		Cores:       n.cfg.Cores,
		MemoryBytes: n.cfg.MemoryBytes,
		Descriptors: descriptors,
		WithPeers:   n.orderPeers,
		Repinned:    n.repinned,
		More:        seams.Of(&n.cfg).Methods,
		Proxies:     n.cfg.TrustedProxies,
		Origins:     n.cfg.RPCOrigins,
		Forwarder:   n.newForwarder(),
		Metrics:     n.metrics,
		Log:         n.cfg.Log,
	})
	var serving []*jsonrpc.Server
	if n.ports.rpc != nil {
		serving = append(serving, server.ServePublic(n.ports.rpc))
	}
	if n.ports.submit != nil {
		serving = append(serving, server.ServeSubmit(n.ports.submit))
	}
	if n.ports.metrics != nil {
		serving = append(serving, server.ServeMetrics(n.ports.metrics))
	}
	n.ports.drain = func() {
		server.Drain()
		for _, port := range serving {
			port.Drain()
		}
	}
	n.ports.stop = sync.OnceFunc(func() {
		for _, port := range serving {
			port.Close()
		}
	})
	return server
}

// newForwarder returns nil if the node passes on no transactions.
func (n *Node) newForwarder() *forward.Forwarder {
	if len(n.cfg.Forward) == 0 {
		return nil
	}
	forwarder := forward.New(forward.Config{URLs: n.cfg.Forward, Rate: n.cfg.ForwardRate, Allow: n.cfg.AllowNet, Log: n.cfg.Log})
	n.onClose(forwarder.Close)
	return forwarder
}

// serveAdmin adds the admin socket to the ports, so that tools can tell a node that is starting
// from one that is down. The data directory must be locked.
func (n *Node) serveAdmin(server *rpc.Server) error {
	if n.cfg.AdminSocket == "" {
		return nil
	}
	socket, err := unixsock.Listen(n.cfg.AdminSocket)
	if err != nil {
		return configError{fmt.Errorf("cannot make the admin socket (choose another path with --admin-socket): %w", err)}
	}
	admin, stopOthers := server.ServeAdmin(socket), n.ports.stop
	n.ports.stop = sync.OnceFunc(func() {
		stopOthers()
		admin.Close()
	})
	n.onClose(n.ports.stop)
	return nil
}

// serve starts the monitor, and lets calls through.
func (n *Node) serve(server *rpc.Server) error {
	if err := n.startMonitor(); err != nil {
		return err
	}
	n.onClose(n.ports.stop) // now before all that calls use is closed
	n.network.Call(func() {
		n.server = server
		n.core.Stages.Listen(stages.Listener{Head: func(stages.HeadChange) { server.HeadMoved() }})
	})
	server.Begin(rpc.Node{Chain: n.core.Stages.View(), Feed: n.feed, Report: n.monitor.Report})
	n.cfg.Log.Info("started", "version", version.String(), "head", n.core.Stages.View().Status().Head.Height,
		"datadir", n.cfg.DataDir, "rpc", n.RPCURL(), "address", n.Addresses()[0])
	return nil
}

// orderPeers gives an operator's order, and returns once any ban that it gives or lifts is saved.
func (n *Node) orderPeers(order func(rpc.Peers) error) error {
	saved := make(chan error, 1)
	err := n.call(func() error {
		err := order(n.core.Peers)
		n.core.Peers.AfterSaves(func(err error) { saved <- err })
		return err
	})
	if err != nil {
		return err
	}
	select {
	case err = <-saved:
	case <-n.ctx.Done():
		return ErrStopped
	}
	if err != nil {
		return fmt.Errorf("the order holds until the node stops, but could not be saved: %w", err)
	}
	return nil
}

func (n *Node) startMonitor() (err error) {
	self := n.network.Self()
	advertised, _ := parseAdvertised(n.cfg.Advertise) // it has been checked
	n.starting.Ended.Store(true)
	n.monitor, err = monitor.New(monitor.Facts{
		ID:          p2p.LibP2PID(self.ID).String(),
		Genesis:     n.cfg.Genesis.Block().Header,
		Port:        self.At.Port(),
		Advertised:  advertised.Addr(),
		ReadCPU:     func() sysres.CPU { return sysres.ReadCPU(os.DirFS("/")) },
		Contacts:    len(n.cfg.Bootstrap) + len(n.cfg.Pinned),
		Archive:     n.archive,
		UploadLimit: n.cfg.UploadBytesPerSecond,
		Hidden:      n.cfg.Hidden,
		MaxHeadAge:  n.cfg.MaxHeadAge,
		DataBytes:   func() uint64 { return sizeOf(seams.Of(&n.cfg).FS, n.cfg.DataDir) },
		ChainNow:    n.core.Stages.View().Status,
		BufferBytes: n.network.ReceiveBufferBytes(),
	}, n.timeline, n.sample, n.metrics, n.cfg.Log)
	if err != nil {
		return err
	}
	n.watchHearing()
	ctx, cancel := context.WithCancel(n.ctx)
	var running sync.WaitGroup
	running.Go(func() { n.monitor.Run(ctx) })
	running.Go(func() { n.watchLoop(ctx) })
	n.onClose(func() {
		cancel()
		running.Wait()
	})
	return nil
}

func (n *Node) sample() (s monitor.Sample, err error) {
	err = n.call(func() error {
		c := n.core
		s.Chain = c.Stages.Status()
		s.Peers = c.Peers.Status()
		s.Isolated, s.Settling = n.standing()
		s.Draining = n.server != nil && n.server.Draining()
		s.Supplanted = n.network.Supplanted()
		s.Fetch = c.Fetcher.Status()
		s.Freshness = c.Prover.Status()
		s.Serve = c.Server.Counters()
		if r, ok := c.Propagation.(interface{ Status() relay.Status }); ok {
			s.Relay = r.Status()
		}
		return nil
	})
	s.At = time.Now()
	s.Traffic, s.UDP = n.network.Traffic(), n.network.UDP()
	s.Addresses = n.Addresses()
	s.Shortage = n.memory.shortage()
	s.Disk = monitor.MeasureDisk(seams.Of(&n.cfg).FS, n.cfg.DataDir, BlocksDir, StateDir)
	return s, err
}

func (n *Node) passed(step core.Step, h *chain.Header) {
	n.timeline.Passed(step, h)
	coming := step == core.HeaderSeen || step == core.Complete
	if coming && n.server != nil && h.Parent == n.core.Stages.Head().Hash() {
		n.server.BlockComing()
	}
}

func (n *Node) headChanged(change stages.HeadChange) {
	mode := n.core.Stages.Status().Mode
	n.live.Store(mode == stages.Live)
	n.timeline.HeadChanged(change, mode)
	n.feed.HeadChanged(change)
}

// timedStore tells the monitor how long saving takes.
type timedStore struct {
	*blockstore.Store
	timeline *monitor.Timeline
}

func (s timedStore) Commit(batch *blockstore.Batch) error {
	start := time.Now()
	defer func() { s.timeline.Saved(time.Since(start)) }()
	return s.Store.Commit(batch)
}
