package report

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/tessel-network/tessel/lab/record"
)

const (
	// A block is late at a node after lateGrace, and latePars times the worst par of the
	// blocks that were signed in the parMemory up to it.
	lateGrace = 3 * time.Second
	latePars  = 1.5
	parMemory = 5 * time.Second
	// startLimit is how long a node may take from its start to be live.
	startLimit = 30 * time.Second
	// refusalAge is how old a block that a node lacks, or would undo, must be for it to refuse queries.
	refusalAge = 6 * time.Second
	// refusalBlocks is how many blocks a reorg may need applied without a refusal.
	refusalBlocks = 3
)

// Stalls lists the honest nodes that did not stay at the tip, which a percentile can hide. It makes no
// allowance for the delay of reorgs, partitions or a history to fetch, so only a random world fails by it.
type Stalls struct {
	Late       []int `json:"late,omitempty"`        // some measured block reached their head late
	SlowStarts []int `json:"slow_starts,omitempty"` // in the warm-up too
	Refusing   []int `json:"refusing,omitempty"`    // after the warm-up, though they lacked no old block
}

// Count adds up the three lists.
func (s Stalls) Count() int { return len(s.Late) + len(s.SlowStarts) + len(s.Refusing) }

func (s Stalls) String() string {
	return fmt.Sprintf("%d nodes late, %d slow to start, %d refusing without need", len(s.Late), len(s.SlowStarts), len(s.Refusing))
}

func (t *timeline) stalls() (s Stalls) {
	for _, l := range t.nodes {
		if slices.ContainsFunc(l.stints, func(in stint) bool { return t.hasLateBlock(l, in) }) {
			s.Late = append(s.Late, l.Index)
		}
		if t.startsSlowly(l) {
			s.SlowStarts = append(s.SlowStarts, l.Index)
		}
		if slices.ContainsFunc(l.stints, t.refusesNeedlessly) {
			s.Refusing = append(s.Refusing, l.Index)
		}
	}
	return s
}

// hasLateBlock goes by the head, whether or not the node answers at it. If a block had not come
// when the node was stopped, the time that it had waited counts. One that never came is late.
func (t *timeline) hasLateBlock(l *life, s stint) bool {
	next := 0
	for _, p := range l.pairs {
		b := p.block
		if b.SignedAt < s.from || b.SignedAt >= s.to {
			continue
		}
		for next < len(s.steps) && t.known[s.steps[next].Head].reach < b.Height {
			next++
		}
		arrival := s.to
		if next < len(s.steps) {
			arrival = s.steps[next].At
		}
		if seconds(b.SignedAt, arrival) > lateGrace.Seconds()+latePars*p.recentPar {
			return true
		}
	}
	return false
}

// worstRecent is the longest wait of the blocks that were signed in the parMemory up to block i.
func worstRecent(waits []time.Duration, blocks []*record.Block, i int) time.Duration {
	first := sort.Search(i, func(j int) bool { return blocks[j].SignedAt >= blocks[i].SignedAt-parMemory })
	return slices.Max(waits[first : i+1])
}

func (t *timeline) startsSlowly(l *life) bool {
	deadline, down := forever, true
	for _, s := range l.Steps {
		if s.At > deadline {
			return true
		}
		if down {
			deadline = s.At + startLimit
		}
		if down = s.State == record.Down; down || s.State == record.Live {
			deadline = forever
		}
	}
	return t.run.End > deadline
}

// refusesNeedlessly looks at the beginning of each step, since what the node lacks only grows older in it.
func (t *timeline) refusesNeedlessly(s stint) bool {
	for i, step := range s.steps {
		from, to := max(step.At, t.run.From), min(s.to, t.run.End)
		if i+1 < len(s.steps) {
			to = s.steps[i+1].At
		}
		if step.State == record.Live || from >= to {
			continue
		}
		head := t.known[step.Head]
		lacked := sort.Search(len(t.canonical), func(i int) bool { return t.canonical[i].Height > head.reach })
		if lacked == len(t.canonical) || !mayRefuse(from, head, t.canonical[lacked:]) {
			return true
		}
	}
	return false
}

// mayRefuse goes by the first block that a node lacks, or in a reorg by the first that it must undo.
func mayRefuse(at time.Duration, head known, lacked []*record.Block) bool {
	return at-lacked[0].SignedAt > refusalAge || head.forked != nil && slices.ContainsFunc(lacked, func(tip *record.Block) bool {
		return tip.SignedAt <= at && tip.Weight >= head.weight && tip.Height > head.reach+refusalBlocks && tip.SignedAt-head.forked.SignedAt > refusalAge
	})
}
