// Command subscribers times how soon a real node's subscribers to changes are back at the tip after a
// reorg or a restart, and checks every event that they get. README.md says how to run it.
package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"slices"
	"time"

	"github.com/alecthomas/kong"

	"github.com/tessel-network/tessel/internal/util/fdtable"
)

type options struct {
	Event   string   `arg:"" enum:"reorg,restart,none" help:"What puts the subscribers behind: reorg, restart or none."`
	Command []string `arg:"" passthrough:"" help:"What starts tessel, such as: taskset -c 0-7 ./tessel"`

	Depth    int           `default:"40" help:"Blocks that the reorg removes, or that the restart misses."`
	Rival    int           `help:"Blocks that the reorg adds. Default: as many as it removes."`
	Trunk    int           `default:"20" help:"Blocks before those."`
	After    int           `default:"5" help:"Blocks after the event."`
	Interval time.Duration `default:"1s" help:"Between those."`
	Writes   int           `default:"4000" help:"In a block, which they fill."`
	Creates  float64       `default:"0.65" help:"The share of writes that make a new key."`

	Narrow int `default:"1000" help:"Subscribers to some keys, drawn as queries are."`
	Keys   int `default:"2" help:"Of each of those."`
	Wide   int `help:"Subscribers to some prefixes of one byte."`
	Width  int `default:"8" help:"Of each of those, in 256."`
	Whole  int `help:"Subscribers to every key."`
	Slow   int `help:"Subscribers to every key who each begin somewhere on the trunk, and read up to 1 MB a second. Nobody waits for them."`

	Dir      string        `default:"." help:"Where to make the node's directory."`
	Memory   string        `default:"1GiB" help:"The node's --memory."`
	Port     int           `default:"7350" help:"The first of three on 127.0.0.1."`
	Patience time.Duration `default:"2m" help:"How long to wait for the subscribers."`
	Profile  string        `help:"Write the node's CPU profile of the first seconds after the event here."`
	Seed     uint64        `default:"1"`
}

func main() {
	var o options
	kong.Parse(&o).FatalIfErrorf(o.run())
}

func (o *options) run() error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	random := rand.New(rand.NewPCG(o.Seed, 0))
	plan, err := o.makePlan(ctx, random)
	if err != nil {
		return err
	}
	// Collections, and a table that grows, would show up as the node's latency.
	debug.SetGCPercent(400)
	fdtable.Grow(1 << 14)
	dir, err := os.MkdirTemp(o.Dir, "subscribers")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	n := &node{options: o, dir: dir}
	if err := n.start(ctx); err != nil {
		return err
	}
	defer n.kill()
	if err := n.extend(ctx, slices.Concat(plan.trunk, plan.removed)); err != nil {
		return err
	}
	crowd := o.makeCrowd(random, plan, n.head)
	if o.Event == "restart" {
		n.kill()
		if err := errors.Join(n.start(ctx), n.extend(ctx, plan.missed)); err != nil {
			return err
		}
	} else if err := crowd.connect(ctx, n.rpcAddress(), 0); err != nil {
		return err
	}
	if err := n.extend(ctx, plan.rival); err != nil {
		return err
	}

	began, cpuBefore, level := time.Now(), n.cpu(), n.head
	stopProbe, profiled := n.probe(ctx, plan.workload), n.profile(ctx)
	published := make(chan error, 1)
	go func() { published <- n.extendAtIntervals(ctx, plan.after) }()
	if o.Event == "restart" {
		err = crowd.connect(ctx, n.rpcAddress(), reconnectWithin)
	}
	patience, giveUp := context.WithTimeout(ctx, o.Patience)
	defer giveUp()
	if o.Event != "none" {
		err = errors.Join(err, crowd.await(patience, level))
		fmt.Printf("at_the_tip_s=%.2f node_cpu_s=%.2f %s\n", time.Since(began).Seconds(), (n.cpu() - cpuBefore).Seconds(), stopProbe())
		stopProbe = n.probe(ctx, plan.workload)
	}
	err = errors.Join(err, <-published, crowd.await(patience, n.head), <-profiled)
	fmt.Printf("later: ms_after_head=%s node_cpu_s=%.2f peak_rss_mb=%d %s\n", quantiles(crowd.delays(plan.after)), (n.cpu() - cpuBefore).Seconds(), n.peakResidentBytes()/1e6, stopProbe())
	cancel()
	return errors.Join(err, crowd.check())
}

// quantiles words the median, the p99 and the worst of some times.
func quantiles(times []time.Duration) string {
	if len(times) == 0 {
		return "none"
	}
	slices.Sort(times)
	at := func(q float64) float64 { return times[int(q*float64(len(times)-1)+0.5)].Seconds() * 1000 }
	return fmt.Sprintf("%.1f/%.1f/%.1f", at(0.5), at(0.99), at(1))
}
