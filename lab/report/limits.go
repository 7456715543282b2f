package report

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/tessel-network/tessel/lab/record"
	"github.com/tessel-network/tessel/lab/scenario"
)

// Verdict is one of the scenario's limits, with what was measured.
type Verdict struct {
	Limit    string  `json:"limit"`
	Measured *Figure `json:"measured,omitempty"` // nil if there was nothing to measure, which is a miss
	Min      *Figure `json:"min,omitempty"`
	Max      *Figure `json:"max,omitempty"`
	Met      bool    `json:"met"`
}

func (t *timeline) judge(l scenario.Limit) Verdict {
	verdict := Verdict{Limit: describe(l), Min: (*Figure)(l.Min), Max: (*Figure)(l.Max)}
	v, ok := t.viewOf(l)
	if !ok {
		return verdict
	}
	verdict.Measured = v.metric(l.Metric)
	if l.Max != nil && l.LinkTimes > 0 {
		verdict.Measured, verdict.Max = v.closestToLinkTime(l)
	} else if l.Max != nil {
		verdict.Max = v.relativeMax(l)
	}
	if l.Max != nil && verdict.Max == nil {
		return verdict
	}
	m := verdict.Measured
	verdict.Met = m != nil && (verdict.Min == nil || *m >= *verdict.Min) && (verdict.Max == nil || *m <= *verdict.Max)
	return verdict
}

// viewOf reports false if the limit's event never happened.
func (t *timeline) viewOf(l scenario.Limit) (view, bool) {
	v := t.whole().only(func(n *life) bool { return l.Group == "" || n.Group == l.Group })
	all := v.spans[0]
	origin := all.from
	if l.Event != "" {
		i := slices.IndexFunc(t.run.Marks, func(m record.Mark) bool { return m.Name == l.Event })
		if i < 0 {
			return v, false
		}
		origin = t.run.Marks[i].At
	}
	inside := span{origin + l.From, all.to}
	if l.To != nil {
		inside.to = origin + *l.To
	}
	inside = span{min(max(inside.from, all.from), all.to), max(min(inside.to, all.to), all.from)}
	v.spans, v.blocks = []span{inside}, l.Blocks
	if l.Outside {
		v.spans = []span{{all.from, inside.from}, {inside.to, all.to}}
	}
	return v, true
}

func (v view) metric(name string) *Figure {
	switch name {
	case "recovery_s":
		return v.longestRecovery()
	case "upload_limit_use":
		return v.uploadLimitUse()
	case "link_use.mean":
		mean, _ := v.linkUse()
		return mean
	case "link_use.min":
		_, least := v.linkUse()
		return least
	}
	f := v.figures()
	values := map[string]*Figure{
		"sequencer_upload_copies": f.SequencerUploadCopies, "answered_share": f.AnsweredShare,
		"reorg_recovery_s": f.ReorgRecoveryS, "archive_egress_copies": f.ArchiveEgressCopies, "longest_eclipse_s": f.LongestEclipseS,
		"saved_bytes_requested_again": higher(nil, float64(v.run.SavedBytesRequested)),
	}
	if x := f.TipLagMs; x != nil {
		values["tip_lag_ms.p50"], values["tip_lag_ms.p99"] = &x.P50, &x.P99
		values["tip_lag_ms.max"], values["tip_lag_ms.worst_node_p99"] = &x.Max, &x.WorstNodeP99
	}
	if x := f.Copies; x != nil {
		values["copies.mean"], values["copies.max"] = &x.Mean, &x.Max
	}
	if x := f.TimeToTipS; x != nil {
		values["time_to_tip_s.p50"], values["time_to_tip_s.max"] = &x.P50, &x.Max
	}
	return values[name]
}

// relativeMax adds to a limit's Max its multiples of par and of the same figure before
// the window. It is nil if one that it needs was not measured, or is infinite.
func (v view) relativeMax(l scenario.Limit) *Figure {
	limit := *l.Max
	if l.ParTimes > 0 {
		par := v.boundMs(func(b bound) float64 { return b.par })
		if par == nil {
			return nil
		}
		limit += l.ParTimes * float64(par.P99)
	}
	if l.CalmTimes > 0 {
		v.spans = []span{{v.run.From, v.spans[0].from}}
		calm := v.metric(l.Metric)
		if calm == nil || math.IsInf(float64(*calm), 0) {
			return nil
		}
		limit += l.CalmTimes * float64(*calm)
	}
	return higher(nil, limit)
}

// closestToLinkTime gives each catch-up its own limit, and returns the one that
// came closest to it or passed it furthest.
func (v view) closestToLinkTime(l scenario.Limit) (took, allowed *Figure) {
	slowest := math.Inf(1)
	for _, n := range v.nodes {
		slowest = min(slowest, n.DownMbit)
	}
	each := v.catchUps
	if l.Metric == "recovery_s" {
		each = v.recoveries
	}
	each(func(n *life, c catchUp) {
		link := steadyQueue(n.DownMbit)
		switch {
		case l.LinkRate > 0:
			link = steadyQueue(l.LinkRate.Mbit())
		case l.SlowestLink:
			link = steadyQueue(slowest)
		case l.SpareLink:
			link = downlinkOf(n.Node).less(v.chainMbit())
		}
		linkTime := link.finish(c.at, float64(c.lacked)*8/1e6) - c.at
		limit := *l.Max + l.LinkTimes*linkTime.Seconds()
		if took == nil || c.took-limit > float64(*took-*allowed) {
			took, allowed = higher(nil, c.took), higher(nil, limit)
		}
	})
	return took, allowed
}

func describe(l scenario.Limit) string {
	parts := []string{l.Metric}
	if l.Group != "" {
		parts = append(parts, "of "+l.Group)
	}
	if l.Blocks != "" {
		parts = append(parts, fmt.Sprintf("on %s blocks", l.Blocks))
	}
	if l.From != 0 || l.To != nil || l.Event != "" {
		word, to := "in", "end"
		if l.Outside {
			word = "outside"
		}
		if l.To != nil {
			to = l.To.String()
		}
		parts = append(parts, fmt.Sprintf("%s %s..%s", word, l.From, to))
	}
	if l.Event != "" {
		parts = append(parts, "from "+l.Event)
	}
	return strings.Join(parts, " ")
}
