package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/bench/diskuse"
	"github.com/tessel-network/tessel/bench/rig"
	"github.com/tessel-network/tessel/seal"
)

const longestRecovery, returnProfile = 3 * time.Minute, 30 * time.Second

// reorg publishes the plan's losing branch, and then all at once the blocks that beat it.
func (c *runCommand) reorg() error {
	if !c.Reorg {
		return nil
	}
	if c.Warmup != forkAfter {
		return fmt.Errorf("--reorg needs --warmup %d", forkAfter)
	}
	n := c.others
	winning, fork := n.Plan, len(n.headers)
	n.Workload, n.Roots = n.Workload.Fork(1), n.Losing
	if err := c.publish(reorgBlocks); err != nil {
		return err
	}
	n.Plan, n.headers = winning, n.headers[:fork]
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
	killed, live := c.others.head().Height, make(chan error, 1)
	go func() { live <- c.timeReturn(killed) }()
	for c.next = time.Now().Add(c.Interval); len(live) == 0 && err == nil; {
		err = c.publish(1)
	}
	return errors.Join(err, <-live)
}

// timeReturn starts a node that was killed at a height, once it has been away.
func (c *runCommand) timeReturn(killed uint64) error {
	time.Sleep(c.Away)
	if c.Cold {
		if err := diskuse.DropCache(c.dataDir); err != nil {
			return err
		}
	}
	start := time.Now()
	if err := c.startNode(); err != nil {
		return err
	}
	go c.profile("return", int(returnProfile/c.Interval))
	costs := func() string {
		return fmt.Sprintf("s=%.2f cpu_s=%.2f %s", time.Since(start).Seconds(), rig.CPU(c.pid).Seconds(), diskuse.Of(c.pid))
	}
	var opened, last api.Status
	told := start
	err := c.await(func(s api.Status) bool {
		if opened.State == "" {
			opened = s
			fmt.Printf("opened %s blocks_lost=%d\n", costs(), killed-s.Head.Height)
		}
		tip := c.others.nodes[0].Status().Head.Height
		if last = s; time.Since(told) > c.Every {
			told = time.Now()
			behind := func(height uint64) int64 { return int64(tip - height) }
			fmt.Printf("  %s peers=%d behind: headers=%d saved=%d head=%d\n", costs(), s.Peers.Inbound+s.Peers.Outbound, behind(s.Saved.Headers), behind(s.Saved.Diffs), behind(s.Head.Height))
		}
		// A node may be live with a head that is some seconds old.
		return s.State == api.Live && s.Head.Height+1 >= tip
	})
	fmt.Printf("restart %s blocks=%d peak_rss_mb=%d\n", costs(), last.Head.Height-opened.Head.Height, rig.PeakResidentBytes(c.pid)/1e6)
	return err
}

func (c *runCommand) await(reached func(api.Status) bool) error {
	for end := time.Now().Add(longestRecovery); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		if s, err := c.node.Status(context.Background()); err == nil && reached(s) {
			return nil
		}
	}
	return fmt.Errorf("the node has not recovered after %s", longestRecovery)
}
