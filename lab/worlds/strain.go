package worlds

import (
	"math"
	"strings"
	"time"

	"github.com/tessel-network/tessel/lab/scenario"
)

// peakTime is that over which a chain's peak rate is taken. Feasibility looks only at its mean.
const peakTime = 4 * time.Second

// Strain names what is short of the chain's peak, with commas between. It is empty if the world has room.
// It decides no grade. The thresholds were set once, from the worlds that had failed; see journal/worlds.md.
func (w *World) Strain() string {
	s := w.Plan.Scenario
	peak, l := peakMbit(&s.Chain), scarcestLinks(s)
	narrowSite := false
	for _, r := range s.Network.Regions {
		mbit := r.Bottleneck.Mbit()
		narrowSite = narrowSite || (mbit > 0 && mbit < max(3*peak, r.Share*l.nodes))
	}
	var names []string
	for _, test := range []struct {
		name  string
		holds bool
	}{
		{"overload", l.down < 2*peak || l.allUp < 3*peak*l.nodes},
		{"source", l.source < max(4*peak, 10)},
		{"site", narrowSite},
		{"tcp", l.withoutUDP > 0.02 && s.Network.Loss > 0.01 && peak > 3},
		{"trickle", l.up < 1},
	} {
		if test.holds {
			names = append(names, test.name)
		}
	}
	return strings.Join(names, ",")
}

func peakMbit(c *scenario.Chain) float64 {
	blocks := max(int(math.RoundToEven(float64(peakTime)/float64(c.Interval))), 1)
	var bytes, most scenario.Bytes
	for i := range c.CycleBlocks() + blocks {
		if bytes += scenario.SizeOf(c.Eras, i, 0).Bytes; i >= blocks {
			bytes -= scenario.SizeOf(c.Eras, i-blocks, 0).Bytes
		}
		most = max(most, bytes)
	}
	return float64(most) * 8e-6 / (float64(blocks) * c.Interval.Seconds())
}

// links is in Mbit/s. Only source is about the sequencer's node.
type links struct {
	source, allUp     float64
	up, down          float64 // the least that any node has, if all of its group's changes strike it together
	nodes, withoutUDP float64 // a count and a share
}

func scarcestLinks(s *scenario.Scenario) links {
	l := links{up: math.Inf(1), down: math.Inf(1)}
	for _, g := range s.Nodes {
		link := g.Links[0]
		if g.Role == scenario.Sequencer {
			l.source = link.Up.Mbit()
			continue
		}
		l.nodes, l.allUp, l.withoutUDP = l.nodes+float64(g.Count), l.allUp+float64(g.Count)*link.Up.Mbit(), g.BlockedUDP
		least := map[scenario.Direction]float64{scenario.Uplink: link.Up.Mbit(), scenario.Downlink: link.Down.Mbit()}
		for _, e := range s.Events {
			switch left := least[e.Direction]; {
			case e.Group != g.Name:
			case e.Do == scenario.SetLink:
				least[e.Direction] = min(left, e.Rate.Mbit())
			case e.Do == scenario.CrossTraffic:
				least[e.Direction] = max(left-e.Rate.Mbit(), left/20)
			}
		}
		l.up, l.down = min(l.up, least[scenario.Uplink]), min(l.down, least[scenario.Downlink])
	}
	return l
}
