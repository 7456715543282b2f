package worlds

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/tessel-network/tessel/lab/report"
	"github.com/tessel-network/tessel/lab/sim"
	"github.com/tessel-network/tessel/lab/simnet"
)

// Grade is how a world came out.
type Grade string

const (
	// Close is within 1.15 times par and 75 ms, and within the limit on copies.
	Close Grade = "close"
	// Near is only within 1.5 times par and 100 ms.
	Near Grade = "near"
	// Within is only within twice par and 300 ms.
	Within Grade = "within"
	// Failed is further than that, or has a missing pair, a node that is not
	// live at the end or that stalls, a broken promise or a ban, or did not run to its end.
	Failed Grade = "FAILED"
)

// Score is the outcome of one world. An infinite figure is null in JSON.
type Score struct {
	Seed         uint64        `json:"seed"`
	P99Ms        report.Figure `json:"p99_ms"`
	FloorP99Ms   report.Figure `json:"floor_p99_ms"`
	ParP99Ms     report.Figure `json:"par_p99_ms"`
	Copies       report.Figure `json:"copies"` // the mean
	MissingPairs int           `json:"missing_pairs"`
	NeverLive    int           `json:"never_live"`
	Strain       string        `json:"strain"` // see World.Strain

	Grade           Grade         `json:"grade"`
	LimitMs         report.Figure `json:"limit_ms"` // for Close
	P50Ms           report.Figure `json:"p50_ms"`
	SequencerCopies report.Figure `json:"sequencer_upload_copies"`
	MeanBlockBytes  int           `json:"mean_block_bytes"`
	BrokenPromises  int           `json:"broken_promises"`
	NotLiveAtEnd    int           `json:"not_live_at_end"`
	Stalls          report.Stalls `json:"stalls,omitzero"`
	HonestBans      int           `json:"honest_bans"`
	Events          int64         `json:"events"`              // what it cost to simulate
	CutShort        bool          `json:"cut_short,omitempty"` // it passed its budget of events
	Crash           string        `json:"crash,omitempty"`
	About           string        `json:"about"`
}

// The budget of events, for each node. A relay that has collapsed can keep every
// link full, which would take hours to simulate. These are three to nine times
// what the first relay needed in worlds that it could keep up with.
const (
	eventsPerSecond = 3000
	eventsPerBlock  = 3000
	eventsPerKB     = 20
)

func (w *World) eventBudget() int64 {
	p := w.Plan
	length := p.Warmup + p.Duration() + p.Settle
	perBlock := eventsPerBlock + eventsPerKB*meanBlockBytes(&p.Chain, p.Blocks)/1000
	perNode := eventsPerSecond*length.Seconds() + perBlock*float64(length/p.Chain.Interval)
	return int64(perNode) * int64(len(p.Nodes))
}

// Run simulates a world on one core. It fails only if the context ends: a node
// that panics is part of the score.
func (w *World) Run(ctx context.Context) (Score, error) {
	p, never := w.Plan, report.Figure(math.Inf(1))
	s := Score{
		Seed: p.Seed, About: p.About, Strain: w.Strain(), MeanBlockBytes: int(meanBlockBytes(&p.Chain, p.Blocks)), Grade: Failed,
		P99Ms: never, FloorP99Ms: never, ParP99Ms: never, Copies: never, LimitMs: never, P50Ms: never, SequencerCopies: never,
	}
	run, err := sim.Run(ctx, p, sim.Options{Network: simnet.Options{Workers: 1}, MaxEvents: w.eventBudget()})
	if ctx.Err() != nil {
		return s, ctx.Err()
	}
	if err != nil {
		s.Crash = err.Error()
		return s, nil
	}
	s.Events, s.CutShort = run.Events, run.CutShort
	s.fill(report.New(run, p.Scenario))
	return s, nil
}

// fill expects the limits in the order in which draft.text writes them.
func (s *Score) fill(r *report.Report) {
	s.MissingPairs, s.NeverLive, s.NotLiveAtEnd = r.MissingPairs, r.NeverLive, r.NotLiveAtEnd
	s.BrokenPromises, s.HonestBans, s.Stalls = len(r.Violations), r.HonestBans, r.Stalls
	if r.Copies != nil {
		s.Copies = r.Copies.Mean
	}
	if r.SequencerUploadCopies != nil {
		s.SequencerCopies = *r.SequencerUploadCopies
	}
	if r.TipLagMs == nil {
		return
	}
	s.P50Ms, s.P99Ms = r.TipLagMs.P50, r.TipLagMs.P99
	s.FloorP99Ms, s.ParP99Ms, s.LimitMs = r.FloorMs.P99, r.ParMs.P99, *r.Limits[2].Max
	faults := s.MissingPairs + s.NotLiveAtEnd + s.Stalls.Count() + s.BrokenPromises + s.HonestBans
	switch {
	case faults > 0 || s.CutShort || !r.Limits[0].Met:
		s.Grade = Failed
	case !r.Limits[1].Met:
		s.Grade = Within
	case slices.ContainsFunc(r.Limits, func(v report.Verdict) bool { return !v.Met }):
		s.Grade = Near
	default:
		s.Grade = Close
	}
}

const lineFormat = "%7v  %-6v %6v %6v %6v %6v %7v %5v  %s"

// Heading goes above the lines of scores.
var Heading = fmt.Sprintf(lineFormat, "seed", "grade", "p99", "par", "limit", "copies", "missing", "never", "world")

func (s Score) String() string {
	about := s.About + "; " + cmp.Or(s.Strain, "room")
	if s.BrokenPromises+s.HonestBans > 0 {
		about += fmt.Sprintf("; %d BROKEN PROMISES, %d HONEST BANS", s.BrokenPromises, s.HonestBans)
	}
	if s.NotLiveAtEnd > s.NeverLive {
		about += fmt.Sprintf("; %d NO LONGER LIVE", s.NotLiveAtEnd-s.NeverLive)
	}
	if s.Stalls.Count() > 0 {
		about += "; STALLS: " + s.Stalls.String()
	}
	if s.CutShort {
		about += "; CUT SHORT"
	}
	if s.Crash != "" {
		cause, _, _ := strings.Cut(s.Crash, "\n")
		about += "; CRASHED: " + cause
	}
	whole := func(f report.Figure) report.Figure { return report.Figure(math.Round(float64(f))) }
	copies := report.Figure(math.Round(100*float64(s.Copies)) / 100)
	return fmt.Sprintf(lineFormat, s.Seed, s.Grade, whole(s.P99Ms), whole(s.ParP99Ms), whole(s.LimitMs), copies, s.MissingPairs, s.NeverLive, about)
}

// Plot draws each world's lag against its floor, as SVG. It is nil if no world has one.
func Plot(scores []Score) ([]byte, error) {
	grades := []Grade{Close, Near, Within, Failed}
	series := make([]report.Series, len(grades))
	for i, grade := range grades {
		series[i].Name = strings.ToLower(string(grade))
		for _, s := range scores {
			if s.Grade == grade {
				series[i].Points = append(series[i].Points, report.LagAndFloor{Lag: s.P99Ms, Floor: s.FloorP99Ms})
			}
		}
	}
	return report.AgainstFloor(fmt.Sprintf("%d random worlds", len(scores)), series)
}

// Summary holds a set of scores against the target: seven worlds in ten Close,
// nine in ten at least Near, and none Failed.
type Summary struct {
	Worlds int  `json:"worlds"`
	Close  int  `json:"close"`
	Near   int  `json:"near"`
	Within int  `json:"within"`
	Failed int  `json:"failed"`
	Met    bool `json:"met"`
	// Of all worlds, and of those that failed, so many have no strain.
	WithRoom       int `json:"with_room"`
	FailedWithRoom int `json:"failed_with_room"`
	// OverLimit is the p99 over the limit for Close, in the median world and in
	// the one that nine in ten are no worse than.
	OverLimitP50 report.Figure `json:"over_limit_p50"`
	OverLimitP90 report.Figure `json:"over_limit_p90"`
}

// Summarise needs at least one score.
func Summarise(scores []Score) Summary {
	grades, roomy := make(map[Grade]int), make(map[Grade]int)
	var ratios []report.Figure
	for _, s := range scores {
		grades[s.Grade]++
		if s.Strain == "" {
			roomy[s.Grade]++
		}
		ratio := report.Figure(math.Inf(1))
		if !math.IsInf(float64(s.LimitMs), 0) && !s.CutShort {
			ratio = s.P99Ms / s.LimitMs
		}
		ratios = append(ratios, ratio)
	}
	slices.Sort(ratios)
	n := len(scores)
	return Summary{
		Worlds: n, Close: grades[Close], Near: grades[Near], Within: grades[Within], Failed: grades[Failed],
		Met:      10*grades[Close] >= 7*n && 10*(grades[Close]+grades[Near]) >= 9*n && grades[Failed] == 0,
		WithRoom: roomy[Close] + roomy[Near] + roomy[Within] + roomy[Failed], FailedWithRoom: roomy[Failed],
		OverLimitP50: ratios[(n-1)/2], OverLimitP90: ratios[(9*n-1)/10],
	}
}

func (s Summary) String() string {
	word := "MISSED"
	if s.Met {
		word = "met"
	}
	return fmt.Sprintf("%s: of %d worlds, %d (%.0f%%, at least 70%%) are close to par, %d more (%.0f%% in all, at least 90%%) are near, %d are within twice par, and %d (none may) failed, %d of them among the %d with room\n"+
		"p99 over the limit for close: %v in the median world, %v at the 90th percentile",
		word, s.Worlds, s.Close, 100*float64(s.Close)/float64(s.Worlds), s.Near, 100*float64(s.Close+s.Near)/float64(s.Worlds),
		s.Within, s.Failed, s.FailedWithRoom, s.WithRoom, s.OverLimitP50, s.OverLimitP90)
}
