package report

import (
	"bytes"
	"cmp"
	"fmt"
	"html/template"
	"image/color"
	"maps"
	"math"
	"slices"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"

	"github.com/tessel-network/tessel/lab/record"
)

// Bounds that keep a page small however large the run.
const (
	maxMarks   = 60
	maxSyncers = 40
	maxKinds   = 12
)

var (
	blue, orange = color.RGBA{31, 119, 180, 255}, color.RGBA{230, 120, 20, 255}
	red, green   = color.RGBA{200, 40, 40, 255}, color.RGBA{40, 150, 70, 255}
	grey         = color.Gray{170}
)

// chart is a plot that remembers its first error, and whether it has data.
type chart struct {
	*plot.Plot
	err    error
	filled bool
}

func newChart(title, x, y string) *chart {
	p := plot.New()
	p.Title.Text = title
	p.X.Label.Text = x
	p.Y.Label.Text = y
	p.Legend.Top = true
	for _, style := range []*draw.TextStyle{
		&p.Title.TextStyle, &p.Legend.TextStyle, &p.X.Label.TextStyle, &p.Y.Label.TextStyle, &p.X.Tick.Label, &p.Y.Tick.Label,
	} {
		style.Font.Variant = "Sans"
	}
	p.Title.Padding = 8
	grid := plotter.NewGrid()
	grid.Vertical.Color, grid.Horizontal.Color = color.Gray{235}, color.Gray{235}
	p.Add(grid)
	return &chart{Plot: p}
}

// line leaves out points that are infinite. An empty name has no legend.
func (c *chart) line(name string, colour color.Color, points plotter.XYs) {
	points = slices.DeleteFunc(points, func(p plotter.XY) bool { return math.IsInf(p.X, 0) || math.IsInf(p.Y, 0) })
	l, err := plotter.NewLine(points)
	c.err = cmp.Or(c.err, err)
	if err != nil || len(points) == 0 {
		return
	}
	l.Color, c.filled = colour, true
	c.Add(l)
	if name != "" {
		c.Legend.Add(name, l)
	}
}

func (c *chart) bars(name string, colour color.Color, offset vg.Length, values plotter.Values) {
	b, err := plotter.NewBarChart(values, 7)
	if err != nil {
		return // no values, or an infinite one: the table says so
	}
	b.Color = colour
	b.Offset = offset
	b.Horizontal = true
	b.LineStyle.Width = 0
	c.filled = true
	c.Add(b)
	if name != "" {
		c.Legend.Add(name, b)
	}
}

// marks draws the events, naming each kind where it first happens.
func (c *chart) marks(marks []record.Mark) {
	var labels plotter.XYLabels
	for i, m := range marks {
		first := !slices.Contains(labels.Labels, m.Name)
		if !c.filled || (!first && i%(len(marks)/maxMarks+1) != 0) {
			continue
		}
		c.line("", grey, plotter.XYs{{X: m.At.Seconds(), Y: c.Y.Min}, {X: m.At.Seconds(), Y: c.Y.Max}})
		if first {
			y := c.Y.Min + (c.Y.Max-c.Y.Min)*(0.95-0.06*float64(len(labels.Labels)%12))
			labels.XYs, labels.Labels = append(labels.XYs, plotter.XY{X: m.At.Seconds(), Y: y}), append(labels.Labels, m.Name)
		}
	}
	if l, err := plotter.NewLabels(labels); err == nil && len(labels.Labels) > 0 {
		c.Add(l)
	}
}

func (c *chart) svg() (template.HTML, error) {
	canvas, err := draw.NewFormattedCanvas(460, 280, "svg")
	if err = cmp.Or(c.err, err); err != nil {
		return "", err
	}
	c.Draw(draw.New(canvas))
	var out bytes.Buffer
	if _, err := canvas.WriteTo(&out); err != nil {
		return "", err
	}
	return template.HTML(out.Bytes()[bytes.Index(out.Bytes(), []byte("<svg")):]), nil
}

func (t *timeline) charts() []*chart {
	return slices.DeleteFunc([]*chart{
		t.lagDistribution(), t.lagOverTime(),
		t.lagBy("region", func(l *life) string { return l.Region }),
		t.lagBy("link", func(l *life) string {
			return fmt.Sprintf("%g/%g Mbit/s%s", l.DownMbit, l.UpMbit, map[bool]string{true: ", NAT"}[l.NAT])
		}),
		t.bytesByKind(), t.syncProgress(), t.hostLoad(),
	}, func(c *chart) bool { return !c.filled })
}

// lagDistribution has a logarithmic axis, because the tail is what matters.
func (t *timeline) lagDistribution() *chart {
	c := newChart("Tip lag", "ms", "share of pairs that took longer")
	c.line("", blue, t.lagTail())
	if c.Y.Min < c.Y.Max {
		c.Y.Scale, c.Y.Tick.Marker, c.X.Min = plot.LogScale{}, plot.LogTicks{Prec: -1}, 0
	}
	return c
}

// lagTail gives, for each lag, the share of pairs that took longer.
func (t *timeline) lagTail() (points plotter.XYs) {
	lags := t.whole().lagsMs()
	for longer := 1.0; longer*float64(len(lags)) >= 1; longer *= 0.95 {
		points = append(points, plotter.XY{X: float64(quantile(lags, 1-longer)), Y: longer})
	}
	return points
}

func (t *timeline) lagOverTime() *chart {
	c, lags := newChart("Tip lag of each block", "signed at, s", "ms"), make(map[*record.Block][]float64)
	for _, l := range t.nodes {
		for _, p := range l.pairs {
			lags[p.block] = append(lags[p.block], 1000*p.lag)
		}
	}
	for _, series := range []struct {
		name   string
		q      float64
		colour color.Color
	}{{"max", 1, red}, {"p99", 0.99, orange}, {"p50", 0.5, blue}} {
		var points plotter.XYs
		for _, b := range t.canonical {
			slices.Sort(lags[b])
			if len(lags[b]) > 0 {
				points = append(points, plotter.XY{X: b.SignedAt.Seconds(), Y: float64(quantile(lags[b], series.q))})
			}
		}
		c.line(series.name, series.colour, points)
	}
	c.Y.Min = 0
	c.marks(t.run.Marks)
	return c
}

func (t *timeline) lagBy(what string, class func(*life) string) *chart {
	c, classes := newChart("Tip lag by "+what, "ms", ""), make(map[string][]*life)
	for _, l := range t.nodes {
		if len(l.pairs) > 0 && !l.Sequencer {
			classes[class(l)] = append(classes[class(l)], l)
		}
	}
	names := slices.Sorted(maps.Keys(classes))
	var p50, p99 plotter.Values
	for _, name := range names {
		v := t.whole()
		v.nodes = classes[name]
		lags := v.lagsMs()
		p50, p99 = append(p50, float64(quantile(lags, 0.5))), append(p99, float64(quantile(lags, 0.99)))
	}
	c.bars("p99", orange, 4, p99)
	c.bars("p50", blue, -4, p50)
	if c.filled {
		c.NominalY(names...)
		c.X.Max, c.Y.Min, c.Y.Max = c.X.Max*1.2, -0.5, float64(len(names))-0.5 // room for the legend and the bars
	}
	return c
}

func (t *timeline) bytesByKind() *chart {
	c, bytes := newChart("Bytes received by kind", "MB a node", ""), t.run.BytesByKind
	kinds := slices.SortedFunc(maps.Keys(bytes), func(a, b string) int { return cmp.Or(cmp.Compare(bytes[a], bytes[b]), cmp.Compare(a, b)) })
	kinds = kinds[max(len(kinds)-maxKinds, 0):]
	var values plotter.Values
	for _, kind := range kinds {
		values = append(values, float64(bytes[kind])/1e6/float64(max(len(t.nodes), 1)))
	}
	c.bars("", blue, 0, values)
	if c.filled {
		c.NominalY(kinds...)
	}
	return c
}

// syncProgress shows every stage of the node that caught up for longest, and
// the heads of a sample of the others.
func (t *timeline) syncProgress() *chart {
	c := newChart("Catching up", "s", "height")
	c.Legend.Top = false
	syncers := t.whole().only(func(l *life) bool { return len(l.catchUps) > 0 && len(l.Progress) > 1 }).nodes
	if len(syncers) == 0 {
		return c
	}
	stage := func(l *life, height func(record.Progress) uint32) (points plotter.XYs) {
		for _, p := range l.Progress {
			points = append(points, plotter.XY{X: p.At.Seconds(), Y: float64(height(p))})
		}
		return points
	}
	head := func(p record.Progress) uint32 { return p.Head }
	for i := 0; i < len(syncers); i += len(syncers)/maxSyncers + 1 {
		c.line("", color.Gray{210}, stage(syncers[i], head))
	}
	slowest := slices.MaxFunc(syncers, func(a, b *life) int { return cmp.Compare(a.catchUps[0].took, b.catchUps[0].took) })
	c.line("headers", green, stage(slowest, func(p record.Progress) uint32 { return p.Headers }))
	c.line("bodies", orange, stage(slowest, func(p record.Progress) uint32 { return p.Bodies }))
	c.line("diffs", red, stage(slowest, func(p record.Progress) uint32 { return p.Diffs }))
	c.line(fmt.Sprintf("head of node %d, the slowest", slowest.Index), blue, stage(slowest, head))
	c.marks(t.run.Marks)
	return c
}

func (t *timeline) hostLoad() *chart {
	c := newChart("CPU of the hosts", "s", "busy share")
	var means, peaks plotter.XYs
	for _, h := range t.run.Hosts {
		for i, busy := range h.CPU {
			if x := t.run.From.Seconds() + float64(i); i == len(means) {
				means, peaks = append(means, plotter.XY{X: x}), append(peaks, plotter.XY{X: x})
			}
			means[i].Y, peaks[i].Y = means[i].Y+float64(busy)/float64(len(t.run.Hosts)), max(peaks[i].Y, float64(busy))
		}
	}
	c.line("busiest", orange, peaks)
	c.line("mean", blue, means)
	c.Y.Min, c.Y.Max = 0, 1
	return c
}
