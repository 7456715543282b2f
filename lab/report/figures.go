package report

import (
	"encoding/json"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/tessel-network/tessel/lab/record"
	"github.com/tessel-network/tessel/lab/scenario"
)

// Figure is a measured number. Infinite, or never, appears in JSON as null.
type Figure float64

// MarshalJSON rounds to four decimals.
func (f Figure) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(f), 0) || math.IsNaN(float64(f)) {
		return []byte("null"), nil
	}
	return strconv.AppendFloat(nil, math.Round(float64(f)*1e4)/1e4, 'f', -1, 64), nil
}

// UnmarshalJSON reads null as infinite.
func (f *Figure) UnmarshalJSON(text []byte) error {
	if string(text) == "null" {
		*f = Figure(math.Inf(1))
		return nil
	}
	return json.Unmarshal(text, (*float64)(f))
}

func (f Figure) String() string {
	switch x := float64(f); {
	case math.IsInf(x, 0):
		return "never"
	case x >= 100 || x == math.Trunc(x):
		return strconv.FormatFloat(x, 'f', 0, 64)
	default:
		return strconv.FormatFloat(x, 'g', 4, 64)
	}
}

// Lag describes tip lag, in milliseconds.
type Lag struct {
	P50          Figure `json:"p50"`
	P99          Figure `json:"p99"`
	Max          Figure `json:"max"`
	WorstNodeP99 Figure `json:"worst_node_p99"`
	WorstNode    int    `json:"worst_node"`
	Pairs        int    `json:"pairs"`
}

// Quantiles describe a set of times, in milliseconds.
type Quantiles struct {
	P50 Figure `json:"p50"`
	P99 Figure `json:"p99"`
}

// Copies describes bytes received over block bytes.
type Copies struct {
	Mean Figure `json:"mean"`
	Max  Figure `json:"max"`
}

// TimeToTip describes the time from a start to the tip, in seconds.
type TimeToTip struct {
	P50    Figure `json:"p50"`
	Max    Figure `json:"max"`
	Starts int    `json:"starts"`
}

// Figures are the measurements of some nodes over some time. Those that do not
// apply are nil.
type Figures struct {
	TipLagMs              *Lag       `json:"tip_lag_ms,omitempty"`
	FloorMs               *Quantiles `json:"floor_ms,omitempty"`
	ParMs                 *Quantiles `json:"par_ms,omitempty"`
	NotLiveAtEnd          int        `json:"not_live_at_end"` // those that were never live included
	NeverLive             int        `json:"never_live"`
	NeverAtTip            int        `json:"never_at_tip"` // live at the end, but behind throughout the last minute
	MissingPairs          int        `json:"missing_pairs"`
	Copies                *Copies    `json:"copies,omitempty"`
	SequencerUploadCopies *Figure    `json:"sequencer_upload_copies,omitempty"`
	AnsweredShare         *Figure    `json:"answered_share,omitempty"`
	TimeToTipS            *TimeToTip `json:"time_to_tip_s,omitempty"`
	ReorgRecoveryS        *Figure    `json:"reorg_recovery_s,omitempty"`
	ArchiveEgressCopies   *Figure    `json:"archive_egress_copies,omitempty"`
	LongestEclipseS       *Figure    `json:"longest_eclipse_s,omitempty"`
}

// span is the times in [from, to).
type span struct{ from, to time.Duration }

// view is a part of a run: some of its nodes, times and blocks.
type view struct {
	*timeline
	nodes  []*life
	spans  []span
	blocks scenario.BlockFilter
}

func (t *timeline) whole() view {
	return view{timeline: t, nodes: t.nodes, spans: []span{{t.run.From, t.run.To}}}
}

func (v view) only(keep func(*life) bool) view {
	v.nodes = slices.DeleteFunc(slices.Clone(v.nodes), func(l *life) bool { return !keep(l) })
	return v
}

func (v view) during(at time.Duration) bool {
	return slices.ContainsFunc(v.spans, func(s span) bool { return s.from <= at && at < s.to })
}

func (v view) has(b *record.Block) bool {
	if !v.during(b.SignedAt) {
		return false
	}
	switch small := b.Bytes <= scenario.SmallBlockBytes; v.blocks {
	case scenario.SmallBlocks:
		return small
	case scenario.LargeBlocks:
		return !small
	case scenario.FirstAfterQuiet:
		i := b.Height - v.canonical[0].Height
		return !small && i > 0 && v.canonical[i-1].Bytes <= scenario.SmallBlockBytes
	}
	return true
}

func (v view) figures() Figures {
	f := Figures{AnsweredShare: v.answeredShare(), TimeToTipS: v.timeToTip(), ReorgRecoveryS: v.reorgRecovery()}
	f.TipLagMs, f.MissingPairs, f.LongestEclipseS = v.lag()
	f.FloorMs = v.boundMs(func(b bound) float64 { return b.floor })
	f.ParMs = v.boundMs(func(b bound) float64 { return b.par })
	f.NeverLive, f.NotLiveAtEnd = v.notLive()
	f.NeverAtTip = v.neverAtTip()
	f.Copies, f.SequencerUploadCopies = v.copies()
	if v.run.HistoryBytes > 0 && f.TimeToTipS != nil {
		f.ArchiveEgressCopies = v.archiveEgress()
	}
	return f
}

// quantile is by nearest rank, so it is always a value that was seen.
func quantile(sorted []float64, q float64) Figure {
	return Figure(sorted[max(int(math.Ceil(q*float64(len(sorted))-1e-9))-1, 0)])
}

// lagsMs returns the lags in rising order.
func (v view) lagsMs() (lags []float64) {
	for _, l := range v.nodes {
		for _, p := range l.pairs {
			if v.has(p.block) {
				lags = append(lags, 1000*p.lag)
			}
		}
	}
	slices.Sort(lags)
	return lags
}

func (v view) lag() (lag *Lag, missing int, eclipse *Figure) {
	all := v.lagsMs()
	if len(all) == 0 {
		return nil, 0, nil
	}
	lag, eclipse = &Lag{P50: quantile(all, 0.5), P99: quantile(all, 0.99), Max: quantile(all, 1), Pairs: len(all)}, new(Figure)
	for i, l := range v.nodes {
		one := v
		one.nodes = v.nodes[i : i+1]
		if own := one.lagsMs(); len(own) > 0 && quantile(own, 0.99) > lag.WorstNodeP99 {
			lag.WorstNodeP99, lag.WorstNode = quantile(own, 0.99), l.Index
		}
		for _, p := range l.pairs {
			if v.has(p.block) {
				*eclipse = max(*eclipse, Figure(p.eclipse))
			}
		}
	}
	finite, _ := slices.BinarySearch(all, math.Inf(1))
	return lag, len(all) - finite, eclipse
}

// copies counts, for each node, from one signing to another within its stints,
// so that catching up is not held against the relay.
func (v view) copies() (*Copies, *Figure) {
	var copies Copies
	var upload *Figure
	var sumIn, sumSigned float64
	for _, l := range v.nodes {
		var in, out, signed float64
		for _, s := range l.stints {
			for _, w := range v.spans {
				from, to, bytes := v.signedIn(max(s.from, w.from), min(s.to, w.to), s.to < w.to)
				a, b := l.count(from), l.count(to)
				in, out, signed = in+b.in-a.in, out+b.out-a.out, signed+bytes
			}
		}
		if signed == 0 || len(l.Counts) == 0 {
			continue
		}
		if l.Sequencer {
			upload = higher(upload, out/signed)
			continue // it is handed its blocks, and would flatter the mean
		}
		sumIn = sumIn + in
		sumSigned = sumSigned + signed
		copies.Max = max(copies.Max, Figure(in/signed))
	}
	if sumSigned == 0 {
		return nil, upload
	}
	copies.Mean = Figure(sumIn / sumSigned)
	return &copies, upload
}

// uploadLimitUse is the largest share of its upload limit that a node sent in any ten seconds.
func (v view) uploadLimitUse() (most *Figure) {
	const stretch = 10 * time.Second
	for _, l := range v.nodes {
		for _, w := range v.spans {
			for at := w.from; l.UploadLimitMbit > 0 && at+stretch <= w.to; at += time.Second {
				mbit := (l.count(at+stretch).out - l.count(at).out) * 8 / 1e6
				most = higher(most, mbit/stretch.Seconds()/l.UploadLimitMbit)
			}
		}
	}
	return most
}

// signedIn narrows a time to start at a signing and, if the node stopped, to
// end at one. It returns the bytes signed in it.
func (t *timeline) signedIn(from, to time.Duration, stopped bool) (first, end time.Duration, bytes float64) {
	first, end = to, to
	var last float64
	for i := range t.run.Blocks {
		if b := &t.run.Blocks[i]; from <= b.SignedAt && b.SignedAt < to {
			first, last = min(first, b.SignedAt), float64(b.Bytes)
			bytes += last
			if stopped {
				end = b.SignedAt
			}
		}
	}
	if stopped {
		bytes -= last
	}
	return first, end, bytes
}

func higher(f *Figure, x float64) *Figure {
	if f == nil || Figure(x) > *f {
		return (*Figure)(&x)
	}
	return f
}

func (v view) answeredShare() *Figure {
	var asked, answered float64
	for _, l := range v.nodes {
		for _, s := range v.spans {
			a, b := l.count(s.from), l.count(s.to)
			asked, answered = asked+b.asked-a.asked, answered+b.answered-a.answered
		}
	}
	if asked == 0 {
		return nil
	}
	return higher(nil, answered/asked)
}

// catchUps visits the starts in the view. One from the warm-up belongs to the
// first moment that is measured.
func (v view) catchUps(visit func(*life, catchUp)) {
	for _, l := range v.nodes {
		for _, c := range l.catchUps {
			if v.during(min(max(c.at, v.run.From), v.run.To-1)) {
				visit(l, c)
			}
		}
	}
}

func (v view) timeToTip() *TimeToTip {
	var times []float64
	v.catchUps(func(_ *life, c catchUp) { times = append(times, c.took) })
	if len(times) == 0 {
		return nil
	}
	slices.Sort(times)
	return &TimeToTip{quantile(times, 0.5), quantile(times, 1), len(times)}
}

// reorgRecovery is the longest that a node which was following the chain took
// to answer at a branch signed in bulk, or at something heavier.
func (v view) reorgRecovery() (worst *Figure) {
	blocks := v.run.Blocks
	for i, b := range blocks {
		if !b.Bulk || b.Invalid || !v.during(b.SignedAt) || (i+1 < len(blocks) && blocks[i+1].Bulk && blocks[i+1].Parent == b.Hash) {
			continue
		}
		for _, l := range v.nodes {
			for _, s := range l.stints {
				if b.SignedAt < s.from || s.to <= b.SignedAt {
					continue
				}
				at := s.to
				if j := slices.IndexFunc(s.steps, func(s record.Step) bool { return s.State == record.Live && v.known[s.Head].weight >= b.Weight }); j >= 0 {
					at = s.steps[j].At
				}
				worst = higher(worst, max(seconds(b.SignedAt, at), 0))
			}
		}
	}
	return worst
}

// archiveEgress counts all that an archive sent if the record does not say how
// much of it was history.
func (v view) archiveEgress() *Figure {
	var sent float64
	archives := v.only(func(l *life) bool { return l.Archive }).nodes
	for _, l := range archives {
		if l.Served > 0 {
			sent += float64(l.Served)
		} else {
			sent += l.count(v.run.End).out
		}
	}
	if len(archives) == 0 {
		return nil
	}
	return higher(nil, sent/float64(v.run.HistoryBytes))
}
