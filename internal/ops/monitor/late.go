package monitor

import (
	"fmt"
	"slices"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/units"
)

const (
	// A node lags once it has been late for leastLate of the last lateWindow.
	lateWindow = 20 * time.Second
	leastLate  = 5 * time.Second
	// leastLateBy is the shortest wait that counts. Samples are a second apart, unless the node is held up.
	leastLateBy = 900 * time.Millisecond
	// Samples that are standstill apart show that the whole node did not run.
	standstill = 2500 * time.Millisecond
	// slowLagMs, from the signing, is late on any chain. So many blocks must show it.
	slowLagMs, leastLagBlocks = 2000, 8
)

// step is a part of a block's way from its signer to the head.
type step int

const (
	headerStep step = iota
	downloadStep
	saveStep
	applyStep
	noStep // the node did not run
	steps
)

var slowSteps = [steps]struct{ doing, advice string }{
	headerStep:   {"waiting for their headers", "If other nodes say so too, the sequencer is slow to release blocks, or its clock is behind. If not, this node's link is full or was down, or all of its peers are late."},
	downloadStep: {"downloading them", "See what else uses the link, or give it a faster one. If the link has room, its peers are slow: add a good one with `tessel peers add`."},
	saveStep:     {"saving them", "Put blocks/ on a local SSD, and see what else is writing to it."},
	applyStep:    {"applying them to the state", "Give it more cores, more memory or a faster disk under state/, or see what else uses them."},
	noStep:       {"running at all: the whole process stood still", "See what stops it: a signal or a debugger, a frozen container or virtual machine, or swapping."},
}

// lateness notes when a node that has been live does not yet answer at a block that it knew of a sample
// earlier. That needs no wall clock, and counts a wait that is under way like one that has ended.
type lateness struct {
	wasLive bool
	before  Sample
	waits   []lateWait // within lateWindow, oldest first
	// resumedAt is the end of the last standstill, or time without peers. The blocks from before it seem to have had late headers.
	resumedAt time.Time
}

type lateWait struct {
	until time.Time
	took  time.Duration
	step  step
}

func (l *lateness) follow(now Sample) {
	took := now.At.Sub(l.before.At)
	if took < leastLateBy {
		return
	}
	l.waits = slices.DeleteFunc(l.waits, func(w lateWait) bool { return now.At.Sub(w.until) >= lateWindow })
	before, c := l.before.Chain, now.Chain
	switch {
	case !l.wasLive || c.Mode == stages.Halted:
	case took >= standstill:
		l.waits, l.resumedAt = append(l.waits, lateWait{now.At, min(took, lateWindow), noStep}), now.At
	case c.Head.Height < min(before.Target.Height, c.Target.Height):
		l.waits = append(l.waits, lateWait{now.At, took, slowStep(before, now)})
	}
	if now.peers() == 0 {
		l.resumedAt = now.At
	}
	l.before, l.wasLive = now, l.wasLive || c.Mode == stages.Live
}

// slowStep blames the last step that had work, since a slow one makes those before it wait.
func slowStep(before stages.Status, now Sample) step {
	switch {
	case now.Chain.Head.Height < min(before.Saved.Bodies, before.Saved.Diffs):
		return applyStep
	case now.Chain.Underway.For(machine.Save, now.At) >= slowSave:
		return saveStep
	}
	return downloadStep
}

// stepTimes is how long each step has held the node up.
type stepTimes [steps]time.Duration

func (l *lateness) byStep() (sums stepTimes) {
	for _, w := range l.waits {
		sums[w.step] += w.took
	}
	return sums
}

func (l stepTimes) total() (sum time.Duration) {
	for _, took := range l {
		sum += took
	}
	return sum
}

// datedFrom is the date of the oldest block whose lag is evidence.
func (l *lateness) datedFrom(now time.Time) time.Time {
	return now.Add(-min(lagWindow, now.Sub(l.resumedAt)))
}

// lateByDate reports that blocks are late from their signing, and that no clock is known to be wrong.
func (e evidence) lateByDate() bool {
	return e.lag != nil && e.lag.Blocks >= leastLagBlocks && e.lag.Median >= slowLagMs && !e.clockIsOff() && signersClock(e) == nil && e.Chain.Mode == stages.Live
}

func (e evidence) lags() bool { return e.late.total() >= leastLate || e.lateByDate() }

func lagging(e evidence) *api.Finding {
	if !e.lags() {
		return nil
	}
	took, summary := e.late, fmt.Sprintf("For %s of the last %s, the node has been a second or more behind.",
		units.Duration(min(e.late.total(), lateWindow)), units.Duration(lateWindow))
	if took.total() < leastLate {
		took, summary = e.usualSteps, fmt.Sprintf("Blocks are answered from %s after their dates.", units.Ms(e.lag.Median))
	}
	slowest := slowSteps[slices.Index(took[:], slices.Max(took[:]))]
	if slowest == slowSteps[downloadStep] && (e.peers() == 0 || stuck(e) != nil) {
		slowest.advice = "No peer supplies them, so a faster link would not help. See to that first."
	}
	if e.starved() != "" || e.throttled() {
		slowest.advice = "The node is short of processor time, which slows every step. See to that first."
	}
	return finding(api.Warning, "lagging", summary+" The slow step is "+slowest.doing+".", slowest.advice)
}
