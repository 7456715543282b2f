package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/refchain"
)

// nodeCommand watches a running node from outside.
type nodeCommand struct {
	URL     string `arg:""`
	Seed    uint64 `default:"1"`
	History int    `default:"90000" help:"History blocks under the node's full ones."`
	Blocks  uint64 `default:"60" help:"Blocks in each phase."`
	Rate    int    `default:"20000" help:"Queries a second in the second phase; 0 leaves it out."`

	node *client.Client
}

const (
	// connections is well above what the rate needs at a millisecond a query.
	connections = 100
	// patience bounds every wait for the node.
	patience = 10 * time.Minute
)

func (c *nodeCommand) Run() error {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	c.node = client.New(c.URL)
	// Collections of so small a heap would show up as the node's latency.
	debug.SetGCPercent(4000)
	// The first blocks after a start find the heap and the links cold.
	if _, err := c.await(ctx, uint64(c.History)+12); err != nil {
		return err
	}
	if err := c.phase(ctx, "idle"); err != nil || c.Rate == 0 {
		return err
	}
	loading, stop := context.WithCancel(ctx)
	var load sync.WaitGroup
	load.Go(func() { c.load(loading) })
	defer load.Wait()
	defer stop()
	return c.phase(ctx, "loaded")
}

// await returns the head's height once it is at least so high.
func (c *nodeCommand) await(ctx context.Context, height uint64) (uint64, error) {
	for ; ctx.Err() == nil; time.Sleep(250 * time.Millisecond) {
		if s, err := c.node.Status(ctx); err == nil && s.Head.Height >= height {
			return s.Head.Height, nil
		}
	}
	return 0, fmt.Errorf("the node did not reach height %d", height)
}

func (c *nodeCommand) phase(ctx context.Context, name string) error {
	from, _ := c.await(ctx, 0)
	cpuBefore, err := c.metric("process_cpu_seconds_total")
	start, resident := time.Now(), 0.0
	for height := from; height < from+c.Blocks && err == nil; {
		height, err = c.await(ctx, height+1)
		now, _ := c.metric("process_resident_memory_bytes")
		resident = max(resident, now)
	}
	cpu, cpuErr := c.metric("process_cpu_seconds_total")
	var r api.Report
	if err := errors.Join(err, cpuErr, c.node.Call(ctx, "tessel_report", map[string]bool{"history": true}, &r)); err != nil {
		return err
	}
	var saving, applying, lag []time.Duration
	for _, b := range r.History.Blocks {
		if ms := func(v float64) time.Duration { return time.Duration(v * float64(time.Millisecond)) }; b.Height > from {
			saving = append(saving, ms(b.Steps["saved"]-b.Steps["complete"]))
			applying = append(applying, ms(b.Steps["answerable"]-b.Steps["complete"]))
			lag = append(lag, ms(b.Steps["answerable"]))
		}
	}
	report(name, slices.Concat([]any{"blocks", len(lag), "seconds", time.Since(start).Seconds()},
		quantiles(saving, time.Millisecond, "save_ms"), quantiles(applying, time.Millisecond, "save_and_root_ms"), quantiles(lag, time.Millisecond, "lag_ms"),
		[]any{"cpu_ms_per_block", (cpu - cpuBefore) * 1000 / float64(c.Blocks), "peak_rss_mb", int(resident / megabyte)})...)
	return nil
}

func (c *nodeCommand) metric(name string) (float64, error) {
	response, err := http.Get(c.URL + "/metrics")
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if value, ok := strings.CutPrefix(lines.Text(), name+" "); ok {
			return strconv.ParseFloat(value, 64)
		}
	}
	return 0, fmt.Errorf("no metric %s", name)
}

// load asks at a fixed rate whatever the node does, and times each answer from
// when its query was due, so that a stall counts for every query behind it.
func (c *nodeCommand) load(ctx context.Context) {
	workload := refchain.New(c.Seed, refchain.Reference)
	for range c.History {
		workload.Skip(refchain.History)
	}
	var (
		askers        sync.WaitGroup
		mu            sync.Mutex
		times         []time.Duration
		failed, found int
	)
	due, start := make(chan time.Time, c.Rate), time.Now()
	for i := range uint64(connections) {
		askers.Go(func() {
			random := rand.New(rand.NewPCG(c.Seed, i))
			for at := range due {
				q := workload.Query(random)
				a, err := c.node.State(context.WithoutCancel(ctx), api.Query{Keys: []chain.Bytes{q.Key}, Proof: q.Proof})
				mu.Lock()
				if times = append(times, time.Since(at)); err != nil {
					failed++
				} else if a.Values[0] != nil {
					found++
				}
				mu.Unlock()
			}
		})
	}
	for sent := 0; ctx.Err() == nil; time.Sleep(100 * time.Microsecond) {
		for ; float64(sent) < time.Since(start).Seconds()*float64(c.Rate); sent++ {
			due <- start.Add(time.Duration(sent) * time.Second / time.Duration(c.Rate))
		}
	}
	close(due)
	askers.Wait()
	report("queries", append([]any{"per_s", int(float64(len(times)) / time.Since(start).Seconds()), "failed", failed,
		"found_share", float64(found) / float64(len(times))}, quantiles(times, time.Millisecond, "ms")...)...)
}
