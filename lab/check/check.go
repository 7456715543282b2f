// Package check holds nodes to the five promises, from the outside.
//
// It is told what was signed, what each node told its clients, and what each
// node asked of its peers. It replays the chain itself, with a state tree of
// its own, and shares no code with the node beyond the formats.
//
//  1. Never a bad block: every head, and every block that an answer names, was
//     signed and is valid, as are all its ancestors.
//  2. Saved is saved: what was reported as saved or answered at is still there
//     after a restart, and is never requested again.
//  3. Right answers or none: values, roots and proofs equal the replay's; a
//     node answers only once it may, and refuses only while it must.
//  4. Exact after a reorg: the same on a node that has changed branch, and no
//     head ever leaves a block that its node reported as final.
//  5. One honest peer is enough: a head gives way only to a better one, and no
//     node sits still below a head that a reachable honest node holds.
//
// Where an observation has two readings the checker takes the innocent one, so
// that a violation is always worth reading. Its methods are safe for concurrent
// use. Times are offsets from the start of the run.
package check

import (
	"cmp"
	"fmt"
	"sync"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/lab/record"
)

// maxViolations keeps the report of a badly broken run readable.
const maxViolations = 200

// Config describes the run.
type Config struct {
	Genesis *chain.Genesis
	// NoReplay is for chains whose state is only modelled, or too large to
	// hold. Roots are then believed unless the block is announced with
	// Defective, and values are checked only against their proofs.
	// It is off because it checks less. Its gain in time was not measured. See
	// journal/real-processes.md.
	NoReplay bool
	// Slack is added to every deadline of the promises, for the time that an
	// observation takes. Zero means one second.
	Slack time.Duration
	// Timeout is how long a node that is behind may make no progress at all.
	// Zero means 30 seconds.
	Timeout time.Duration
}

// Checker judges one run.
type Checker struct {
	cfg Config

	mu         sync.Mutex
	chain      *blockTree
	nodes      []*Node
	violations []record.Violation
	reported   map[finding]bool
	checked    map[string]int64
	again      int64 // saved bytes that were requested
}

// finding is a kind of violation on one node, which is reported once.
type finding struct {
	node   int
	format string
}

// New starts with a chain of block 0 alone.
func New(cfg Config) *Checker {
	cfg.Slack, cfg.Timeout = cmp.Or(cfg.Slack, time.Second), cmp.Or(cfg.Timeout, 30*time.Second)
	return &Checker{cfg: cfg, chain: newBlockTree(cfg), reported: make(map[finding]bool), checked: make(map[string]int64)}
}

// History adds a block that was signed before the run, after its parent. Its
// root is believed, but the first block that is Signed on top vouches for the
// state. With NoReplay only the header is needed.
func (c *Checker) History(b *chain.Block) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.chain.add(b, longAgo)
}

// Signed adds a block, after its parent and before any node can have it. The
// checker finds out for itself whether it is valid, and says why not.
func (c *Checker) Signed(at time.Duration, b *chain.Block) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.chain.addAndJudge(b, at)
}

// SignedHeader is Signed for a valid block of which the caller has only the header. It needs Config.NoReplay.
func (c *Checker) SignedHeader(at time.Duration, h *chain.Header) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.chain.add(&chain.Block{Header: h}, at)
}

// Defective is Signed for a block that the caller knows to be invalid.
func (c *Checker) Defective(at time.Duration, b *chain.Block) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if added := c.chain.add(b, at); added != nil {
		added.invalid = true
	}
}

// Certified adds a certificate for a block that has been added.
func (c *Checker) Certified(cert *chain.Certificate) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.chain.certify(c.chain.byHash[cert.Block.Hash])
}

// Finish judges how the run ended, and writes all findings to its record. It
// also marks there the blocks that are invalid or that finality has excluded.
func (c *Checker) Finish(run *record.Run) {
	c.ended(run)
	c.Findings(run)
}

func (c *Checker) ended(run *record.Run) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.checkNobodyIsStuck(run.End)
	for i := range run.Blocks {
		if b := c.chain.byHash[run.Blocks[i].Hash]; b != nil && (b.invalid || c.chain.excluded(b)) {
			run.Blocks[i].Invalid = true
		}
	}
}

// Findings adds what has been found so far to a record.
func (c *Checker) Findings(run *record.Run) {
	c.mu.Lock()
	defer c.mu.Unlock()
	run.Violations = append(run.Violations, c.violations...)
	run.SavedBytesRequested += c.again
	if run.Checked == nil {
		run.Checked = make(map[string]int64)
	}
	for what, count := range c.checked {
		run.Checked[what] += count
	}
}

// checkNobodyIsStuck takes as the goal what the best reachable node has held
// for long enough, so that a block which never left its signer blames nobody.
func (c *Checker) checkNobodyIsStuck(end time.Duration) {
	var goal *block
	for _, n := range c.nodes {
		if n.reachable() && n.head != nil && !n.head.invalid && !c.chain.excluded(n.head) && (goal == nil || n.head.beats(goal)) {
			goal = n.head
		}
	}
	for goal != nil && goal.firstHeld > end-c.cfg.Timeout {
		goal = goal.parent
	}
	if goal == nil || c.chain.conflict {
		return
	}
	for _, n := range c.nodes {
		if n.reachable() && n.head != nil && goal.beats(n.head) && end-n.progressAt > c.cfg.Timeout {
			n.broke(5, end, "stuck at %s since %.1f s, while an honest node holds %s", n.head.Ref, n.progressAt.Seconds(), goal.Ref)
		}
	}
}

func (n *Node) broke(promise int, at time.Duration, format string, args ...any) {
	c, f := n.c, finding{n.cfg.Index, format}
	if !c.reported[f] && len(c.violations) < maxViolations {
		c.reported[f] = true
		c.violations = append(c.violations, record.Violation{Promise: promise, Node: f.node, AtS: at.Seconds(), What: fmt.Sprintf(format, args...)})
	}
}
