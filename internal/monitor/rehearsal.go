package monitor

import (
	"math"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/state"
)

const (
	// maxWindows bounds a rehearsal, at a few milliseconds. One that needs more is
	// not gaining on the tip.
	maxWindows = 20_000
	// A long download is rehearsed in steps of this share of what is left of it.
	coarseness = 0.02
)

// rehearsal plays the rest of a catch-up at given rates, window by window, by the
// rules that the stages follow. Its places are bytes of payload along the chain.
type rehearsal struct {
	rates
	r     reading
	block float64 // the bytes of one at the tip

	at                     float64 // seconds from now
	applied, final, target float64
	missing, stray         float64 // see forecast
	live, liveAtGoal       float64
	downloaded             float64 // when the download caught up
}

func (f *forecast) rehearse(v rates) outlook {
	if !(v.tip*v.link < 1) {
		return outlook{download: math.Inf(1), all: math.Inf(1)}
	}
	r := f.last
	p := rehearsal{
		rates: v, r: r, block: max(r.blockBytes(), 1), live: r.live,
		applied: r.applied.bytes, final: r.certified.bytes, target: r.target.bytes, missing: f.missing(r), stray: f.strayBytes,
	}
	switch {
	case r.stateMissing > 0: // nothing can be applied until it is complete
		p.live = f.importedBytes / f.importedShare
		p.missing += r.stateMissing * p.live
		p.pass(p.downloadLeft(), math.Inf(1))
	case !f.begun:
		p.pass(f.headersLeft(), 0)
	}
	p.liveAtGoal = p.live + v.growth*max(p.final-p.applied, 0)
	all := p.play()
	return outlook{download: p.downloaded, all: all}
}

func (p *rehearsal) play() float64 {
	if r := p.r; r.window > 0 {
		p.apply(r.window, r.windowLeft/r.window)
	} else if p.replaying() {
		p.gather(stages.GatherTime.Seconds() / 2)
	}
	for range maxWindows {
		if p.target-p.applied <= nearBlocks*p.block {
			return max(p.at+lastBlocks*p.block/place{1, p.block}.work(), 1)
		}
		if p.replaying() {
			p.apply(min(min(p.saved(), p.final)-p.applied, p.window()/p.diffShare), 1)
		} else {
			p.apply(min(p.saved()-p.applied, p.r.memoryWindow/p.diffShare), 1)
		}
		p.gather(stages.GatherTime.Seconds())
	}
	return math.Inf(1)
}

// replaying reports that a window of final blocks is next. The last few go with those above.
func (p *rehearsal) replaying() bool {
	near, saved := nearBlocks*p.block, p.saved()
	return p.applied+near < p.final && (saved <= p.final+near || saved-p.applied > p.r.memoryWindow)
}

// saved is how far there is no gap.
func (p *rehearsal) saved() float64 { return max(p.target-p.stray-p.missing, p.applied) }

func (p *rehearsal) downloadLeft() float64 { return p.missing * p.link / (1 - p.tip*p.link) }

// window is the diffs that the state will take at once.
func (p *rehearsal) window() float64 {
	if p.live == p.r.live {
		return p.r.nextWindow
	}
	return state.LikelyWindow(p.live, p.liveAtGoal, p.r.memoryWindow)
}

// reach is how far the download may run ahead.
func (p *rehearsal) reach() float64 {
	left := p.r.target.above(p.r.applied)
	return min(p.r.reach.bytes*p.window()/p.r.nextWindow, p.r.reach.blocks*left.bytes/max(left.blocks, 1))
}

// gather waits for a block, or with some patience for enough to fill a window.
func (p *rehearsal) gather(patience float64) {
	enough := p.applied + p.block + coarseness*p.missing
	if p.replaying() {
		enough = min(p.applied+min(2*p.window(), p.reach()/2), p.final)
	}
	wait := min((enough-p.saved())*p.link/(1-p.tip*p.link), max(patience, coarseness*p.downloadLeft()), p.downloadLeft())
	p.pass(max(wait, 0), math.Inf(1))
}

// apply does a share of a window, while the download takes its part of the processor.
func (p *rehearsal) apply(bytes, share float64) {
	work := bytes * p.r.certified.above(p.r.applied).density()
	if p.applied+share*bytes > p.final+nearBlocks*p.block {
		work = bytes * p.r.top().density() * (1 + undoCost)
	}
	seconds := share * p.unit * (work + touching(p.live, bytes) + p.sweepCost*sweep(p.live, bytes))
	room := min(max(p.applied-(1-share)*bytes+p.reach()-p.saved(), 0), p.missing)
	if p.link > 0 {
		seconds = min(seconds/max(1-p.intake/p.link, leastShare), seconds+p.intake*room)
	}
	p.pass(seconds, room+p.tip*seconds)
	p.applied, p.live = p.applied+share*bytes, p.live+p.growth*bytes
}

// pass lets some seconds go by, in which at most so many bytes arrive. The relay
// brings new blocks at once, and they lie beyond the gap.
func (p *rehearsal) pass(seconds, most float64) {
	if p.missing > 0 {
		p.downloaded = p.at + min(seconds, p.downloadLeft())
	}
	if p.link > 0 {
		most = min(most, seconds/p.link)
	}
	signed := p.tip * seconds
	p.at, p.final, p.target = p.at+seconds, p.final+signed, p.target+signed
	if p.missing, p.stray = p.missing-max(most-signed, 0), p.stray+signed; p.missing < 1 {
		p.missing, p.stray = 0, 0
	}
}
