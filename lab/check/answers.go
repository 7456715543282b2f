package check

import (
	"slices"
	"time"

	ics23 "github.com/cosmos/ics23/go"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/lab/record"
)

// The figures of promise 3.
const (
	mayLagBlocks      = 3  // that a live node may always have left to apply
	mayLagQuickBlocks = 64 // that it may have left, if they were signed within mayLagMs of the fork
	mayLagMs          = 6000
	mayRefuseFor      = 10 * time.Second       // without verified block data, and not counting slow commits
	slowCommit        = 500 * time.Millisecond // a wait for the disk that lasts longer may from then on be why no data comes
	// Honest peers that send blocks at leastPace, in bytes a second, are not withholding. That excuses up to mayAwaitBlock between two whole ones.
	leastPace     = 1 << 10
	mayAwaitBlock = 3 * time.Minute
)

// liveness is what the node has shown since its last start.
type liveness struct {
	lastLive    *block        // nil until it first answers
	dataAt      time.Duration // when it last showed new block data, or was live
	awaited     time.Duration // what blocks on their way have added to that since
	refusedAt   time.Duration // when it last showed that it was syncing
	behindSince time.Duration // since when it has been live and far behind; zero if not
	behindDiffs uint64        // what it had saved then
}

// Answer is a result of tessel_getState, with the request that it answers.
type Answer struct {
	AskedAt   time.Duration
	Latest    bool // asked for at the head, not at a given block
	Keys      [][]byte
	Block     chain.Ref
	StateRoot chain.Hash
	Stale     bool
	Values    [][]byte // nil for an absent key
	Proofs    [][]byte // encoded ICS-23 commitment proofs, if they were asked for
}

// Answer judges an answer to a state query.
func (n *Node) Answer(at time.Duration, a Answer) {
	unproved := firstUnproved(a) // slow, so outside the lock
	n.c.mu.Lock()
	defer n.c.mu.Unlock()
	n.c.checked["answers"]++
	n.c.checked["proofs"] += int64(len(a.Proofs))
	b := n.goodBlock(at, a.Block, "the block of an answer,")
	if b == nil {
		return
	}
	promise := 3
	if n.reorged {
		promise = 4
	}
	switch {
	case a.StateRoot != b.root:
		n.broke(promise, at, "an answer gives %s the root %s", b.Ref, a.StateRoot)
	case len(a.Values) != len(a.Keys):
		n.broke(3, at, "an answer has %d values for %d keys", len(a.Values), len(a.Keys))
	case unproved >= 0:
		n.broke(promise, at, "the proof for key %x at %s fails", a.Keys[unproved], b.Ref)
	case n.c.chain.state != nil:
		for i, key := range a.Keys {
			if valueHash(a.Values[i]) != n.c.chain.state.valueAt(key, b) {
				n.broke(promise, at, "key %x at %s has the wrong value (%d bytes)", key, b.Ref, len(a.Values[i]))
			}
		}
	}
	if a.Latest && a.AskedAt >= n.startedAt {
		n.checkStale(at, a, b)
		n.answersAt(a.AskedAt, at, b, b.Height)
	}
	if a.AskedAt >= n.since {
		n.markSaved(at, b, allStages)
	}
}

// Replica judges what a subscriber to changes believes that its keys hold at a block.
// An absent key has nil.
func (n *Node) Replica(at time.Duration, block chain.Ref, values map[string][]byte) {
	n.c.mu.Lock()
	defer n.c.mu.Unlock()
	n.c.checked["changes"]++
	b := n.goodBlock(at, block, "the block of a change,")
	if b == nil || n.c.chain.state == nil {
		return
	}
	for key, value := range values {
		if valueHash(value) != n.c.chain.state.valueAt([]byte(key), b) {
			n.broke(3, at, "its changes leave a subscriber with the wrong value for key %x at %s", key, b.Ref)
		}
	}
}

// NotRetained judges the refusal of a query at some height, asked of a node
// that had just answered at a head no lower.
func (n *Node) NotRetained(at time.Duration, head chain.Ref, height uint64) {
	n.c.mu.Lock()
	defer n.c.mu.Unlock()
	t := n.c.chain
	b := t.byHash[head.Hash]
	if b == nil || height < max(t.final.Height, n.base) || n.damaged || (n.cfg.Checkpoint != nil && n.base == 0) || t.excluded(b) ||
		slices.ContainsFunc(t.lines, func(l *line) bool { return l.best().beats(b) && commonAncestor(l.best(), b).Height < height }) {
		return
	}
	n.broke(3, at, "it has no state at height %d, between finality and its head %s", height, head)
}

// Block judges a result of tessel_getBlock for a height.
func (n *Node) Block(at time.Duration, height uint64, b *chain.Block) {
	err := b.Check() // slow, so outside the lock
	n.c.mu.Lock()
	defer n.c.mu.Unlock()
	n.c.checked["blocks"]++
	if n.goodBlock(at, b.Header.Ref(), "a block that it served,") != nil && (err != nil || b.Header.Height != height) {
		n.broke(3, at, "asked for block %d, it served %s: %v", height, b.Header.Ref(), err)
	}
}

func firstUnproved(a Answer) int {
	if a.Proofs == nil {
		return -1
	}
	for i, key := range a.Keys {
		var proof ics23.CommitmentProof
		if i >= len(a.Proofs) || i >= len(a.Values) {
			return i
		}
		if a.StateRoot == (chain.Hash{}) && a.Values[i] == nil {
			continue // ICS-23 cannot prove that a tree is empty, and its root already does
		}
		if proof.Unmarshal(a.Proofs[i]) != nil ||
			(a.Values[i] == nil && !ics23.VerifyNonMembership(ics23.SmtSpec, a.StateRoot[:], &proof, key)) ||
			(a.Values[i] != nil && !ics23.VerifyMembership(ics23.SmtSpec, a.StateRoot[:], &proof, key, a.Values[i])) {
			return i
		}
	}
	return -1
}

func (n *Node) checkStale(at time.Duration, a Answer, b *block) {
	doubt := n.c.cfg.Slack + n.skew
	if b.signedAt == longAgo {
		return
	}
	if age := a.AskedAt - b.signedAt; !a.Stale && age > n.cfg.MaxHeadAge+doubt {
		n.broke(3, at, "an answer at %s, signed %.0f s before, is not marked stale", b.Ref, age.Seconds())
	} else if age := at - b.signedAt; a.Stale && age < n.cfg.MaxHeadAge-doubt {
		n.broke(3, at, "an answer at %s, signed %.0f s before, is marked stale", b.Ref, age.Seconds())
	}
}

// answersAt notes that at some moment between two times the node was live with
// the given head, and a finalized block no higher than the given one.
func (n *Node) answersAt(from, to time.Duration, head *block, finalized uint64) {
	if n.lastLive == nil {
		n.checkProved(to, head, finalized)
	}
	if n.lastLive == nil || head.beats(n.lastLive) || n.c.chain.excluded(n.lastLive) {
		n.lastLive = head
	}
	switch old := n.answered; {
	case old == head:
	case old == nil || head.beats(old) || n.c.chain.excluded(old) || n.c.chain.conflict:
		n.reorged = n.reorged || (old != nil && !head.extends(old))
		n.answered, n.answeredAt = head, to
	case from <= n.answeredAt: // the two observations may have crossed
	case n.answeredAt <= n.startedAt:
		n.broke(2, to, "live at %s after a restart, though it had answered at %s", head.Ref, old.Ref)
	default:
		n.broke(5, to, "its head went from %s to %s, which fork choice does not prefer", old.Ref, head.Ref)
	}
}

// checkState judges whether the node may be in the state that it reports.
func (n *Node) checkState(at time.Duration, s Status, head *block) {
	t := n.c.chain
	far := t.allFarAt(s.Headers, head)
	if s.State != record.Live || !far {
		n.behindSince = 0
	}
	switch s.State {
	case record.Live:
		n.hasData(at)
		if far && n.lastLive != nil {
			n.checkLapse(at, s, head)
		}
		n.answersAt(at-s.Took, at, head, s.Finalized.Height)
		if far {
			n.checkNotFetching(at, s)
		}
	case record.Halted:
		if !t.conflict && (n.cfg.Checkpoint == nil || (n.checkpoint() != nil && !n.checkpoint().invalid && !t.excluded(n.checkpoint()))) {
			n.broke(5, at, "halted, though no certificates conflict")
		}
	case record.Syncing:
		n.refusedAt = at
		if n.lastLive == nil {
			return
		}
		if (s.Unlinked && t.mayBeUnlinked(head)) || n.isRebuilding(head) {
			n.hasData(at)
		} else if n.status.State == record.Live {
			n.hasData(at)
			if !t.hasFarBetter(n.head) && !t.hasFarBetter(head) {
				n.broke(3, at, "refuses queries at %s, though nothing signed is far enough ahead", head.Ref)
			}
		} else if at-n.dataAt-n.heldByDisk(at) > mayRefuseFor+n.c.cfg.Slack && !n.paused {
			n.broke(3, at, "still refuses queries after %.0f s without block data", (at - n.dataAt).Seconds())
		}
	}
}

// hasData gives the node its whole time to refuse again.
func (n *Node) hasData(at time.Duration) { n.dataAt, n.awaited = max(n.dataAt, at), 0 }

// Receiving notes more bytes of honest peers' answers, which need not be whole, and more time for which the downlink has been in use.
// Neither is withholding. A link counts as full while it is in use for half of the time, since senders back off after a loss.
func (n *Node) Receiving(at time.Duration, honestBytes int64, linkBusy time.Duration) {
	n.c.mu.Lock()
	defer n.c.mu.Unlock()
	excused := max(min(time.Duration(honestBytes)*time.Second/leastPace+2*linkBusy, at-n.dataAt, mayAwaitBlock-n.awaited), 0)
	n.dataAt, n.awaited = n.dataAt+excused, n.awaited+excused
}

// heldByDisk is for how long, since the last block data, the commit that is under way may have kept more from coming.
func (n *Node) heldByDisk(at time.Duration) time.Duration {
	c := n.commits
	if !c.running {
		return 0
	}
	return max(at-max(c.began, c.queuedSince+slowCommit, n.dataAt), 0)
}

// checkLapse catches a refusal that ends amid a slow commit, though the chain that caused it is as far ahead as before.
func (n *Node) checkLapse(at time.Duration, s Status, head *block) {
	was, c, t := n.status, n.commits, n.c.chain
	hung := c.running && n.refusedAt-c.began > 2*slowCommit // the node has had time to notice
	if !hung || was.State != record.Syncing || was.Unlinked || was.Head != s.Head || n.damaged {
		return
	}
	fell := slices.ContainsFunc(t.lines, func(l *line) bool {
		b := l.tip().at(s.Headers)
		return b != nil && (b.invalid || !b.beats(head) || t.excluded(b))
	})
	if !fell {
		n.broke(3, at, "its refusal lapsed at %s while its own disk had been busy for %.0f s", s.Head, (at - c.began).Seconds())
	}
}

// isRebuilding reports whether a node with a damaged disk has fallen below a head at which it has answered, and
// which still stands. It must refuse until it is back, however long its peers take.
func (n *Node) isRebuilding(head *block) bool {
	return n.damaged && n.lastLive.beats(head) && !n.c.chain.excluded(n.lastLive)
}

// checkNotFetching catches a node that answers while blocks stream in for a
// chain that is far ahead of its head.
func (n *Node) checkNotFetching(at time.Duration, s Status) {
	switch {
	case n.behindSince == 0 || s.Diffs <= n.behindDiffs: // a fall is a reorg, and no new data
		n.behindSince, n.behindDiffs = at, s.Diffs
	case at-n.behindSince > n.c.cfg.Slack:
		n.broke(3, at, "live at %s while it fetches a chain of height %d", s.Head, s.Headers)
	}
}

// hasFarBetter reports whether a signed chain, valid or not, could make a node
// with the given head refuse queries.
func (t *blockTree) hasFarBetter(head *block) bool {
	for _, l := range t.lines {
		if tip := l.best(); tip.beats(head) && maySeemFar(tip, head) {
			return true
		}
	}
	return t.excluded(head) || t.final.Height > head.Height+mayLagBlocks
}

// mayBeUnlinked reports whether a certificate exists that could leave a node in doubt of its head.
func (t *blockTree) mayBeUnlinked(head *block) bool {
	return t.excluded(head) || t.final.Height > head.Height
}

// allFarAt reports whether every block at a height is far ahead of a head. A
// status gives the height of the saved headers, but not their branch.
func (t *blockTree) allFarAt(height uint64, head *block) bool {
	if height <= head.Height+mayLagBlocks {
		return false
	}
	return !slices.ContainsFunc(t.lines, func(l *line) bool {
		b := l.tip().at(height)
		return b != nil && !isFar(b, head)
	})
}

// isFar reports whether a node must not answer at a head while it fetches the blocks up to a tip.
// Time counts from the earliest block that it lacks or would undo.
func isFar(tip, head *block) bool {
	fork, earliestMs := commonAncestor(tip, head), tip.timeMs
	for _, end := range []*block{tip, head} {
		if first := end.at(fork.Height + 1); first != nil {
			earliestMs = min(earliestMs, first.timeMs)
		}
	}
	return isFarFrom(tip, fork, earliestMs)
}

// maySeemFar is isFar for a node that lacks that block's header, and so must count from the fork.
func maySeemFar(tip, head *block) bool {
	fork := commonAncestor(tip, head)
	return isFarFrom(tip, fork, fork.timeMs)
}

func isFarFrom(tip, fork *block, earliestMs uint64) bool {
	blocks := tip.Height - fork.Height
	return blocks > mayLagQuickBlocks || (blocks > mayLagBlocks && tip.timeMs > earliestMs+mayLagMs)
}
