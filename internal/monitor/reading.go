package monitor

import (
	"strconv"
	"strings"
	"time"
)

// allImported is what is missing of a snapshot that has only to be rolled forward.
const allImported = 1e-6

// place is a point on the best chain, or the distance between two.
type place struct{ blocks, bytes float64 }

func (p place) above(q place) place {
	return place{max(p.blocks-q.blocks, 0), max(p.bytes-q.bytes, 0)}
}

func higher(p, q place) place { return place{max(p.blocks, q.blocks), max(p.bytes, q.bytes)} }

// reading is all of a sample that a forecast uses.
type reading struct {
	at                                float64 // seconds since the node started
	applied, saved, certified, target place   // saved has no gap below it
	headersMissing                    float64
	stateMissing                      float64 // the share of a snapshot; zero only if there is none
	payloadBytes, stateBytes          float64 // received since the start, in any order
	busy                              float64 // seconds spent applying
	wireBytes, readBytes, cpu         float64 // of the whole process; cpu is in seconds of all its cores
	cores                             float64
	live                              float64 // the state's bytes, before any window under way
	window, windowLeft, windowDiffs   float64 // the bytes of that window, or zeros
	nextWindow, memoryWindow          float64 // see stages.Window
	reach                             place
	held                              float64 // 1 if the download must wait for the state, or else 0
}

func readingOf(s Sample, started time.Time, cores int) reading {
	c := s.Chain
	at := func(height, bytes uint64) place { return place{float64(height), float64(bytes)} }
	r := reading{
		at:             s.At.Sub(started).Seconds(),
		applied:        at(replayed(c), c.Bytes.Replayed),
		saved:          at(min(c.Saved.Bodies, c.Saved.Diffs), min(c.Bytes.Bodies, c.Bytes.Diffs)),
		certified:      at(c.Certified.Height, c.Bytes.Certified),
		target:         at(c.Target.Height, c.Bytes.Target),
		headersMissing: float64(c.HeadersMissing),
		payloadBytes:   float64(c.Counters.PayloadBytesSaved),
		stateBytes:     float64(c.Counters.StateBytesImported),
		busy:           c.Applying.Seconds(),
		wireBytes:      float64(s.Traffic.WireIn),
		cpu:            s.CPU.Seconds() / float64(cores),
		live:           float64(c.Window.LiveBytes),
		window:         float64(c.Window.Bytes),
		windowLeft:     float64(c.Window.Bytes) * (1 - c.Window.Share),
		windowDiffs:    float64(c.Window.DiffBytes),
		nextWindow:     float64(max(c.Window.MemoryBytes, c.Window.Plan.SpillBytes)),
		memoryWindow:   float64(c.Window.MemoryBytes),
		reach:          at(c.Window.ReachBlocks, uint64(c.Window.ReachBytes)),
		readBytes:      float64(s.Disk.ReadBytes),
		cores:          float64(cores),
		held:           truth(c.FarAhead),
	}
	if !c.ApplyingSince.IsZero() {
		r.busy += max(s.At.Sub(c.ApplyingSince), 0).Seconds()
	}
	if c.Snapshot {
		// No block has a place until the state has one, so those ahead count from finality.
		r.stateMissing, r.applied.blocks = max(1-c.SnapshotShare, allImported), r.certified.blocks
	}
	return r
}

func (r reading) receivedSince(before reading) float64 {
	return r.payloadBytes - before.payloadBytes + r.stateBytes - before.stateBytes
}

// head is applied, without the window that is under way.
func (r reading) head() float64 { return r.applied.bytes - (r.window - r.windowLeft) }

// top is what is left to apply above finality.
func (r reading) top() place { return r.target.above(higher(r.certified, r.applied)) }

// linked is the blocks ahead that have a header.
func (r reading) linked() place {
	ahead := r.target.above(r.applied)
	share := max(1-r.headersMissing/max(ahead.blocks, 1), 0)
	return place{share * ahead.blocks, share * ahead.bytes}
}

// blockBytes is the size of the newest blocks, and so of those yet to be signed.
func (r reading) blockBytes() float64 { return r.top().bytes / max(r.top().blocks, 1) }

func (r *reading) numbers() []*float64 {
	return []*float64{
		&r.at, &r.applied.blocks, &r.applied.bytes, &r.saved.blocks, &r.saved.bytes, &r.certified.blocks, &r.certified.bytes,
		&r.target.blocks, &r.target.bytes, &r.headersMissing, &r.stateMissing, &r.payloadBytes, &r.stateBytes, &r.busy, &r.cores, &r.held,
		&r.wireBytes, &r.readBytes, &r.cpu, &r.live, &r.window, &r.windowLeft, &r.windowDiffs, &r.nextWindow, &r.memoryWindow, &r.reach.blocks, &r.reach.bytes,
	}
}

// String is a line of the debug log, and of the records in testdata.
func (r reading) String() string {
	var fields []string
	for _, n := range r.numbers() {
		fields = append(fields, strconv.FormatFloat(*n, 'g', 9, 64))
	}
	return strings.Join(fields, ",")
}
