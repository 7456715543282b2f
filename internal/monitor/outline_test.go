package monitor

import (
	"math"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/state"
)

// catchUp is a node of one core in outline, for runs that are too long or too odd
// to record. The tip gains a block every two seconds, and half of a block is its diff.
type catchUp struct {
	from, blocks float64
	blockBytes   float64
	link         func(second float64) float64 // bytes a second
	replay       float64                      // bytes a second, of final blocks
	window       float64                      // blocks that fit in memory; the download runs two windows ahead
	newestFirst  float64                      // so many blocks are saved before the rest
	intake       float64                      // seconds that a byte takes from the state
	// A window pays these for each byte of the state that it rewrites, and reads from
	// the disk. If it does, the state grows, and windows with it.
	touchCost, readCost float64
}

const finalityLag = 900

func steady(rate float64) func(float64) float64 { return func(float64) float64 { return rate } }

// outline is a catchUp under way. Its places are heights.
type outline struct {
	catchUp
	top, saved, stray   float64
	head, applied, last float64 // of the window under way
	received, read      float64 // bytes
	busy, cpu           float64 // seconds
}

// play takes a sample each second until the node is at the tip, or for a day.
func (u catchUp) play() (samples []Sample) {
	o := outline{catchUp: u, top: u.blocks, saved: u.from, head: u.from, applied: u.from, last: u.from}
	for second := 0.0; second < 86_400 && o.head < o.top-1; second++ {
		o.top = u.blocks + math.Floor(second/2)
		if taken := o.download(second); second >= stages.GatherTime.Seconds() {
			o.apply(1 - taken)
		}
		samples = append(samples, o.sample(second))
	}
	return samples
}

func (o *outline) live(height float64) float64 {
	return truth(o.touchCost > 0) * height * o.blockBytes / 2
}

func (o *outline) windowBlocks() float64 {
	return state.LikelyWindow(o.live(o.head), o.live(o.blocks), o.window*o.blockBytes/2) * 2 / o.blockBytes
}

// download returns the share of the second that it took from the state.
func (o *outline) download(second float64) float64 {
	more := max(min(o.link(second)/o.blockBytes, o.top-o.saved-o.stray, o.head+2*o.windowBlocks()-o.saved), 0)
	if o.saved < o.blocks-o.newestFirst && o.stray < o.newestFirst*(1+(o.top-o.blocks)/finalityLag) {
		o.stray += more
	} else if o.saved += more; o.saved >= o.blocks-o.newestFirst {
		o.saved, o.stray = o.saved+o.stray, 0
	}
	o.received, o.cpu = o.received+more*o.blockBytes, o.cpu+more*o.blockBytes*o.intake
	return more * o.blockBytes * o.intake
}

func (o *outline) apply(share float64) {
	final, cost := o.top-finalityLag, 1.0
	if o.applied == o.last {
		if o.last = min(o.saved, o.head+o.window); o.head+nearBlocks < final && (o.saved <= final || o.saved-o.head > o.window/2) {
			o.last = min(o.saved, final, o.head+o.windowBlocks())
		}
	}
	if o.last == o.head {
		return
	} else if o.last > final {
		cost = 2
	}
	spread := min(o.live(o.head)/((o.last-o.head)*o.blockBytes), mostSweep)
	touched := spread * (1 - math.Exp(-bucketWrites/spread))
	rate := o.replay / (cost + o.touchCost*touched + o.readCost*spread) / o.blockBytes
	step := min(rate*share, o.last-o.applied)
	o.busy, o.cpu, o.read = o.busy+step/rate/share, o.cpu+step/rate, o.read+truth(o.readCost > 0)*step*o.blockBytes*spread
	if o.applied = min(o.applied+step+1e-9, o.last); o.applied == o.last {
		o.head = o.last
	}
}

func (o *outline) sample(second float64) Sample {
	bytes := func(height float64) uint64 { return uint64(height * o.blockBytes) }
	seconds := func(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
	final, window := o.top-finalityLag, o.windowBlocks()
	c := stages.Status{Mode: stages.Syncing, Head: headerAt(uint64(o.head), epoch), Applying: seconds(o.busy), FarAhead: o.saved >= o.head+2*window}
	c.Target.Height, c.Certified.Height = uint64(o.top), uint64(final)
	c.Saved.Headers, c.Saved.Bodies, c.Saved.Diffs = uint64(o.top), uint64(o.saved), uint64(o.saved)
	c.Bytes.Replayed, c.Bytes.Bodies, c.Bytes.Diffs = bytes(o.applied), bytes(o.saved), bytes(o.saved)
	c.Bytes.Certified, c.Bytes.Target, c.Counters.PayloadBytesSaved = bytes(final), bytes(o.top), uint64(o.received)
	c.Window = stages.Window{
		Last: uint64(o.last), Bytes: bytes(o.last - o.head), Share: (o.applied - o.head) / max(o.last-o.head, 1e-9),
		DiffBytes: int64(bytes(o.last-o.head) / 2), LiveBytes: int64(o.live(o.head)), MemoryBytes: int64(bytes(o.window) / 2),
		ReachBytes: int64(bytes(2 * window)), ReachBlocks: math.MaxUint32, Plan: state.Plan{SpillBytes: int64(bytes(window) / 2)},
	}
	return Sample{At: epoch.Add(seconds(second)), Chain: c, Disk: Disk{ReadBytes: uint64(o.read)}, CPU: seconds(o.cpu)}
}

// linking is the samples of so many seconds in which the headers of the first come in.
func linking(first Sample, seconds int, bytesPerSecond uint64) (samples []Sample) {
	for i := range seconds {
		s := Sample{At: first.At.Add(time.Duration(i-seconds) * time.Second), Chain: stages.Status{Mode: stages.Syncing, Head: headerAt(0, epoch)}}
		c, then := &s.Chain, first.Chain
		c.Target, c.Certified, c.Bytes.Target, c.Bytes.Certified = then.Target, then.Certified, then.Bytes.Target, then.Bytes.Certified
		c.Window = stages.Window{MemoryBytes: then.Window.MemoryBytes, ReachBytes: then.Window.ReachBytes, ReachBlocks: then.Window.ReachBlocks}
		c.HeadersMissing, s.Traffic.WireIn = then.Target.Height*uint64(seconds-i)/uint64(seconds), uint64(i)*bytesPerSecond
		samples = append(samples, s)
	}
	return samples
}
