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

// narrator writes the part of the log that says how the node is doing.
type narrator struct {
	log      *slog.Logger
	lastLine time.Time
	live     bool
	behind   time.Time            // since when; zero at the tip
	told     map[string]time.Time // by finding
	open     []string             // findings that have been logged, and whose end has not
}

func newNarrator(log *slog.Logger, now time.Time) narrator {
	return narrator{log: log, lastLine: now, told: map[string]time.Time{}}
}

func (n *narrator) tell(now time.Time, r api.Report) {
	n.tellFindings(now, r.Findings)
	peers := r.Peers.Inbound + r.Peers.Outbound
	wasLive := n.live
	n.live = r.State == api.Live
	if n.live && !wasLive {
		n.log.Info("live, and answering queries", "head", r.Head.Height, "peers", peers)
	}
	if r.State != api.Syncing || r.Target.Height <= r.Head.Height {
		n.behind = time.Time{}
		following := n.live && !r.Stale && peers > 0
		if following && now.Sub(n.lastLine) >= quietEvery && r.Lag != nil {
			n.lastLine = now
			n.log.Info("following the tip", "head", r.Head.Height, "finalized", r.Finalized.Height, "lag", units.Ms(r.Lag.Median), "peers", peers)
		}
		return
	}
	if n.behind.IsZero() {
		n.behind, n.lastLine = now, now // a moment behind is not worth a line
	}
	if now.Sub(n.lastLine) < min(max(progressEvery, now.Sub(n.behind)/20), quietEvery) {
		return
	}
	n.lastLine = now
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
	n.log.Info(ProgressMessage, append(attrs, "download", units.Bytes(r.Traffic.In)+"/s", "peers", peers, "eta", eta)...)
}

func (n *narrator) tellFindings(now time.Time, findings []api.Finding) {
	n.open = slices.DeleteFunc(n.open, func(code string) bool {
		over := !slices.ContainsFunc(findings, func(f api.Finding) bool { return f.Code == code })
		if over {
			n.log.Info("an earlier finding has ended, or given way to another", "finding", code)
		}
		return over
	})
	for _, f := range findings {
		if now.Sub(n.told[f.Code]) < remindEvery {
			continue
		}
		n.told[f.Code] = now
		if !slices.Contains(n.open, f.Code) {
			n.open = append(n.open, f.Code)
		}
		attrs := []any{"finding", f.Code, "advice", f.Advice}
		if f.Detail != "" {
			attrs = append(attrs, "detail", f.Detail)
		}
		n.log.Warn(f.Summary, attrs...)
	}
}
