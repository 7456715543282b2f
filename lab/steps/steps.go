// Package steps reads where the time of a group's commits goes, from a member's metrics.
package steps

import (
	"fmt"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tessel-network/tessel/sequencer/group"
)

// Means are for one goroutine.
type Means struct {
	registry *prometheus.Registry
	before   map[string]total
}

type total struct {
	seconds float64
	count   uint64
}

// Of reads a member's.
func Of(g *group.Group) *Means {
	m := &Means{prometheus.NewRegistry(), map[string]total{}}
	m.registry.MustRegister(g.Metrics())
	return m
}

// Since lists the mean milliseconds of each step since the last call. A step with another member has the start of that one's ID.
func (m *Means) Since() string {
	var means []string
	families, _ := m.registry.Gather() // what it cannot gather is left out
	for _, family := range families {
		for _, metric := range family.Metric {
			name, h := "commit", metric.GetHistogram()
			if labels := metric.GetLabel(); len(labels) == 2 {
				name = strings.TrimSpace(fmt.Sprintf("%s %.6s", labels[1].GetValue(), labels[0].GetValue()))
			}
			if last := m.before[name]; h != nil && h.GetSampleCount() > last.count {
				means = append(means, fmt.Sprintf("%s %.1f", name, 1000*(h.GetSampleSum()-last.seconds)/float64(h.GetSampleCount()-last.count)))
				m.before[name] = total{h.GetSampleSum(), h.GetSampleCount()}
			}
		}
	}
	return strings.Join(means, ", ")
}
