package main

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-network/tessel/bench/diskuse"
	"github.com/tessel-network/tessel/internal/seams"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/sysres"
	"github.com/tessel-network/tessel/lab/faultfs"
	"github.com/tessel-network/tessel/node"
)

const (
	// filesPerKeyByte is the size of a state's extents over that of its keys and values.
	filesPerKeyByte = 1.125
	// systemBytes are what the kernel and its services take of a machine.
	systemBytes = 400e6
	// evictionInterval leaves the state's files about 100 MB of page cache, which the cgroup alone cannot do
	// without starving the blocks too. The full-size machine would hold 20 s of their traffic.
	evictionInterval = 4 * time.Second
)

// scaledCommand has the node's own rule choose a budget for a full-size state on a full-size machine. The state's
// share of that, its part of Go's limit and its page cache then shrink as the state has. The other shares do not depend on the state, and stay.
type scaledCommand struct {
	StateGB   float64       `name:"state-gb" default:"300" help:"The keys and values that the state stands for. Zero leaves the state and the machine as they are."`
	MachineGB float64       `name:"machine-gb" default:"16" help:"The memory of the machine that would hold them."`
	ReserveMB int64         `name:"reserve-mb" help:"Added to the state's share, unscaled, so that a backlog can rest the sweep for as long as at full size."`
	Fsync     time.Duration `help:"Added to every fsync."`

	Node struct {
		Genesis, Datadir, Listen string
		RPC                      string `name:"rpc"`
		AllowNet                 []netip.Prefix
		Bootstrap                []string
		LogLevel                 slog.Level
	} `cmd:"" help:"Takes those flags of tessel node that run gives."`

	granting sync.Mutex
	unheld   atomic.Int64 // what the full-size state would hold beyond this one
}

func (c *scaledCommand) Run() error {
	f := &c.Node
	var world seams.Seams
	if c.StateGB > 0 {
		world.Memory, world.State = c.readMemory, c.scaleState
	}
	if c.Fsync > 0 {
		world.FS, _ = faultfs.New(faultfs.Options{SyncDelay: c.Fsync}) // only a Root can fail
	}
	cfg := seams.With(node.Config{
		DataDir: f.Datadir, Listen: f.Listen, RPC: f.RPC, AllowNet: f.AllowNet, Bootstrap: f.Bootstrap, AdminSocket: filepath.Join(f.Datadir, "admin.sock"),
		Log: slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: f.LogLevel})),
	}, world)
	genesis, err := os.ReadFile(f.Genesis)
	if err == nil {
		err = json.Unmarshal(genesis, &cfg.Genesis)
	}
	if err != nil {
		return err
	}
	cfg.TuneRuntime()
	n, err := node.Start(cfg)
	if err != nil {
		return err
	}
	for {
		select {
		case <-n.Done():
			return n.Close()
		case <-time.After(evictionInterval):
			if c.StateGB > 0 {
				_ = diskuse.Evict(filepath.Join(f.Datadir, node.StateDir)) // it may meet a file that is being removed
			}
		}
	}
}

func (c *scaledCommand) readMemory() sysres.Reading {
	own := sysres.Read(os.DirFS("/")).Own + c.unheld.Load()
	return sysres.Reading{Own: own, Machine: sysres.Pool{Limit: int64(c.MachineGB * 1e9), Used: own + systemBytes}}
}

// scaleState follows the state's growth, since ten minutes of the peak add a third to a small one and nothing to a large one.
func (c *scaledCommand) scaleState(o *statedb.Options) {
	grant, told := o.Grant, 0.0
	besideTheState, most := debug.SetMemoryLimit(-1)-int64(o.MemoryBytes), int64(0)
	o.PageCacheBytes = 1 // as a state that is over twice the page cache is read past it
	o.MemoryBytes /= 2   // for the caches that are made before the state's size is known
	o.Grant = func(d statedb.Demand) int64 {
		c.granting.Lock()
		defer c.granting.Unlock()
		scale := c.StateGB * 1e9 * filesPerKeyByte / float64(d.State)
		up := func(bytes int64) int64 { return int64(float64(bytes) * scale) }
		c.unheld.Store(up(d.Held) - d.Held)
		full := float64(grant(statedb.Demand{Needed: up(d.Needed), Wanted: up(d.Wanted), Held: up(d.Held), State: up(d.State)}))
		if full > told*1.1 || full < told/1.1 {
			told = full
			fmt.Printf("state share_gb=%.1f scaled_mb=%.0f\n", full/1e9, full/scale/1e6)
		}
		share := int64(full/scale) + c.ReserveMB*1e6
		most = max(most, share)
		debug.SetMemoryLimit(besideTheState + most)
		return share
	}
}
