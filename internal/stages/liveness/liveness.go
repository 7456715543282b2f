// Package liveness decides when a node goes live, and when it stops answering queries:
// promise 3 in docs/promises.md. Decide is the whole rule, in order. behind.go has the
// one refusal that lapses, for a heavier chain that is far ahead, and floor.go keeps a
// node that has lost data from answering below its former head.
package liveness

import (
	"cmp"
	"fmt"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages/blocktree"
	"github.com/tessel-network/tessel/internal/stages/finality"
	"github.com/tessel-network/tessel/internal/stages/headers"
	"github.com/tessel-network/tessel/internal/stages/loop"
	"github.com/tessel-network/tessel/internal/stages/saver"
)

// Mode says whether a node answers queries, and if not, why.
type Mode string

const (
	Syncing   Mode = "syncing"
	Unwinding Mode = "unwinding"
	Live      Mode = "live"
	Halted    Mode = "halted"
)

// Config is what an operator decides.
type Config struct {
	MaxHeadAge time.Duration
	// Off by default: see node.Config.AllowStaleStart and journal/liveness.md.
	AllowStaleStart bool
	// KnowsPeers reports whether there is anyone to dial. It is nil if there is no network.
	KnowsPeers func() bool
	// HeardEveryone reports whether all of those have shown their best chains. It may be nil.
	HeardEveryone func() bool
	// Off but in tests: see stages.Config.
	SavedBlocksMayBeNew bool
}

// Activity is what the state stage is doing.
type Activity struct {
	// Heaviest is the best header that any stage knows of, if that is not the headers stage's.
	Heaviest *chain.Header
	Snapshot string // the step that a snapshot is at, or empty if there is none
	// AwaitedCertificate is the height that finality must reach before the state that is
	// on disk can be used, or zero.
	AwaitedCertificate uint64
	// Remains says what a damaged state is being kept for, if one is. The node has no whole state then.
	Remains string
	// BelowApplied says that the head is below a final block that it had reached before,
	// and Refetching that its next block is one that the node had pruned.
	BelowApplied, Refetching bool
	// TrunkRuledOut says that finality excludes a block below the root. Trunk is any other reason that package trunk has to refuse.
	TrunkRuledOut bool
	Trunk         string
	TipUnsaved    bool   // see HeadOutrunsTip
	Spilling      bool   // a long replay is under way
	DiskAdvice    string // to add to the reason, if the disk is too small
	// Unjudged says that the head is a base whose payload has yet to pass.
	Unjudged bool
}

// Monitor owns the node's mode.
//
// Invariant: it is Live only while the head is alive, the state is at the head or
// beyond it on the same chain, and nothing has halted.
type Monitor struct {
	loop     *loop.Loop
	tree     *blocktree.Tree
	head     *blocktree.Head
	saver    *saver.Saver
	finality *finality.Tracker
	headers  *headers.Stage
	config   Config

	start    time.Time
	wasLive  bool   // at some time since the start
	isLive   bool   // as last decided
	prompt   bool   // a proof has come within MaxHeadAge of its nonce
	stuck    string // see SetStuck
	ruledOut uint64 // the height of a certificate that ruled out the head
	floor    floor
	budget   budget

	chainStart chainStart
	before     blocksBefore // empty once it has been live
}

// New takes the present time as the node's start.
func New(l *loop.Loop, tree *blocktree.Tree, head *blocktree.Head, sv *saver.Saver, f *finality.Tracker, h *headers.Stage, config Config) *Monitor {
	return &Monitor{loop: l, tree: tree, head: head, saver: sv, finality: f, headers: h, config: config, start: l.Now(), floor: newFloor(sv.Durable()), budget: budget{left: DataTimeout}}
}

// Decide says whether queries may be answered now, and if not, why.
func (m *Monitor) Decide(a Activity) (Mode, string) {
	if !m.wasLive {
		m.listen(a)
	}
	mode, reason := m.decide(a)
	if mode == Live && !m.wasLive && m.adoptCopy() {
		mode, reason = Syncing, "saving how far it has come"
	}
	if mode == Syncing && m.stuck != "" {
		reason += "; " + m.stuck
	}
	if mode == Live && !m.wasLive {
		m.wasLive, m.before = true, blocksBefore{}
		m.dropFloor()
	}
	m.isLive = mode == Live
	return mode, reason
}

func (m *Monitor) decide(a Activity) (Mode, string) {
	head, hasState := m.head.Node(), m.head.HasState()
	switch {
	case m.loop.Err() != nil:
		return Halted, m.loop.Err().Error()
	case m.finality.HaltIsSaved():
		return Halted, m.finality.HaltReason()
	case m.finality.Halted():
		return Syncing, "saving the evidence that finality is contradicted, and will then halt"
	case a.Snapshot != "":
		return Syncing, a.Snapshot
	case !hasState && m.finality.Lost() != nil:
		return Syncing, fmt.Sprintf("waiting for a peer that has the header of block %s; if none does, check --checkpoint", m.finality.Lost().Tip)
	case !hasState && a.AwaitedCertificate > 0:
		return Syncing, fmt.Sprintf("the state is ahead of the saved blocks, and waits for a certificate at height %d or above; if it is not this node's, delete it", a.AwaitedCertificate)
	case a.Remains != "":
		return Syncing, a.Remains
	case hasState && m.head.Recovered() && a.Refetching:
		return Syncing, "building its state again from old blocks, which it must fetch; with a --checkpoint it would fetch the state instead"
	case !hasState || !m.head.Recovered() || m.head.Rebuilding() || a.BelowApplied:
		return Syncing, "replaying saved blocks"
	case a.Unjudged:
		return Syncing, fmt.Sprintf("it has the state at block %s, and waits for that block's payload or for the next block; a --checkpoint there would vouch for it", head.Ref())
	case head.Dead() || a.TrunkRuledOut || m.tree.Ancestor(m.head.Applied(), head.Height) != head:
		return Unwinding, "leaving a branch that finality has ruled out"
	case a.Trunk != "":
		return Syncing, a.Trunk
	case m.awaitsHeavierChain():
		return Syncing, m.behindReason(a) + a.DiskAdvice
	// Defence: withholding headers never makes a node answer from a branch that may be ruled out.
	case m.mayContradictFinality():
		return Syncing, "linking the head to the latest certificate"
	case m.finality.Unchecked() != "":
		return Syncing, m.finality.Unchecked()
	case a.TipUnsaved:
		return Syncing, "saving how far it has come"
	case m.wasLive:
		return Live, ""
	case !m.config.AllowStaleStart && !m.headIsFresh() && !m.tipIsLost():
		if m.headIsSinceStart() {
			return Syncing, cameLate + "; if the chain has stopped, use --allow-stale-start, and if it has not, check this machine's clock"
		}
		return Syncing, "waiting for a block signed since this node started; if the chain has stopped, use --allow-stale-start, and if it has not, check this machine's clock"
	case !m.headIsFresh() && m.tree.BestReady().Beats(head.Header):
		// A state that has been fetched again may be below the head from before the start.
		return Syncing, "replaying saved blocks"
	case m.belowFloor(a) != "":
		return Syncing, m.belowFloor(a)
	case m.head.Final().Height < m.finality.Checkpoint().Height:
		return Syncing, "reaching the checkpoint"
	}
	return Live, ""
}

func (m *Monitor) heaviest(a Activity) *chain.Header { return cmp.Or(a.Heaviest, m.headers.Heaviest()) }

// SetStuck adds to a syncing node's reason why its download stands still, or with
// an empty string, takes that back.
func (m *Monitor) SetStuck(why string) { m.stuck = why }

// headIsFresh reports whether the head is recent, and was signed after the start.
// The waits that follow a loss do not age it, or a chain that stopped during them would never end the start.
func (m *Monitor) headIsFresh() bool {
	head := m.head.Node()
	wasFresh := m.floor.fresh != nil && !m.outranks(m.floor.fresh, head.Header)
	return m.headIsSinceStart() && (wasFresh || !IsStale(head.Header, m.loop.Now(), m.config.MaxHeadAge))
}

// headIsSinceStart reports whether the head came after the start, and was signed after it by this machine's clock.
func (m *Monitor) headIsSinceStart() bool {
	head := m.head.Node()
	return !m.before.has(head.Header) && !time.UnixMilli(int64(head.TimeMs)).Before(m.startByClock().Truncate(time.Millisecond))
}

// cameLate is the reason if only its age keeps the head from being fresh.
const cameLate = "waiting for a newer block: its head is dated after this node started, but is older than --max-head-age"

// startByClock is when the node started, by the clock as it is now set. That may have been
// stepped since, so this counts back by the time that has passed, which a step does not change.
func (m *Monitor) startByClock() time.Time {
	now := m.loop.Now()
	if now.Before(m.start) { // only an Env with no monotonic clock shows a step so
		m.start = now
	}
	return datedStart(m.start.Round(0), now.Round(0), now.Sub(m.start))
}

// clockNudge is how far a clock may be set forward without moving the start. Some are stepped a little all
// the time, and a block that was signed just after the start would soon seem to be from before it.
// To ignore that is no worse than to have a clock which is so far behind.
const clockNudge = time.Second

// datedStart takes what the clock read at the start, what it reads now, and the time that has passed.
func datedStart(then, now time.Time, passed time.Duration) time.Time {
	start := now.Add(-passed)
	if step := start.Sub(then); 0 < step && step <= clockNudge {
		return then
	}
	return start
}

func (m *Monitor) behindReason(a Activity) string {
	whole, top := m.saver.WholeHeight(), m.headers.Heaviest().Height
	switch {
	case !m.tree.OnBest(m.head.Node()):
		return "fetching a heavier chain"
	case a.Spilling:
		return "applying a large window of blocks; the head moves when it is done"
	case whole <= m.head.Height() && m.headers.CountMissing(top) > blocktree.TipBlocks:
		return "fetching headers; the blocks come next"
	case whole+blocktree.TipBlocks >= top:
		return "applying the blocks that it has fetched"
	}
	return "fetching and applying blocks"
}

// IsStale reports whether a head is older than maxAge.
func IsStale(h *chain.Header, now time.Time, maxAge time.Duration) bool {
	return now.Sub(signedAt(h)) > maxAge
}

// WatchAge wakes the loop when the head grows stale, and at least once in MaxHeadAge.
// So listeners hear of that, and damage that readers have found is taken up, while
// nothing else is happening.
func (m *Monitor) WatchAge() {
	wait := m.config.MaxHeadAge
	age := m.loop.Now().Sub(time.UnixMilli(int64(m.head.Node().TimeMs)))
	if left := wait - age; left >= 0 {
		wait = min(wait, left+time.Millisecond)
	}
	m.loop.After(wait, m.WatchAge)
}
