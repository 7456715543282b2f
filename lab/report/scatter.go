package report

import (
	"cmp"
	"image/color"
	"math"
	"strconv"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg/draw"
)

// LagAndFloor is one run's p99 of each, in milliseconds.
type LagAndFloor struct{ Lag, Floor Figure }

// Series is some runs that have one colour.
type Series struct {
	Name   string
	Points []LagAndFloor
}

// neverMs is where an infinite lag is drawn, with any that is longer.
const neverMs = 100_000

// AgainstFloor plots up to four series as SVG, in green, blue, orange and red. It
// leaves out runs that have no floor, and returns nil if that is all of them.
func AgainstFloor(title string, series []Series) ([]byte, error) {
	c := newChart(title, "the floor's p99, ms", "tip lag p99, ms")
	colours := []color.Color{green, blue, orange, red}
	for i, s := range series {
		var points plotter.XYs
		for _, p := range s.Points {
			if p.Floor > 0 && p.Lag > 0 && !math.IsInf(float64(p.Floor), 0) {
				points = append(points, plotter.XY{X: float64(p.Floor), Y: min(float64(p.Lag), neverMs)})
			}
		}
		c.dots(s.Name, colours[i], points)
	}
	if !c.filled {
		return nil, c.err
	}
	least, most := c.X.Min/1.5, c.X.Max*4 // with room for the legend
	c.line("the floor", grey, plotter.XYs{{X: least, Y: least}, {X: most, Y: most}})
	c.Y.Max *= 1.5
	for _, axis := range []*plot.Axis{&c.X, &c.Y} {
		axis.Scale, axis.Tick.Marker = plot.LogScale{}, plot.TickerFunc(millisecondTicks)
	}
	c.Legend.Top, c.Legend.Padding = false, 2
	svg, err := c.svg()
	return []byte(svg), err
}

func millisecondTicks(least, most float64) []plot.Tick {
	ticks := plot.LogTicks{}.Ticks(least, most)
	for i, t := range ticks {
		switch {
		case t.IsMinor():
		case t.Value == neverMs:
			ticks[i].Label = "never"
		default:
			ticks[i].Label = strconv.FormatFloat(t.Value, 'f', -1, 64)
		}
	}
	return ticks
}

func (c *chart) dots(name string, colour color.Color, points plotter.XYs) {
	s, err := plotter.NewScatter(points)
	c.err = cmp.Or(c.err, err)
	if err != nil || len(points) == 0 {
		return
	}
	s.Color = colour
	s.Shape = draw.CircleGlyph{}
	s.Radius = 2
	c.filled = true
	c.Add(s)
	c.Legend.Add(name, s)
}
