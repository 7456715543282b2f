package stages

import (
	"fmt"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
)

// dataPatience is how long a node refuses queries for a heavier chain that sends
// no block data. It is the most that a withheld chain can cost.
const dataPatience = 10 * time.Second

// Mode says whether a node answers queries, and if not, why.
type Mode string

const (
	Syncing   Mode = "syncing"
	Unwinding Mode = "unwinding"
	Live      Mode = "live"
	Halted    Mode = "halted"
)

type liveness struct {
	start    time.Time
	started  bool   // the node has been live since its start
	stuck    string // as the fetcher says
	expelled uint64 // the height of a certificate that took the head away
	// A refusal lasts while the node is behind and lastData is recent.
	behind   bool
	lastData time.Time
	lastFed  *node     // the block whose data last renewed the refusal
	unfed    time.Time // what lastData was before
	timer    machine.Timer
	// withheld is the first block that was missing when patience last ran out.
	// While it still is, headers above it start no new refusal.
	withheld *node
	// awaited is the better header that has held up the start since awaitedSince.
	// It is also deadEnd once that has lasted, if nothing else is in the way.
	awaited, deadEnd *chain.Header
	awaitedSince     time.Time
}

// Stuck adds to a syncing node's reason why its download stands still, or with
// an empty string, takes that back.
func (s *Stages) Stuck(why string) {
	s.liveness.stuck = why
	s.publish()
}

// heaviest is the best signed header that is not known to be ruled out.
func (s *Stages) heaviest() *chain.Header {
	top := s.tree.Heaviest().Header
	if s.far != nil && (!s.far.Beats(top) || !s.isNew(s.far)) {
		s.far = nil
	}
	if s.far != nil {
		return s.far
	}
	return top
}

// distant reports whether a tip beats the head, and needs more than tipBlocks
// applied. For a fragment that is known only from a lower bound.
func (s *Stages) distant(tip *node) bool {
	if !tip.Beats(s.head.Header) {
		return false
	}
	if tip.Attached() {
		return tip.Height-s.tree.Fork(s.head, tip).Height > tipBlocks
	}
	return tip.Height > s.head.Height+tipBlocks || s.tree.Ancestor(tip, tip.Height-min(tip.Height, tipBlocks-1)) != nil
}

// inDoubt reports whether a certificate has taken the head away, and may yet take
// the block to which the node has unwound.
func (s *Stages) inDoubt() bool { return s.progress.Final[0].Last < s.liveness.expelled }

func (s *Stages) isBehind() bool {
	return s.distant(s.tree.Heaviest()) || s.distant(s.tree.Best()) || s.inDoubt() ||
		max(s.heaviest().Height, s.finalTop().Height) > s.head.Height+tipBlocks
}

// fed notes verified block data. It renews a refusal only if it belongs to a
// chain that is the cause of one.
func (s *Stages) fed(n *node) {
	onBest := s.tree.OnBest(n)
	s.wanting.fed = s.wanting.fed || onBest
	if n.Height > s.head.Height+tipBlocks || onBest && (s.distant(s.tree.Best()) || s.inDoubt()) {
		l, now := &s.liveness, s.env.Now()
		if l.unfed = l.lastData; !l.behind {
			l.unfed = now
		}
		l.lastData, l.lastFed, l.behind = now, n, true
	}
}

// fetching reports whether queries wait for a heavier chain.
func (s *Stages) fetching() bool {
	l, now := &s.liveness, s.env.Now()
	behind := s.isBehind()
	if behind && !l.behind && !s.stillWithheld() {
		l.lastData = now
	}
	if l.behind = behind; !behind {
		l.lastFed = nil
		return false
	}
	if l.lastFed != nil && l.lastFed.Dead() {
		l.lastData, l.lastFed = l.unfed, nil // a block that turns out invalid has earned no time
	}
	if s.distant(s.tree.BestReady()) {
		l.lastData = now // the data is here, and being applied
	} else if s.onlyWithheldIsLeft() {
		l.lastData = time.Time{}
	}
	left := dataPatience - now.Sub(l.lastData)
	if left > 0 && l.timer == nil {
		l.timer = s.after(left, func() {
			if l.timer = nil; l.behind && s.env.Now().Sub(l.lastData) >= dataPatience {
				l.withheld = firstMissing(s.tree.Heaviest())
			}
		})
	}
	return left > 0
}

func firstMissing(n *node) *node {
	for p := n.Previous(); p != nil && !p.Ready(); p = p.Previous() {
		n = p
	}
	return n
}

func (s *Stages) stillWithheld() bool {
	w, tip := s.liveness.withheld, s.tree.Heaviest()
	if w == nil || w.Dead() || w.Ready() {
		s.liveness.withheld = nil
		return false
	}
	return !tip.Attached() && tip.Height > w.Height && !w.Attached() || s.tree.Ancestor(tip, w.Height) == w
}

// onlyWithheldIsLeft reports whether the data that renewed the refusal was for a
// chain that has now been applied, and not for the one that has had its time.
func (s *Stages) onlyWithheldIsLeft() bool {
	fed := s.liveness.lastFed
	if fed == nil || s.liveness.withheld == nil || s.inDoubt() || !s.stillWithheld() {
		return false
	}
	w, best := s.liveness.withheld, s.tree.Best()
	applied := s.tree.Ancestor(s.head, fed.Height) == fed && s.tree.Ancestor(w, fed.Height) != fed
	return applied && (!s.distant(best) || s.tree.Ancestor(best, w.Height) == w)
}

// mode decides whether queries may be answered.
func (s *Stages) mode() (Mode, string) {
	switch s.liveness.deadEnd = nil; {
	case s.failed != nil:
		return Halted, s.failed.Error()
	case s.halt != "":
		return Halted, s.halt
	case s.snapshot != nil:
		return Syncing, s.snapshotReason()
	case !s.footing.found && s.mending.headers != nil:
		return Syncing, fmt.Sprintf("waiting for a peer that has the header of block %s; if none does, check --checkpoint", s.mending.headers.Tip)
	case !s.footing.found || !s.footing.recovered || s.rebuilding():
		return Syncing, "replaying saved blocks"
	case s.head.Dead() || s.tree.Ancestor(s.at, s.head.Height) != s.head:
		return Unwinding, "leaving a branch that finality has ruled out"
	case s.fetching():
		return Syncing, s.fetchingReason() + s.replayer.diskAdvice()
	}
	if l := &s.liveness; !l.started && !s.config.AllowStaleStart {
		signed := time.UnixMilli(int64(s.head.TimeMs))
		fresh := s.head.Height > 0 && !signed.Before(l.start.Truncate(time.Millisecond)) && !isStale(s.head.Header, s.env.Now(), s.config.MaxHeadAge)
		if better := s.better(); better != l.awaited {
			l.awaited, l.awaitedSince = better, s.env.Now()
		}
		switch {
		case fresh && l.awaited != nil && s.env.Now().Sub(l.awaitedSince) >= dataPatience:
			l.deadEnd = l.awaited
			return Syncing, fmt.Sprintf("following a fresh chain, but the sequencer has also signed the heavier header %s, whose blocks no peer sends", l.awaited.Ref())
		case l.awaited != nil || s.finalTop().Height > s.head.Height:
			return Syncing, "waiting for peers to send the blocks of a heavier chain" + s.replayer.diskAdvice()
		case !fresh:
			return Syncing, "waiting for a block signed since this node started; if the chain has stopped, use --allow-stale-start"
		}
		l.started = true
	}
	return Live, ""
}

// better returns the heaviest signed header that beats the head, and may be on a
// chain that fork choice allows.
func (s *Stages) better() *chain.Header {
	top, best := s.heaviest(), s.head.Header
	if !top.Beats(best) {
		return nil
	} else if top == s.far && !s.predatesFinality(top) {
		return top
	}
	for _, tip := range s.tree.Tips() {
		if tip.Beats(best) && (tip.Attached() || !s.predatesFinality(tip.Header)) {
			best = tip.Header
		}
	}
	if best == s.head.Header {
		return nil
	}
	return best
}

// predatesFinality reports whether a header was signed well before the finalized
// block, and so cannot descend from it. Headers would prove that too, but nobody
// may have them, and then a height that finality never reaches would keep every
// node that starts from answering. The margin is for a signer's clock that steps
// back. Nothing is ruled out by this: the chain is still fetched.
func (s *Stages) predatesFinality(h *chain.Header) bool {
	final := min(s.tree.Root().TimeMs, s.head.TimeMs)
	return h.TimeMs < final && final-h.TimeMs > uint64(s.config.MaxHeadAge.Milliseconds())
}

func (s *Stages) fetchingReason() string {
	switch whole, top := s.wholeHeight(), s.heaviest().Height; {
	case !s.tree.OnBest(s.head):
		return "fetching a heavier chain"
	case s.replayer.window != nil && s.replayer.window.spilled:
		return "applying a large window of blocks; the head moves when it is done"
	case whole <= s.head.Height && s.headersMissing(top) > tipBlocks:
		return "fetching headers; the blocks come next"
	case whole+tipBlocks >= top:
		return "applying the blocks that it has fetched"
	}
	return "fetching and applying blocks"
}

func (s *Stages) snapshotReason() string {
	switch _, missing := s.MissingState(); {
	case len(s.snapshot.Missing) == 0:
		return "rolling the fetched state forward"
	case len(missing) == 0 && !s.snapshot.begun:
		return "linking the checkpoint to the latest certificate"
	}
	return "fetching the state"
}

func isStale(h *chain.Header, now time.Time, maxAge time.Duration) bool {
	return now.Sub(time.UnixMilli(int64(min(h.TimeMs, 1<<53)))) > maxAge
}

// watchAge wakes the listeners when the head grows stale, and takes up any
// damage that readers have found while nothing else was happening.
func (s *Stages) watchAge() {
	wait := s.config.MaxHeadAge
	if left := wait - s.env.Now().Sub(time.UnixMilli(int64(s.head.TimeMs))); left >= 0 {
		wait = min(wait, left+time.Millisecond)
	}
	s.after(wait, s.watchAge)
}
