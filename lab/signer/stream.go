package signer

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/segment"
)

// Early is a segment of a block that is still being built, and when to hand it over.
type Early struct {
	At      time.Duration
	Segment *segment.Segment
}

// attempt is a block as the sequencer learns it, cut as package sequencer would.
type attempt struct {
	id     uint64
	parent *link
	after  refchain.Workload
	early  []Early
	last   []segment.Content // what is left at signing
	all    []segment.Content // what the block is joined from
}

// begin streams the block that is due next after a time.
func (s *Signer) begin(from time.Duration) []Early {
	c := &s.plan.Chain
	number := s.plan.LastBlockBy(from) + 1
	until := s.plan.SigningTime(number)
	size := c.BlockSize(number, s.rand.Float64())
	workload := s.tip.after
	var early []Early
	again := c.AbandonEvery > 0 && number%c.AbandonEvery == c.AbandonEvery/2
	if again {
		halfway := (from + until) / 2
		early = before(s.build(workload, size, from, until, false).early, halfway)
		workload = s.fork(workload)
		from = halfway
	}
	s.open = s.build(workload, size, from, until, again)
	if s.rand.Float64() < c.StreamFaults {
		rival := s.build(s.fork(workload), size, from, until, again)
		early = append(early, s.misbehave(rival, from, until)...)
	} else {
		early = append(early, s.open.early...)
	}
	slices.SortStableFunc(early, func(a, b Early) int { return cmp.Compare(a.At, b.At) })
	return early
}

func (s *Signer) fork(w refchain.Workload) refchain.Workload {
	s.forks++
	return w.Fork(s.forks)
}

func before(early []Early, at time.Duration) []Early {
	return slices.DeleteFunc(slices.Clone(early), func(e Early) bool { return e.At >= at })
}

// build makes an attempt on the tip, which learns its steps evenly until it signs,
// and the late share of them only then. Again says that it replaces one that was abandoned.
func (s *Signer) build(w refchain.Workload, size scenario.Size, from, until time.Duration, again bool) *attempt {
	c := &s.plan.Chain
	steps := s.nextSteps(&w, size)
	a := &attempt{id: s.newAttempt(), parent: s.tip, after: w}
	var deadline time.Time
	if c.SegmentDeadline {
		deadline = s.zero.Add(until - c.Jitter) // the earliest, as jitter takes the sequencer by surprise too
	}
	cutter := segment.NewCutter(segment.Pace{Period: c.SegmentPeriod, MinBytes: int(c.SegmentMinBytes)}, s.zero.Add(from), deadline)
	if again {
		cutter.Hurry()
	}
	now := from
	// cutBy makes the cut that falls due by a time, unless that is at signing.
	cutBy := func(by time.Duration) {
		due, ok := cutter.Due()
		at := max(now, due.Sub(s.zero))
		if ok && at <= by && at < until {
			contents := cutter.Cut(s.zero.Add(at))
			for _, signed := range s.signSegments(s.SequencerKey, a.parent, a.next(), at, contents) {
				a.early = append(a.early, Early{at, signed})
			}
			a.all = append(a.all, contents...)
		}
	}
	for i, step := range steps {
		known := float64(i+1) / float64(len(steps)) / (1 - c.LateShare)
		at := from + time.Duration(min(known, 1)*float64(until-from))
		cutBy(at)
		now = at
		if err := cutter.Append(step.Transactions(), step.Writes); err != nil {
			panic(err) // the steps make a valid block, and few of their writes are superseded
		}
	}
	a.last = cutter.Finish()
	a.all = append(a.all, a.last...)
	return a
}

func (a *attempt) next() segment.ID { return segment.ID{Attempt: a.id, Index: uint16(len(a.early))} }

func (s *Signer) nextSteps(w *refchain.Workload, size scenario.Size) []refchain.Step {
	if size.Kind == scenario.RecordedBlock {
		return s.nextPayload(w, size).Steps()
	}
	return w.NextSteps(shapeOf(size))
}

// complete signs the block of an attempt.
func (s *Signer) complete(a *attempt, at time.Duration) (*link, Signed) {
	l := &link{Block: new(chain.Block), parent: a.parent, after: a.after}
	l.Body, l.Diff = segment.Join(a.all)
	last := s.signSegments(s.SequencerKey, a.parent, a.next(), at, a.last)
	f := s.fields(l, at)
	f.Attempt = a.id
	f.Segments = uint16(len(a.early) + len(last))
	s.release(l, f, s.SequencerKey, false)
	return l, Signed{Block: l.Block, Segments: last, Streamed: true}
}

// misbehave commits one fault in streaming the open block, and returns what is then
// handed over early. Rival is another attempt on the same parent. Whatever is signed
// in the end is a valid block.
func (s *Signer) misbehave(rival *attempt, from, until time.Duration) []Early {
	open := s.open
	early := slices.Clone(open.early)
	if len(early) == 0 {
		return nil
	}
	i := s.rand.IntN(len(early))
	// Up to an interval after the block, so also after its header.
	later := early[i].At + time.Duration(s.rand.Int64N(int64(2*until-from-early[i].At)))
	const lose, delay, replay, crash, streamTwo, signTwice, signAnother, signLess, faults = 0, 1, 2, 3, 4, 5, 6, 7, 8
	switch s.rand.IntN(faults) {
	case lose:
		early = slices.Delete(early, i, i+1)
	case delay:
		early[i].At = later
	case replay:
		for _, e := range open.early[:i+1] {
			early = append(early, Early{later, e.Segment})
		}
	case crash: // and hand over a whole block after the restart
		early = early[:i+1]
		s.open = nil
	case streamTwo:
		early = append(early, rival.early...)
	case signTwice: // under one index, a moment before or after the true one
		at := max(from, early[i].At+time.Duration(s.rand.IntN(3)-1)*time.Millisecond)
		twin := s.signSegments(s.SequencerKey, open.parent, early[i].Segment.ID, at, rival.all[:1])
		early = append(early, Early{at, twin[0]})
	case signAnother:
		open.all = rival.all
		open.after = rival.after
	case signLess: // sign less than was streamed, and applied speculatively
		open.all[i].Writes = nil
	}
	return early
}
