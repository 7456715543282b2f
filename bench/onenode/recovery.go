package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/bench/rig"
	"github.com/tessel-network/tessel/seal"
)

const longestRecovery = 3 * time.Minute

// reorg publishes the plan's losing branch, and then all at once the blocks that beat it.
func (c *runCommand) reorg() error {
	if !c.Reorg {
		return nil
	}
	if c.Warmup != forkAfter {
		return fmt.Errorf("--reorg needs --warmup %d", forkAfter)
	}
	n := c.others
	winning, fork := n.plan, len(n.headers)
	n.Workload, n.Roots = n.Workload.Fork(1), n.Losing
	if err := c.publish(reorgBlocks); err != nil {
		return err
	}
	n.plan, n.headers = winning, n.headers[:fork]
	branch := make([]*seal.Sealed, reorgBlocks+1)
	for i := range branch {
		var err error
		if branch[i], err = n.seal(time.Now()); err != nil {
			return err
		}
	}
	go c.profile("reorg", 1+int(4*time.Second/c.Interval))
	start, cpuBefore := time.Now(), rig.CPU(c.pid)
	for _, b := range branch {
		if err := b.SubmitTo(context.Background(), n.nodes[0]); err != nil {
			return err
		}
	}
	tip := n.head().Ref()
	if err := c.await(func(s api.Status) bool { return s.Head == tip }); err != nil {
		return err
	}
	fmt.Printf("reorg s=%.2f cpu_s=%.2f\n", time.Since(start).Seconds(), (rig.CPU(c.pid) - cpuBefore).Seconds())
	c.next = time.Now().Add(c.Interval)
	return c.publish(settlingBlocks)
}

// restart kills the node, and times it from its next start until it is live, while the chain goes on.
func (c *runCommand) restart() (err error) {
	if !c.Restart {
		return nil
	}
	c.kill()
	start, live := time.Now(), make(chan error, 1)
	if err := c.startNode(); err != nil {
		return err
	}
	go func() {
		err := c.await(func(s api.Status) bool { return s.State == api.Live })
		fmt.Printf("restart s=%.2f cpu_s=%.2f\n", time.Since(start).Seconds(), rig.CPU(c.pid).Seconds())
		live <- err
	}()
	for c.next = start.Add(c.Interval); len(live) == 0 && err == nil; {
		err = c.publish(1)
	}
	return errors.Join(err, <-live)
}

func (c *runCommand) await(reached func(api.Status) bool) error {
	for end := time.Now().Add(longestRecovery); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		if s, err := c.node.Status(context.Background()); err == nil && reached(s) {
			return nil
		}
	}
	return fmt.Errorf("the node has not recovered after %s", longestRecovery)
}
