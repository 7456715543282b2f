package stages

import (
	"cmp"
	"fmt"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
)

// The figures of promise 3. A heavier chain is distant, and makes the node refuse
// queries, if it needs more than distantBlocks applied, or more than tipBlocks
// with a tip signed over distantTime after the fork. Blocks alone would not do:
// on a fast chain, a node across the world is always several behind.
const (
	distantBlocks = 64
	distantTime   = 6 * time.Second
	// dataPatience is how long a node refuses queries for a distant chain that
	// sends no block data. It is the most that a withheld chain can cost.
	dataPatience = 10 * time.Second
)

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
	answered bool   // the node has been live since its start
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

// isFar reports whether a header is distant from the last block that its chain
// shares with the head's.
func isFar(tip, fork *chain.Header) bool {
	blocks := tip.Height - min(tip.Height, fork.Height)
	span := tip.TimeMs - min(tip.TimeMs, fork.TimeMs)
	return blocks > distantBlocks || blocks > tipBlocks && span > uint64(distantTime.Milliseconds())
}

// latestFork is the last block that n's chain shares with the head's. For a
// fragment it is the last that they could share.
func (s *Stages) latestFork(n *node) *chain.Header {
	var fork *node
	if n.Attached() {
		fork = s.tree.Fork(s.head, n)
	} else {
		bottom := n
		for bottom.Previous() != nil && n.Height-bottom.Height < distantBlocks {
			bottom = bottom.Previous()
		}
		// The parent of the bottom is not held, so it is not on the head's chain either.
		fork = s.tree.Ancestor(s.head, min(s.head.Height, bottom.Height-min(bottom.Height, 2)))
	}
	return cmp.Or(fork, s.tree.Root()).Header
}

// distant reports whether a tip beats the head, and is far enough from it for
// the node to refuse queries.
func (s *Stages) distant(tip *node) bool {
	return tip.Beats(s.head.Header) && isFar(tip.Header, s.latestFork(tip))
}

// unlinkedBlocks is how far above the head there is a certificate from which no
// headers lead down to it yet.
func (s *Stages) unlinkedBlocks() uint64 {
	if len(s.progress.Final) == 1 {
		return 0
	}
	top := s.finalTop().Height
	return top - min(top, s.head.Height)
}

// inDoubt reports whether a certificate has taken the head away, and may yet take
// the block to which the node has unwound.
func (s *Stages) inDoubt() bool { return s.progress.Final[0].Last < s.liveness.expelled }

func (s *Stages) isBehind() bool {
	if s.inDoubt() || s.unlinkedBlocks() > tipBlocks || s.finalTop().Height > s.head.Height+distantBlocks {
		return true
	}
	if top := s.heaviest(); top == s.far && isFar(top, s.head.Header) {
		return true
	}
	return s.distant(s.tree.Heaviest()) || s.distant(s.tree.Best())
}

// fed notes verified block data. It renews a refusal only if it belongs to a
// chain that is the cause of one.
func (s *Stages) fed(n *node) {
	onBest := s.tree.OnBest(n)
	s.wanting.fed = s.wanting.fed || onBest
	bestIsAwaited := s.distant(s.tree.Best()) || s.inDoubt()
	if isFar(n.Header, s.head.Header) || onBest && bestIsAwaited {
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
	switch {
	case s.failed != nil:
		return Halted, s.failed.Error()
	case s.halt != "":
		return Halted, s.halt
	case s.snapshot != nil:
		return Syncing, s.snapshotReason()
	case !s.footing.found && s.mending.headers != nil:
		return Syncing, fmt.Sprintf("waiting for a peer that has the header of block %s; if none does, check --checkpoint", s.mending.headers.Tip)
	case !s.footing.found && s.footing.awaits > 0:
		return Syncing, fmt.Sprintf("the state is ahead of the saved blocks, and waits for a certificate at height %d or above; if it is not this node's, delete it", s.footing.awaits)
	case !s.footing.found || !s.footing.recovered || s.footing.former != nil:
		return Syncing, "replaying saved blocks"
	case s.head.Dead() || s.tree.Ancestor(s.at, s.head.Height) != s.head:
		return Unwinding, "leaving a branch that finality has ruled out"
	case s.fetching():
		return Syncing, s.fetchingReason() + s.replayer.diskAdvice()
	}
	switch {
	case s.config.AllowStaleStart || s.liveness.answered:
	case !s.headIsFresh():
		return Syncing, "waiting for a block signed since this node started; if the chain has stopped, use --allow-stale-start"
	case s.unlinkedBlocks() > 0:
		return Syncing, "linking the head to the latest certificate"
	}
	s.liveness.answered = true
	return Live, ""
}

// headIsFresh reports whether the head is recent, and was signed after the start.
func (s *Stages) headIsFresh() bool {
	signed := time.UnixMilli(int64(s.head.TimeMs))
	sinceStart := s.head.Height > 0 && !signed.Before(s.liveness.start.Truncate(time.Millisecond))
	return sinceStart && !isStale(s.head.Header, s.env.Now(), s.config.MaxHeadAge)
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
	case s.snapshot.salvage != nil:
		return "copying the sound parts of the damaged state"
	case len(missing) == 0 && !s.snapshot.anchored:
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
