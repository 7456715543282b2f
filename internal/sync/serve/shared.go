package serve

import (
	"time"

	"github.com/tessel-network/tessel/internal/util/tokenbucket"
)

// This file applies the rules of full.go to a full link that the node shares with its neighbours. It takes no
// crowd, since the askers of them all add up, and seniors have no share, since the link is not the node's own.
//
// Only its peers' word shows a node such a link. So the rules hold only for a peer that sees the queue itself,
// and since a bad path looks the same, only for a while.

const (
	// They hold for a peer for sparedBurst, and for sparedShare of the time after that.
	sparedBurst = time.Minute
	sparedShare = 0.1
	// Up to sparedGap between its requests counts too.
	sparedGap = 5 * time.Second
)

// sparing is for how long a peer has borne the sparing of a shared link.
type sparing struct {
	seconds tokenbucket.Bucket
	at      time.Time
}

// bears charges the time since it was last asked, and reports whether any is left.
func (s *sparing) bears(now time.Time) bool {
	passed := min(now.Sub(s.at), sparedGap)
	s.at = now
	// Defence: a peer on a bad path waits for a shared link for a bounded share of the time.
	if s.seconds.Available(tokenbucket.At(now), tokenbucket.Limit{Rate: sparedShare, Burst: sparedBurst.Seconds()}) <= 0 {
		return false
	}
	s.seconds.Spend(passed.Seconds())
	return true
}

// sparesSharedLink reports that the rules hold for a request.
func (s *Server) sparesSharedLink(c *client, j *job) bool {
	return j.wants > 0 && !j.invited && s.env.Link().QueuesAtFullLink(c.peer) && c.sparing.bears(s.env.Now())
}

// sharedLinkFull reports that it is not the node's turn to send an answer across.
func (s *Server) sharedLinkFull() bool {
	link := s.env.Link()
	return link.SharedQueue > 0 && s.backlog(func(*job) bool { return true })+link.ExportWait > fullBacklog
}
