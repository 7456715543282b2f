package worlds

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tessel-network/tessel/lab/scenario"
)

// What a feasible world has, in multiples of the chain's mean rate.
const (
	downlinkCopies   = 1.5 // on every downlink, less its cross traffic
	sequencerCopies  = 4   // on the sequencer's uplink
	bottleneckCopies = 5   // on a shared bottleneck
	uplinkCopies     = 2   // on all uplinks together, for each node
	dialableCopies   = 1.5 // on those of dialable nodes, for each of the others
)

// margins are what a world must have besides.
type margins struct {
	sequencerCounts scenario.Rate // the most of the sequencer's uplink that counts
	leastUplink     scenario.Rate // less its cross traffic
}

// generatedMargins are for drawn worlds. The sequencer's node has no more peers than any other, so
// it cannot feed a whole network. And every node must be able to acknowledge what it receives.
func generatedMargins(chain scenario.Rate) margins {
	return margins{sequencerCounts: 8 * chain, leastUplink: 100*scenario.Kbit + 3*chain/100}
}

// The chain may take mostCores of a machine's cores, at cpuPerMiB.
const (
	mostCores = 0.5
	cpuPerMiB = 150 * time.Millisecond
)

// meanBlockBytes is the mean of the first so many blocks, which must not be a mix.
func meanBlockBytes(c *scenario.Chain, blocks int) float64 {
	var total scenario.Bytes
	for block := range blocks {
		total += scenario.SizeOf(c.Eras, block, 0).Bytes
	}
	return float64(total) / float64(blocks)
}

// meanRate is the chain's over the measured blocks or over its cycle, whichever
// is higher.
func meanRate(c *scenario.Chain, blocks int) scenario.Rate {
	bytes := max(meanBlockBytes(c, blocks), meanBlockBytes(c, c.CycleBlocks()))
	return scenario.Rate(math.Ceil(8 * bytes / c.Interval.Seconds()))
}

// Feasible says why no relay could be expected to carry a plan's chain, or is nil.
func Feasible(p *scenario.Plan) error { return feasible(p, margins{sequencerCounts: math.MaxInt64}) }

func feasible(p *scenario.Plan, margins margins) error {
	rate := meanRate(&p.Chain, p.Blocks)
	for _, g := range p.Scenario.Nodes {
		busyCores := float64(rate) / 8 / (1 << 20) * cpuPerMiB.Seconds()
		if busyCores > mostCores*float64(g.Cores) {
			return fmt.Errorf("the chain takes over half of the cores of %s", g.Name)
		}
	}
	for _, region := range p.Network.Regions {
		if region.Bottleneck > 0 && region.Bottleneck < bottleneckCopies*rate {
			return fmt.Errorf("the bottleneck of %s is too narrow", region.Name)
		}
	}
	changes := make([]scenario.LinkChanges, len(p.Nodes))
	for _, m := range moments(p) {
		m.apply(changes)
		if err := linksSuffice(p, changes, rate, margins); err != nil {
			return fmt.Errorf("at %v: %w", m.at, err)
		}
	}
	return nil
}

// moment is the beginning or the end of an event on some nodes' links.
type moment struct {
	at    time.Duration
	event *scenario.Event
	nodes []int
	ends  bool
}

// moments begins with one at which nothing changes. At one instant, ends come first.
func moments(p *scenario.Plan) []moment {
	var ends, beginnings []moment
	for _, step := range p.Steps {
		e := step.Event
		if e.Do != scenario.SetLink && e.Do != scenario.CrossTraffic {
			continue
		}
		nodes := step.Nodes(func(int) int64 { return 0 })
		beginnings = append(beginnings, moment{step.At, e, nodes, false})
		if e.For > 0 {
			ends = append(ends, moment{step.At + e.For, e, nodes, true})
		}
	}
	all := slices.Concat([]moment{{at: -p.Warmup}}, ends, beginnings)
	slices.SortStableFunc(all, func(a, b moment) int { return cmp.Compare(a.at, b.at) })
	return all
}

func (m moment) apply(changes []scenario.LinkChanges) {
	for _, node := range m.nodes {
		if m.ends {
			changes[node] = changes[node].Without(m.event)
		} else {
			changes[node] = changes[node].With(m.event)
		}
	}
}

// supply is what some nodes can send, less cross traffic, and how many must receive.
type supply struct {
	uplinks, dialableUplinks scenario.Rate
	nodes, behindNAT         int
}

func (s *supply) add(n *scenario.Node, up scenario.Rate) {
	s.uplinks += up
	if n.NAT {
		s.behindNAT++
	} else {
		s.dialableUplinks += up
	}
	if n.Group.Role != scenario.Sequencer {
		s.nodes++
	}
}

// helpedBy adds the uplinks of others, as far as they fit through a bottleneck.
func (s supply) helpedBy(others supply, bottleneck scenario.Rate) supply {
	s.uplinks += min(others.uplinks, bottleneck)
	s.dialableUplinks += min(others.dialableUplinks, bottleneck)
	return s
}

func (s supply) suffices(rate scenario.Rate) bool {
	forAll := float64(s.uplinks) >= uplinkCopies*float64(s.nodes)*float64(rate)
	forNAT := float64(s.dialableUplinks) >= dialableCopies*float64(s.behindNAT)*float64(rate)
	return forAll && forNAT
}

// linksSuffice holds each side of a bottleneck to the same rules as the whole
// network, since no more than its rate can cross from the other side.
func linksSuffice(p *scenario.Plan, changes []scenario.LinkChanges, rate scenario.Rate, margins margins) error {
	var all supply
	ups := make([]scenario.Rate, len(p.Nodes))
	for i := range p.Nodes {
		n := &p.Nodes[i]
		_, spare := changes[i].Apply(n.Link)
		if float64(spare.Down) < downlinkCopies*float64(rate) {
			return fmt.Errorf("the downlink of node %d is too slow", i)
		}
		if spare.Up < margins.leastUplink {
			return fmt.Errorf("the uplink of node %d is too slow", i)
		}
		ups[i] = spare.Up
		if i == p.Sequencer {
			ups[i] = min(spare.Up, margins.sequencerCounts)
		}
		all.add(n, ups[i])
	}
	if ups[p.Sequencer] < sequencerCopies*rate {
		return errors.New("the sequencer's uplink is too slow")
	}
	if !all.suffices(rate) {
		return errors.New("the uplinks are too slow")
	}
	for r, region := range p.Network.Regions {
		if region.Bottleneck == 0 {
			continue
		}
		var inside, outside supply
		for i := range p.Nodes {
			if p.Nodes[i].Region == r {
				inside.add(&p.Nodes[i], ups[i])
			} else {
				outside.add(&p.Nodes[i], ups[i])
			}
		}
		inside, outside = inside.helpedBy(outside, region.Bottleneck), outside.helpedBy(inside, region.Bottleneck)
		if !inside.suffices(rate) || !outside.suffices(rate) {
			return fmt.Errorf("the uplinks on one side of the bottleneck of %s are too slow", region.Name)
		}
	}
	return nil
}
