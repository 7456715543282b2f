package view

import (
	"time"

	"github.com/tessel-network/tessel/internal/machine"
)

// Underway is, for each queue, when the oldest job that has yet to end was queued. It is zero if there is none.
// Work that hangs gives no other sign.
type Underway [machine.Queues]time.Time

// For is how long a queue's oldest job has been under way.
func (u Underway) For(queue machine.Queue, now time.Time) time.Duration {
	if u[queue].IsZero() {
		return 0
	}
	return now.Sub(u[queue])
}

// Longest is how long any job has been under way. Chores are left out, as nothing waits for them.
func (u Underway) Longest(now time.Time) (longest time.Duration) {
	for queue := range machine.Queues {
		if queue != machine.Chore {
			longest = max(longest, u.For(queue, now))
		}
	}
	return longest
}
