// Package worlds draws random networks and chains, and scores a relay on each
// against what its links allow.
//
// A world is an ordinary scenario, written out as text, and its seed is also the
// seed of its plan. Quantities that span orders of magnitude are drawn evenly in
// their logarithm, and counts and shares evenly. Links, changes and machines are
// drawn again until the world is feasible, but the map and the chain are kept:
// to discard whole worlds would leave mostly light chains.
//
// Relays are tuned against these worlds, so the draws must not change. A test
// holds their digest.
package worlds

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/lab/scenario"
)

// World is a feasible scenario.
type World struct {
	Plan *scenario.Plan
	Text string // the scenario file
}

// Generate returns the world of a seed.
func Generate(seed uint64) (*World, error) {
	m, c := drawMap(newDice(seed, "map", 0)), drawChain(newDice(seed, "chain", 0))
	for attempt := 0; ; attempt++ {
		d := draft{seed: seed, siteMap: m, chain: c}
		d.drawLinks(newDice(seed, "links", attempt))
		d.drawChanges(newDice(seed, "changes", attempt))
		d.drawMachines(newDice(seed, "machines", attempt))
		text := d.text()
		s, err := scenario.Parse([]byte(text))
		if err != nil {
			return nil, fmt.Errorf("world %d: %w", seed, err)
		}
		plan := s.Plan(seed)
		if feasible(plan, generatedMargins(c.meanRate())) == nil {
			return &World{plan, text}, nil
		}
	}
}

// dice is the chance of one part of a world, independent of the other parts'.
type dice struct{ *rand.Rand }

func newDice(seed uint64, part string, attempt int) dice {
	plan := scenario.Plan{Seed: seed}
	return dice{plan.Rand(fmt.Sprint("world/", part, "/", attempt))}
}

func (d dice) heads() bool { return d.IntN(2) == 0 }

// count includes both of its bounds.
func (d dice) count(least, most int) int { return least + d.IntN(most-least+1) }

func (d dice) even(least, most float64) float64 { return least + d.Float64()*(most-least) }

func (d dice) logEven(least, most float64) float64 { return least * math.Pow(most/least, d.Float64()) }

// rate is rounded up to whole kbit/s.
func (d dice) rate(least, most scenario.Rate) scenario.Rate {
	return wholeKbit(d.logEven(float64(least), float64(most)))
}

func wholeKbit(bits float64) scenario.Rate {
	return scenario.Rate(math.Ceil(bits/1000)) * scenario.Kbit
}

func (d dice) duration(least, most time.Duration) time.Duration {
	return time.Duration(d.logEven(float64(least), float64(most))).Round(time.Millisecond)
}

// shares are uneven, and add up to 1.
func (d dice) shares(count int) []float64 {
	shares, total := make([]float64, count), 0.0
	for i := range shares {
		shares[i] = d.logEven(1, 30)
		total += shares[i]
	}
	for i := range shares {
		shares[i] /= total
	}
	return shares
}

// siteMap is where the nodes are.
type siteMap struct {
	nodes     int // the sequencer's included
	shares    []float64
	rttMs     [][]float64
	sequencer int // its site
}

// drawMap scatters sites over a square. Routes are longer than straight lines by
// a factor for each pair, which breaks the triangle inequality, and in half of the
// worlds by another for each direction.
func drawMap(d dice) siteMap {
	const leastRTTMs, mostRTTMs = 2, 400
	sites := d.count(1, 40)
	m := siteMap{nodes: d.count(100, 400), shares: d.shares(sites), sequencer: d.IntN(sites), rttMs: make([][]float64, sites)}
	sideMs := d.even(10, 300)
	detour := d.even(1, 2)
	skew := 1.0
	if d.heads() {
		skew = d.even(1, 1.5)
	}
	x, y := make([]float64, sites), make([]float64, sites)
	for a := range sites {
		x[a] = d.Float64() * sideMs
		y[a] = d.Float64() * sideMs
		m.rttMs[a] = make([]float64, sites)
		m.rttMs[a][a] = d.logEven(leastRTTMs, 20)
		for b := range a {
			route := (m.rttMs[a][a]+m.rttMs[b][b])/2 + math.Hypot(x[a]-x[b], y[a]-y[b])*d.even(1, detour)
			m.rttMs[a][b] = min(route*d.even(1, skew), mostRTTMs)
			m.rttMs[b][a] = min(route*d.even(1, skew), mostRTTMs)
		}
	}
	return m
}

// chainDraft is what the sequencer signs. Sizes repeat in a cycle and are not left
// to chance, so that the chain's mean rate is known beforehand.
type chainDraft struct {
	scenario.Chain
	timing, sizes string // in a word each
	blocks        int    // measured
}

const (
	measured = 60 * time.Second
	warmup   = 30 * time.Second
	// longestRun keeps several runs of sizes within the measured time.
	longestRun = 10 * time.Second
)

func drawChain(d dice) chainDraft {
	c := chainDraft{timing: "steady", sizes: "uniform"}
	c.Interval = d.duration(100*time.Millisecond, 2*time.Second)
	c.blocks = int((measured + c.Interval - 1) / c.Interval)
	ofInterval := func(least, most float64) time.Duration {
		return time.Duration(d.even(least, most) * float64(c.Interval)).Truncate(time.Millisecond)
	}
	switch d.IntN(3) {
	case 1:
		c.timing, c.Jitter = "jittered", ofInterval(0.2, 1)
	case 2:
		c.timing, c.Clump = "clumps", scenario.Clump{Blocks: d.count(2, 5), Gap: ofInterval(0.05, 0.5)}
	}
	size := func() scenario.Size {
		return scenario.Size{Bytes: scenario.Bytes(d.logEven(1000, chain.MaxPayloadBytes))}
	}
	switch d.IntN(3) {
	case 0:
		c.Eras = []scenario.Era{{Blocks: 1, Size: size()}}
	case 1:
		c.sizes = "mixed"
		kinds := make([]scenario.Size, d.count(2, 5))
		for i := range kinds {
			kinds[i] = size()
		}
		for range 29 { // a prime, so that the cycle does not keep step with clumps
			c.Eras = append(c.Eras, scenario.Era{Blocks: 1, Size: kinds[d.IntN(len(kinds))]})
		}
	case 2:
		c.sizes = "runs"
		for range d.count(2, 4) {
			c.Eras = append(c.Eras, scenario.Era{Blocks: d.count(3, int(longestRun/c.Interval)), Size: size()})
		}
	}
	return c
}

func (c *chainDraft) meanRate() scenario.Rate { return meanRate(&c.Chain, c.blocks) }

// tier is nodes that have the same link and machine.
type tier struct {
	count int
	link  scenario.Link
	// leastDown is the lowest rate that the downlink ever steps to.
	leastDown scenario.Rate
	machine
}

type machine struct {
	cores int
	fsync time.Duration
}

// draft is a world that may not be feasible.
type draft struct {
	seed uint64
	siteMap
	chain chainDraft

	publisher       tier // the sequencer's node
	tiers           []tier
	loss, lossBurst float64
	queue           time.Duration   // of bottlenecks
	bottlenecks     []scenario.Rate // by site
	events          []string
	changes         []string // which kinds there are, in a word each
	nat, blockedUDP float64
}

const (
	slowestDownlink = 8 * scenario.Mbit
	slowestUplink   = scenario.Mbit
	fastestLink     = scenario.Gbit
	baseFsync       = time.Millisecond
)

func (w *draft) leastDownlink() scenario.Rate {
	return max(slowestDownlink, wholeKbit(downlinkCopies*float64(w.chain.meanRate())))
}

// drawLink gives half of all links an uplink that is 2 to 20 times slower.
func (w *draft) drawLink(d dice) scenario.Link {
	down := d.rate(w.leastDownlink(), fastestLink)
	l := scenario.Link{Down: down, Up: down, Queue: drawQueue(d)}
	if d.heads() {
		l.Up = max(d.rate(down/20, down/2), slowestUplink)
	}
	return l
}

func drawQueue(d dice) time.Duration { return d.duration(10*time.Millisecond, time.Second) }

func (w *draft) drawLinks(d dice) {
	kinds := d.count(1, 8)
	left := w.nodes - 1
	for i, share := range d.shares(kinds) {
		t := tier{count: 1 + int(share*float64(w.nodes-1-kinds)), link: w.drawLink(d)}
		if i == kinds-1 {
			t.count = left
		}
		left -= t.count
		t.leastDown = t.link.Down
		w.tiers = append(w.tiers, t)
	}
	up := d.rate(max(sequencerCopies*w.chain.meanRate(), slowestUplink), fastestLink)
	w.publisher = tier{count: 1, link: scenario.Link{Down: max(up, w.leastDownlink()), Up: up, Queue: drawQueue(d)}}
	w.loss = d.even(0, 0.02)
	w.lossBurst = 1
	w.queue = drawQueue(d)
	if d.heads() {
		w.lossBurst = d.even(2, 5)
	}
}

// drawChanges gives each of the four kinds of change to half of the worlds.
func (w *draft) drawChanges(d dice) {
	w.bottlenecks = make([]scenario.Rate, len(w.shares))
	if d.heads() {
		w.changes = append(w.changes, "steps")
		for i := range w.tiers {
			w.drawSteps(d, i)
		}
	}
	if d.heads() {
		w.changes = append(w.changes, "cross")
		for i := range w.tiers {
			w.drawCrossTraffic(d, i)
		}
	}
	if d.heads() && len(w.shares) > 1 {
		w.changes = append(w.changes, "bottleneck")
		least := max(bottleneckCopies*w.chain.meanRate(), slowestDownlink)
		w.bottlenecks[d.IntN(len(w.shares))] = d.rate(least, fastestLink)
	}
	if d.heads() {
		restarts := int(d.even(0, 0.05) * float64(w.nodes))
		w.changes = append(w.changes, "churn")
		w.event("do: churn, count: %d, every: %v", max(restarts, 1), w.chain.Interval*time.Duration(w.chain.blocks))
	}
}

func (w *draft) event(format string, args ...any) {
	w.events = append(w.events, fmt.Sprintf(format, args...))
}

// drawSteps moves some of a tier's links to other rates, and perhaps back.
func (w *draft) drawSteps(d dice, i int) {
	to := w.drawLink(d)
	w.tiers[i].leastDown = min(w.tiers[i].leastDown, to.Down)
	for _, side := range []struct {
		direction scenario.Direction
		rate      scenario.Rate
	}{{scenario.Downlink, to.Down}, {scenario.Uplink, to.Up}} {
		at := time.Duration(d.count(0, 50)) * time.Second
		lasts := time.Duration(d.count(5, 60)) * time.Second
		w.event("do: link, group: tier%d, share: %.2f, direction: %s, rate: %v, at: %v, for: %v",
			i, d.even(0.05, 0.5), side.direction, side.rate, at, lasts)
	}
}

// drawCrossTraffic loads each direction of some of a tier's links, with the nodes
// drawn afresh every few seconds.
func (w *draft) drawCrossTraffic(d dice, i int) {
	t := w.tiers[i]
	needed := wholeKbit(downlinkCopies * float64(w.chain.meanRate()))
	for _, side := range []struct {
		direction scenario.Direction
		spare     scenario.Rate
	}{{scenario.Downlink, t.leastDown - needed}, {scenario.Uplink, t.link.Up}} {
		rate := scenario.Rate(d.even(0.1, 0.9)*float64(side.spare)) / scenario.Kbit * scenario.Kbit
		every := d.duration(2*time.Second, 20*time.Second)
		lasts := time.Duration(d.even(0.25, 1) * float64(every)).Truncate(time.Millisecond)
		at := time.Duration(d.Float64() * float64(every)).Truncate(time.Millisecond)
		if rate > 0 {
			w.event("do: cross-traffic, group: tier%d, share: %.2f, direction: %s, rate: %v, at: %v, every: %v, for: %v",
				i, d.even(0.05, 0.5), side.direction, rate, at, every, lasts)
		}
	}
}

func (w *draft) drawMachines(d dice) {
	draw := func() machine { return machine{d.count(2, 8), d.duration(baseFsync, 15*time.Millisecond)} }
	w.publisher.machine = draw()
	for i := range w.tiers {
		w.tiers[i].machine = draw()
	}
	w.nat, w.blockedUDP = d.even(0, 0.85), d.even(0, 0.2)
}

// settle gives the last measured block time to arrive as late as the looser limit
// allows: twice what the slowest link can hold it up, and then some.
func (w *draft) settle() time.Duration {
	slowest := w.leastDownlink()
	var backlog, worst time.Duration
	for block := range 2 * w.chain.CycleBlocks() {
		bytes := scenario.SizeOf(w.chain.Eras, block, 0).Bytes
		backlog = max(backlog-w.chain.Interval, 0) + slowest.Time(int64(bytes)*5/4)
		worst = max(worst, backlog)
	}
	return (10*time.Second + 2*worst).Truncate(time.Second)
}

func (w *draft) about() string {
	c := &w.chain
	thinnest, widest := fastestLink, slowestDownlink
	for _, t := range w.tiers {
		thinnest, widest = min(thinnest, t.link.Down), max(widest, t.link.Down)
	}
	return fmt.Sprintf("%d nodes, %d sites; %.0f KB %s / %v %s = %.2g Mbit; down %.0f-%.0f, source %.0f; loss %.1f%%, NAT %.0f%%; %s",
		w.nodes, len(w.shares), meanBlockBytes(&c.Chain, c.blocks)/1000, c.sizes, c.Interval, c.timing, c.meanRate().Mbit(),
		thinnest.Mbit(), widest.Mbit(), w.publisher.link.Up.Mbit(), 100*w.loss, 100*w.nat, cmp.Or(strings.Join(w.changes, "+"), "calm"))
}
