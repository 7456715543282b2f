// Package liveness decides when a node goes live, and when it stops answering queries:
// promise 3 in docs/promises.md. Decide is the whole rule, in order. A start ends with a proof
// of freshness (proof.go), or with a stale start that has regained the high-water mark (highwater.go).
// behind.go has the one refusal that lapses, for a heavier chain that is far ahead.
package liveness

import (
	"fmt"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages/blocktree"
	"github.com/tessel-network/tessel/internal/stages/finality"
	"github.com/tessel-network/tessel/internal/stages/headers"
	"github.com/tessel-network/tessel/internal/stages/loop"
	"github.com/tessel-network/tessel/internal/stages/saver"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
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
	Genesis    *chain.Genesis
	MaxHeadAge time.Duration
	// Off by default: see node.Config.AllowStaleStart and journal/liveness.md.
	AllowStaleStart bool
}

// Activity is what the state stage is doing.
type Activity struct {
	Snapshot string // the step that a snapshot is at, or empty if there is none
	// AwaitedCertificate is the height that finality must reach before the state that is
	// on disk can be used, or zero.
	AwaitedCertificate uint64
	// Repair says what a damaged state is being kept for, if one is. The node has no whole state then.
	Repair string
	// BelowApplied says that the head is below a final block that it had reached before,
	// and Refetching that its next block is one that the node had pruned.
	BelowApplied, Refetching bool
	Spilling                 bool   // a long replay is under way
	DiskAdvice               string // to add to the reason, if the disk is too small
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

	wasLive  bool   // at some time since the start
	isLive   bool   // as last decided
	stuck    string // see SetStuck
	ruledOut uint64 // the height of a certificate that ruled out the head
	budget   budget
	owed     blockstore.HighWater // see highwater.go

	proofs  []heldProof   // none once it is fresh
	fresh   bool          // it has been live on a prompt proof
	heard   bool          // from any peer
	atStart *chain.Header // the head that the saved blocks led to; nil until then
}

// New starts from the high-water mark of the saver's durable progress.
func New(l *loop.Loop, tree *blocktree.Tree, head *blocktree.Head, sv *saver.Saver, f *finality.Tracker, h *headers.Stage, config Config) *Monitor {
	return &Monitor{loop: l, tree: tree, head: head, saver: sv, finality: f, headers: h, config: config, owed: sv.Durable().HighWater, budget: budget{left: DataTimeout}}
}

// Decide says whether queries may be answered now, and if not, why.
func (m *Monitor) Decide(a Activity) (Mode, string) {
	head := m.head.Node().Header
	if m.atStart == nil && m.head.Recovered() {
		m.atStart = head
	}
	m.dropRetiredProofs()
	mode, reason := m.decide(a)
	if mode == Live && !m.isRecorded(head) {
		mode, reason = Syncing, "saving how far it has come"
		if !m.saver.Committing() {
			m.loop.After(0, m.saveMark) // this turn is past its commit
		}
	}
	if mode == Syncing && m.stuck != "" {
		reason += "; " + m.stuck
	}
	if m.isLive = mode == Live; m.isLive {
		m.noteAnswering()
		m.wasLive = true
		if _, promptly := m.proved(); promptly {
			m.fresh, m.proofs = true, nil
		}
	}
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
	case a.Repair != "":
		return Syncing, a.Repair
	case hasState && m.head.Recovered() && a.Refetching:
		return Syncing, "building its state again from old blocks, which it must fetch; with a --checkpoint it would fetch the state instead"
	case !hasState || !m.head.Recovered() || m.head.Rebuilding() || a.BelowApplied:
		return Syncing, "replaying saved blocks"
	case a.Unjudged:
		return Syncing, fmt.Sprintf("it has the state at block %s, and waits for that block's payload or for the next block; a --checkpoint there would vouch for it", head.Ref())
	case head.Dead() || m.tree.Ancestor(m.head.Applied(), head.Height) != head:
		return Unwinding, "leaving a branch that finality has ruled out"
	case m.certificateIsFolded():
		return Syncing, "checking that the latest certificate is on its chain"
	case m.awaitsHeavierChain():
		return Syncing, m.behindReason(a) + a.DiskAdvice
	// Defence: withholding headers never makes a node answer from a branch that may be ruled out.
	case m.mayContradictFinality():
		return Syncing, "linking the head to the latest certificate"
	case m.finality.Unchecked() != "":
		return Syncing, m.finality.Unchecked()
	case m.wasLive:
		return Live, ""
	}
	if reason := m.holdsStart(); reason != "" {
		return Syncing, reason
	}
	return Live, ""
}

// holdsStart says why a node may not give its first answer, or is empty.
func (m *Monitor) holdsStart() string {
	proved, _ := m.proved()
	below := m.belowMark(proved)
	switch {
	case !proved && m.tree.BestReady().Beats(m.head.Node().Header) && m.config.AllowStaleStart:
		return "replaying saved blocks"
	case below != "":
		return below
	case !proved && !m.config.AllowStaleStart:
		return m.missingProof() + "; if the chain has stopped, use --allow-stale-start"
	case m.head.Final().Height < m.finality.Checkpoint().Height:
		return "reaching the checkpoint"
	}
	return ""
}

// SetStuck adds to a syncing node's reason why its download stands still, or with
// an empty string, takes that back.
func (m *Monitor) SetStuck(why string) { m.stuck = why }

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
