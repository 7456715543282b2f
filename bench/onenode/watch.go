package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/bench/diskuse"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/dev/refchain"
)

type runCommand struct {
	Dir        string   `arg:"" help:"What prepare made. It is not changed."`
	Command    []string `arg:"" passthrough:"" help:"What starts tessel, such as: taskset -c 0-3 ./tessel"`
	Memory     string   `default:"1GiB" help:"The node's --memory, which also bounds its subscribers."`
	Neighbours int      `default:"55"`
	Warmup     int      `default:"20" help:"Blocks in which the nodes connect and learn their routes."`
	Idle       int      `default:"60" help:"Blocks without queries. Fewer than 50 may miss the state's checkpoint."`
	Streamed   int      `help:"Streamed blocks without queries, after those."`
	Loaded     int      `default:"30" help:"Blocks with queries."`
	Rate       int      `default:"30000" help:"Queries a second."`

	// Cold stands in for a state larger than memory, and is off because it needs a memory limit.
	// Turn it on to measure the disk. It is no gain. See journal/cold-state.md.
	Cold    bool   `help:"Start with none of the data in the page cache, and report the use of the disk. Put limited.sh in the command."`
	Profile string `help:"Write a CPU profile of each phase to this path, followed by the phase's name."`
	// Bursts spares the benchmark a core; the gain was not measured. It is off because bursts
	// flatter the node's CPU. Turn it on if cores are short. See journal/one-node.md.
	Bursts     bool          `help:"Let packets reach the node in bursts, which spares a core."`
	LoadPrefix string        `help:"What starts a load's process, such as: taskset -c 8-15"`
	Offset     time.Duration `help:"Of the blocks from even seconds, so that two runs can share a machine."`

	others      *neighbours
	node        *client.Client
	admin       *client.Client
	adminSocket string
	rpc         string
	pid         int
	next        time.Time // of the next block
	streaming   bool
}

func (c *runCommand) Run() error { return c.withNode(c.idleThenLoaded) }

// withNode starts the neighbours and the node, warms them up, and measures.
func (c *runCommand) withNode(measure func() error) error {
	// Collections would hold up the neighbours.
	debug.SetGCPercent(200)
	dir, err := os.MkdirTemp(filepath.Dir(filepath.Clean(c.Dir)), "run")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	if err := copyDir(dir, c.Dir); err != nil {
		return err
	}
	unix.Sync() // or the copy would hold up the node's first fsyncs
	c.others, err = startNeighbours(dir, c.Neighbours, c.Bursts)
	if err != nil {
		return err
	}
	if c.Cold {
		if err := diskuse.DropCache(dir); err != nil {
			return err
		}
	}
	stop, err := c.startNode(dir)
	if err != nil {
		return err
	}
	defer stop()
	if err := c.awaitNode(); err != nil {
		return err
	}
	c.next = time.Now().Add(2 * interval).Truncate(interval).Add(c.Offset)
	if err := c.publish(c.Warmup); err != nil {
		return err
	}
	return measure()
}

func (c *runCommand) idleThenLoaded() error {
	if err := c.phase("idle", c.Idle); err != nil {
		return err
	}
	if err := c.streamedPhase(); err != nil || c.Loaded == 0 {
		return err
	}
	load, err := c.startLoad("ask", c.rpc, "--rate", fmt.Sprint(c.Rate), "--keys", fmt.Sprint(c.others.Workload.Keys),
		"--for", (time.Duration(c.Loaded) * interval).String())
	if err != nil {
		return err
	}
	return errors.Join(c.phase("loaded", c.Loaded), load.Wait())
}

func (c *runCommand) streamedPhase() error {
	if c.Streamed == 0 {
		return nil
	}
	c.streaming = true
	defer func() { c.streaming = false }()
	c.next = c.next.Add(interval) // the last block's interval is nearly over
	return c.phase("streamed", c.Streamed)
}

// awaitNode waits for the node to open its data directory.
func (c *runCommand) awaitNode() (err error) {
	for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		_, err = c.node.Status(context.Background())
		if err == nil {
			break
		}
	}
	return err
}

// profile runs beside a phase.
func (c *runCommand) profile(name string, blocks int) {
	if c.Profile != "" {
		url := fmt.Sprintf("http://node/debug/pprof/profile?seconds=%.0f", float64(blocks-1)*interval.Seconds())
		if err := child("curl", "-s", "--unix-socket", c.adminSocket, "-o", c.Profile+name, url).Run(); err != nil {
			fmt.Println("no profile:", err)
		}
	}
}

// startLoad runs one of this program's hidden commands. In this process a load would
// wait behind the neighbours, and hold them up.
func (c *runCommand) startLoad(args ...string) (*exec.Cmd, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	command := slices.Concat(strings.Fields(c.LoadPrefix), []string{self}, args)
	load := child(command[0], command[1:]...)
	return load, load.Start()
}

// child is a process that does not outlive this one.
func child(name string, args ...string) *exec.Cmd {
	cmd := exec.Command(name, args...)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = os.Stdout, os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

func (c *runCommand) startNode(dir string) (stop func(), _ error) {
	genesisFile, rpc := filepath.Join(dir, "genesis.json"), fmt.Sprintf("%s:7341", c.others.links.watched)
	genesis, err := json.Marshal(network.Genesis)
	if err := errors.Join(err, os.WriteFile(genesisFile, genesis, 0o644)); err != nil {
		return nil, err
	}
	cmd := child(c.Command[0], append(c.Command[1:], "node", "--genesis", genesisFile, "--datadir", dir, "--rpc", rpc,
		"--listen", listenAt(c.others.links.watched), "--allow-net", loopback.String(),
		"--bootstrap", strings.Join(c.others.bootstraps(), ","), "--memory", c.Memory, "--log-level", "warn")...)
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	c.adminSocket = filepath.Join(dir, "admin.sock")
	c.admin = client.NewAdmin(c.adminSocket)
	c.rpc, c.node, c.pid = rpc, client.New(rpc), cmd.Process.Pid
	return func() { _, _ = cmd.Process.Kill(), cmd.Wait() }, nil
}

func (c *runCommand) publish(blocks int) (err error) {
	for i := 0; i < blocks && err == nil; i++ {
		err, c.next = c.others.publish(c.next, c.streaming), c.next.Add(interval)
	}
	return err
}

// phase prints times as median/p99/worst, in milliseconds.
func (c *runCommand) phase(name string, blocks int) error {
	if blocks == 0 {
		return nil
	}
	go c.profile(name, blocks)
	from := c.others.Workload.Height
	cpuBefore, diskBefore := c.cpu(), diskuse.Of(c.pid)
	link := c.others.links.of[c.others.links.watched]
	inBefore, outBefore := link.in.Load(), link.out.Load()
	err := c.publish(blocks)
	if c.streaming {
		time.Sleep(interval / 2) // for the last block to arrive
	}
	cpu, disk := c.cpu()-cpuBefore, diskuse.Of(c.pid)
	in, out := link.in.Load(), link.out.Load()
	var r api.Report
	if err := errors.Join(err, c.node.Call(context.Background(), "tessel_report", map[string]bool{"history": true}, &r)); err != nil {
		return err
	}
	var saving, applying, lag []time.Duration
	ms := func(v float64) time.Duration { return time.Duration(v * float64(time.Millisecond)) }
	for _, b := range r.History.Blocks {
		if complete, relayed := b.Steps["complete"]; relayed && b.Height > from {
			saving = append(saving, ms(b.Steps["saved"]-complete))
			applying = append(applying, ms(b.Steps["answerable"]-complete))
			lag = append(lag, ms(b.Steps["answerable"]))
		}
	}
	copies := func(bytes int64) float64 { return float64(bytes) / float64(blocks*chain.MaxPayloadBytes) }
	fmt.Printf("%s blocks=%d/%d peers=%d copies_in=%.2f copies_out=%.2f save=%s save_and_root=%s lag=%s cpu_ms_per_block=%.1f peak_rss_mb=%d\n",
		name, len(lag), blocks, r.Status.Peers.Inbound+r.Status.Peers.Outbound, copies(in-inBefore), copies(out-outBefore),
		quantiles(saving), quantiles(applying), quantiles(lag), cpu.Seconds()*1000/float64(blocks), c.peakResidentBytes()/1e6)
	if c.Cold {
		fmt.Println(" ", disk.Since(diskBefore, blocks, blocks*refchain.Full.Writes))
	}
	return nil
}

// cpu is all that the node has used, or zero if it has gone.
func (c *runCommand) cpu() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(int32(^c.pid<<3|2), &t) // as clock_getcpuclockid(3) names it
	return time.Duration(t.Nano())
}

func (c *runCommand) peakResidentBytes() (bytes int) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", c.pid))
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	_, _ = fmt.Sscan(rest, &bytes)
	return bytes << 10
}
