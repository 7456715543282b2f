package main

import (
	"cmp"
	"encoding/json"
	"math"
	"slices"
	"syscall"
)

// farBehind reports whether a better chain had been signed that needs more than 64 blocks
// applied, or more than 3 with a tip signed over 6 s after the fork, or that may be certified more than 3 above the head.
func (c *checker) farBehind(head *link, by int64) bool {
	return c.mayBeFinal(head.Height+4, by) || c.signed(func(l *link) bool {
		if l.Time > by || !l.beats(head) {
			return false
		}
		fork := l.fork(head)
		blocks := l.Height - fork.Height
		return blocks > 64 || (blocks > 3 && l.Time-fork.Time > 6_000)
	})
}

// fellBehind reports whether the node was far behind at a status, or at a head that it then showed.
// A rival that is better for a moment can take it further from the best chain than it had been.
func (c *checker) fellBehind(l *life, since *view, by int64) bool {
	return c.farBehind(since.head, by) || slices.ContainsFunc(c.heads[l], func(v *view) bool {
		return v.Got >= since.Got && v.Sent <= by && c.farBehind(v.head, by)
	})
}

// mayFollow reports whether a head may be replaced by another: by a better one,
// or by any once finality has ruled it out.
func (c *checker) mayFollow(old, next *link, by int64) bool {
	return !old.beats(next) || c.mayBeRuledOut(old, by)
}

// mayBeRuledOut reports whether finality may have excluded a block by some time.
func (c *checker) mayBeRuledOut(l *link, by int64) bool {
	return !c.tip.contains(l) && c.mayBeFinal(c.tip.fork(l).Height+1, by)
}

// between returns the heads that a node announced from one status's head to a later
// one's, if each may follow the last, and otherwise nil. Two statuses alone can
// miss a rival that was better for a moment, until finality ruled it out.
func (c *checker) between(node int, was, is *view) []*link {
	for _, s := range c.Streams {
		if s.Node != node || s.Open.From > was.Sent || s.Open.To < is.Got {
			continue
		}
		heads := c.announced(s)
		first := slices.Index(heads, was.head)
		var found []*link
		for i := first + 1; first >= 0 && i < len(heads) && heads[i] != nil && heads[i].Time <= is.Got && c.mayFollow(heads[i-1], heads[i], is.Got); i++ {
			if heads[i] == is.head {
				found = heads[first : i+1]
			}
		}
		return found
	}
	return nil
}

func (c *checker) announced(s *stream) []*link {
	for _, raw := range s.Notes[len(c.notified[s]):] {
		var head ref
		_ = json.Unmarshal(raw, &head) // stream judges its shape
		c.notified[s] = append(c.notified[s], c.links[head.Hash])
	}
	return c.notified[s]
}

// history follows one node's statuses through all its lives.
func (c *checker) history(node int) {
	var calls []call
	for _, p := range c.Probes {
		if p.Node == node {
			calls = append(calls, p.Before, p.After)
		}
	}
	slices.SortFunc(calls, func(a, b call) int { return cmp.Or(cmp.Compare(a.Got, b.Got), cmp.Compare(a.Sent, b.Sent)) })
	calls = slices.CompactFunc(calls, func(a, b call) bool { return a.Sent == b.Sent && a.Got == b.Got && sameReply(a, b) })
	c.node = node
	var onDisk []*view
	var answeredAt *view // the last live status of an earlier life on this disk, damaged or not
	knowsDamage := false // some life has reported damage, and none has been live since
	c.replayedState = false
	for _, l := range c.Lives {
		if l.Node != node {
			continue
		}
		if l.Disk != "kept" {
			onDisk = nil
		}
		if l.Disk == "wiped" || l.Disk == "old" {
			answeredAt, knowsDamage, c.replayedState = nil, false, false
		}
		knowsDamage = knowsDamage || l.reportedDamage()
		var lastLive *view
		for _, s := range calls {
			if s.Sent <= l.Start || s.Got >= l.End {
				continue
			}
			c.when = s.Got
			v := c.view(s)
			if v == nil {
				continue
			}
			if heads := c.heads[l]; len(heads) == 0 || heads[len(heads)-1].head != v.head {
				c.heads[l] = append(heads, v)
			}
			c.status(l, v)
			c.liveness(l, v, lastLive)
			c.isolation(l, v, lastLive)
			if l.rebuilding(v) {
				continue // once it is live again, it is held to what it showed before
			}
			if v.live() && answeredAt != nil && knowsDamage {
				c.hold("saved", c.mayFollow(answeredAt.head, v.head, v.Got), "it knows of damage, and is live at %v, below its former head %v", v.Head, answeredAt.Head)
			}
			if len(onDisk) > 0 && l.startedWithoutBlocks(onDisk[len(onDisk)-1], v) {
				onDisk = nil
			}
			for _, earlier := range slices.Backward(onDisk) {
				if earlier.Got < v.Sent {
					c.progress(earlier, v)
					break
				}
			}
			onDisk = append(onDisk, v)
			if v.live() && (lastLive == nil || v.Sent >= lastLive.Sent) {
				lastLive = v
			}
		}
		if lastLive != nil {
			answeredAt, knowsDamage = lastLive, false
			stoppedCleanly := l.Signal == syscall.SIGTERM && l.DiedOf == 0 && l.ExitCode == 0
			c.replayedState = c.replayedState || (stoppedCleanly && lastLive.Base.Height == 0 && lastLive.Head.Height > 0)
		}
	}
}

func (c *checker) status(l *life, v *view) {
	c.hold("shape", slices.Contains([]string{"syncing", "unwinding", "live"}, v.State) && v.live() == (v.Reason == "") && len(v.Addresses) > 0,
		"the state is %s (%s), at %v", v.State, v.Reason, v.Addresses)
	c.hold("final", v.head.contains(v.final) && v.final.contains(v.base), "base %v, final %v and head %v are no chain", v.Base, v.Finalized, v.Head)
	checkpoint := l.Checkpoint != nil && v.Finalized.Height <= l.Checkpoint.Height
	c.hold("final", c.tip.contains(v.final) && (checkpoint || c.mayBeFinal(v.Finalized.Height, v.Got)), "%v is not final", v.Finalized)
	c.hold("saved", min(v.Saved.Headers, v.Saved.Bodies, v.Saved.Diffs) >= v.Head.Height, "the head %v is above what is saved, %+v", v.Head, v.Saved)
	if l.Checkpoint == nil {
		mayLackState := !c.replayedState || l.StateHarmed
		copied := l.CopiedCheckpoint != nil && mayLackState && v.Base.Height >= l.CopiedCheckpoint.Height
		c.hold("base", v.Base.Height == 0 || copied, "the base is %v without a checkpoint", v.Base)
	} else if v.live() && l.Disk == "wiped" {
		c.hold("base", v.Base.Height >= l.Checkpoint.Height, "live on the base %v, below the checkpoint %v", v.Base, *l.Checkpoint)
	}
	if l.Checkpoint != nil && v.live() {
		c.hold("base", v.Finalized.Height >= l.Checkpoint.Height, "live with %v final, below the checkpoint %v", v.Finalized, *l.Checkpoint)
	}
	c.staleness(l, v.call, v.head, v.Stale)
}

// progress holds a status to an earlier one from the same disk, whatever happened between.
func (c *checker) progress(was, is *view) {
	c.hold("saved", c.mayFollow(was.head, is.head, is.Got) || c.between(c.node, was, is) != nil, "the head fell from %v to %v", was.Head, is.Head)
	c.hold("final", is.final.contains(was.final), "finality went from %v to %v", was.Finalized, is.Finalized)
	// Saved heights describe the best chain, so they may fall, but only to where another can take its place.
	shared := int64(math.MaxInt64)
	for _, l := range c.recent {
		if l.Height <= was.Saved.Headers && l.Height > was.Finalized.Height && !c.tip.contains(l) {
			shared = min(shared, c.tip.fork(l).Height)
		}
	}
	kept := is.Saved.Headers >= min(shared, was.Saved.Headers) && is.Saved.Bodies >= min(shared, was.Saved.Bodies) && is.Saved.Diffs >= min(shared, was.Saved.Diffs)
	c.hold("saved", kept, "saved fell from %+v to %+v", was.Saved, is.Saved)
}

// liveness checks that the node is live exactly when it should be, and follows the tip.
func (c *checker) liveness(l *life, v, lastLive *view) {
	calm := l.undisturbed(v.Got) - (v.Got - v.Sent)
	if v.live() && lastLive == nil {
		c.hold("live-only", l.AllowStaleStart || v.head.Time >= l.Start || c.leftFreshHead(l, v), "live at %v, signed %d ms before its start", v.Head, l.Start-v.head.Time)
	}
	if !v.live() && lastLive != nil && lastLive.Got < v.Sent {
		need := l.rebuilding(v) || c.fellBehind(l, lastLive, v.Got) || (v.State == "unwinding" && !c.tip.contains(lastLive.head))
		c.hold("available", need, "%s after being live at %v: %s", v.State, lastLive.Head, v.Reason)
	}
	if calm < c.catchUpMs() {
		return
	}
	if !v.live() {
		// It must have had a fresh block to go live on, and no deep reorg to follow since.
		fresh := l.AllowStaleStart || c.signed(func(b *link) bool { return b.Time > v.Sent-calm && b.seen < v.Sent-followMs })
		busy := lastLive != nil && v.Sent-lastLive.Got < followMs
		c.hold("available", busy || !fresh, "still %s %d ms after its last fault: %s", v.State, calm, v.Reason)
	}
	missed := c.signed(func(b *link) bool { return b.seen < v.Sent-followMs && b.beats(v.head) })
	justDamaged := l.rebuilding(v) && lastLive != nil && v.Sent-lastLive.Got < followMs
	c.hold("tip", !missed || justDamaged || c.justUnwound(l, v), "%s at %v, over %d ms behind: %s", v.State, v.Head, followMs, v.Reason)
	c.hold("final", !v.live() || !c.signed(func(b *link) bool { return b.seen < v.Sent-followMs && b.Height > v.Finalized.Height+c.FinalityLag+1 }),
		"finality is stuck at %v", v.Finalized)
}

// leftFreshHead reports whether the process had shown, before a status, a head that was signed
// after its start and that may give way to the status's. Statuses can miss that it was live there.
func (c *checker) leftFreshHead(l *life, v *view) bool {
	var shown []*link
	for _, was := range c.heads[l] {
		shown = append(shown, was.head)
	}
	for _, s := range c.Streams {
		if c.lifeOf(s.Node, s.Open.From, s.Open.From) == l {
			heads := c.announced(s)
			shown = append(shown, heads[:max(slices.Index(heads, v.head), 0)]...)
		}
	}
	return slices.ContainsFunc(shown, func(was *link) bool {
		return was != nil && was.Time >= l.Start && c.mayFollow(was, v.head, v.Got)
	})
}

// justUnwound reports whether finality has lately taken a better head from the
// node, which then has the usual time to climb the other branch.
func (c *checker) justUnwound(l *life, v *view) bool {
	heads := c.heads[l]
	for i := len(heads) - 1; i > 0 && heads[i].Got > v.Sent-followMs; i-- {
		if was, is := heads[i-1].head, heads[i].head; was.beats(is) && c.mayFollow(was, is, heads[i].Got) {
			return true
		}
	}
	return false
}

// stream checks that a subscriber can keep the node's chain from notifications alone.
func (c *checker) stream(s *stream) {
	c.node, c.when = s.Node, s.Open.From
	var head *link
	told := map[*link]bool{}
	for _, raw := range s.Notes {
		var n note
		if !c.shaped("notification", raw, &n) || c.header(n.header) == nil {
			return
		}
		next := c.links[n.Hash]
		c.when = max(c.when, next.seen)
		if head != nil {
			fork := head.fork(next)
			l := c.lifeOf(s.Node, s.Open.From, s.Open.From)
			if fork == head {
				step := next.Height - head.Height
				// A node with a checkpoint leaps to its base.
				leap := step > 64 || c.fetchedAnew(l, fork, next) != nil || (step > 0 && l != nil && l.Checkpoint != nil && head.Height < l.Checkpoint.Height)
				c.hold("heads", n.Type == "head" && (step == 1 || leap), "%s %v follows %v", n.Type, n.ref, head.ref)
			} else {
				added := next.above(fork)
				if base := c.fetchedAnew(l, fork, next); base != nil && len(n.Added) < len(added) {
					added = next.above(base.parent)
				}
				exact := slices.Equal(n.Removed, head.above(fork)) && slices.Equal(n.Added, added)
				c.hold("heads", n.Type == "reorg" && exact, "from %v to %v, a %s removed %v and added %v", head.ref, n.ref, n.Type, n.Removed, n.Added)
			}
		}
		head, told[next] = next, true
	}
	c.complete(s, told)
}

// complete checks that a subscription lasted as long as its node, and missed no head that a status showed.
func (c *checker) complete(s *stream, told map[*link]bool) {
	l := c.lifeOf(s.Node, s.Open.From, s.Open.From)
	if l == nil {
		return
	}
	c.hold("heads", s.Open.To >= l.End-1_000, "a subscription ended at %s while the node ran", clock(s.Open.To))
	quiet := s.Open.To - followMs
	for _, p := range l.Pauses {
		if p.To > quiet {
			quiet = min(quiet, p.From-followMs)
		}
	}
	for _, p := range c.Probes {
		if p.Node == s.Node && p.Before.Sent > s.Open.From && p.After.Got < quiet {
			c.when = p.After.Got
			if was, is := c.view(p.Before), c.view(p.After); was != nil && is != nil && was.head != is.head && !l.rebuilding(is) {
				c.hold("heads", told[is.head], "no notification of %v", is.Head)
			}
		}
	}
}
