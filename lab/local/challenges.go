package local

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/lab/scenario"
)

const pollChallenge = 50 * time.Millisecond

// challenges are those of the signer's turns. The publisher's host decides each, and the others read it from there.
type challenges struct {
	r       *run
	decided bulletin[chain.Challenge] // by turn
	journal *os.File                  // may be nil

	mu     sync.Mutex
	latest chain.Challenge // in the publisher's status
}

// open recalls what an earlier process of this host knew, and begins to answer the other hosts.
func (c *challenges) open() (err error) {
	if c.r.Journal != "" {
		if c.journal, err = os.OpenFile(filepath.Join(c.r.Journal, "challenges"), os.O_RDWR|os.O_CREATE, 0o644); err != nil {
			return err
		}
		saved, err := io.ReadAll(c.journal)
		if err != nil {
			return err
		}
		for one := range slices.Chunk(saved, len(chain.Challenge{})) {
			c.decided.items = append(c.decided.items, chain.Challenge(one))
		}
	}
	return c.decided.open(c.r)
}

func (c *challenges) close() {
	c.decided.server.Close()
	if c.journal != nil {
		c.journal.Close()
	}
}

// watch polls the publisher, so that one which is paused does not hold up the signer.
func (c *challenges) watch(ctx context.Context) {
	for c.r.sleepUntil(ctx, c.r.now()+pollChallenge) {
		publisher := c.r.chain.targetClient()
		if publisher == nil {
			continue
		}
		asking, cancel := context.WithTimeout(ctx, submitTimeout)
		status, _ := publisher.Status(asking) // a node that does not answer has no challenge
		cancel()
		c.mu.Lock()
		c.latest = status.Challenge
		c.mu.Unlock()
	}
}

// add decides the next turns.
func (c *challenges) add(list ...chain.Challenge) {
	for _, one := range list {
		if c.journal == nil {
			break
		}
		if _, err := c.journal.Write(one[:]); err != nil {
			c.r.warn("host %d cannot keep its journal: %v", c.r.Index, err)
		}
	}
	c.decided.add(list...)
}

// of returns the challenge of a turn, which must follow all earlier ones. It fails only if the run ends.
func (c *challenges) of(ctx context.Context, turn int, at time.Duration) (chain.Challenge, error) {
	host := c.r.Index
	if len(c.r.Hosts) > 1 {
		host = c.r.layout.HostOf(publisherAt(c.r.plan, at))
	}
	for ctx.Err() == nil {
		if known, _ := c.decided.from(turn); len(known) > 0 {
			return known[0], nil
		}
		if host == c.r.Index {
			c.mu.Lock()
			latest := c.latest
			c.mu.Unlock()
			c.add(latest)
		} else if list, err := c.decided.fetch(ctx, host, turn); err == nil {
			c.add(list...)
		} else {
			c.r.sleepUntil(ctx, c.r.now()+pollChallenge)
		}
	}
	return chain.Challenge{}, ctx.Err()
}

// publisherAt is the node that the plan has the signer use at a time.
func publisherAt(p *scenario.Plan, at time.Duration) int {
	node := p.Sequencer
	for _, step := range p.Steps {
		if e := step.Event; e.Do == scenario.MoveSequencer && step.At <= at && (e.For == 0 || at < step.At+e.For) {
			node = step.Nodes(func(node int) int64 { return -int64(node) })[0]
		}
	}
	return node
}
