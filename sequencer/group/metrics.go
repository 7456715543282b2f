package group

import (
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tessel-network/tessel/sequencer/journal"
)

const metricPrefix = "tessel_group_"

type metrics struct {
	group   *Group
	appends *prometheus.CounterVec
	commits prometheus.Histogram
	steps   *prometheus.HistogramVec
}

// Metrics is for the embedder to register. docs/signers.md lists them.
func (g *Group) Metrics() prometheus.Collector { return g.metrics }

func newMetrics(g *Group) *metrics {
	return &metrics{
		g,
		prometheus.NewCounterVec(prometheus.CounterOpts{Name: metricPrefix + "appends_total", Help: "Entries that this member has proposed, by outcome."}, []string{"outcome"}),
		prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: metricPrefix + "commit_seconds", Help: "From proposing an entry until it is committed and in the journal.",
			Buckets: prometheus.ExponentialBuckets(0.005, 2, 11),
		}),
		prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: metricPrefix + "step_seconds", Help: "The steps of a commit that this member takes, and the other member of each.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 12),
		}, []string{"step", "member"}),
	}
}

// step observes one that has just ended. Member is an ID, or empty. m may be nil.
func (m *metrics) step(name, member string, began time.Time) {
	if m != nil {
		m.steps.WithLabelValues(name, member).Observe(time.Since(began).Seconds())
	}
}

func (m *metrics) appended(err error, took time.Duration) {
	outcome := "unknown"
	if err == nil {
		outcome = "committed"
		m.commits.Observe(took.Seconds())
	} else if errors.Is(err, journal.ErrRejected) {
		outcome = "rejected"
	}
	m.appends.WithLabelValues(outcome).Inc()
}

// Describe leaves the collector unchecked, since its labels come and go.
func (m *metrics) Describe(chan<- *prometheus.Desc) {}

func (m *metrics) Collect(out chan<- prometheus.Metric) {
	m.appends.Collect(out)
	m.commits.Collect(out)
	m.steps.Collect(out)
	gauge := func(name, help string, labels prometheus.Labels, value uint64) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+name, help, nil, labels), prometheus.GaugeValue, float64(value))
	}
	one := map[bool]uint64{true: 1}
	g := m.group
	own, status := g.report(), g.status(*g.surveyor.heard.Load())
	lead, _ := g.Lead()
	gauge("leading", "Whether this member leads.", nil, one[lead.Mine])
	gauge("has_leader", "Whether this member knows of a leader.", nil, one[lead.Leader != ""])
	gauge("healthy", "Whether the group's status names no problem.", nil, one[status.Problem == "" && g.Err() == nil])
	gauge("unadopted", "Whether finality waits for tessel group adopt.", nil, one[status.Unadopted != ""])
	gauge("term", "Raft's term, which grows with each election.", nil, own.Term)
	gauge("log_index", "The last entry in this member's log.", nil, own.Last.Index)
	gauge("height", "The height of the journal's tip.", nil, own.Height)
	counts := map[State]uint64{Leading: 0, Following: 0, Joining: 0, Recovering: 0, Silent: 0}
	for _, member := range status.Members {
		counts[member.State]++
	}
	for state, count := range counts {
		gauge("members", "Members by state, as this one last heard them.", prometheus.Labels{"state": string(state)}, count)
	}
}
