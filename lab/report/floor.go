package report

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/tessel-network/tessel/lab/record"
	"github.com/tessel-network/tessel/lab/scenario"
)

// bound is what the network allows for one pair of node and block, in seconds.
//
// The floor is the direct one-way flight, plus the longest of the queues that the
// block's bytes must pass in order, behind earlier blocks: the node's downlink
// less its cross traffic, the sequencer's uplink, an uplink of the network's mean
// rate, and any bottleneck between the two.
//
// Par is what a perfect relay could do: the same, with every block parSize times
// its size, and the quickest flight through one other dialable node. RecentPar is
// the node's worst for this block and those just before it; see parMemory.
type bound struct{ floor, par, recentPar float64 }

// parSize allows a perfect relay its packet headers and its redundancy.
const parSize = 1.25

// rateChange is the rate of a queue from some time on.
type rateChange struct {
	at   time.Duration
	mbit float64
}

// queue is a link's rate through a run. Its first change is at -forever.
type queue []rateChange

func steadyQueue(mbit float64) queue { return queue{{-forever, mbit}} }

// finish returns when so many megabits have passed, if they begin to at a time.
func (q queue) finish(at time.Duration, megabits float64) time.Duration {
	i := sort.Search(len(q), func(i int) bool { return q[i].at > at }) - 1
	for ; i+1 < len(q); i++ {
		passed := (q[i+1].at - at).Seconds() * q[i].mbit
		if passed >= megabits {
			break
		}
		at, megabits = q[i+1].at, megabits-passed
	}
	return at + time.Duration(megabits/q[i].mbit*float64(time.Second))
}

// megabits is how many can pass in a time.
func (q queue) megabits(during span) (total float64) {
	for i, c := range q {
		from, to := max(c.at, during.from), during.to
		if i+1 < len(q) {
			to = min(to, q[i+1].at)
		}
		if from < to {
			total += (to - from).Seconds() * c.mbit
		}
	}
	return total
}

// leastMbit keeps every time in a queue finite.
const leastMbit = 0.001

// less is what the queue has to spare beside a steady flow.
func (q queue) less(mbit float64) queue {
	spare := slices.Clone(q)
	for i := range spare {
		spare[i].mbit = max(spare[i].mbit-mbit, leastMbit)
	}
	return spare
}

// raise lifts each block's wait to what it is in this queue, if that is longer.
// Blocks reach the queue a flight after their signing, scale times their size.
func (q queue) raise(waits []time.Duration, blocks []*record.Block, flight time.Duration, scale float64) {
	free := -forever
	for i, b := range blocks {
		arrival := b.SignedAt + flight
		free = q.finish(max(free, arrival), scale*float64(b.Bytes)*8/1e6)
		waits[i] = max(waits[i], free-arrival)
	}
}

func downlinkOf(n *record.Node) queue {
	q := steadyQueue(n.DownMbit)
	for _, c := range n.Links {
		q = append(q, rateChange{c.At, c.SpareDownMbit})
	}
	return q
}

// meanUplinkOf is an uplink that at each time has the mean rate of the nodes'.
func meanUplinkOf(nodes ...*record.Node) queue {
	var total float64
	var differences []rateChange
	for _, n := range nodes {
		before := n.UpMbit
		total += before
		for _, c := range n.Links {
			differences = append(differences, rateChange{c.At, c.UpMbit - before})
			before = c.UpMbit
		}
	}
	slices.SortStableFunc(differences, func(a, b rateChange) int { return cmp.Compare(a.at, b.at) })
	q := steadyQueue(total / float64(len(nodes)))
	for _, d := range differences {
		total += d.mbit
		q = append(q, rateChange{d.at, total / float64(len(nodes))})
	}
	return q
}

// routes are the ways from the sequencer's node to the others.
type routes struct {
	network   *scenario.Network
	regions   map[string]int // by name
	publisher *record.Node
	dialable  []int   // how many honest nodes each region has, besides the publisher
	uplinks   []queue // the publisher's, and one of the mean rate
}

// newRoutes returns nil if the record cannot say what the links allowed, as when
// the sequencer moved.
func newRoutes(run *record.Run, network *scenario.Network) *routes {
	r := &routes{network: network, regions: make(map[string]int), dialable: make([]int, len(network.Regions))}
	for i, region := range network.Regions {
		r.regions[region.Name] = i
	}
	for _, n := range run.Nodes {
		region, mapped := r.regions[n.Region]
		switch {
		case !mapped || n.UpMbit <= 0 || n.DownMbit <= 0:
			return nil
		case n.Sequencer && r.publisher != nil:
			return nil
		case n.Sequencer:
			r.publisher = n
		case !n.NAT && !n.Hostile:
			r.dialable[region]++
		}
	}
	if r.publisher == nil {
		return nil
	}
	r.uplinks = []queue{meanUplinkOf(r.publisher), meanUplinkOf(run.Nodes...)}
	return r
}

// flights returns the direct flight to a node, and the quickest through one other
// dialable node. If there is no such node, both are direct.
func (r *routes) flights(n *record.Node) (direct, relayed time.Duration) {
	from, to := r.regions[r.publisher.Region], r.regions[n.Region]
	direct, relayed = r.network.RTT(from, to)/2, forever
	for via, count := range r.dialable {
		if via == to && !n.NAT {
			count--
		}
		if count > 0 {
			relayed = min(relayed, (r.network.RTT(from, via)+r.network.RTT(via, to))/2)
		}
	}
	if relayed == forever {
		return direct, direct
	}
	return direct, relayed
}

// waits returns the longest wait of each block on its way to a node.
func (r *routes) waits(n *record.Node, blocks []*record.Block, flight time.Duration, scale float64) []time.Duration {
	waits := make([]time.Duration, len(blocks))
	downlinkOf(n).raise(waits, blocks, flight, scale)
	for _, uplink := range r.uplinks {
		uplink.raise(waits, blocks, 0, scale)
	}
	if n.Region == r.publisher.Region {
		return waits
	}
	for _, name := range []string{r.publisher.Region, n.Region} {
		bottleneck := r.network.Regions[r.regions[name]].Bottleneck
		if bottleneck > 0 {
			steadyQueue(bottleneck.Mbit()).raise(waits, blocks, 0, scale)
		}
	}
	return waits
}

// findBounds gives every pair its bound, and reports whether that was possible.
// The sequencer's own node is handed its blocks, so its bounds stay zero.
func (t *timeline) findBounds() bool {
	r := newRoutes(t.run, &t.scenario.Network)
	if r == nil {
		return false
	}
	var blocks []*record.Block
	number := make(map[*record.Block]int)
	for i := range t.run.Blocks {
		if b := &t.run.Blocks[i]; !b.Invalid {
			number[b] = len(blocks)
			blocks = append(blocks, b)
		}
	}
	for _, l := range t.nodes {
		if l.Sequencer {
			continue
		}
		direct, relayed := r.flights(l.Node)
		floor, par := r.waits(l.Node, blocks, direct, 1), r.waits(l.Node, blocks, relayed, parSize)
		for i := range l.pairs {
			b := number[l.pairs[i].block]
			l.pairs[i].bound = bound{(direct + floor[b]).Seconds(), (relayed + par[b]).Seconds(), (relayed + worstRecent(par, blocks, b)).Seconds()}
		}
	}
	return true
}

// boundMs describes the floor or par of the view's pairs.
func (v view) boundMs(choose func(bound) float64) *Quantiles {
	var all []float64
	for _, l := range v.nodes {
		for _, p := range l.pairs {
			if v.has(p.block) {
				all = append(all, math.Round(1e6*choose(p.bound))/1e3)
			}
		}
	}
	if !v.bounded || len(all) == 0 {
		return nil
	}
	slices.Sort(all)
	return &Quantiles{quantile(all, 0.5), quantile(all, 0.99)}
}
