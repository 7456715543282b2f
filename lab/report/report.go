// Package report turns a run's record into figures, and judges them against
// the scenario's limits.
//
// Tip lag is the time from the signing of a block until a node answers state
// queries at it, or at a descendant. A pair of node and block counts if the
// block ends up canonical and was not signed in bulk, and if at the signing the
// node was honest, running, and had been live since its last start. A block
// that never arrives has infinite lag. If the node is stopped first, the time
// that it had waited counts, unless that was under a second.
package report

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/tessel-network/tessel/lab/record"
	"github.com/tessel-network/tessel/lab/scenario"
)

// Report is the outcome of a run. Its JSON is the lab's stable output.
type Report struct {
	Scenario string `json:"scenario"`
	Backend  string `json:"backend"`
	Commit   string `json:"commit,omitempty"`
	Seed     uint64 `json:"seed"`
	Nodes    int    `json:"nodes"`
	Figures
	SavedBytesRequestedAgain int64              `json:"saved_bytes_requested_again"`
	HonestBans               int                `json:"honest_bans"`
	Violations               []record.Violation `json:"violations"`
	Stalls                   Stalls             `json:"stalls,omitzero"`

	Limits      []Verdict            `json:"limits,omitempty"`
	Groups      map[string]Figures   `json:"groups,omitempty"`
	StepsMs     map[string]Quantiles `json:"steps_ms,omitempty"`
	Timings     []Timing             `json:"timings,omitempty"`
	BytesByKind map[string]int64     `json:"bytes_by_kind,omitempty"`
	Checked     map[string]int64     `json:"checked,omitempty"`
	Hosts       *Hosts               `json:"hosts,omitempty"`
	Periods     []Period             `json:"periods,omitempty"`
	Warnings    []string             `json:"warnings,omitempty"`

	timeline *timeline
}

// New judges a record.
func New(run *record.Run, s *scenario.Scenario) *Report {
	t := newTimeline(run, s)
	r := &Report{
		Scenario: run.Scenario, Backend: run.Backend, Commit: run.Commit, Seed: run.Seed, Nodes: len(run.Nodes),
		Figures: t.whole().figures(), Stalls: t.stalls(), SavedBytesRequestedAgain: run.SavedBytesRequested,
		Violations: append([]record.Violation{}, run.Violations...), BytesByKind: run.BytesByKind,
		Checked: run.Checked, Warnings: slices.Clone(run.Warnings), timeline: t,
	}
	r.countBans(run)
	r.StepsMs, r.Timings = t.stepsMs(), t.timings()
	for _, l := range s.Limits {
		r.Limits = append(r.Limits, t.judge(l))
	}
	groups := make(map[string]Figures)
	for _, g := range s.Nodes {
		if g.Role == scenario.Full {
			groups[g.Name] = t.whole().only(func(l *life) bool { return l.Group == g.Name }).figures()
		}
	}
	if len(groups) > 1 {
		r.Groups = groups
	}
	r.Hosts, r.Periods = summariseHosts(run), t.periods()
	if r.Hosts != nil && r.Hosts.Short > 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("%d of %d hosts were short of CPU, so lag is overstated", r.Hosts.Short, r.Hosts.Count))
	}
	return r
}

func (r *Report) countBans(run *record.Run) {
	hostile := make(map[int]bool)
	for _, n := range run.Nodes {
		hostile[n.Index] = n.Hostile
	}
	for _, b := range run.Bans {
		if hostile[b.By] || hostile[b.Target] {
			continue
		}
		r.HonestBans++
		if r.HonestBans <= 3 {
			r.Warnings = append(r.Warnings, fmt.Sprintf("at %.1f s node %d banned honest node %d: %s", b.At.Seconds(), b.By, b.Target, b.Reason))
		}
	}
}

// Err says why the run failed, or is nil if it passed.
func (r *Report) Err() error {
	var reasons []string
	for _, c := range []struct {
		count int
		what  string
	}{
		{len(r.Violations), "broken promises"},
		{r.MissingPairs, "missing pairs"},
		{r.HonestBans, "honest peers banned"},
		{r.NotLiveAtEnd, "honest nodes not live at the end"},
		{r.NeverAtTip, "live nodes never at the tip in the last minute"},
	} {
		if c.count > 0 {
			reasons = append(reasons, fmt.Sprintf("%s: %d", c.what, c.count))
		}
	}
	for _, v := range r.Limits {
		if !v.Met {
			reasons = append(reasons, "missed the limit on "+v.Limit)
		}
	}
	if len(reasons) == 0 {
		return nil
	}
	return errors.New(strings.Join(reasons, "; "))
}

// WriteFiles writes the JSON to path, and the HTML page beside it.
func (r *Report) WriteFiles(path string) error {
	text, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	if err := os.WriteFile(path, append(text, '\n'), 0o644); err != nil {
		return err
	}
	page, err := r.page()
	if err != nil {
		return fmt.Errorf("drawing the report: %w", err)
	}
	return os.WriteFile(strings.TrimSuffix(path, filepath.Ext(path))+".html", page, 0o644)
}

// WriteTable prints the short form.
func (r *Report) WriteTable(out io.Writer) {
	const shown = 10
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	defer w.Flush()
	fmt.Fprintln(w, r.title())
	for _, row := range r.rows() {
		fmt.Fprintf(w, "  %s\t%s\n", row[0], row[1])
	}
	for _, v := range r.Limits {
		fmt.Fprintf(w, "  %s\n", v)
	}
	for _, v := range r.Violations[:min(len(r.Violations), shown)] {
		fmt.Fprintf(w, "  BROKEN promise %d, node %d at %.1f s: %s\n", v.Promise, v.Node, v.AtS, v.What)
	}
	for _, warning := range r.Warnings[:min(len(r.Warnings), shown)] {
		fmt.Fprintf(w, "  warning: %s\n", warning)
	}
	for _, t := range r.Timings {
		t.write(w)
	}
}

func (r *Report) title() string {
	return strings.TrimSuffix(fmt.Sprintf("%s: %d nodes, %s, seed %d, %s", r.Scenario, r.Nodes, r.Backend, r.Seed, r.Commit), ", ")
}

func (r *Report) rows() (rows [][2]string) {
	add := func(name, format string, args ...any) {
		rows = append(rows, [2]string{name, fmt.Sprintf(format, args...)})
	}
	addIf := func(name, format string, f *Figure) {
		if f != nil {
			add(name, format, *f)
		}
	}
	if x := r.TipLagMs; x != nil {
		add("tip lag, ms", "p50 %v, p99 %v, max %v; worst node's p99 %v (node %d)", x.P50, x.P99, x.Max, x.WorstNodeP99, x.WorstNode)
		add("missing pairs", "%d of %d", r.MissingPairs, x.Pairs)
	}
	if r.FloorMs != nil {
		add("floor, ms", "p50 %v, p99 %v; par p50 %v, p99 %v", r.FloorMs.P50, r.FloorMs.P99, r.ParMs.P50, r.ParMs.P99)
	}
	if r.NotLiveAtEnd > 0 {
		add("not live at the end", "%d nodes, of which %d never were", r.NotLiveAtEnd, r.NeverLive)
	}
	if r.Stalls.Count() > 0 {
		add("stalls", "%v", r.Stalls)
	}
	earlier := func(a, b string) int {
		return cmp.Or(cmp.Compare(r.StepsMs[a].P50, r.StepsMs[b].P50), cmp.Compare(b, a))
	}
	for _, step := range slices.SortedFunc(maps.Keys(r.StepsMs), earlier) {
		add("  "+step, "p50 %v, p99 %v", r.StepsMs[step].P50, r.StepsMs[step].P99)
	}
	if x := r.Copies; x != nil {
		add("copies", "mean %v, max %v", x.Mean, x.Max)
	}
	addIf("sequencer sent", "%v copies", r.SequencerUploadCopies)
	addIf("share answered", "%v", r.AnsweredShare)
	if x := r.TimeToTipS; x != nil {
		add("time to tip, s", "p50 %v, max %v, over %d starts", x.P50, x.Max, x.Starts)
	}
	addIf("reorg recovery", "%v s", r.ReorgRecoveryS)
	addIf("archives sent", "%v copies", r.ArchiveEgressCopies)
	addIf("longest eclipse", "%v s", r.LongestEclipseS)
	add("promises", "%d broken; %d saved bytes requested again; %d honest bans", len(r.Violations), r.SavedBytesRequestedAgain, r.HonestBans)
	if h := r.Hosts; h != nil {
		add("hosts", "%d with %d cores; %.0f%% busy, at most %.0f%%, %.0f%% stolen; waiting %.0f%% of the time for a core, %.0f%% for the disk",
			h.Count, h.Cores, 100*h.BusyMean, 100*h.BusyMax, 100*h.StolenMean, 100*h.WaitingMean, 100*h.DiskWaitingMean)
		add("a node", "%v ms of CPU a block; at most %d MB resident", h.NodeCPUMsPerBlock, h.NodeResidentMB)
	}
	for _, p := range r.Periods {
		add(fmt.Sprintf("from %v s", p.FromS), "lag p50 %v, p99 %v; at most %d MB resident, %d descriptors, %d MB on disk",
			p.TipLagMs.P50, p.TipLagMs.P99, p.ResidentMB, p.Descriptors, p.DiskMB)
	}
	return rows
}

func (v Verdict) String() string {
	word, measured := "MISSED", "nothing to measure"
	if v.Met {
		word = "met"
	}
	if v.Measured != nil {
		measured = v.Measured.String()
	}
	if v.Min != nil {
		measured += fmt.Sprintf(", at least %v", *v.Min)
	}
	if v.Max != nil {
		measured += fmt.Sprintf(", at most %v", *v.Max)
	}
	return fmt.Sprintf("%s: %s: %s", word, v.Limit, measured)
}
