package report

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/tessel-network/tessel/lab/record"
	"github.com/tessel-network/tessel/lab/scenario"
)

const (
	forever = time.Duration(math.MaxInt64)

	// cutShort is how long a node must have waited for a block, when it is
	// stopped, for that wait to count as a lag. A shorter one says nothing.
	cutShort = time.Second
)

// timeline is a record, arranged for asking questions.
type timeline struct {
	run      *record.Run
	scenario *scenario.Scenario

	canonical []*record.Block // signed during the run, by height
	known     map[record.BlockID]known
	nodes     []*life // the honest ones
	bounded   bool    // whether pairs have their floor and par
}

type known struct {
	reach  uint64 // height of the block's highest canonical ancestor, or its own
	weight uint64
	// forked is the lowest block of its branch that is not canonical, or nil.
	forked *record.Block
}

// life is what happened to one honest node.
type life struct {
	*record.Node
	stints   []stint
	pairs    []pair
	catchUps []catchUp
}

// stint is a time in which a node was running and had been live since its start.
type stint struct {
	from, to time.Duration // to is forever if the run ended first
	steps    []record.Step
}

// pair is one block on one node. Times are in seconds, and may be infinite.
type pair struct {
	block   *record.Block
	lag     float64
	eclipse float64 // since the node last had a fresh head
	bound
}

// catchUp is a start that did not end in a stop before the tip.
type catchUp struct {
	at     time.Duration
	took   float64 // seconds
	lacked int64   // bytes of payload
}

func newTimeline(run *record.Run, s *scenario.Scenario) *timeline {
	t := &timeline{run: run, scenario: s, known: make(map[record.BlockID]known)}
	t.findCanonical()
	for _, n := range run.Nodes {
		if !n.Hostile {
			l := &life{Node: n}
			t.split(l)
			for _, s := range l.stints {
				l.pairs = t.appendPairs(l.pairs, s)
			}
			t.nodes = append(t.nodes, l)
		}
	}
	t.bounded = t.findBounds()
	return t
}

func (t *timeline) findCanonical() {
	byID := make(map[record.BlockID]*record.Block)
	var best *record.Block
	for i := range t.run.Blocks {
		b := &t.run.Blocks[i]
		byID[record.IDOf(b.Hash)] = b
		if !b.Invalid && (best == nil || b.Weight > best.Weight || (b.Weight == best.Weight && bytes.Compare(b.Hash[:], best.Hash[:]) < 0)) {
			best = b
		}
	}
	for b := best; b != nil; b = byID[record.IDOf(b.Parent)] {
		t.canonical = append(t.canonical, b)
		t.known[record.IDOf(b.Hash)] = known{reach: b.Height, weight: b.Weight}
	}
	slices.Reverse(t.canonical)
	for i, b := range t.run.Blocks {
		if _, canonical := t.known[record.IDOf(b.Hash)]; !canonical {
			parent := t.known[record.IDOf(b.Parent)]
			t.known[record.IDOf(b.Hash)] = known{parent.reach, b.Weight, cmp.Or(parent.forked, &t.run.Blocks[i])}
		}
	}
}

// split cuts a node's steps into stints, and times each of its starts.
func (t *timeline) split(l *life) {
	for steps := l.Steps; len(steps) > 0; {
		if steps[0].State == record.Down {
			steps = steps[1:]
			continue
		}
		end := indexOr(steps, func(s record.Step) bool { return s.State == record.Down })
		t.timeCatchUp(l, steps[:end], end < len(steps))
		for i := indexOr(steps[:end], func(s record.Step) bool { return s.State == record.Live }); i < end; {
			j := i + indexOr(steps[i:end], func(s record.Step) bool { return s.State == record.Paused })
			s := stint{steps[i].At, forever, steps[i:j]}
			if j < len(steps) {
				s.to = steps[j].At
			}
			l.stints = append(l.stints, s)
			i = j + indexOr(steps[j:end], func(s record.Step) bool { return s.State != record.Paused })
		}
		steps = steps[end:]
	}
}

func indexOr(steps []record.Step, match func(record.Step) bool) int {
	if i := slices.IndexFunc(steps, match); i >= 0 {
		return i
	}
	return len(steps)
}

func (t *timeline) appendPairs(pairs []pair, s stint) []pair {
	next, lastAnswer := 0, s.from
	for _, b := range t.canonical {
		if b.Bulk || b.SignedAt < s.from || b.SignedAt >= min(s.to, t.run.To) {
			continue
		}
		for next < len(s.steps) && (s.steps[next].State != record.Live || t.known[s.steps[next].Head].reach < b.Height) {
			next++
		}
		answer := s.to
		if next < len(s.steps) {
			answer = max(s.steps[next].At, b.SignedAt)
		} else if s.to != forever && s.to-b.SignedAt < cutShort {
			break
		}
		fresh := max(b.SignedAt-t.scenario.Chain.Interval, min(lastAnswer, b.SignedAt))
		lastAnswer = answer
		if b.SignedAt >= t.run.From {
			pairs = append(pairs, pair{block: b, lag: seconds(b.SignedAt, answer), eclipse: seconds(fresh, answer)})
		}
	}
	return pairs
}

func seconds(from, to time.Duration) float64 {
	if to == forever {
		return math.Inf(1)
	}
	return (to - from).Seconds()
}

// timeCatchUp leaves out the starts of the warm-up, unless the node had to
// fetch history or was still not at the tip when the warm-up ended.
func (t *timeline) timeCatchUp(l *life, steps []record.Step, stopped bool) {
	start, arrival := steps[0].At, forever
	if i := slices.IndexFunc(steps, t.atTip); i >= 0 {
		arrival = steps[i].At
	} else if stopped || start >= t.run.To {
		return
	}
	var height uint64
	if i := slices.IndexFunc(steps, func(s record.Step) bool { return s.Head != 0 }); i >= 0 {
		height = uint64(steps[i].Height)
	}
	if arrival > t.run.From || height < t.run.History.Height {
		l.catchUps = append(l.catchUps, catchUp{start, seconds(start, arrival), t.lacked(l, height, start)})
	}
}

// atTip allows for the blocks that may still be on their way to any node.
func (t *timeline) atTip(s record.Step) bool {
	if s.State != record.Live {
		return false
	}
	due := sort.Search(len(t.canonical), func(i int) bool { return t.canonical[i].SignedAt > s.At-2*t.scenario.Chain.Interval })
	return due == 0 || t.known[s.Head].weight >= t.canonical[due-1].Weight
}

// lacked is the payload above a height that had been signed by some time.
func (t *timeline) lacked(l *life, height uint64, at time.Duration) (n int64) {
	if g := t.scenario.Group(l.Group); g != nil && height < g.Checkpoint {
		n, height = t.run.StateBytes, g.Checkpoint
	}
	for _, b := range t.run.Blocks {
		if b.Height > height && b.SignedAt <= at && !b.Invalid && !b.Bulk {
			n += int64(b.Bytes)
		}
	}
	// The record has only the history's total, so it is shared out by the eras.
	var all, above, first float64
	for _, era := range t.scenario.Chain.History {
		size := float64(scenario.SizeOf([]scenario.Era{era}, 0, 0.5).Bytes)
		all += size * float64(era.Blocks)
		above += size * min(float64(era.Blocks), max(first+float64(era.Blocks)-float64(height), 0))
		first += float64(era.Blocks)
	}
	if all > 0 {
		n += int64(above / all * float64(t.run.HistoryBytes))
	}
	return n
}

// count interpolates a node's counters.
func (l *life) count(at time.Duration) (c struct{ in, out, asked, answered float64 }) {
	if len(l.Counts) == 0 {
		return c
	}
	i := sort.Search(len(l.Counts)-1, func(i int) bool { return l.Counts[i].At >= at })
	a, b, share := l.Counts[max(i-1, 0)], l.Counts[i], 1.0
	if a.At < at && at < b.At {
		share = float64(at-a.At) / float64(b.At-a.At)
	}
	mix := func(x, y int64) float64 { return float64(x) + share*float64(y-x) }
	c.in, c.out = mix(a.In, b.In), mix(a.Out, b.Out)
	c.asked, c.answered = mix(int64(a.Asked), int64(b.Asked)), mix(int64(a.Answered), int64(b.Answered))
	return c
}
