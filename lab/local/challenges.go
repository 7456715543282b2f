package local

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/lab/scenario"
)

const pollChallenge = 50 * time.Millisecond

// challenges is the one input of the chain that a host cannot work out from the plan. The publisher's
// host decides the challenge of each of the signer's turns, and the others read it from there over HTTP.
type challenges struct {
	r       *run
	server  http.Server
	journal *os.File // may be nil

	mu      sync.Mutex
	latest  chain.Challenge   // in the publisher's status
	decided []chain.Challenge // by turn
	grown   chan struct{}     // closed and replaced when decided grows
}

// open recalls what an earlier process of this host knew, and begins to answer the other hosts.
func (c *challenges) open() (err error) {
	c.grown = make(chan struct{})
	if c.r.Journal != "" {
		if c.journal, err = os.OpenFile(filepath.Join(c.r.Journal, "challenges"), os.O_RDWR|os.O_CREATE, 0o644); err != nil {
			return err
		}
		saved, err := io.ReadAll(c.journal)
		if err != nil {
			return err
		}
		for one := range slices.Chunk(saved, len(chain.Challenge{})) {
			c.decided = append(c.decided, chain.Challenge(one))
		}
	}
	if len(c.r.Hosts) < 2 {
		return nil
	}
	listener, err := net.Listen("tcp4", c.r.Hosts[c.r.Index].String())
	if err != nil {
		return err
	}
	c.server.Handler = c
	go c.server.Serve(listener)
	return nil
}

func (c *challenges) close() {
	c.server.Close()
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

// from lists the challenges from a turn on, and gives a channel that is closed once there are more.
func (c *challenges) from(turn int) ([]chain.Challenge, <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.decided[min(turn, len(c.decided)):], c.grown
}

// add decides the next turns.
func (c *challenges) add(list ...chain.Challenge) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, one := range list {
		if c.journal == nil {
			break
		}
		if _, err := c.journal.Write(one[:]); err != nil {
			c.r.warn("host %d cannot keep its journal: %v", c.r.Index, err)
		}
	}
	c.decided = append(c.decided, list...)
	close(c.grown)
	c.grown = make(chan struct{})
}

// of returns the challenge of a turn, which must follow all earlier ones. It fails only if the run ends.
func (c *challenges) of(ctx context.Context, turn int, at time.Duration) (chain.Challenge, error) {
	host := c.r.Index
	if len(c.r.Hosts) > 1 {
		host = c.r.layout.HostOf(publisherAt(c.r.plan, at))
	}
	for ctx.Err() == nil {
		if known, _ := c.from(turn); len(known) > 0 {
			return known[0], nil
		}
		if host == c.r.Index {
			c.mu.Lock()
			latest := c.latest
			c.mu.Unlock()
			c.add(latest)
		} else if list, err := c.fetch(ctx, host, turn); err == nil {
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

func (c *challenges) fetch(ctx context.Context, host, turn int) (list []chain.Challenge, err error) {
	ctx, cancel := context.WithTimeout(ctx, submitTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("http://%s/?from=%d", c.r.Hosts[host], turn), nil)
	if err != nil {
		return nil, err
	}
	response, err := direct.Do(request)
	if err != nil {
		return nil, err
	}
	err = json.NewDecoder(response.Body).Decode(&list)
	return list, errors.Join(err, response.Body.Close())
}

// direct uses no proxy, whatever the environment names.
var direct = http.Client{Transport: new(http.Transport)}

// ServeHTTP waits until a turn's challenge is known, and sends it with all later ones.
func (c *challenges) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	turn, err := strconv.ParseUint(request.FormValue("from"), 10, 31)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	for {
		known, grown := c.from(int(turn))
		if len(known) > 0 {
			_ = json.NewEncoder(w).Encode(known) // the other host asks again
			return
		}
		select {
		case <-grown:
		case <-request.Context().Done():
			return
		}
	}
}
