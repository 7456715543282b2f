package datagram

import (
	"time"

	"github.com/tessel-network/tessel/internal/net/congestion"
)

// lateness is how long the last two reports took to come, without the wait that their sender is allowed.
//
// The delay that a peer reports leaves out the way back, and any queue that stood when the connection began.
// On a very thin link those are many seconds, and polls that ignored them would keep it full for good.
// One late report may only have followed an outage. A peer that feigns lateness is itself polled less.
type lateness [2]time.Duration

func (l *lateness) add(late time.Duration) { *l = lateness{late, l[0]} }

// swamped is the delay of a path that holds a queue of seconds, or zero.
func (l *lateness) swamped() time.Duration {
	if least := min(l[0], l[1]); least >= congestion.SwampedQueue {
		return min(least, MaxAge)
	}
	return 0
}

// timeReport takes in when the newest flight that a report shows to have arrived was sent.
func (l *Link) timeReport(arrival time.Duration, tallies *[Signal]tally) {
	s := &l.out
	var newest flight
	for i := range tallies {
		if f := tallies[i].newest; f.seq > newest.seq {
			newest = f
		}
	}
	if newest.message != nil && !newest.tunnelled {
		s.late.add(arrival - newest.at - max(reportWait(newest.message.class, newest.held), s.spacing))
	}
	s.queue = max(s.queue, s.late.swamped()-l.peer.RTT)
}
