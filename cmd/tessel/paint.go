package main

import (
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/units"
)

// painter words a report for people.
type painter struct{ colour bool }

func painterFor(w io.Writer) painter { return painter{isTerminal(w) && os.Getenv("NO_COLOR") == ""} }

// The terminal's codes.
const (
	bold   = "1"
	faint  = "2"
	red    = "1;31"
	green  = "1;32"
	yellow = "1;33"
)

func (p painter) in(style, text string) string {
	if !p.colour {
		return text
	}
	return "\x1b[" + style + "m" + text + "\x1b[0m"
}

func headAge(r api.Report) string { return units.Ms(r.HeadAgeMs) }

func peerCount(r api.Report) string {
	return fmt.Sprintf("%d (%d out, %d in)", r.Peers.Outbound+r.Peers.Inbound, r.Peers.Outbound, r.Peers.Inbound)
}

// headline is the state, and why.
func (p painter) headline(r api.Report) string {
	switch {
	case r.State == api.Live && r.Unproved:
		return fmt.Sprintf("%s at block %s, signed %s ago: no block has proved that it has caught up", p.in(yellow, "live but stale"), units.Count(r.Head.Height), headAge(r))
	case r.State == api.Live && r.Stale:
		return fmt.Sprintf("%s at block %s, signed %s ago", p.in(yellow, "live but stale"), units.Count(r.Head.Height), headAge(r))
	case r.State == api.Live:
		return fmt.Sprintf("%s at block %s, signed %s ago", p.in(green, "live"), units.Count(r.Head.Height), headAge(r))
	case r.State == api.Halted:
		return p.in(red, "halted") + ": " + r.Reason
	}
	line := p.in(yellow, string(r.State))
	if r.Target.Height > r.Head.Height && r.Head.Height > 0 {
		line += fmt.Sprintf(" at block %s of %s", units.Count(r.Head.Height), units.Count(r.Target.Height))
	}
	if r.EtaMs != nil {
		line += fmt.Sprintf(", about %s left", units.Left(*r.EtaMs))
	}
	return line + ": " + r.Reason
}

// bars has a line for each stage, or none at the tip.
func (p painter) bars(r api.Report) string {
	const width = 24
	if r.State == api.Halted || r.Target.Height <= r.Head.Height || (r.State == api.Live && r.Target.Height == r.Head.Height+1) {
		return ""
	}
	var b strings.Builder
	for _, s := range r.Stages {
		share := float64(s.Done) / float64(max(s.Total, 1))
		full := int(min(max(share, 0), 1) * width)
		fmt.Fprintf(&b, "  %-10s %s%s %3d%%", s.Name, p.in(bold, strings.Repeat("█", full)), p.in(faint, strings.Repeat("░", width-full)), int(100*share))
		if s.Unit == "blocks" {
			total := units.Count(s.Total)
			fmt.Fprintf(&b, "  %*s of %s", len(total), units.Count(s.Done), total)
			if s.PerSecond > 0 {
				b.WriteString("  " + units.Rate(s.PerSecond))
			}
		}
		if s.EtaMs != nil {
			b.WriteString("  ~" + units.Left(*s.EtaMs))
		}
		b.WriteByte('\n')
	}
	return b.String()
}

// footer goes below a node's log.
func (p painter) footer(r api.Report) string {
	return fmt.Sprintf("\n%s\n%s  %s\n", p.headline(r), p.bars(r),
		p.in(faint, fmt.Sprintf("peers %s, receiving %s/s", peerCount(r), units.Bytes(r.Traffic.In))))
}

func (p painter) status(r api.Report) string {
	var b strings.Builder
	row := func(name, format string, args ...any) {
		fmt.Fprintf(&b, "  %s %s\n", p.in(faint, fmt.Sprintf("%-10s", name)), fmt.Sprintf(format, args...))
	}
	fmt.Fprintf(&b, "%s\n%s\n", p.headline(r), p.bars(r))
	row("head", "%d:%s", r.Head.Height, r.Head.Hash)
	row("finalized", "%d:%s", r.Finalized.Height, r.Finalized.Hash)
	if r.Rules > 0 {
		row("rules", "record %s", chain.RecordID{Number: r.Rules, Hash: r.RulesHash})
	}
	if r.Base.Height > 0 {
		row("base", "%d:%s", r.Base.Height, r.Base.Hash)
	}
	if r.Lag != nil {
		row("lag", "%s usually, %s at worst, over %d blocks", units.Ms(r.Lag.Median), units.Ms(r.Lag.Max), r.Lag.Blocks)
	}
	if len(r.Reorgs) > 0 {
		last := r.Reorgs[len(r.Reorgs)-1]
		row("reorg", "%d blocks replaced, %s ago", last.Depth, units.Ms(int64(r.TimeMs)-int64(last.TimeMs)))
	}
	row("peers", "%s, of %s addresses known", peerCount(r), units.Count(r.KnownAddresses))
	traffic := fmt.Sprintf("%s/s in, %s/s out", units.Bytes(r.Traffic.In), units.Bytes(r.Traffic.Out))
	if r.Copies != nil {
		traffic += fmt.Sprintf(", %.2f copies of each block", *r.Copies)
	}
	row("traffic", "%s", traffic)
	if r.DiskFreeBytes != nil {
		row("disk", "%s free", units.Bytes(*r.DiskFreeBytes))
	}
	if len(r.Addresses) > 0 {
		row("address", "%s", r.Addresses[0])
	}
	row("node", "tessel %s on chain %d (%s), up %s", r.Version, r.ChainID, r.Network.Short(), units.Ms(r.TimeMs-r.StartedMs))
	if len(r.Findings) > 0 {
		b.WriteByte('\n')
		for _, f := range r.Findings {
			fmt.Fprintf(&b, "%s %s\n", p.severity(f), f.Summary)
		}
		b.WriteString("`tessel doctor` says what to do.\n")
	}
	return b.String()
}

func (p painter) severity(f api.Finding) string {
	if f.Severity == api.Problem {
		return p.in(red, "problem:")
	}
	return p.in(yellow, "warning:")
}
