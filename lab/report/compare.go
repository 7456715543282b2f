package report

import (
	"errors"
	"image/color"
	"slices"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"

	"github.com/tessel-network/tessel/lab/record"
	"github.com/tessel-network/tessel/lab/scenario"
)

// Compare plots the tip lag of several runs, each under its name, as SVG. A
// line that ends above the bottom is of a run in which some blocks never came.
func Compare(title string, names []string, runs []*record.Run) ([]byte, error) {
	c := newChart(title, "tip lag, ms", "share of pairs that took longer")
	colours := []color.Color{blue, orange, green, red}
	for i, run := range runs {
		points := newTimeline(run, scenario.Reference()).lagTail()
		c.line(names[i], colours[i%len(colours)], slices.DeleteFunc(points, func(p plotter.XY) bool { return p.X <= 0 }))
	}
	if !c.filled || c.Y.Min >= c.Y.Max {
		return nil, errors.New("the records have too few blocks to plot")
	}
	for _, axis := range []*plot.Axis{&c.X, &c.Y} {
		axis.Scale, axis.Tick.Marker = plot.LogScale{}, plot.LogTicks{Prec: -1}
	}
	c.Legend.Top, c.Legend.Padding = false, 4
	svg, err := c.svg()
	return []byte(svg), err
}
