package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/bench/diskuse"
	"github.com/tessel-network/tessel/bench/rig"
	"github.com/tessel-network/tessel/client"
)

type joinCommand struct {
	Dir         string        `arg:"" help:"What make made. It is not changed."`
	Command     []string      `arg:"" passthrough:"" help:"What starts the newcomer's tessel, such as: taskset -c 0-3 ./tessel"`
	Flags       string        `help:"More flags for the newcomer."`
	Into        string        `help:"Where its data goes, if not beside the chain's."`
	Server      string        `help:"What starts a server's tessel, if that differs."`
	ServerFlags string        `help:"More flags for the servers."`
	Servers     int           `default:"1"`
	Blocks      int           `help:"That the servers have at first."`
	Still       bool          `help:"Make no more blocks."`
	Interrupt   time.Duration `help:"Kill the newcomer so long after its start, and not once it is at the tip."`
	Away        time.Duration `help:"Kill it, start it again after so long, and time that too."`
	Returning   bool          `help:"It begins with the state at the genesis, cold, as if it had been away for the servers' blocks."`
	BadSector   time.Duration `help:"Once it is at the tip, watch it for so long before and after a sector of its state is zeroed."`
	Limit       time.Duration `default:"10m" help:"After which all is stopped."`
	Beside      string        `help:"A shell command to run at the newcomer's start, with NEWCOMER and SERVER set to their data directories. It is for a profiler."`
	Pace

	plan    *plan
	subnet  int
	servers []*process
}

// process is a real node.
type process struct {
	*client.Client
	dataDir string
	command []string
	cmd     *exec.Cmd
	started time.Time
}

func (p *process) start() error {
	p.cmd, p.started = rig.Child(p.command[0], p.command[1:]...), time.Now()
	return p.cmd.Start()
}

func (p *process) kill()              { _, _ = p.cmd.Process.Kill(), p.cmd.Wait() }
func (p *process) cpu() time.Duration { return rig.CPU(p.cmd.Process.Pid) }

func (p *process) await(ctx context.Context, reached func(api.Status) bool) (s api.Status, err error) {
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		if s, err = p.Status(ctx); err == nil && reached(s) {
			return s, nil
		}
	}
	return s, fmt.Errorf("%s is not at the tip: %w", p.dataDir, ctx.Err())
}

// newProcess gives each node a /16 of its own, and this run its own place in them.
func (c *joinCommand) newProcess(command []string, dataDir string, flags ...string) *process {
	host := fmt.Sprintf("127.%d.%d.1", 100+len(c.servers), c.subnet)
	return &process{Client: client.New(host + ":7353"), dataDir: dataDir, command: slices.Concat(command, []string{
		"node", "--genesis", filepath.Join(c.Dir, genesisFile), "--datadir", dataDir, "--rpc", "off", "--submit", host + ":7353",
		"--listen", "/ip4/" + host + "/udp/7350/quic-v1", "--allow-net", "127.0.0.0/8", "--log-level", "warn",
	}, flags)}
}

func (c *joinCommand) Run() (err error) {
	ctx, cancel := context.WithTimeout(context.Background(), c.Limit)
	defer cancel()
	if c.plan, err = readPlan(c.Dir); err != nil {
		return err
	}
	dir, err := os.MkdirTemp(c.Dir, "run")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	defer func() {
		for _, s := range c.servers {
			s.kill()
		}
	}()
	c.subnet = 1 + rand.IntN(250)
	flags, err := c.startServers(ctx, dir)
	if err != nil {
		return err
	}
	if c.Still {
		flags = append(flags, "--allow-stale-start")
	} else {
		go func() {
			if err := c.plan.sign(ctx, c.servers[0].Client, c.Pace); err != nil {
				fmt.Println(err)
				cancel()
			}
		}()
	}
	if c.Into != "" {
		if dir, err = os.MkdirTemp(c.Into, "run"); err != nil {
			return err
		}
		defer os.RemoveAll(dir)
	}
	newcomer := c.newProcess(c.Command, filepath.Join(dir, "newcomer"), append(flags, strings.Fields(c.Flags)...)...)
	if c.Returning {
		if err := errors.Join(rig.CopyDir(newcomer.dataDir, c.plan.seed()), diskuse.DropCache(newcomer.dataDir)); err != nil {
			return err
		}
	}
	if err := c.time(ctx, "join", newcomer, c.Interrupt); err != nil || c.Away == 0 {
		return err
	}
	time.Sleep(c.Away)
	return c.time(ctx, "return", newcomer, 0)
}

// startServers returns the flags that lead a node to them.
func (c *joinCommand) startServers(ctx context.Context, dir string) (bootstrap []string, _ error) {
	command, first := c.Command, filepath.Join(dir, "server0")
	if c.Server != "" {
		command = strings.Fields(c.Server)
	}
	err := c.plan.clone(first, c.Blocks, c.Pace)
	for i := 1; i < c.Servers; i++ {
		err = errors.Join(err, rig.CopyDir(filepath.Join(dir, fmt.Sprint("server", i)), first))
	}
	if err != nil {
		return nil, err
	}
	for i := range c.Servers {
		s := c.newProcess(command, filepath.Join(dir, fmt.Sprint("server", i)), slices.Concat(bootstrap, []string{"--allow-stale-start"}, strings.Fields(c.ServerFlags))...)
		if err := s.start(); err != nil {
			return nil, err
		}
		c.servers = append(c.servers, s)
		status, err := s.await(ctx, func(s api.Status) bool { return s.State == api.Live && s.Head.Height == firstHeight+uint64(c.Blocks) })
		if err != nil {
			return nil, err
		}
		bootstrap = append(bootstrap, "--bootstrap", status.Addresses[0])
	}
	return bootstrap, nil
}

func (c *joinCommand) serversCPU() (total time.Duration) {
	for _, s := range c.servers {
		total += s.cpu()
	}
	return total
}

// time runs a node until it is at the tip, or for a while if that is not zero, and kills it.
func (c *joinCommand) time(ctx context.Context, name string, p *process, interrupt time.Duration) error {
	before := c.serversCPU()
	if err := p.start(); err != nil {
		return err
	}
	defer p.kill()
	if c.Beside != "" {
		cmd := rig.Child("sh", "-c", c.Beside)
		cmd.Env = append(os.Environ(), "NEWCOMER="+p.dataDir, "SERVER="+c.servers[0].dataDir)
		go func() { _ = cmd.Run() }() // it says what went wrong
	}
	status, err := p.await(ctx, func(s api.Status) bool {
		tip, err := c.servers[0].Status(ctx)
		return err == nil && s.State == api.Live && s.Head.Height+1 >= tip.Head.Height || interrupt > 0 && time.Since(p.started) > interrupt
	})
	took, gb, pid := time.Since(p.started).Seconds(), float64(c.plan.StateBytes)/1e9, p.cmd.Process.Pid
	fmt.Printf("%s state=%s s=%.1f state_mb_per_s=%.0f cpu_s_per_gb=%.2f servers_cpu_s_per_gb=%.2f base=%d head=%d peak_rss_mb=%d %s\n", name, status.State,
		took, gb*1000/took, p.cpu().Seconds()/gb, (c.serversCPU()-before).Seconds()/gb, int64(status.Base.Height-firstHeight), int64(status.Head.Height-firstHeight),
		rig.PeakResidentBytes(pid)/1e6, diskuse.Of(pid))
	if err == nil && c.BadSector > 0 {
		return c.badSector(ctx, p)
	}
	return err
}
