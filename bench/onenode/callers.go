package main

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"sync"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/bench/rig"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/lab/callers"
)

// probeEvery is the resolution of the lag.
const probeEvery = 2 * time.Millisecond

type callersCommand struct {
	runCommand `embed:""`
	Loads      []string `help:"Names from lab/callers, joined by + to run them at once; none is a phase without load. Default: each in turn."`
	Blocks     int      `default:"10" help:"Blocks under each load."`
	Hosts      int      `help:"Addresses that the loads come from. Zero is the probe's own, as behind a proxy."`
}

func (c *callersCommand) Run() error {
	if len(c.Loads) == 0 {
		c.Loads = []string{"none"}
		for _, load := range callers.Loads() {
			c.Loads = append(c.Loads, load.Name)
		}
		c.Loads = append(c.Loads, "none")
	}
	return c.withNode(func() (err error) {
		for i := 0; i < len(c.Loads) && err == nil; i++ {
			err = c.under(c.Loads[i])
		}
		return err
	})
}

// under prints one load's figures. Times are median/p99/worst, in milliseconds.
func (c *callersCommand) under(names string) error {
	p := probe{node: client.New(c.rpc)}
	if _, err := p.node.Status(context.Background()); err != nil { // so that it is connected before the load
		return err
	}
	// The first block lets the load begin, and the last lets it end.
	loads, err := c.startLoads(names, time.Duration(c.Blocks+1)*c.Interval)
	if err := errors.Join(err, c.publish(1)); err != nil {
		return err
	}
	_ = os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", c.pid), []byte("5"), 0) // resets the peak, where Linux allows
	p.seen = c.others.Workload.Height
	ctx, stop := context.WithCancel(context.Background())
	var probing sync.WaitGroup
	probing.Go(func() { p.run(ctx) })
	first := c.others.Workload.Height + 1
	cpuBefore := rig.CPU(c.pid)
	start := time.Now()
	err = c.publish(c.Blocks)
	cores, peak := float64(rig.CPU(c.pid)-cpuBefore)/float64(time.Since(start)), rig.PeakResidentBytes(c.pid)
	stop()
	probing.Wait()
	err = errors.Join(err, c.publish(1))
	for _, load := range loads {
		err = errors.Join(err, load.Wait())
	}
	complete, stepErr := stepTimes(context.Background(), c.admin, "complete")
	var lag, afterLastByte []time.Duration
	for i, at := range p.answeredAt {
		height := first + uint64(i)
		lag = append(lag, at.Sub(time.UnixMilli(int64(c.others.headers[height].TimeMs))))
		if !complete[height].IsZero() {
			afterLastByte = append(afterLastByte, at.Sub(complete[height]))
		}
	}
	fmt.Printf("%-16s blocks=%d/%d lag=%s after_last_byte=%s query=%s failed=%d cores=%.2f peak_rss_mb=%d\n",
		names, len(lag), c.Blocks, quantiles(lag), quantiles(afterLastByte), quantiles(p.queries), p.failed, cores, peak/1e6)
	return errors.Join(err, stepErr)
}

func (c *callersCommand) startLoads(names string, duration time.Duration) (started []*exec.Cmd, _ error) {
	if names == "none" {
		return nil, nil
	}
	for name := range strings.SplitSeq(names, "+") {
		load, err := c.startLoad("abuse", c.rpc, name, "--hosts", fmt.Sprint(c.Hosts), "--for", duration.String())
		if err != nil {
			return nil, err
		}
		started = append(started, load)
	}
	return started, nil
}

// probe is an honest caller, which asks for one key again and again.
type probe struct {
	node       *client.Client
	seen       uint64      // height
	answeredAt []time.Time // of each block since the start
	queries    []time.Duration
	failed     int
}

func (p *probe) run(ctx context.Context) {
	defer p.node.Close()
	for ; ctx.Err() == nil; time.Sleep(probeEvery) {
		start := time.Now()
		answer, err := p.node.State(ctx, api.Query{Keys: []chain.Bytes{{1}}})
		p.queries = append(p.queries, time.Since(start))
		if err != nil && ctx.Err() == nil {
			p.failed++
		}
		for ; p.seen < answer.Height; p.seen++ {
			p.answeredAt = append(p.answeredAt, time.Now())
		}
	}
}

type abuseCommand struct {
	Address netip.AddrPort `arg:""`
	Name    string         `arg:""`
	Hosts   int
	For     time.Duration `required:""`
}

func (c *abuseCommand) Run() error {
	load, err := callers.Named(c.Name)
	if err != nil {
		return err
	}
	traffic, err := load.Run(context.Background(), callers.Target{Address: c.Address, Hosts: c.Hosts}, c.For)
	megabits := func(bytes int64) float64 { return float64(bytes) * 8 / 1e6 / c.For.Seconds() }
	fmt.Printf("  %s: connections=%d sent_mbit_s=%.1f received_mbit_s=%.1f\n", c.Name, traffic.Connections, megabits(traffic.SentBytes), megabits(traffic.ReceivedBytes))
	return err
}
