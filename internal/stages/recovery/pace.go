package recovery

import (
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages/blocktree"
	"github.com/tessel-network/tessel/internal/stages/snapshot"
)

// A peer that drips old blocks looks just like an honest one behind a slow link. What tells them
// apart is whether anything else comes faster. So a node that may skip, is far below its goal and is not
// gaining on the chain, takes a sample of the recent state while it goes on with its blocks. It skips
// only if that shows both that its link is not what holds the blocks up, and that the state would
// come much sooner than they would. The goal is finality, or the last block that a snapshot needs.

const (
	// leastPeriod is the shortest time over which the blocks' pace is measured. It is otherwise the
	// wait for one block, and doubles after each sample that changes nothing, up to longestPeriod.
	leastPeriod   = 2 * time.Minute
	longestPeriod = skipTimeout << maxDoublings
	// sampleTime is how long the state is asked for.
	sampleTime = 20 * time.Second
	// A node is gaining if its blocks come so many times as fast as they were signed. That is
	// below the 1.5 with which promise 5 has it reach the tip.
	gainingPace = 1.25
	// The link is not the limit if, during the sample, it carries linkFactor times the blocks' bytes
	// a second, or chainFactor times the chain's: promise 5's figure, less a little for a slow start.
	// A state that is too small to show either must come, whole, in the time of fewBlocks blocks.
	linkFactor  = 3
	chainFactor = 1.4
	fewBlocks   = 2
	// The state must take less than one soonerFactor'th of the time that the blocks would.
	soonerFactor = 2
)

// pacePhase is what the pace's timer is running for.
type pacePhase uint8

const (
	notPacing pacePhase = iota
	measuring
	sampling
	draining // answers to the sample may still be on the link
)

// pace measures how fast the blocks come that the node is waiting for.
type pace struct {
	phase   pacePhase
	timer   machine.Timer
	expired bool

	began  time.Time
	from   *blocktree.Node // the last whole block when the period or the sample began
	blocks rate            // of the last period

	samples int  // that have changed nothing
	outrun  bool // the last has shown that the node should skip
}

// rate is what has come in each second: blocks, their bytes, and the seconds in which those were signed.
type rate struct{ blocks, bytes, signed float64 }

// crowdsOutBlocks reports that the node's own sample may be why no block comes.
func (p *pace) crowdsOutBlocks() bool { return p.phase == sampling || p.phase == draining }

func (r *Recovery) enter(phase pacePhase, d time.Duration) {
	p := &r.pace
	p.phase, p.expired = phase, false
	p.timer = r.loop.After(d, func() { p.expired = true })
}

func (r *Recovery) stopPacing() {
	if p := &r.pace; p.phase != notPacing {
		p.timer.Stop()
		r.snapshot.EndSample()
		*p = pace{samples: p.samples}
	}
}

// lacking is how many blocks the node needs from its peers to reach its goal, if it could skip to a run instead.
func (r *Recovery) lacking(target int) uint64 {
	whole, goal := r.saver.WholeHeight(), uint64(0)
	switch {
	case target < 0:
	case r.head.HasState():
		goal = r.finality.Runs()[target].Last
	case r.snapshot.Fetched(): // until then, its chunks share the link with its blocks
		goal = r.snapshot.Height()
	}
	return goal - min(goal, whole)
}

// watchPace moves through the phases, and sets outrun if the node should skip to a run.
func (r *Recovery) watchPace(target int) {
	p, lacking := &r.pace, r.lacking(target)
	if lacking <= nearBlocks {
		r.stopPacing()
		p.samples = 0
		return
	}
	// The pace says nothing about peers if the node itself has held the download up.
	if p.phase <= measuring && (r.saver.Busy() || r.window.Exhausted()) {
		r.stopPacing()
		return
	}
	if p.outrun || (p.phase != notPacing && !p.expired) {
		return
	}
	switch p.phase {
	case measuring:
		if !r.cutOff() && r.isLosing() {
			r.snapshot.BeginSample(r.finality.Runs()[target].Last)
			p.from = r.lastWhole()
			r.enter(sampling, sampleTime)
			return
		}
	case sampling:
		p.outrun = outruns(r.snapshot.EndSample(), r.lastWhole().BytesSince(p.from), p.blocks, lacking)
		if !p.outrun {
			p.samples++
			r.enter(draining, skipTimeout)
		}
		return
	}
	wait, _ := r.patience(r.saver.WholeHeight())
	p.began, p.from = r.loop.Now(), r.lastWhole()
	r.enter(measuring, min(max(wait, leastPeriod<<min(p.samples, maxDoublings)), longestPeriod))
}

func (r *Recovery) lastWhole() *blocktree.Node { return r.tree.BestAt(r.saver.WholeHeight()) }

// isLosing ends a period, and reports whether blocks came in it, but hardly faster than they were signed.
func (r *Recovery) isLosing() bool {
	p, to := &r.pace, r.lastWhole()
	if to.Height <= p.from.Height {
		return false
	}
	seconds := r.loop.Now().Sub(p.began).Seconds()
	signed := float64(to.TimeMs-min(to.TimeMs, p.from.TimeMs)) / 1000
	p.blocks = rate{float64(to.Height-p.from.Height) / seconds, float64(to.BytesSince(p.from)) / seconds, signed / seconds}
	return p.blocks.signed < gainingPace
}

// outruns reports whether a sample, beside which some bytes of blocks have come, shows the state
// to be a better way than the blocks that are lacking.
func outruns(s snapshot.Sample, blockBytes int64, blocks rate, lacking uint64) bool {
	if s.Share == 0 {
		return false
	}
	seconds := s.Took.Seconds()
	carried := float64(s.Bytes)/seconds + float64(blockBytes)/sampleTime.Seconds()
	linkIsIdle := carried >= min(linkFactor, chainFactor/blocks.signed)*blocks.bytes || (s.Share == 1 && seconds*blocks.blocks <= fewBlocks)
	return linkIsIdle && soonerFactor*seconds/s.Share < float64(lacking)/blocks.blocks
}
