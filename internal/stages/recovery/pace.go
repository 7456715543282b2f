package recovery

import (
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages/snapshot"
	"github.com/tessel-network/tessel/internal/stages/stage"
)

// A peer that drips old blocks looks just like an honest one behind a slow link. What tells them
// apart is whether anything else comes faster. So a node that may skip, is far below its goal and is not
// gaining on the chain, takes a sample of the recent state while it goes on with its blocks. It skips
// only if that shows both that its link is not what holds the blocks up, and that the state would
// come much sooner than they would. The goal is finality, or the last block that a snapshot needs.
//
// A node that is gaining, or that is its own limit, skips if the sample shows that its backlog is larger than the state, and comes more slowly.

const (
	// leastPeriod is the shortest time over which the blocks' pace is measured. After each sample that
	// changes nothing, and so has only taken a share of the link, the next is put off twice as long, up to maxBackoffs times.
	leastPeriod = 15 * time.Second
	maxBackoffs = 8
	// An archive must fetch the blocks in any case, and so begins with a period of two minutes.
	archiveBackoffs = 3
	// Blocks that will all have come within leastGain are simply waited for.
	leastGain = time.Minute
	// sampleTime is how long the state is asked for.
	sampleTime = 10 * time.Second
	// A backlog below leastBacklogBytes takes a minute or so, and is replayed however small the state is.
	leastBacklogBytes = 1 << 30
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
	*node
	phase   pacePhase
	timer   machine.Timer
	expired bool

	began  time.Time
	from   *stage.Node // the last whole block when the period or the sample began
	blocks rate        // of the last period
	heldUp bool        // by the node itself, in that period

	samples int  // that have changed nothing
	outrun  bool // the last has shown that the node should skip
}

// rate is what has come in each second: blocks, their bytes, and the seconds in which those were signed.
type rate struct{ blocks, bytes, signed float64 }

// crowdsOutBlocks reports that the node's own sample may be why no block comes.
func (p *pace) crowdsOutBlocks() bool { return p.phase == sampling || p.phase == draining }

func (p *pace) enter(phase pacePhase, d time.Duration) {
	p.phase, p.expired = phase, false
	p.timer = p.Loop.After(d, func() { p.expired = true })
}

func (p *pace) stop() {
	if p.phase != notPacing {
		p.timer.Stop()
		if p.phase == sampling {
			p.snapshot.EndSample()
		}
		*p = pace{node: p.node, samples: p.samples}
	}
}

// lacking is how many blocks the node needs from its peers to reach its goal, if it could skip to a run instead.
func (p *pace) lacking(target int) uint64 {
	whole, goal := p.Saver.WholeHeight(), uint64(0)
	switch {
	case target < 0:
	case p.Head.HasState():
		goal = p.finality.Runs()[target].Last
	case p.snapshot.Fetched(): // until then, its chunks share the link with its blocks
		goal = p.snapshot.Height()
	}
	return goal - min(goal, whole)
}

// watch moves through the phases, and sets outrun if the node should skip to a run. The link is free unless another sample is being taken.
func (p *pace) watch(target int, linkIsFree bool, rest *skipRest) {
	lacking := p.lacking(target)
	if lacking <= nearBlocks {
		p.stop()
		p.samples = 0
		return
	}
	// The pace says nothing about peers if the node itself has held the download up.
	if p.phase <= measuring && (p.Saver.Busy() || p.Window.Exhausted()) {
		if p.heldUp = true; !p.backlogOutweighs(lacking, 0) {
			p.stop()
			return
		}
	}
	if p.outrun || (p.phase != notPacing && !p.expired) {
		return
	}
	switch p.phase {
	case measuring:
		if p.endPeriod(); !p.cutOff() && linkIsFree && p.worthASample(lacking) && rest.isOver() {
			p.snapshot.BeginSample(p.finality.Runs()[target].Last)
			p.from = p.lastWhole()
			p.enter(sampling, sampleTime)
			return
		}
	case sampling:
		if s, to := p.snapshot.EndSample(), p.lastWhole(); p.isLosing() {
			p.outrun = outruns(s, to.BytesSince(p.from), p.blocks, lacking)
		} else {
			p.outrun = isQuicker(s, to.Height-min(to.Height, p.from.Height), lacking) && p.backlogOutweighs(lacking, float64(s.Bytes)/s.Share)
		}
		if !p.outrun {
			p.samples++
			p.enter(draining, skipTimeout)
		}
		return
	}
	p.began, p.from, p.heldUp = p.Loop.Now(), p.lastWhole(), false
	backoffs := p.samples
	if p.history.IsArchive() {
		backoffs += archiveBackoffs
	}
	p.enter(measuring, leastPeriod<<min(backoffs, maxBackoffs))
}

// backlogOutweighs reports that so many blocks are larger than the node's state, and than a size that a sample has shown.
// It is false for a node that would have to fetch them all the same, or that keeps their states.
func (p *pace) backlogOutweighs(blocks uint64, sampledBytes float64) bool {
	if !p.Head.HasState() || p.history.IsArchive() || p.applier.KeepsHistory() {
		return false
	}
	_, own := p.State.Work()
	return float64(blocks)*p.meanBlockBytes() > max(float64(own), sampledBytes, leastBacklogBytes)
}

func (n *node) lastWhole() *stage.Node { return n.Tree.BestAt(n.Saver.WholeHeight()) }

// meanBlockBytes is of the blocks that the node lacks, as far as their headers are in memory.
func (n *node) meanBlockBytes() float64 {
	from, to := n.lastWhole(), n.Tree.Best()
	if from == nil || to.Height <= from.Height {
		return stage.UsualBlockBytes
	}
	return float64(to.BytesSince(from)) / float64(to.Height-from.Height)
}

// isLosing reports that peers sent the blocks of the last period hardly faster than they were signed.
func (p *pace) isLosing() bool { return !p.heldUp && p.blocks.signed < gainingPace }

// worthASample leaves it to the wait for the next block if peers have sent none.
func (p *pace) worthASample(lacking uint64) bool {
	if (p.blocks.blocks == 0 && !p.heldUp) || float64(lacking) < p.blocks.blocks*leastGain.Seconds() {
		return false
	}
	return p.isLosing() || p.backlogOutweighs(lacking, 0)
}

// endPeriod notes what has come in it.
func (p *pace) endPeriod() {
	to := p.lastWhole()
	if to.Height <= p.from.Height {
		p.blocks = rate{}
		return
	}
	seconds := p.Loop.Now().Sub(p.began).Seconds()
	signed := float64(to.TimeMs-min(to.TimeMs, p.from.TimeMs)) / 1000
	p.blocks = rate{float64(to.Height-p.from.Height) / seconds, float64(to.BytesSince(p.from)) / seconds, signed / seconds}
}

// isQuicker reports that the state would come sooner than the blocks that are lacking, if so many have come beside its sample.
func isQuicker(s snapshot.Sample, blocks, lacking uint64) bool {
	return s.Share == 1 || s.Share*float64(lacking) > float64(blocks)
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
