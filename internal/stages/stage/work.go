package stage

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/stages/view"
)

// queued is when each job of one queue that has yet to end was queued, oldest first.
type queued []time.Time

func (q *queued) end(at time.Time) {
	i := slices.IndexFunc(*q, at.Equal)
	*q = slices.Delete(*q, i, i+1)
}

// Underway describes the jobs from Do and DoState.
func (l *Loop) Underway() (u view.Underway) {
	for queue, jobs := range l.jobs {
		if len(jobs) > 0 {
			u[queue] = jobs[0]
		}
	}
	return u
}
