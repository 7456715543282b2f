package check

import (
	"cmp"
	"strings"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/lab/record"
)

// NodeConfig is the settings of a node that the promises depend on.
type NodeConfig struct {
	Index      int
	Checkpoint *chain.Ref
	History    uint64        // blocks kept; zero means the default of 43,200
	MaxHeadAge time.Duration // zero means the default of a minute
}

// Node follows one honest node, across its restarts.
type Node struct {
	c   *Checker
	cfg NodeConfig

	running, paused, cutOff bool
	startedAt, progressAt   time.Duration
	backlog                 uint64        // the greatest height that had been signed at its last progress, new headers apart
	skew                    time.Duration // the most that its clock has been wrong
	status                  Status        // the latest
	head                    *block

	liveness
	disk
}

// Status is what tessel_status says.
type Status struct {
	State                  record.State
	Head, Finalized, Base  chain.Ref
	Headers, Bodies, Diffs uint64        // saved
	Took                   time.Duration // from asking to hearing; zero in a simulation
	Unlinked               bool          // see SaysUnlinked
}

// SaysUnlinked reports whether a node's reason for refusing is the one that never
// lapses: its head is not known to agree with finality.
func SaysUnlinked(reason string) bool { return strings.HasPrefix(reason, "linking the head") }

// Disk says what a node finds when it starts.
type Disk uint8

const (
	DiskKept     Disk = iota // all that it synced
	DiskReplaced             // an empty or older one: nothing is owed from before
	// DiskDamaged has flipped bytes. The node may come upon them at any later
	// time, so it may ask again for any block that was signed before, and its
	// saved heights may fall. Later blocks are owed as usual.
	DiskDamaged
)

// Node begins to follow a node, which is not running yet.
func (c *Checker) Node(cfg NodeConfig) *Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	cfg.History, cfg.MaxHeadAge = cmp.Or(cfg.History, 43_200), cmp.Or(cfg.MaxHeadAge, time.Minute)
	n := &Node{c: c, cfg: cfg}
	c.nodes = append(c.nodes, n)
	return n
}

// Started must be given a time no later than the node's own start.
func (n *Node) Started(at time.Duration, found Disk) {
	n.c.mu.Lock()
	defer n.c.mu.Unlock()
	n.running, n.paused, n.startedAt = true, false, at
	n.progressed(at)
	n.status, n.head, n.liveness, n.commits = Status{}, nil, liveness{}, commits{}
	if found != DiskKept {
		n.disk = disk{since: at, damaged: found == DiskDamaged}
	}
}

// Harmed notes that files were damaged under the running node. Until it starts
// again it may be writing to a file that is gone, so it may ask for any block again.
func (n *Node) Harmed() {
	n.c.mu.Lock()
	defer n.c.mu.Unlock()
	n.damaged, n.harmed = true, true
}

// Stopped notes a kill, a power cut or a clean stop that the scenario caused.
func (n *Node) Stopped(at time.Duration) {
	n.c.mu.Lock()
	defer n.c.mu.Unlock()
	n.running = false
	n.forgetUnsaved(at)
}

// Crashed notes a stop that nothing excuses.
func (n *Node) Crashed(at time.Duration, why string) {
	n.Stopped(at)
	n.c.mu.Lock()
	defer n.c.mu.Unlock()
	n.broke(0, at, "crashed: %s", why)
}

// Paused notes that the node was frozen or woken.
func (n *Node) Paused(at time.Duration, paused bool) {
	n.c.mu.Lock()
	defer n.c.mu.Unlock()
	n.paused, n.dataAt, n.behindSince = paused, at, 0
	n.progressed(at)
	n.forgetUnsaved(at)
}

// CutOff says whether the node has lost every way to an honest node that
// holds the chain, or has one again.
func (n *Node) CutOff(at time.Duration, cutOff bool) {
	n.c.mu.Lock()
	defer n.c.mu.Unlock()
	if n.cutOff != cutOff {
		n.cutOff = cutOff
		n.progressed(at)
	}
}

// Skewed notes that the node's clock has been set wrong by d.
func (n *Node) Skewed(d time.Duration) {
	n.c.mu.Lock()
	defer n.c.mu.Unlock()
	n.skew = max(n.skew, d.Abs())
}

// progressed gives the node its whole timeout again.
func (n *Node) progressed(at time.Duration) {
	n.progressAt, n.backlog = max(n.progressAt, at), n.c.chain.height
}

func (n *Node) reachable() bool { return n.running && !n.paused && !n.cutOff }

// Status judges what the node said of itself. Statuses must come in order.
// They need not come often, but the less the checker sees, the less it finds.
func (n *Node) Status(at time.Duration, s Status) {
	n.c.mu.Lock()
	defer n.c.mu.Unlock()
	n.c.checked["statuses"]++
	head := n.goodBlock(at, s.Head, "its head")
	if head == nil {
		return
	}
	if s.Head != n.status.Head || s.Bodies != n.status.Bodies || s.Diffs != n.status.Diffs {
		n.hasData(at)
		n.progressed(at)
	} else if s.Headers != n.status.Headers && min(s.Headers, n.status.Headers) < n.backlog {
		n.progressAt = at // a chain that goes on always has new headers, so only old ones count
	}
	n.checkFinality(at, s, head)
	n.checkSaved(at, s, head)
	n.checkState(at, s, head)
	n.status, n.head = s, head
	for b := head; b.firstHeld > at; b = b.parent {
		b.firstHeld = at
	}
}

// goodBlock holds the node to promise 1 for a block that it stands by.
func (n *Node) goodBlock(at time.Duration, ref chain.Ref, role string) *block {
	b := n.c.chain.byHash[ref.Hash]
	switch {
	case b == nil || b.Height != ref.Height:
		n.broke(1, at, "%s %s was never signed, or does not link to genesis", role, ref)
	case b.invalid:
		n.broke(1, at, "%s %s is invalid", role, ref)
	case n.checkpoint() != nil && b.conflicts(n.checkpoint()):
		n.broke(1, at, "%s %s does not link to its checkpoint", role, ref)
	case n.final != nil && b.conflicts(n.final) && at > n.finalAt+n.c.cfg.Slack:
		n.broke(4, at, "%s %s forks below %s, which it had reported as final", role, ref, n.final.Ref)
	default:
		return b
	}
	return nil
}

func (n *Node) checkpoint() *block {
	if n.cfg.Checkpoint == nil {
		return nil
	}
	return n.c.chain.byHash[n.cfg.Checkpoint.Hash]
}

func (n *Node) checkFinality(at time.Duration, s Status, head *block) {
	t := n.c.chain
	final := t.byHash[s.Finalized.Hash]
	switch {
	case s.Finalized == chain.Ref{} || t.conflict:
	case final == nil || !head.extends(final):
		n.broke(4, at, "its head %s does not extend its finalized block %s", s.Head, s.Finalized)
	case !t.final.extends(final) && (n.checkpoint() == nil || !n.checkpoint().extends(final)):
		n.broke(1, at, "it reports %s as final, which no certificate covers", s.Finalized)
	case n.final == nil || final.Height > n.final.Height:
		n.final, n.finalAt = final, at
	case final.Height < n.final.Height && s.State == record.Live:
		n.broke(2, at, "its finalized block went back from %s to %s", n.final.Ref, s.Finalized)
	}
}

// Fed notes that the node has received or saved a new block. Its status does not show one that is unsaved,
// lies beyond a gap or on a rival branch, and that too is verified block data.
func (n *Node) Fed(at time.Duration) {
	n.c.mu.Lock()
	defer n.c.mu.Unlock()
	n.hasData(at)
}
