package report

import (
	"time"
)

// A run of at least longRun is also described in so many equal periods.
const (
	longRun = 10 * time.Minute
	periods = 10
)

// Period is a part of a long run. A row of them shows whether anything keeps growing.
// Memory, descriptors and disk are the most that any honest process had.
type Period struct {
	FromS       Figure    `json:"from_s"`
	TipLagMs    Quantiles `json:"tip_lag_ms"`
	ResidentMB  int64     `json:"resident_mb"`
	Descriptors int       `json:"descriptors"`
	DiskMB      int64     `json:"disk_mb"`
}

func (t *timeline) periods() (all []Period) {
	length := (t.run.To - t.run.From) / periods
	if length*periods < longRun || len(t.run.Hosts) == 0 {
		return nil
	}
	for i := range time.Duration(periods) {
		from := t.run.From + i*length
		v := t.whole()
		v.spans = []span{{from, from + length}}
		p := Period{FromS: Figure(from.Seconds())}
		if lag := v.figures().TipLagMs; lag != nil {
			p.TipLagMs = Quantiles{lag.P50, lag.P99}
		}
		for _, n := range v.nodes {
			for _, f := range n.Footprints {
				if v.during(f.At) {
					p.ResidentMB, p.DiskMB = max(p.ResidentMB, f.Resident>>20), max(p.DiskMB, f.Disk>>20)
					p.Descriptors = max(p.Descriptors, f.Descriptors)
				}
			}
		}
		all = append(all, p)
	}
	return all
}
