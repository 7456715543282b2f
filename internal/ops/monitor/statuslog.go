package monitor

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/internal/util/units"
)

// ProgressMessage heads the periodic lines of a catch-up. A terminal that
// draws bars can leave them out.
const ProgressMessage = "catching up"

const (
	progressEvery = 5 * time.Second
	// A long catch-up, like a node at the tip, settles to a line a minute.
	quietEvery = time.Minute
	// remindEvery repeats a finding that lasts, so that it is in the log's
	// tail, and bounds the lines of one that comes and goes.
	remindEvery = 5 * time.Minute
)

// statusLog writes the part of the log that says how the node is doing.
type statusLog struct {
	log      *slog.Logger
	lastLine time.Time
	live     bool
	behind   time.Time            // since when; zero at the tip
	told     map[string]time.Time // by finding
	open     []string             // findings that have been logged, and whose end has not
}

func newStatusLog(log *slog.Logger, now time.Time) statusLog {
	return statusLog{log: log, lastLine: now, told: map[string]time.Time{}}
}

func (l *statusLog) tell(now time.Time, r api.Report) {
	l.tellFindings(now, r.Findings)
	peers := r.Peers.Inbound + r.Peers.Outbound
	wasLive := l.live
	l.live = r.State == api.Live
	if l.live && !wasLive {
		l.log.Info("live, and answering queries", "head", r.Head.Height, "peers", peers)
	}
	if r.State != api.Syncing || r.Target.Height <= r.Head.Height {
		l.behind = time.Time{}
		following := l.live && !r.Stale && peers > 0
		if following && now.Sub(l.lastLine) >= quietEvery && r.Lag != nil {
			l.lastLine = now
			l.log.Info("following the tip", "head", r.Head.Height, "finalized", r.Finalized.Height, "lag", units.Ms(r.Lag.Median), "peers", peers)
		}
		return
	}
	if l.behind.IsZero() {
		l.behind, l.lastLine = now, now // a moment behind is not worth a line
	}
	if now.Sub(l.lastLine) < min(max(progressEvery, now.Sub(l.behind)/20), quietEvery) {
		return
	}
	l.lastLine = now
	var attrs []any
	for _, s := range r.Stages {
		text := fmt.Sprintf("%d/%d", s.Done, s.Total)
		if s.Unit != "blocks" {
			text = fmt.Sprintf("%.1f%%", 100*float64(s.Done)/float64(s.Total))
		} else if s.PerSecond > 0 {
			text += " at " + units.Rate(s.PerSecond)
		}
		if r.EtaMs == nil && s.EtaMs != nil { // as for headers, which come before all else
			text += ", about " + units.Left(*s.EtaMs) + " left"
		}
		attrs = append(attrs, s.Name, text)
	}
	eta := "unknown"
	if r.EtaMs != nil {
		eta = "about " + units.Left(*r.EtaMs)
	}
	l.log.Info(ProgressMessage, append(attrs, "download", units.Bytes(r.Traffic.In)+"/s", "peers", peers, "eta", eta)...)
}

func (l *statusLog) tellFindings(now time.Time, findings []api.Finding) {
	l.open = slices.DeleteFunc(l.open, func(code string) bool {
		over := !slices.ContainsFunc(findings, func(f api.Finding) bool { return f.Code == code })
		if over {
			l.log.Info("an earlier finding has ended, or given way to another", "finding", code)
		}
		return over
	})
	for _, f := range findings {
		onItsWay := f.Code == notReadyCode && f.Severity == api.Warning // as at every start; the progress has its own lines
		if onItsWay || now.Sub(l.told[f.Code]) < remindEvery {
			continue
		}
		l.told[f.Code] = now
		if !slices.Contains(l.open, f.Code) {
			l.open = append(l.open, f.Code)
		}
		attrs := []any{"finding", f.Code, "advice", f.Advice}
		if f.Detail != "" {
			attrs = append(attrs, "detail", f.Detail)
		}
		l.log.Warn(f.Summary, attrs...)
	}
}
