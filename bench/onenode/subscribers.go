package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"sync"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/dev/refchain"
)

const (
	keysEach = 10
	// settlingBlocks pass while the subscribers connect, and are not measured.
	settlingBlocks = 6
)

type subscribersCommand struct {
	runCommand `embed:""`
	Count      int `default:"10000" help:"Subscribers, each on a connection of its own."`
	Blocks     int `default:"60"`
}

func (c *subscribersCommand) Run() error {
	return c.withNode(func() error {
		first := c.others.Workload.Height + settlingBlocks + 1
		load, err := c.startLoad("subscribe", c.rpc, "--count", fmt.Sprint(c.Count), "--keys", fmt.Sprint(c.others.Workload.Keys),
			"--first", fmt.Sprint(first), "--last", fmt.Sprint(first+uint64(c.Blocks)-1))
		if err != nil {
			return err
		}
		return errors.Join(c.publish(settlingBlocks), c.phase("subscribed", c.Blocks), load.Wait())
	})
}

type subscribeCommand struct {
	URL         string `arg:""`
	Count       int    `required:""`
	Keys        uint64 `required:""`
	First, Last uint64 `required:""`
}

// Run times each notification from when the node says that its block became the head.
func (c *subscribeCommand) Run() error {
	debug.SetGCPercent(400) // collections would show up as the node's latency
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(c.Last-c.First+4*settlingBlocks)*referenceInterval)
	defer cancel()
	node, workload := client.New(c.URL), refchain.New(1, refchain.Reference)
	workload.Keys = c.Keys
	told := make([][]time.Time, c.Count)
	matches := make([]int, c.Count)
	failures := make([]error, c.Count)
	random := rand.New(rand.NewPCG(1, 1))
	var subscribers sync.WaitGroup
	dialling := make(chan struct{}, 64)
	for i := range c.Count {
		var filter api.Filter
		for range keysEach {
			filter.Keys = append(filter.Keys, workload.Query(random).Key)
		}
		dialling <- struct{}{}
		subscribers.Go(func() {
			events, err := node.Changes(ctx, filter)
			<-dialling
			failures[i] = err
			if err == nil {
				context.AfterFunc(ctx, events.Close) // only at the end, or closing would delay the last block's events
				told[i], matches[i], failures[i] = c.listen(ctx, events)
			}
		})
	}
	subscribers.Wait()
	if err := errors.Join(failures...); err != nil {
		return fmt.Errorf("%.500s", err)
	}
	heads, err := c.headTimes(ctx, node)
	if err != nil {
		return err
	}
	var delays []time.Duration
	changes := 0
	for i, times := range told {
		changes += matches[i]
		for k, at := range times {
			delays = append(delays, at.Sub(heads[c.First+uint64(k)]))
		}
	}
	fmt.Printf("subscribers=%d events=%d changes_per_event=%.2f ms_after_head=%s\n", c.Count, len(delays), float64(changes)/float64(len(delays)), quantiles(delays))
	return nil
}

func (c *subscribeCommand) listen(ctx context.Context, events *client.Subscription[api.ChangeEvent]) (told []time.Time, matches int, _ error) {
	for next := c.First; next <= c.Last; {
		event, err := events.Next(ctx)
		if err == nil && event.Height > next {
			err = fmt.Errorf("block %d was missed", next)
		}
		if err != nil {
			return nil, 0, err
		}
		if event.Height == next {
			told = append(told, time.Now())
			matches += len(event.Changes)
			next++
		}
	}
	return told, matches, nil
}

func (c *subscribeCommand) headTimes(ctx context.Context, node *client.Client) (map[uint64]time.Time, error) {
	steps, err := stepTimes(ctx, node, "answerable")
	for height := c.First; height <= c.Last && err == nil; height++ {
		if steps[height].IsZero() {
			err = fmt.Errorf("the node does not say when block %d became its head", height)
		}
	}
	return steps, err
}

// stepTimes asks a node when its recent blocks passed a step.
func stepTimes(ctx context.Context, node *client.Client, step string) (map[uint64]time.Time, error) {
	var r api.Report
	if err := node.Call(ctx, "tessel_report", map[string]bool{"history": true}, &r); err != nil {
		return nil, err
	}
	times := map[uint64]time.Time{}
	for _, b := range r.History.Blocks {
		h, err := node.Header(ctx, api.AtHeight(b.Height))
		if errors.Is(err, api.ErrUnknown) {
			continue // it is still on its way
		}
		if err != nil {
			return nil, err
		}
		if ms, passed := b.Steps[step]; passed {
			times[b.Height] = time.UnixMilli(int64(h.TimeMs)).Add(time.Duration(ms * float64(time.Millisecond)))
		}
	}
	return times, nil
}
