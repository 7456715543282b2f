package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/tessel-network/tessel/lab/record"
)

// Timing says where the lag of some blocks went, on real processes. Times are in milliseconds.
type Timing struct {
	FromS  Figure `json:"from_s"`
	ToS    Figure `json:"to_s"`
	Blocks int    `json:"blocks"`
	// Phases end with the floor, which is the least that the links allow.
	Phases []Phase `json:"phases"`
	// Tiers are the first 90% of the nodes at each block, the last 10%, and the slowest 1% of all pairs.
	Tiers []Tier `json:"tiers"`
}

// Phase is how long after the signing half of the nodes, 90% and all had passed a step. Each is the median over the blocks.
type Phase struct {
	Step   string `json:"step"`
	Half   Figure `json:"half"`
	Ninety Figure `json:"ninety"`
	Last   Figure `json:"last"`
}

// Tier has the means of some pairs of node and block.
type Tier struct {
	Name  string    `json:"name"`
	Pairs int       `json:"pairs"`
	Means []Measure `json:"means"`
}

// Measure is one of a tier's means.
type Measure struct {
	Name  string `json:"name"`
	Value Figure `json:"value"`
}

// way is the steps in their order: the first is when any node had the header, and the last is seen from outside.
var way = [...]struct{ step, waitsFor string }{
	{"released", "the signer"}, {"header_seen", "the header"}, {"complete", "the rest of the block"},
	{"saved", "the save"}, {"answerable", "the root"}, {"answered", "the query"},
}

// trip is a pair, with when it passed each step of the way.
type trip struct {
	pair
	node *life
	ms   [len(way)]float64
	used record.Usage
}

func milliseconds(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }

// stepsMs is how long after their signing blocks passed each point in a node.
func (t *timeline) stepsMs() map[string]Quantiles {
	lags := make(map[string][]float64)
	for step, histogram := range t.run.Passed {
		for ms, count := range histogram {
			lags[step] = append(lags[step], slices.Repeat([]float64{float64(ms)}, count)...)
		}
	}
	for _, l := range t.nodes {
		passages := l.passages()
		for _, p := range l.pairs {
			for _, each := range passages[record.IDOf(p.block.Hash)] {
				lags[each.Step] = append(lags[each.Step], milliseconds(each.At-p.block.SignedAt))
			}
		}
	}
	steps := make(map[string]Quantiles)
	for step, all := range lags {
		slices.Sort(all)
		steps[step] = Quantiles{quantile(all, 0.5), quantile(all, 0.99)}
	}
	return steps
}

func (l *life) passages() map[record.BlockID][]record.Passage {
	byBlock := make(map[record.BlockID][]record.Passage)
	for _, p := range l.Passages {
		byBlock[p.Block] = append(byBlock[p.Block], p)
	}
	return byBlock
}

// timings has one for each stretch of time in which a limit holds the lag, or else one for the whole run.
func (t *timeline) timings() (all []Timing) {
	var spans []span
	for _, l := range t.scenario.Limits {
		if v, ok := t.viewOf(l); ok && strings.HasPrefix(l.Metric, "tip_lag") && !l.Outside && !slices.Contains(spans, v.spans[0]) {
			spans = append(spans, v.spans[0])
		}
	}
	if spans == nil {
		spans = t.whole().spans
	}
	trips := t.trips()
	for _, s := range spans {
		var blocks [][]trip
		for _, b := range t.canonical {
			if s.from <= b.SignedAt && b.SignedAt < s.to && trips[b] != nil {
				blocks = append(blocks, trips[b])
			}
		}
		if blocks != nil {
			all = append(all, Timing{Figure(s.from.Seconds()), Figure(s.to.Seconds()), len(blocks), phasesOf(blocks), t.tiersOf(blocks)})
		}
	}
	return all
}

// trips has those of each block, the quickest first. A step that was skipped, or that ended after a later one, takes no time.
func (t *timeline) trips() map[*record.Block][]trip {
	trips := make(map[*record.Block][]trip)
	for _, l := range t.nodes {
		passages := l.passages()
		for _, p := range l.pairs {
			own := passages[record.IDOf(p.block.Hash)]
			if own == nil || math.IsInf(p.lag, 0) {
				continue
			}
			trip := trip{pair: p, node: l}
			for i, next := len(way)-1, 1000*p.lag; i >= 0; i-- {
				if j := slices.IndexFunc(own, func(p record.Passage) bool { return p.Step == way[i].step }); j >= 0 {
					next = min(next, milliseconds(own[j].At-p.block.SignedAt))
					trip.used = cmp.Or(trip.used, own[j].Used)
				}
				trip.ms[i] = next
			}
			trips[p.block] = append(trips[p.block], trip)
		}
	}
	for all := range maps.Values(trips) {
		released := slices.MinFunc(all, func(a, b trip) int { return cmp.Compare(a.ms[0], b.ms[0]) }).ms[0]
		for i := range all {
			all[i].ms[0] = released
		}
		slices.SortFunc(all, byLag)
	}
	return trips
}

func byLag(a, b trip) int { return cmp.Compare(a.lag, b.lag) }

func phasesOf(blocks [][]trip) (phases []Phase) {
	add := func(step string, ms func(trip) float64) {
		var figures [3]Figure
		for i, q := range []float64{0.5, 0.9, 1} {
			figures[i] = quantileOf(blocks, 0.5, func(trips []trip) float64 { return float64(quantileOf(trips, q, ms)) })
		}
		phases = append(phases, Phase{step, figures[0], figures[1], figures[2]})
	}
	for i, w := range way {
		add(w.step, func(t trip) float64 { return t.ms[i] })
	}
	add("floor", func(t trip) float64 { return 1000 * t.floor })
	return phases
}

func quantileOf[T any](all []T, q float64, value func(T) float64) Figure {
	values := make([]float64, len(all))
	for i, each := range all {
		values[i] = value(each)
	}
	slices.Sort(values)
	return quantile(values, q)
}

func (t *timeline) tiersOf(blocks [][]trip) []Tier {
	var first, last []trip
	for _, trips := range blocks {
		cut := (9*len(trips) + 9) / 10
		first, last = append(first, trips[:cut]...), append(last, trips[cut:]...)
	}
	all := slices.Concat(first, last)
	slices.SortFunc(all, byLag)
	return []Tier{t.tierOf("first 90%", first), t.tierOf("last 10%", last), t.tierOf("slowest 1%", all[len(all)*99/100:])}
}

func (t *timeline) tierOf(name string, trips []trip) Tier {
	tier := Tier{Name: name, Pairs: len(trips)}
	add := func(name string, value func(trip) float64) {
		var sum float64
		for _, trip := range trips {
			sum += value(trip)
		}
		tier.Means = append(tier.Means, Measure{name, Figure(sum / float64(max(len(trips), 1)))})
	}
	add("lag", func(t trip) float64 { return 1000 * t.lag })
	add("floor", func(t trip) float64 { return 1000 * t.floor })
	for i, w := range way {
		add("waited for "+w.waitsFor, func(t trip) float64 {
			if i == 0 {
				return t.ms[0]
			}
			return t.ms[i] - t.ms[i-1]
		})
	}
	add("meanwhile on a core", func(t trip) float64 { return milliseconds(t.used.CPU) })
	add("meanwhile queued for a core", func(t trip) float64 { return milliseconds(t.used.Queued) })
	add("meanwhile in fsync", func(t trip) float64 { return milliseconds(t.used.Syncing) })
	add("meanwhile receiving", func(t trip) float64 { return float64(t.used.In) * 8 / 1000 / max(t.node.DownMbit, leastMbit) })
	add("meanwhile sending", func(t trip) float64 { return float64(t.used.Out) * 8 / 1000 / max(t.node.UpMbit, leastMbit) })
	busy, stolen := make(map[int]float64), make(map[int]float64)
	for _, h := range t.run.Hosts {
		busy[h.Index], stolen[h.Index] = 100*float64(mean(h.CPU)), 100*float64(mean(h.Stolen))
	}
	add("host busy, %", func(t trip) float64 { return busy[t.node.Host] })
	add("host's CPU stolen, %", func(t trip) float64 { return stolen[t.node.Host] })
	return tier
}

func (t Timing) write(w io.Writer) {
	fmt.Fprintf(w, "\nthe %d blocks from %v to %v s, ms\thalf\t90%%\tlast\n", t.Blocks, t.FromS, t.ToS)
	for _, p := range t.Phases {
		fmt.Fprintf(w, "  %s\t%.0f\t%.0f\t%.0f\n", p.Step, p.Half, p.Ninety, p.Last)
	}
	fmt.Fprintf(w, "the mean pair of the\t%s\t%s\t%s\n", t.Tiers[0].Name, t.Tiers[1].Name, t.Tiers[2].Name)
	for i, m := range t.Tiers[0].Means {
		fmt.Fprintf(w, "  %s\t%.0f\t%.0f\t%.0f\n", m.Name, m.Value, t.Tiers[1].Means[i].Value, t.Tiers[2].Means[i].Value)
	}
}
